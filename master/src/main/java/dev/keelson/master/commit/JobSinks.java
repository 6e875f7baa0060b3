package dev.keelson.master.commit;

import dev.keelson.api.connector.SinkCommit;
import dev.keelson.api.connector.SinkCommitter;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.plan.SinkDefinition;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The committers of one job's sinks, created on first use. One thread uses an instance. */
public final class JobSinks implements AutoCloseable {
  private final LeaderContext context;
  private final List<SinkDefinition> sinks;
  private final Map<Integer, SinkCommitter> committers = new HashMap<>();
  private final BitSet fencedSinks = new BitSet();

  public JobSinks(LeaderContext context, List<SinkDefinition> sinks) {
    this.context = context;
    this.sinks = sinks;
  }

  static SinkCommit createCommit(String ownerId, boolean isStream, SinkWrites writes) {
    return new SinkCommit(
        ownerId, writes.getSequenceNumber(), isStream, writes.getPendingWritesList());
  }

  String getTableName(int sinkIndex) {
    return sinks.get(sinkIndex).getTable().getName();
  }

  public SinkCommitter getCommitter(int sinkIndex) {
    return committers.computeIfAbsent(
        sinkIndex,
        _ ->
            context
                .sinkFactory()
                .apply(sinks.get(sinkIndex))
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
