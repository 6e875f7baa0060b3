package dev.keelson.master.commit;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.membership.TestWorkerStatuses;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WriteOutcome;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.Blob;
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
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** A commit coordinator on an in-memory log and in-memory tables, with a hook at every step. */
public final class CommitFixture {
  /** Applies each commit once, in order per owner, and rejects stale epochs. */
  public static final class FakeTable {
    final List<String> writes = new CopyOnWriteArrayList<>();
    public final List<String> sweptJobIds = new CopyOnWriteArrayList<>();
    private final Map<String, Long> sequenceNumbers = new HashMap<>();
    private long epoch;

    synchronized void fence(long leaderEpoch) {
      if (leaderEpoch < epoch) {
        throw new KeelsonException(ErrorCode.STALE_EPOCH, "stale epoch");
      }
      epoch = leaderEpoch;
    }

    synchronized boolean lacksCommit(String ownerId, SinkWrites commit) {
      return sequenceNumbers.getOrDefault(ownerId, 0L) < commit.getSequenceNumber();
    }

    synchronized void publish(long leaderEpoch, String ownerId, SinkWrites commit) {
      fence(leaderEpoch);
      long lastSequenceNumber = sequenceNumbers.getOrDefault(ownerId, 0L);
      if (commit.getSequenceNumber() > lastSequenceNumber + 1) {
        throw new AssertionError("commit %s precedes its predecessor".formatted(commit));
      }
      if (commit.getSequenceNumber() > lastSequenceNumber) {
        sequenceNumbers.put(ownerId, commit.getSequenceNumber());
        commit.getPendingWritesList().forEach(write -> writes.add(write.toStringUtf8()));
      }
    }
  }

  public final ConnectorContext connectorContext;
  private final Map<String, FakeTable> tables = new ConcurrentHashMap<>();

  /** Gets names such as "before publish a" and "after append", and may throw or block. */
  public volatile Consumer<String> stepHook = _ -> {};

  public LeaderContext context;
  ReadIsolation readIsolation;
  CommitCoordinator coordinator;
  long nowMillis;

  /** The publisher of each operation that was started, in order. */
  final List<PublisherAssignment> publishers = new ArrayList<>();

  final List<PublisherAssignment> withdrawnPublishers = new ArrayList<>();

  /** The workers that do not execute their requests. */
  final TestWorkerStatuses statuses = new TestWorkerStatuses();

  final Set<String> pausedWorkerIds = new HashSet<>();

  public CommitFixture(Path storageDirectory) {
    connectorContext =
        new ConnectorContext(
            new ObjectStores(Map.of()), ObjectUris.toUri(storageDirectory), Map.of());
    startLeader(1, new ReplicatedState());
  }

  /** Starts the next epoch from a snapshot of the state. */
  public void failOver() {
    ReplicatedState state = new ReplicatedState();
    state.restoreSnapshot(context.state().createSnapshot());
    stepHook = _ -> {};
    startLeader(context.epoch() + 1, state);
  }

  private void startLeader(long epoch, ReplicatedState state) {
    DecisionLog log =
        new DecisionLog(
            record -> {
              runStep("append", () -> state.applyRecord(record));
              return CompletableFuture.completedFuture(null);
            },
            () -> Instant.ofEpochMilli(System.currentTimeMillis() + nowMillis));
    BlobStore blobs =
        new BlobStore(
            connectorContext.objectStore(),
            connectorContext.storageUri(),
            new EncryptionKey("key"));
    context =
        new LeaderContext(
            epoch,
            state,
            log,
            blobs,
            connectorContext,
            new ConnectorRegistry(connectorContext)::createSink,
            new PinnedTables(state, InstantSource.system()),
            new WaitCauses(),
            new JobIds("cluster"));
    readIsolation = new ReadIsolation(Duration.ofMillis(50), state);
    coordinator = new CommitCoordinator(state.getJobs().listJobs(), nowMillis);
    List.of("worker-1", "worker-2").forEach(workerId -> registerWorker(workerId, 0));
  }

  void registerWorker(String workerId, long incarnation) {
    coordinator.handleRegistration(
        statuses.registerWorker(
            WorkerDescriptor.newBuilder()
                .setWorkerId(workerId)
                .setIncarnation(incarnation)
                .build()));
  }

  private void runStep(String name, Runnable step) {
    stepHook.accept("before " + name);
    step.run();
    stepHook.accept("after " + name);
  }

  void failSteps(String stepPattern, ErrorCode code) {
    stepHook =
        step -> {
          if (step.matches(stepPattern)) {
            throw new KeelsonException(code, "injected");
          }
        };
  }

  /** Ends the epoch at the step with index {@code stepIndex} from now. */
  public void crashAtStep(int stepIndex) {
    int[] stepCount = {0};
    stepHook =
        _ -> {
          if (stepCount[0]++ >= stepIndex) {
            throw new LeadershipLostException(context.epoch());
          }
        };
  }

  public FakeTable getTable(String name) {
    return tables.computeIfAbsent(name, _ -> new FakeTable());
  }

  void replaceTable(String name) {
    tables.remove(name);
  }

  public JobRecord getJob(String jobId) {
    return context.state().getJobs().findJob(jobId).orElseThrow();
  }

  public static Submission.Builder createSubmission(
      String jobId, boolean isStream, String... tableNames) {
    Submission.Builder submission =
        Submission.newBuilder().setRequestId(jobId).setIsStream(isStream);
    for (String name : tableNames) {
      TableDefinition.Builder table =
          TableDefinition.newBuilder().setName(name).putOptions("path", "file:///" + name);
      new BlobStore(new ObjectStores(Map.of()), "", new EncryptionKey("key"))
          .writeSinks(
              List.of(SinkDefinition.newBuilder().setTable(table).build()),
              submission.addTableIdentities(name).addCanonicalTableIdentities(name));
      submission.addSinkProfilesBuilder();
    }
    return submission;
  }

  public void submitJob(String jobId, boolean isStream, String... tableNames) {
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setJobId(jobId)
                .setSubmission(createSubmission(jobId, isStream, tableNames)));
  }

  public void endJob(String jobId, JobOutcome outcome) {
    context.log().appendJobEnd(jobId, JobEnd.newBuilder().setOutcome(outcome));
  }

  /** Commits the job's id as the only write to each of its tables. */
  public void commitBatchJob(String jobId) {
    Submission submission = getJob(jobId).getSubmission();
    BatchCommit.Builder commit = BatchCommit.newBuilder();
    for (int index = 0; index < submission.getSinksCount(); index++) {
      commit
          .addSinksBuilder()
          .setSinkIndex(index)
          .setSequenceNumber(1)
          .setHasCommit(true)
          .addPendingWrites(ByteString.copyFromUtf8(jobId));
    }
    CommitDecision decision =
        CommitDecision.newBuilder()
            .setCommit(
                Commit.newBuilder()
                    .setCheckpointId(1)
                    .setContent(Blob.newBuilder().setContent(commit.build().toByteString())))
            .build();
    if (submission.getSinksCount() == 0) {
      context
          .log()
          .appendRecord(LogRecord.newBuilder().setJobId(jobId).setCommitDecision(decision));
    } else {
      coordinator.addOperation(new SinkOperation.Verification(jobId, submission, decision));
      runCoordinator();
    }
  }

  /**
   * Decides the job's next checkpoint, whose only write to each table is its id. It is stored by
   * reference.
   */
  public void decideCheckpoint(String jobId, StreamCheckpoint.Builder checkpoint, Garbage garbage) {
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

  void advanceTime(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      runCoordinator();
      nowMillis += 100;
    }
    runCoordinator();
  }

  /** Performs the coordinator's commands until it has none. */
  public void runCoordinator() {
    List<CommitCommand> commands;
    do {
      context.state().getJobs().listJobs().forEach(job -> coordinator.updateJob(job, nowMillis));
      commands =
          coordinator.advanceTime(
              nowMillis, jobId -> readIsolation.tryBeginPublication(getJob(jobId)));
      commands.forEach(this::performCommand);
    } while (!commands.isEmpty());
  }

  public void deleteStagedData(JobRecord job) {
    for (String name : job.getSubmission().getTableIdentitiesList()) {
      runStep("delete " + name, () -> getTable(name).sweptJobIds.add(job.getJobId()));
    }
  }

  private void performCommand(CommitCommand command) {
    switch (command) {
      case CommitCommand.StartOperation(PublisherAssignment publisher, SinkOperation operation) -> {
        publishers.add(publisher);
        if (!pausedWorkerIds.contains(publisher.workerId())) {
          PublishResponse.Builder response =
              executeRequest(PublishRequests.createRequest(context, operation));
          coordinator.handleResponse(
              response.setPublisherId(publisher.publisherId()).build(), nowMillis);
        }
      }
      case CommitCommand.AppendRecord(LogRecord record) ->
          context.log().appendRecord(record.toBuilder());
      case CommitCommand.WithdrawRequest(PublisherAssignment publisher) ->
          withdrawnPublishers.add(publisher);
      case CommitCommand.UnblockReads(String jobId) -> readIsolation.endPublication(jobId);
      default -> {}
    }
  }

  private PublishResponse.Builder executeRequest(PublishRequest request) {
    PublishResponse.Builder response = PublishResponse.newBuilder();
    boolean skipsFailedSinks = request.getSkipsFailedSinks();
    for (SinkWrites writes : request.getWritesList()) {
      if (request.getPublishedSinkIndexesList().contains(writes.getSinkIndex())) {
        continue;
      }
      try {
        executeStep(request, writes, response);
        skipsFailedSinks = request.getOperation() == PublishRequest.Operation.PUBLISH;
      } catch (KeelsonException e) {
        if (!response.hasFailure()) {
          response.setSinkIndex(writes.getSinkIndex()).setFailure(FailureCodec.encodeFailure(e));
        }
        if (!skipsFailedSinks) {
          if (response.getOutcomesMap().containsValue(WriteOutcome.WRITE_ABSENT)) {
            probeRemainingSinks(request, response);
          }
          break;
        }
      }
    }
    return response;
  }

  private void probeRemainingSinks(PublishRequest request, PublishResponse.Builder response) {
    for (SinkWrites writes : request.getWritesList()) {
      if (request.getInDoubtSinkIndexesList().contains(writes.getSinkIndex())
          && !response.containsOutcomes(writes.getSinkIndex())) {
        response.putAllOutcomes(
            executeRequest(
                    request.toBuilder()
                        .setOperation(PublishRequest.Operation.PROBE_OUTCOME)
                        .clearWrites()
                        .addWrites(writes)
                        .build())
                .getOutcomesMap());
      }
    }
  }

  private void executeStep(
      PublishRequest request, SinkWrites writes, PublishResponse.Builder response) {
    int sinkIndex = writes.getSinkIndex();
    String name = request.getSinks(sinkIndex).getTable().getName();
    if (request.getOperation() == PublishRequest.Operation.VERIFY) {
      stepHook.accept("verify " + name);
      return;
    }
    runStep("fence " + name, () -> getTable(name).fence(context.epoch()));
    if (request.getOperation() == PublishRequest.Operation.PROBE_OUTCOME) {
      response.putOutcomes(
          sinkIndex,
          getTable(name).lacksCommit(request.getOwnerId(), writes)
              ? WriteOutcome.WRITE_ABSENT
              : WriteOutcome.WRITE_PUBLISHED);
    } else if (request.getOperation() == PublishRequest.Operation.PUBLISH) {
      if (getTable(name).lacksCommit(request.getOwnerId(), writes)) {
        response.putOutcomes(sinkIndex, WriteOutcome.WRITE_ABSENT);
      }
      runStep(
          "publish " + name,
          () -> {
            response.putOutcomes(sinkIndex, WriteOutcome.WRITE_UNKNOWN);
            getTable(name).publish(context.epoch(), request.getOwnerId(), writes);
          });
      response.putOutcomes(sinkIndex, WriteOutcome.WRITE_PUBLISHED);
    }
  }
}
