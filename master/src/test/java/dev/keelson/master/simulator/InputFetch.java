package dev.keelson.master.simulator;

import dev.keelson.protocol.control.StageKey;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** The maps of one exchange that an attempt reads, and the sum of the values fetched so far. */
final class InputFetch {
  final StageKey stage;
  private final int mapStart;
  private final int mapEnd;
  private final BitSet fetchedMaps = new BitSet();
  private int missingCount;
  private long valueSum;
  private SimulatedHost reader;
  private double mapBytes;
  // When the CPUs of the reader and its sources have transferred the maps fetched so far.
  long readyMillis;

  InputFetch(StageKey stage, int mapStart, int mapEnd) {
    this.stage = stage;
    this.mapStart = mapStart;
    this.mapEnd = mapEnd;
    this.missingCount = mapEnd - mapStart;
  }

  /** Makes each further map from another host cost CPU time on both sides. */
  void setTransferCost(SimulatedHost host, double bytesPerMap) {
    reader = host;
    mapBytes = bytesPerMap;
  }

  private void chargeTransfer(SimulatedHost source, int mapCount) {
    if (reader != null
        && reader.transferMillisPerByte > 0
        && !source.equals(reader)
        && mapCount > 0) {
      long nowMillis = reader.worker.cluster.events.getNowMillis();
      readyMillis = Math.max(readyMillis, source.reserveCpu(mapCount * mapBytes, nowMillis));
      readyMillis = Math.max(readyMillis, reader.reserveCpu(mapCount * mapBytes, nowMillis));
    }
  }

  boolean isComplete() {
    return missingCount == 0;
  }

  long getValueSum() {
    return valueSum;
  }

  void fetchOutputs(SimulatedHost source, SimulatedJob job) {
    int previousCount = missingCount;
    for (SimulatedHost.Output output : source.getOutputs(stage)) {
      int map = output.result.getAttempt().getTaskIndex();
      if (output.isApproved
          && map >= mapStart
          && map < mapEnd
          && !fetchedMaps.get(map - mapStart)) {
        job.checkRead(stage, map, output.value);
        fetchedMaps.set(map - mapStart);
        missingCount--;
        valueSum += output.value;
      }
    }
    chargeTransfer(source, previousCount - missingCount);
  }

  /** Takes all maps of {@code runs}, unless this input has one of them. */
  void takeRuns(SimulatedHost owner, InputFetch runs) {
    int start = runs.mapStart - mapStart;
    int end = runs.mapEnd - mapStart;
    if (start >= 0 && runs.mapEnd <= mapEnd && fetchedMaps.get(start, end).isEmpty()) {
      fetchedMaps.set(start, end);
      missingCount -= end - start;
      valueSum += runs.valueSum;
      chargeTransfer(owner, end - start);
    }
  }

  int getMissingCount() {
    return missingCount;
  }

  List<Integer> listMissingMaps() {
    return IntStream.range(mapStart, mapEnd)
        .filter(map -> !fetchedMaps.get(map - mapStart))
        .limit(64)
        .boxed()
        .toList();
  }
}
