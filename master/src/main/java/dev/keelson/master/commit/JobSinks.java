package dev.keelson.master.commit;

import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.log.Submission;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** The committers of one job's sinks, created on first use. One thread uses an instance. */
public final class JobSinks implements AutoCloseable {
  private final LeaderContext context;
  private final Submission submission;
  private final Map<Integer, SinkCommitter> committers = new HashMap<>();
  private final BitSet fencedSinks = new BitSet();

  public JobSinks(LeaderContext context, Submission submission) {
    this.context = context;
    this.submission = submission;
  }

  static SinkCommit createCommit(String ownerId, boolean isStream, SinkWrites writes) {
    return new SinkCommit(
        ownerId, writes.getSequenceNumber(), isStream, writes.getPendingWritesList());
  }

  String getTableName(int sinkIndex) {
    return submission.getSinks(sinkIndex).getTable().getName();
  }

  public SinkCommitter getCommitter(int sinkIndex) {
    return committers.computeIfAbsent(
        sinkIndex,
        _ ->
            context
                .sinkFactory()
                .apply(context.blobs().readSink(submission, sinkIndex))
                .createCommitter(context.fencingToken()));
  }

  /** Returns the committer once its table rejects the writes of earlier leaders. */
  SinkCommitter getFencedCommitter(int sinkIndex) {
    SinkCommitter committer = getCommitter(sinkIndex);
    if (!fencedSinks.get(sinkIndex)) {
      committer.fenceTable();
      fencedSinks.set(sinkIndex);
    }
    return committer;
  }

  @Override
  public void close() {
    committers.values().forEach(SinkCommitter::close);
  }
}
