package dev.keelson.master.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import dev.keelson.master.migration.log.OversizedCommits;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.master.state.TableOutcomes;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.log.TableOutcome;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Creates the requests for publishers. Blocks if a commit's content is in storage. */
public final class PublishRequests {

  private PublishRequests() {}

  public static PublishRequest createRequest(LeaderContext context, SinkOperation operation) {
    return switch (operation) {
      case SinkOperation.Call call -> call.request();
      case SinkOperation.Probe probe -> {
        PublishRequest request = createRequest(context, probe.operation());
        yield request.toBuilder()
            .clearWrites()
            .addAllWrites(
                Iterables.filter(
                    request.getWritesList(),
                    writes -> probe.sinkIndexes().contains(writes.getSinkIndex())))
            .build();
      }
      case SinkOperation.Verification verification ->
          createCommitRequest(
                  context,
                  operation,
                  verification.decision().getCommit(),
                  PublishRequest.Operation.VERIFY)
              .build();
      case SinkOperation.Publication publication -> createPublicationRequest(context, publication);
      case SinkOperation.OutcomeProbe probe -> createOutcomeRequest(context, probe);
    };
  }

  private static PublishRequest createOutcomeRequest(
      LeaderContext context, SinkOperation.OutcomeProbe probe) {
    if (lacksPublishedCommit(probe.job())) {
      // The newer log's leader has deleted the intents of its finished writes, so only the table
      // has evidence of those.
      return createBuilder(context, probe.submission())
          .setOperation(PublishRequest.Operation.PROBE_OUTCOME)
          .setJobId(probe.jobId())
          .setOwnerId(probe.jobId())
          .setHasWriteIntents(false)
          .setHasIntentsOfPendingWrites(!probe.submission().getLacksWriteIntents())
          .setMinMarkerTimeMillis(probe.job().getSubmitTimeMillis())
          .addWrites(
              SinkWrites.newBuilder()
                  .setSinkIndex(probe.sinkIndex())
                  .setSequenceNumber(1)
                  .setHasCommit(true))
          .build();
    }
    Commit commit = JobRecords.listRetainedCommits(probe.job()).getFirst();
    CommitContent content =
        CommitContent.readCommit(context.blobs(), probe.jobId(), probe.submission(), commit);
    PublishRequest.Builder request =
        createBuilder(context, probe.submission())
            .setOperation(PublishRequest.Operation.PROBE_OUTCOME)
            .setJobId(content.stagingJobId())
            .setOwnerId(content.ownerId())
            .setMinMarkerTimeMillis(commit.getTimeMillis());
    // An inherited checkpoint has no entry for a dead-letter table that the resume has added.
    SinkWrites.Builder writes = request.addWritesBuilder().setSinkIndex(probe.sinkIndex());
    content.sinks().stream()
        .filter(sink -> sink.getSinkIndex() == probe.sinkIndex())
        .forEach(
            sink ->
                writes
                    .setSequenceNumber(sink.getSequenceNumber())
                    .setHasCommit(sink.getHasCommit()));
    return request.build();
  }

  /** Returns whether the tables may hold a commit of {@code job} that only a newer log had. */
  static boolean lacksPublishedCommit(JobRecord job) {
    return job.getMayHaveLostCommit()
        && (job.getIsResolved() || JobRecords.isProbingLostCommit(job));
  }

  private static PublishRequest createPublicationRequest(
      LeaderContext context, SinkOperation.Publication publication) {
    PublishRequest.Operation kind = PublishRequest.Operation.PUBLISH;
    if (publication.progress().getIsSuspended()) {
      // A suspended batch commit has let other jobs change its tables.
      kind =
          publication.submission().getIsStream()
              ? PublishRequest.Operation.FENCE
              : PublishRequest.Operation.VERIFY;
    }
    PublishRequest.Builder request =
        createCommitRequest(context, publication, publication.commit(), kind)
            .addAllPublishedSinkIndexes(publication.progress().getPublishedSinkIndexesList())
            .setSkipsFailedSinks(publication.progress().getSkipsFailedSinks());
    if (!publication.submission().getIsStream()) {
      request.addAllInDoubtSinkIndexes(publication.inDoubtSinkIndexes());
    }
    if (!publication.lastSentCommit().equals(publication.commit())) {
      CommitContent.readCommit(
              context.blobs(),
              publication.jobId(),
              publication.submission(),
              publication.lastSentCommit())
          .sinks()
          .forEach(
              writes ->
                  request.putMaxDecidedSequenceNumbers(
                      writes.getSinkIndex(), writes.getSequenceNumber()));
    }
    return request.build();
  }

  /** Returns the verification of an empty commit that follows {@code resumedCheckpoint}. */
  public static PublishRequest createSubmissionRequest(
      LeaderContext context,
      String jobId,
      Submission submission,
      StreamCheckpoint resumedCheckpoint) {
    PublishRequest.Builder request =
        createBuilder(context, submission)
            .setOperation(PublishRequest.Operation.VERIFY)
            .setIsSubmission(true)
            .setJobId(jobId)
            .setOwnerId(
                resumedCheckpoint.getOwnerId().isEmpty() ? jobId : resumedCheckpoint.getOwnerId())
            .setUnpublishedCommitCount(submission.getUnpublishedCommitsCount());
    if (submission.hasViewJob() && hasOtherWriter(context, submission)) {
      request.getSinksBuilderList().getLast().clearAllowsOtherStreams();
    }
    for (int sinkIndex = 0; sinkIndex < submission.getSinksCount(); sinkIndex++) {
      long commitCount =
          sinkIndex < resumedCheckpoint.getSinksCount()
              ? resumedCheckpoint.getSinks(sinkIndex).getSequenceNumber()
              : 0;
      request.addWritesBuilder().setSinkIndex(sinkIndex).setSequenceNumber(commitCount + 1);
    }
    return request.build();
  }

  /** Returns whether a resumable job that is not of the same view writes a sink of a view's job. */
  private static boolean hasOtherWriter(LeaderContext context, Submission submission) {
    return context.state().getJobs().listWritingJobs().stream()
        .filter(JobRecords::isResumable)
        .map(JobRecord::getSubmission)
        .filter(
            other ->
                !other.hasViewJob()
                    || !(JobRecords.getViewName(other).equals(JobRecords.getViewName(submission))
                        || JobRecords.refreshesTable(submission, other.getViewJob().getTableId())))
        .anyMatch(
            other ->
                !Collections.disjoint(
                    JobRecords.listTableIdentities(other),
                    JobRecords.listTableIdentities(submission)));
  }

  /** Returns the addition of {@code columns} to the sinks of a job that is not yet in the log. */
  public static PublishRequest createColumnRequest(
      LeaderContext context,
      String jobId,
      Submission submission,
      List<PublishRequest.AddedColumns> columns) {
    return createBuilder(context, submission)
        .setOperation(PublishRequest.Operation.ADD_COLUMNS)
        .setJobId(jobId)
        .addAllAddedColumns(columns)
        .build();
  }

  /**
   * Returns the request for the markers of {@code ownerId} in the sinks of a job that is not yet in
   * the log.
   */
  public static PublishRequest createMarkerRequest(
      LeaderContext context, String jobId, Submission submission, String ownerId) {
    return createBuilder(context, submission)
        .setOperation(PublishRequest.Operation.READ_MARKERS)
        .setJobId(jobId)
        .setOwnerId(ownerId)
        .build();
  }

  /** Returns the deletion of what a finished job has staged for commits that were never decided. */
  public static PublishRequest createDeletionRequest(LeaderContext context, JobRecord job) {
    PublishRequest.Builder request =
        createBuilder(context, job.getSubmission())
            .setOperation(PublishRequest.Operation.DELETE_STAGED_DATA)
            .setJobId(job.getJobId())
            .setAbortsPendingWrites(
                job.getIsResolved()
                    || job.getIsPublicationResolved()
                    || (job.getHasAbandonedPublication() && job.getSuccessorJobId().isEmpty()))
            .setIsCommitInDoubt(job.getIsResolved() || job.getIsPublicationResolved());
    if (job.getIsResolved()
        && (JobRecords.isStream(job)
            || TableOutcomes.hasUnknownTable(job)
            || lacksPublishedCommit(job))) {
      // The publication has an unknown outcome, so a table may refer to the staged files.
      return request.setOperation(PublishRequest.Operation.ABORT).build();
    }
    // Nothing will publish these parts of a batch commit, so their staged files are garbage.
    List<Integer> discardedIndexes =
        job.getIsResolved()
            ? TableOutcomes.listSinkIndexes(job, TableOutcome.State.UNPUBLISHED)
            : List.of();
    for (Commit commit : JobRecords.listRetainedCommits(job)) {
      // The manifests of a published commit are garbage, and its table refers to its files.
      boolean isPublished = isPublished(context.state(), job, commit.getCheckpointId());
      CommitContent content =
          CommitContent.readCommit(context.blobs(), job.getJobId(), job.getSubmission(), commit);
      request.setOwnerId(content.ownerId()).setHasUnpublishedCommits(!isPublished);
      for (SinkWrites writes : content.sinks()) {
        if (discardedIndexes.contains(writes.getSinkIndex())) {
          continue;
        }
        request.addWrites(isPublished ? writes.toBuilder().clearManifests().build() : writes);
        if (!request.containsPublishedSequenceNumbers(writes.getSinkIndex())) {
          boolean mayLackCommit = writes.getHasCommit() && !isPublished;
          request.putPublishedSequenceNumbers(
              writes.getSinkIndex(), writes.getSequenceNumber() - (mayLackCommit ? 1 : 0));
        }
      }
    }
    return request.build();
  }

  /**
   * Returns whether {@code job} or one of the jobs that resumed it has published the checkpoint.
   */
  public static boolean isPublished(ReplicatedState state, JobRecord job, long checkpointId) {
    return Stream.concat(
                job.getPendingCommitsList().stream(), job.getUnpublishedCommitsList().stream())
            .noneMatch(commit -> commit.getCheckpointId() == checkpointId)
        || state
            .getJobs()
            .findJob(job.getSuccessorJobId())
            .filter(successor -> isPublished(state, successor, checkpointId))
            .isPresent();
  }

  private static PublishRequest.Builder createCommitRequest(
      LeaderContext context,
      SinkOperation operation,
      Commit commit,
      PublishRequest.Operation kind) {
    CommitContent content =
        CommitContent.readCommit(
            context.blobs(), operation.jobId(), operation.submission(), commit);
    List<SinkWrites> sinks =
        content.sinks().stream()
            .sorted(
                Comparator.comparing(
                    SinkWrites::getSinkIndex,
                    SinkProfiles.getPublicationOrder(operation.submission())))
            .toList();
    return createBuilder(context, operation.submission())
        .setOperation(kind)
        .setJobId(content.stagingJobId())
        .setIsResumedCommit(!content.stagingJobId().equals(operation.jobId()))
        .setOwnerId(content.ownerId())
        .setCheckpointId(commit.getCheckpointId())
        .setMinMarkerTimeMillis(commit.getTimeMillis())
        .addAllWrites(
            OversizedCommits.moveLargeWritesToStorage(
                context.connectorContext(), operation.jobId(), sinks));
  }

  private static PublishRequest.Builder createBuilder(
      LeaderContext context, Submission submission) {
    PublishRequest.Builder request =
        PublishRequest.newBuilder()
            .setIsStream(submission.getIsStream())
            .setHasWriteIntents(!submission.getIsStream() && !submission.getLacksWriteIntents())
            .setHasDeadLetterSink(submission.getHasDeadLetterSink())
            .setSkipsRejectedRows(submission.getSkipsRejectedRows());
    for (int sinkIndex = 0; sinkIndex < submission.getSinksCount(); sinkIndex++) {
      request.addSinks(context.blobs().readSink(submission, sinkIndex));
    }
    if (!submission.getLoadKey().isEmpty()) {
      request.setLoadId(
          Hashing.sha256()
              .hashString(context.jobIds().getClusterId() + "/" + submission.getLoadKey(), UTF_8)
              .toString());
    }
    // Each fill of a view begins a chain of jobs, and all of them write its dead-letter table.
    if (submission.hasViewJob() && submission.getHasDeadLetterSink()) {
      request.getSinksBuilderList().getLast().setAllowsOtherStreams(true);
    }
    submission
        .getSinkProfilesList()
        .forEach(profile -> request.addTransactionGroups(profile.getTransactionGroup()));
    List<String> identities = JobRecords.listTableIdentities(submission);
    // A connector may pin a table under several names, which start with its identity.
    request.putAllOldestPinMillis(
        Maps.filterKeys(
            context.pinnedTables().getOldestPinMillisByTable(),
            name ->
                submission.getNeedsAllPins() || identities.stream().anyMatch(name::startsWith)));
    addDeclaredPinNames(submission, request);
    return request;
  }

  /** A worker with other links or mounts than the leader derives another canonical identity. */
  private static void addDeclaredPinNames(Submission submission, PublishRequest.Builder request) {
    for (int index = 0; index < submission.getCanonicalTableIdentitiesCount(); index++) {
      String canonicalIdentity = submission.getCanonicalTableIdentities(index);
      String declaredIdentity = submission.getTableIdentities(index);
      Map.copyOf(request.getOldestPinMillisMap())
          .forEach(
              (name, pinMillis) -> {
                if (name.startsWith(canonicalIdentity)) {
                  String declaredName =
                      declaredIdentity + name.substring(canonicalIdentity.length());
                  request.putOldestPinMillis(
                      declaredName,
                      Math.min(
                          pinMillis, request.getOldestPinMillisOrDefault(declaredName, pinMillis)));
                }
              });
    }
  }
}
