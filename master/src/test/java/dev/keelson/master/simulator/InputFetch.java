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

  InputFetch(StageKey stage, int mapStart, int mapEnd) {
    this.stage = stage;
    this.mapStart = mapStart;
    this.mapEnd = mapEnd;
    this.missingCount = mapEnd - mapStart;
  }

  boolean isComplete() {
    return missingCount == 0;
  }

  long getValueSum() {
    return valueSum;
  }

  void fetchOutputs(SimulatedHost source, SimulatedJob job) {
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
  }

  /** Takes all maps of {@code runs}, unless this input has one of them. */
  void takeRuns(InputFetch runs) {
    int start = runs.mapStart - mapStart;
    int end = runs.mapEnd - mapStart;
    if (start >= 0 && runs.mapEnd <= mapEnd && fetchedMaps.get(start, end).isEmpty()) {
      fetchedMaps.set(start, end);
      missingCount -= end - start;
      valueSum += runs.valueSum;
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
