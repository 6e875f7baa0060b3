package dev.keelson.master.leader;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.catalog.CatalogAdmission;
import dev.keelson.master.commit.CommitCommand;
import dev.keelson.master.commit.CommitCoordinator;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.PublishRequests;
import dev.keelson.master.commit.PublisherAssignment;
import dev.keelson.master.commit.ReadIsolation;
import dev.keelson.master.commit.Retrier;
import dev.keelson.master.commit.SinkOperation;
import dev.keelson.master.request.LoadKeyArchive;
import dev.keelson.master.scheduler.SchedulerCommand;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.StreamCoordinator;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.MasterMessage;
import dev.keelson.protocol.control.PublishCommand;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.control.ResultOutput;
import dev.keelson.protocol.control.SinkOutput;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.WriteManifest;
import dev.keelson.protocol.log.BatchCommit;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.spi.WriteManifests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Gives the changes of the log to the {@link CommitCoordinator} and performs its commands. It runs
 * on the stream loop, so a main loop that is busy with batch tasks does not delay publications.
 * Other threads may call all methods but {@link #runCoordinator}.
 */
final class CommitManager {
  /** A batch job that gets no worker in this time is verified only before its commit. */
  private static final Duration BATCH_WORKER_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(15);
  private static final long POLL_INTERVAL_MILLIS = 10;

  private final LeaderContext context;
  private final EventLoop streamLoop;
  private final CommitCoordinator commits;
  private final StreamCoordinator streams;
  private final WorkerSessions sessions;
  private final JobExecutor executor;
  private final ReadIsolation readIsolation;
  private final StreamJobManager streamJobs;
  private final Map<Long, CompletableFuture<Optional<PublishResponse>>> resultsByCallId =
      new HashMap<>();
  // The publishers whose request is still being read from storage.
  private final Set<PublisherAssignment> unsentPublishers = new HashSet<>();
  private long callCount;

  CommitManager(
      LeaderContext context,
      StateMachines machines,
      JobExecutor executor,
      ReadIsolation readIsolation,
      StreamJobManager streamJobs) {
    this.context = context;
    this.streamLoop = machines.streamLoop();
    this.commits = machines.commits();
    this.streams = machines.coordinator();
    this.sessions = machines.sessions();
    this.executor = executor;
    this.readIsolation = readIsolation;
    this.streamJobs = streamJobs;
  }

  void handleJobChange(String jobId) {
    if (context.state().getJobs().findJob(jobId).filter(JobRecords::isQuery).isPresent()) {
      return;
    }
    streamLoop.execute(
        () ->
            context
                .state()
                .getJobs()
                .findJob(jobId)
                .ifPresent(job -> commits.updateJob(job, streamLoop.getNowMillis())));
  }

  /** Commits a batch job whose tasks have finished. Does not block. */
  void startBatchCommit(
      JobRecord job, SchedulerCommand.CompleteJob completion, JobSummary summary) {
    String jobId = job.getJobId();
    BatchCommit results =
        BatchCommit.newBuilder().addAllResults(completion.resultOutputs()).build();
    if (JobRecords.isQuery(job)
        && results.getSerializedSize() <= BlobStore.MAX_RETAINED_INLINE_PLAINTEXT_BYTES
        && !executor.hasSequentialTasks(jobId)) {
      // Such a blob needs no storage call, and so no other thread.
      Blob content =
          context.blobs().writeEncryptedBlob(jobId, results, BlobStore.MAX_RETAINED_INLINE_BYTES);
      context
          .log()
          .startAppend(
              LogRecord.newBuilder()
                  .setJobId(jobId)
                  .setCommitDecision(createDecision(job, content, completion, summary)));
    } else {
      executor.executeSequentially(jobId, () -> commitBatchJob(job, completion, summary));
    }
  }

  /** Stores the commit, and has it verified. Blocks. */
  private void commitBatchJob(
      JobRecord job, SchedulerCommand.CompleteJob completion, JobSummary summary)
      throws InterruptedException {
    String jobId = job.getJobId();
    Blob content =
        Retrier.createForOutages(context, jobId)
            .call(
                "Storing the commit",
                () -> {
                  new LoadKeyArchive(context).storeIntent(job);
                  return context
                      .blobs()
                      .writeEncryptedBlob(
                          jobId,
                          createBatchCommit(job, completion),
                          BlobStore.MAX_RETAINED_INLINE_BYTES);
                });
    if (job.getSubmission().getHasDdl()) {
      Retrier.createForOutages(context, jobId)
          .run(
              "Checking the dropped tables",
              () -> new CatalogAdmission(context).checkReadVersions(jobId));
    }
    CommitDecision decision = createDecision(job, content, completion, summary);
    if (job.getSubmission().getSinksCount() == 0) {
      context
          .log()
          .appendRecord(LogRecord.newBuilder().setJobId(jobId).setCommitDecision(decision));
      return;
    }
    streamLoop.execute(
        () -> {
          if (context.state().getJobs().isJobLive(jobId)) {
            commits.addOperation(
                new SinkOperation.Verification(jobId, job.getSubmission(), decision));
          }
        });
  }

  private static CommitDecision createDecision(
      JobRecord job, Blob content, SchedulerCommand.CompleteJob completion, JobSummary summary) {
    return CommitDecision.newBuilder()
        .setCommit(Commit.newBuilder().setCheckpointId(1).setContent(content))
        .setSummaryJson(summary.encode())
        .setHasNoFiles(hasNoFiles(job, content, completion))
        .build();
  }

  private static boolean hasNoFiles(
      JobRecord job, Blob commit, SchedulerCommand.CompleteJob completion) {
    return job.getSubmission().getHasNoFiles()
        && job.getSchedulerDecisionsCount() == 0
        && job.getPlanStepsList().stream().allMatch(step -> step.getUri().isEmpty())
        && commit.getUri().isEmpty()
        && completion.resultOutputs().stream().noneMatch(ResultOutput::hasUri);
  }

  private BatchCommit createBatchCommit(JobRecord job, SchedulerCommand.CompleteJob completion) {
    BatchCommit.Builder commit = BatchCommit.newBuilder().addAllResults(completion.resultOutputs());
    Map<Integer, List<SinkOutput>> outputsBySinkIndex =
        completion.sinkOutputs().stream().collect(Collectors.groupingBy(SinkOutput::getSinkIndex));
    for (int sinkIndex = 0; sinkIndex < job.getSubmission().getSinksCount(); sinkIndex++) {
      SinkWrites.Builder writes =
          commit.addSinksBuilder().setSinkIndex(sinkIndex).setSequenceNumber(1).setHasCommit(true);
      List<WriteManifest> manifests = new ArrayList<>();
      for (SinkOutput output : outputsBySinkIndex.getOrDefault(sinkIndex, List.of())) {
        writes.addAllPendingWrites(output.getPendingWritesList());
        writes.setChangedRowCount(writes.getChangedRowCount() + output.getChangedRowCount());
        manifests.addAll(output.getManifestsList());
      }
      writes.addAllManifests(
          WriteManifests.groupManifests(context.connectorContext(), job.getJobId(), manifests));
    }
    return commit.build();
  }

  /** Refuses a job whose first commit could not be published, before it does any work. Blocks. */
  void verifySinks(String jobId, Submission submission, StreamCheckpoint resumedCheckpoint) {
    if (submission.getSinksCount() == 0) {
      return;
    }
    PublishRequest request =
        PublishRequests.createSubmissionRequest(context, jobId, submission, resumedCheckpoint);
    if (submission.getIsStream()) {
      callPublisher(submission, request);
    } else {
      var _ = tryCallPublisher(submission, request, BATCH_WORKER_TIMEOUT);
    }
  }

  /** Blocks. */
  void addColumns(String jobId, Submission submission, List<PublishRequest.AddedColumns> columns) {
    if (!columns.isEmpty()) {
      callPublisher(
          submission, PublishRequests.createColumnRequest(context, jobId, submission, columns));
    }
  }

  /** Deletes what a finished job has staged in its sinks. Blocks. */
  void deleteStagedData(JobRecord job) {
    // After a rotation of the key, a retry would keep the job in the history forever.
    if (context.blobs().hasReadableSinks(job.getSubmission())) {
      callPublisher(job.getSubmission(), PublishRequests.createDeletionRequest(context, job));
    }
  }

  PublishResponse callPublisher(Submission submission, PublishRequest request) {
    return tryCallPublisher(submission, request, WORKER_TIMEOUT)
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.SERVICE_UNAVAILABLE,
                    "Cannot access %s: no worker was alive for %d s"
                        .formatted(
                            submission.getSinksCount() == 0
                                ? "the state files"
                                : submission.getTableIdentitiesList(),
                            WORKER_TIMEOUT.toSeconds())));
  }

  /** Throws the request's failure, or returns nothing if no worker was available in time. */
  private Optional<PublishResponse> tryCallPublisher(
      Submission submission, PublishRequest request, Duration workerTimeout) {
    long deadlineMillis = streamLoop.getNowMillis() + workerTimeout.toMillis();
    Optional<PublishResponse> response =
        streamLoop.awaitResult(
            result -> {
              resultsByCallId.put(++callCount, result);
              commits.addOperation(
                  new SinkOperation.Call(
                      request.getJobId(), submission, callCount, request, deadlineMillis));
            });
    if (response.isPresent() && response.get().hasFailure()) {
      Failure failure = response.get().getFailure();
      throw new KeelsonException(FailureCodec.getErrorCode(failure), failure.getMessage());
    }
    return response;
  }

  /** Returns the longest time in milliseconds until the next call. */
  long runCoordinator() {
    commits.setStreamWorkers(streams.getReservedWorkerIds());
    for (CommitCommand command :
        commits.advanceTime(streamLoop.getNowMillis(), this::tryBlockReads)) {
      switch (command) {
        case CommitCommand.StartOperation(
                PublisherAssignment publisher,
                SinkOperation operation) -> {
          unsentPublishers.add(publisher);
          executor.executeConcurrently(
              operation.jobId(), () -> startOperation(publisher, operation));
        }
        case CommitCommand.ClosePublisher(PublisherAssignment publisher) ->
            sendCommand(publisher, PublishCommand.newBuilder().setIsClosed(true));
        case CommitCommand.WithdrawRequest(PublisherAssignment publisher) ->
            withdrawRequest(publisher);
        case CommitCommand.AppendRecord(LogRecord record) -> appendRecord(record.toBuilder());
        case CommitCommand.ReportPublication(String jobId, long checkpointId) ->
            streamJobs.handlePublication(jobId, checkpointId);
        case CommitCommand.UnblockReads(String jobId) -> readIsolation.endPublication(jobId);
        case CommitCommand.CompleteCall(long callId, Optional<PublishResponse> response) ->
            requireNonNull(resultsByCallId.remove(callId)).complete(response);
      }
    }
    context.waitCauses().setCommitCauses(commits.getWaitCauses(streamLoop.getNowMillis()));
    context.waitCauses().setSinkWarnings(commits.getSinkWarnings());
    long nextProbeMillis = commits.getNextProbeMillis();
    if (commits.hasWaitingOperations()) {
      return POLL_INTERVAL_MILLIS;
    }
    return nextProbeMillis == Long.MAX_VALUE
        ? Long.MAX_VALUE
        : Math.max(POLL_INTERVAL_MILLIS, nextProbeMillis - streamLoop.getNowMillis());
  }

  private boolean tryBlockReads(String jobId) {
    return context
        .state()
        .getJobs()
        .findJob(jobId)
        .filter(readIsolation::tryBeginPublication)
        .isPresent();
  }

  private void startOperation(PublisherAssignment publisher, SinkOperation operation) {
    try {
      PublishRequest request = PublishRequests.createRequest(context, operation);
      streamLoop.execute(
          () -> {
            if (unsentPublishers.remove(publisher) && commits.isAwaitingResponse(publisher)) {
              sendCommand(
                  publisher,
                  PublishCommand.newBuilder()
                      .setRequest(request)
                      .setStallCount(commits.getStallCount(publisher)));
            }
          });
    } catch (RuntimeException | OutOfMemoryError e) {
      reportUnsentRequest(publisher, FailureCodec.encodeFailure(e));
    }
  }

  private void withdrawRequest(PublisherAssignment publisher) {
    if (unsentPublishers.remove(publisher)) {
      reportUnsentRequest(
          publisher,
          FailureCodec.createFailure(
              ErrorCode.SERVICE_UNAVAILABLE, "Storage has not returned the commit's content"));
    } else {
      sendCommand(publisher, PublishCommand.newBuilder().setIsWithdrawn(true));
    }
  }

  private void reportUnsentRequest(PublisherAssignment publisher, Failure failure) {
    PublishResponse response =
        PublishResponse.newBuilder()
            .setPublisherId(publisher.publisherId())
            .setFailure(failure)
            .build();
    streamLoop.execute(
        () -> {
          unsentPublishers.remove(publisher);
          commits.handleResponse(response, streamLoop.getNowMillis());
        });
  }

  private void sendCommand(PublisherAssignment publisher, PublishCommand.Builder command) {
    sessions.sendWithoutDirectory(
        publisher.workerId(),
        MasterMessage.newBuilder()
            .setPublishCommand(
                command.setPublisherId(publisher.publisherId()).setAttempt(publisher.attempt())));
  }

  private void appendRecord(LogRecord.Builder record) {
    if (record.hasJobEnd() && record.getJobEnd().getSummaryJson().isEmpty()) {
      record.getJobEndBuilder().setSummaryJson(streamJobs.getSummary(record.getJobId()).encode());
    }
    // Not in sequence with the job's checkpoints, whose decision may be waiting for storage.
    // A publication's progress has no effect if it follows the job's end.
    executor.appendSequentially(record);
  }
}
