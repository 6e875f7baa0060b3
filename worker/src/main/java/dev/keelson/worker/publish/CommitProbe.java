package dev.keelson.worker.publish;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.WriteOutcome;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Finds out whether the earlier publishers of a commit have applied it, and fences them. */
record CommitProbe(WriteFence fence, JobCommitters committers, RequestProgress progress) {
  /** Every kind of table keeps the marker of a commit for at least this long. */
  static final Duration MIN_MARKER_RETENTION = Duration.ofDays(7);

  /** Reports the outcome of each of the request's writes. */
  void probeAbandonedCommit() {
    fence.fenceResolvedJob();
    fence.request().getWritesList().forEach(this::probeSink);
  }

  /**
   * Follows the failure of a batch commit's first table. If that table lacks the commit, it may
   * have been replaced or restored after an earlier attempt had gone on to the other tables.
   *
   * @param stepRunner runs one probe, and records its failure
   */
  void probeRemainingSinks(Consumer<Runnable> stepRunner) {
    Map<Integer, WriteOutcome> outcomes = progress.getResponse().getOutcomesMap();
    List<SinkWrites> sinks =
        fence.request().getWritesList().stream()
            .filter(
                writes ->
                    fence.request().getInDoubtSinkIndexesList().contains(writes.getSinkIndex())
                        && !outcomes.containsKey(writes.getSinkIndex()))
            .toList();
    if (outcomes.containsValue(WriteOutcome.WRITE_ABSENT) && !sinks.isEmpty()) {
      fence.fenceEarlierPublishers();
      sinks.forEach(writes -> stepRunner.accept(() -> probeSink(writes)));
    }
  }

  private void probeSink(SinkWrites writes) {
    int sinkIndex = writes.getSinkIndex();
    progress.setCurrentSink(sinkIndex);
    try {
      progress.setOutcome(sinkIndex, readOutcome(writes));
    } catch (KeelsonException e) {
      if (e.getErrorCode() == ErrorCode.SINK_CONFLICT) {
        progress.setOutcome(sinkIndex, WriteOutcome.WRITE_REFUSED);
      }
      throw e;
    }
  }

  private WriteOutcome readOutcome(SinkWrites writes) {
    PublishRequest request = fence.request();
    if (!writes.getHasCommit()) {
      return WriteOutcome.WRITE_UNNECESSARY;
    }
    if (!fence.mayHaveSentWrite(writes.getSinkIndex())) {
      return WriteOutcome.WRITE_ABSENT;
    }
    SinkCommit commit =
        new SinkCommit(
            request.getOwnerId(), writes.getSequenceNumber(), request.getIsStream(), List.of());
    SinkCommitter committer = committers.getCommitter(request, writes.getSinkIndex());
    if (fence.mayHavePendingWrite(writes.getSinkIndex())
        ? committer.probeCommit(commit)
        : committer.probeCommitWithoutPendingWrite(commit)) {
      return WriteOutcome.WRITE_PUBLISHED;
    }
    if (System.currentTimeMillis() - request.getMinMarkerTimeMillis()
        >= MIN_MARKER_RETENTION.toMillis()) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "The table has no marker of the commit, but a marker can expire after %d days; check the table's rows"
              .formatted(MIN_MARKER_RETENTION.toDays()));
    }
    return WriteOutcome.WRITE_ABSENT;
  }
}
