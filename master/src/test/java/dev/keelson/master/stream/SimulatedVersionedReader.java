package dev.keelson.master.stream;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.RangeProgress;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.SourceVersion;
import dev.keelson.protocol.plan.VersionRange;
import dev.keelson.spi.read.VersionedReader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Reads a table that gets a version each millisecond. A range has one unit for each partition, and
 * each barrier covers one unit.
 */
final class SimulatedVersionedReader extends VersionedReader {
  private final SimulatedStreamEnvironment cluster;
  private final SinkWrites.Builder writes = SinkWrites.newBuilder();

  SimulatedVersionedReader(
      SimulatedStreamEnvironment cluster,
      int readerIndex,
      int readerCount,
      SourcePositions source) {
    super(readerIndex, readerCount, source.getPositionsMap());
    this.cluster = cluster;
    setRange(source.getRange());
  }

  void readUntilBarrier(Barrier barrier, TaskSnapshot.Builder snapshot) {
    String sourceId = SimulatedStreamWorker.SOURCE_ID;
    setRange(barrier.getRangesOrDefault(sourceId, getRange()));
    var _ = pollRecords(Duration.ZERO, _ -> {});
    RangeProgress.Builder progress =
        snapshot.getRangeProgressBuilder().setIsFinished(isRangeFinished());
    if (isRangeFinished()) {
      pollNextVersion().ifPresent(progress::setNextVersion);
    }
    snapshot.addSourcesBuilder().setSourceId(sourceId).putAllPositions(getPositions());
    snapshot.setIsCaughtUp(isRangeFinished()).addSinks(writes);
    writes.clear();
  }

  @Override
  protected List<Unit> listUnits(VersionRange range) {
    return IntStream.range(0, SimulatedStreamWorker.PARTITION_COUNT)
        .filter(this::ownsUnit)
        .mapToObj(index -> new Unit(index, () -> List.of(_ -> addWrite(index, range))))
        .toList();
  }

  private void addWrite(int partition, VersionRange range) {
    writes.addPendingWrites(
        ByteString.copyFromUtf8(
            partition + " " + range.getStart().getNumber() + " " + range.getEnd().getNumber()));
  }

  @Override
  public Optional<SourceVersion> pollNextVersion() {
    return Optional.of(
        SourceVersion.newBuilder()
            .setNumber(cluster.getTimeMillis())
            .setTimeMillis(cluster.getTimeMillis())
            .build());
  }

  @Override
  protected long getCompleteTimeMillis() {
    return getRange().getEnd().getTimeMillis();
  }

  @Override
  public void close() {}
}
