package dev.keelson.master.commit;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.control.SinkOutput;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.Garbage;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A leader's commit classes on an in-memory log and in-memory tables, with a hook at every step.
 */
final class CommitFixture {
  /** Applies each commit once, in order per owner, and rejects stale epochs. */
  static final class FakeTable {
    final List<String> writes = new CopyOnWriteArrayList<>();
    final List<String> sweptJobIds = new CopyOnWriteArrayList<>();
    private final Map<String, Long> sequenceNumbers = new HashMap<>();
    private long epoch;

    synchronized void fence(long leaderEpoch) {
      if (leaderEpoch < epoch) {
        throw new KeelsonException(ErrorCode.STALE_EPOCH, "stale epoch");
      }
      epoch = leaderEpoch;
    }

    synchronized void publish(long leaderEpoch, SinkCommit commit) {
      fence(leaderEpoch);
      long lastSequenceNumber = sequenceNumbers.getOrDefault(commit.ownerId(), 0L);
      if (commit.sequenceNumber() > lastSequenceNumber + 1) {
        throw new AssertionError("commit %s precedes its predecessor".formatted(commit));
      }
      if (commit.sequenceNumber() > lastSequenceNumber) {
        sequenceNumbers.put(commit.ownerId(), commit.sequenceNumber());
        commit.pendingWrites().forEach(write -> writes.add(write.toStringUtf8()));
      }
    }
  }

  final ConnectorContext connectorContext;
  private final Map<String, FakeTable> tables = new ConcurrentHashMap<>();

  /** Gets names such as "before publish a" and "after append", and may throw or block. */
  volatile Consumer<String> stepHook = _ -> {};

  LeaderContext context;
  ReadIsolation readIsolation;
  private CommitPublisher publisher;
  private BatchCommitter committer;

  CommitFixture(Path storageDirectory) {
    connectorContext =
        new ConnectorContext(
            new ObjectStores(Map.of()), ObjectUris.toUri(storageDirectory), Map.of());
    startLeader(1, new ReplicatedState());
  }

  /** Starts the next epoch from a snapshot of the state. */
  void failOver() {
    ReplicatedState state = new ReplicatedState();
    state.restoreSnapshot(context.state().createSnapshot());
    stepHook = _ -> {};
    startLeader(context.fencingToken().epoch() + 1, state);
  }

  private void startLeader(long epoch, ReplicatedState state) {
    DecisionLog log =
        new DecisionLog(
            record -> {
              runStep("append", () -> state.applyRecord(record));
              return CompletableFuture.completedFuture(null);
            },
            InstantSource.system());
    BlobStore blobs =
        new BlobStore(
            connectorContext.objectStore(),
            connectorContext.storageUri(),
            new EncryptionKey("key"));
    context =
        new LeaderContext(
            new FencingToken("cluster", epoch),
            state,
            log,
            blobs,
            connectorContext,
            sink -> new FakeSink(sink.getTable().getName()),
            new PinnedTables(state, InstantSource.system()),
            new WaitCauses(),
            new JobIds("cluster"));
    readIsolation = new ReadIsolation(Duration.ofMillis(50));
    publisher = new CommitPublisher(context, readIsolation);
    committer = new BatchCommitter(context, publisher);
  }

  private void runStep(String name, Runnable step) {
    stepHook.accept("before " + name);
    step.run();
    stepHook.accept("after " + name);
  }

  /** Ends the epoch at the step with index {@code stepIndex} from now. */
  void crashAtStep(int stepIndex) {
    int[] stepCount = {0};
    stepHook =
        _ -> {
          if (stepCount[0]++ >= stepIndex) {
            throw new LeadershipLostException(context.fencingToken().epoch());
          }
        };
  }

  FakeTable getTable(String name) {
    return tables.computeIfAbsent(name, _ -> new FakeTable());
  }

  JobRecord getJob(String jobId) {
    return context.state().findJob(jobId).orElseThrow();
  }

  static Submission.Builder createSubmission(String jobId, boolean isStream, String... tableNames) {
    Submission.Builder submission =
        Submission.newBuilder().setRequestId(jobId).setIsStream(isStream);
    for (String name : tableNames) {
      TableDefinition.Builder table =
          TableDefinition.newBuilder().setName(name).putOptions("path", "file:///" + name);
      new BlobStore(new ObjectStores(Map.of()), "", new EncryptionKey("key"))
          .writeSinks(
              List.of(SinkDefinition.newBuilder().setTable(table).build()),
              submission.addTableIdentities(name));
    }
    return submission;
  }

  void submitJob(String jobId, boolean isStream, String... tableNames) {
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId(jobId)
                .setSubmission(createSubmission(jobId, isStream, tableNames)));
  }

  void endJob(String jobId, JobOutcome outcome) {
    context.log().appendJobEnd(jobId, JobEnd.newBuilder().setOutcome(outcome));
  }

  /** Commits the job's id as the only write to each of its tables. */
  Void commitBatchJob(String jobId) throws InterruptedException {
    JobRecord job = getJob(jobId);
    List<SinkOutput> outputs =
        IntStream.range(0, job.getSubmission().getSinksCount())
            .mapToObj(
                index ->
                    SinkOutput.newBuilder()
                        .setSinkIndex(index)
                        .addPendingWrites(ByteString.copyFromUtf8(jobId))
                        .build())
            .toList();
    committer.commitJob(job, outputs, List.of(), ByteString.EMPTY);
    return null;
  }

  /**
   * Decides the job's next checkpoint, whose only write to each table is its id. It is stored by
   * reference.
   */
  void decideCheckpoint(String jobId, StreamCheckpoint.Builder checkpoint, Garbage garbage) {
    long checkpointId = getJob(jobId).getLastCommit().getCheckpointId() + 1;
    checkpoint.setCheckpointId(checkpointId).setOwnerId(jobId);
    for (int index = 0; index < getJob(jobId).getSubmission().getSinksCount(); index++) {
      checkpoint.addSinks(
          SinkWrites.newBuilder()
              .setSinkIndex(index)
              .setSequenceNumber(checkpointId)
              .setHasCommit(true)
              .addPendingWrites(ByteString.copyFromUtf8(Long.toString(checkpointId))));
    }
    Commit.Builder commit =
        Commit.newBuilder()
            .setCheckpointId(checkpointId)
            .setContent(context.blobs().writeBlob(jobId, checkpoint.build(), 0));
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId(jobId)
                .setCommitDecision(
                    CommitDecision.newBuilder().setCommit(commit).setGarbage(garbage)));
  }

  Void publishCommits(String jobId) throws InterruptedException {
    try (JobSinks sinks = new JobSinks(context, getJob(jobId).getSubmission())) {
      publisher.publishCommits(jobId, sinks, _ -> {});
    }
    return null;
  }

  private final class FakeSink implements TableSink {
    private final String name;

    FakeSink(String name) {
      this.name = name;
    }

    @Override
    public String getTableIdentity() {
      return name;
    }

    @Override
    public SinkWriter createWriter(String jobId, String writerName) {
      throw new AssertionError("the leader writes no rows");
    }

    @Override
    public SinkCommitter createCommitter(FencingToken token) {
      return new SinkCommitter() {
        @Override
        public void fenceTable() {
          runStep("fence " + name, () -> getTable(name).fence(token.epoch()));
        }

        @Override
        public void verifyCommit(SinkCommit commit) {
          stepHook.accept("verify " + name);
        }

        @Override
        public void publishCommit(SinkCommit commit) {
          runStep("publish " + name, () -> getTable(name).publish(token.epoch(), commit));
        }

        @Override
        public void deleteStagedData(String jobId, Iterable<ByteString> decidedWrites) {
          runStep("delete " + name, () -> getTable(name).sweptJobIds.add(jobId));
        }

        @Override
        public void close() {}
      };
    }
  }
}
