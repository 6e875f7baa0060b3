package dev.keelson.master.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.access.JobPrivileges;
import dev.keelson.master.catalog.CatalogAdmission;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.SinkProfiles;
import dev.keelson.master.migration.stream.PlannedResume;
import dev.keelson.master.migration.stream.StoredStreams;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.savepoint.SavepointTakeover;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.ReplayRules;
import dev.keelson.master.stream.VersionRanges;
import dev.keelson.master.stream.edit.AddedHistories;
import dev.keelson.master.stream.edit.SinkMapping;
import dev.keelson.master.stream.edit.StateEdit;
import dev.keelson.master.stream.resume.IncompatibleResumeException;
import dev.keelson.master.stream.resume.Predecessor;
import dev.keelson.master.stream.resume.ResumeCompatibility;
import dev.keelson.master.stream.resume.ResumedStream;
import dev.keelson.master.stream.resume.StateTransfer;
import dev.keelson.master.stream.resume.SuccessorPlanner;
import dev.keelson.planner.migration.StoredPlans;
import dev.keelson.planner.state.FiniteRead;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TablePins;
import dev.keelson.spi.option.ResumeOptions;
import dev.keelson.spi.option.ResumeOptions.ReloadMode;
import dev.keelson.spi.option.StreamOptions;
import dev.keelson.spi.option.StreamOptions.RejectedRowPolicy;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Checks a stream job against the job that it resumes and the other stream jobs. Thread-safe. */
final class StreamAdmission {
  /** A description stays in the job history, in the memory of every master. */
  private static final int MAX_DESCRIPTION_BYTES = 128 << 10;

  private final LeaderContext context;

  StreamAdmission(LeaderContext context) {
    this.context = context;
  }

  /** Logs the submission. The lock makes the checks against other jobs atomic with the record. */
  synchronized void appendSubmission(LogRecord.Builder record) {
    checkStreamExclusivity(record.getSubmission());
    context.log().appendRecord(record);
  }

  /** Returns the checkpoint that {@code request} resumes, or an empty one if it resumes none. */
  StreamCheckpoint readResumedCheckpoint(SubmitJobRequest request) {
    String resumedJobId = request.resumeJobId();
    return resumedJobId == null
        ? StreamCheckpoint.getDefaultInstance()
        : ReplayRules.getVisibleCheckpoint(
            context
                .blobs()
                .readBlob(
                    getResumableJob(request).getLastCommit().getContent(),
                    StreamCheckpoint.parser()));
  }

  boolean resumesUnchangedScript(SubmitJobRequest request) {
    return resumesSameText(request)
        && new CatalogAdmission(context)
            .hasUnchangedDependencies(getResumableJob(request).getSubmission());
  }

  boolean resumesSameText(SubmitJobRequest request) {
    String resumedJobId = request.resumeJobId();
    return resumedJobId != null

        // The query of a view is in its catalog entry, which is a dependency.
        && (getResumableJob(request).getSubmission().hasViewJob()
            || new RequestDigests(context.blobs().getKey())
                .hasSameScript(
                    request,
                    getResumableJob(request).getSubmission(),
                    () ->
                        readPlan(getResumableJob(request))
                            .map(plan -> plan.getSettings().getOptionsMap())));
  }

  /** Returns the columns of each table that the job which {@code request} resumes writes. */
  Map<String, List<FieldDescriptor>> indexResumedSinkColumns(SubmitJobRequest request) {
    return getResumableJob(request).getSubmission().getSinksList().stream()
        .map(SinkDefinition::getTable)
        .collect(
            Collectors.toMap(
                TableDefinition::getName, TableDefinition::getColumnsList, (first, _) -> first));
  }

  /**
   * Omits the inputs of a materialized view, whose definition records their columns, and each read
   * of a fixed version, whose columns never change.
   */
  Map<String, List<FieldDescriptor>> indexResumedInputColumns(SubmitJobRequest request) {
    return readPlan(getResumableJob(request)).filter(plan -> !plan.hasViewJob()).stream()
        .flatMap(plan -> plan.getStream().getStagesList().stream())
        .flatMap(stage -> stage.getFragment().getNodesList().stream())
        .map(
            node ->
                node.hasScan()
                    ? node.getScan().getTable()
                    : node.getStream().getSource().getTable())
        .filter(table -> table.getColumnsCount() > 0 && !table.hasVersion())
        .collect(
            Collectors.toMap(
                table -> FiniteRead.getTableName(table.getName()),
                TableDefinition::getColumnsList,
                (first, _) -> first));
  }

  /** Plans {@code request}, which resumes {@code checkpoint}. */
  PlannedResume planResume(
      SubmitJobRequest request, StreamCheckpoint checkpoint, SuccessorPlanner planner)
      throws InterruptedException {
    Predecessor predecessor = readPredecessor(request, checkpoint);
    checkRelabeledState(predecessor);
    try {
      return PlannedResume.planResume(
          predecessor,
          (rules, columns, conditions) ->
              identifySources(planner.planScript(rules, columns, conditions), predecessor));
    } catch (IncompatibleResumeException e) {
      throw createRefusal(predecessor, e);
    }
  }

  private JobPlan identifySources(JobPlan plan, Predecessor predecessor) {
    if (FiniteRead.listSources(plan.getStream()).isEmpty()) {
      return plan;
    }
    Submission.Builder submission = Submission.newBuilder().addAllSinks(plan.getSinksList());
    addRejectedRowPolicy(plan, submission);
    SinkProfiles.addProfiles(plan.getSinksList(), context.sinkFactory(), submission);
    SinkMapping sinks = mapSinks(plan, submission.build(), predecessor);
    try {
      return new AddedHistories(
              plan,
              predecessor,
              sinks,
              new RemovedSinks(predecessor, submission.build(), sinks).listAddedIndexes())
          .identifySources();
    } catch (IncompatibleResumeException e) {
      throw createRefusal(predecessor, e);
    }
  }

  private static SinkMapping mapSinks(
      JobPlan plan, Submission submission, Predecessor predecessor) {
    return new SinkMapping(
        predecessor.job().getSubmission(),
        submission,
        ResumeCompatibility.hasSameSinks(submission, predecessor)
            && (predecessor.isScriptUnchanged()
                || !ResumeOptions.ALLOW_NEW_STATE.getValue(plan.getSettings())));
  }

  private Predecessor readPredecessor(SubmitJobRequest request, StreamCheckpoint checkpoint) {
    return readPredecessor(getResumableJob(request), checkpoint, resumesUnchangedScript(request));
  }

  /** Skips the failed attempts to reload a retained table. */
  private Predecessor findTableOwner(Predecessor predecessor) {
    return context
        .state()
        .getJobs()
        .findJob(predecessor.job().getSubmission().getResumedJobId())
        .filter(_ -> predecessor.hasUnverifiedTables())
        .map(earlier -> findTableOwner(readPredecessor(earlier, predecessor.checkpoint(), false)))
        .orElse(predecessor);
  }

  private Predecessor readPredecessor(
      JobRecord job, StreamCheckpoint checkpoint, boolean isScriptUnchanged) {
    return new Predecessor(job, readPlan(job), checkpoint, isScriptUnchanged);
  }

  private Optional<JobPlan> readPlan(JobRecord job) {
    return Optional.of(job.getSubmission())
        .filter(Submission::hasPlan)
        .flatMap(
            submission ->
                context.blobs().readBlobIfDecryptable(submission.getPlan(), JobPlan.parser()))
        .map(StoredPlans::removeMarkers);
  }

  /**
   * Compares the script of {@code resume} with its predecessor. Returns nothing if the script is
   * unchanged, or if only whole operators can be compared because the predecessor's plan is lost.
   */
  Optional<StateEdit> findEdit(PlannedResume resume, Submission submission) {
    Predecessor predecessor = resume.predecessor();
    if (!submission.getIsStream()) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST,
          "The script is a batch job; only a stream job can resume another");
    }
    JobSettings settings = resume.plan().getSettings();
    boolean hasSameSinks = ResumeCompatibility.hasSameSinks(submission, predecessor);
    boolean allowsNewState = ResumeOptions.ALLOW_NEW_STATE.getValue(settings);
    if (predecessor.plan().isEmpty()
        || predecessor.isPlanReconstructed()
        || predecessor.isScriptUnchanged()) {
      if (!hasSameSinks) {
        throw new RequestRefusedException(
            Reason.INVALID_REQUEST,
            "The script writes %s; expected the sinks of job %s in the same order: %s"
                .formatted(
                    submission.getTableIdentitiesList(),
                    predecessor.job().getJobId(),
                    predecessor.job().getSubmission().getTableIdentitiesList()));
      }
      return Optional.empty();
    }
    // A plain resume needs no consent to drop whole operators.
    if (hasSameSinks
        && !StateEdit.hasAddedAggregates(predecessor.checkpoint())
        && !JobRecords.isLive(predecessor.job())
        && !allowsNewState
        && !ResumeOptions.ALLOW_CHANGED_INPUT.getValue(settings)
        && ResumeCompatibility.isCompatible(resume.plan().getStream(), predecessor, true)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          StateEdit.compareJobs(
              resume.plan(), predecessor, mapSinks(resume.plan(), submission, predecessor)));
    } catch (IncompatibleResumeException e) {
      throw createRefusal(predecessor, e);
    }
  }

  /** Refuses an edit whose new totals would overwrite values in its sinks. It reads those. */
  void checkStoredValues(PlannedResume resume, Submission submission) {
    try {
      if (findEdit(resume, submission).orElse(null) instanceof StateEdit edit) {
        edit.checkStoredValues(context.connectorContext().withPins(TablePins.NONE));
      }
    } catch (IncompatibleResumeException e) {
      throw createRefusal(resume.stored(), e);
    }
  }

  /** Adds the resumed checkpoint to {@code submission}, and returns what the job is to run. */
  ResumedStream addResumedCommit(
      String jobId, PlannedResume resume, Submission.Builder submission, CommitManager commits) {
    Predecessor predecessor = resume.stored();
    JobRecord resumed = predecessor.job();
    String resumedJobId = resumed.getJobId();
    ResumedStream adapted = adaptStream(resume, submission);
    SinkMapping sinks =
        findEdit(resume, submission.build())
            .map(StateEdit::getSinkMapping)
            .orElseGet(() -> new SinkMapping(resumed.getSubmission(), submission.build(), true));
    ResumedStream stream =
        new RemovedSinks(predecessor, submission.build(), sinks)
            .continueNumbers(jobId, adapted, commits);
    if (!JobRecords.isLive(resumed)) {
      // A replacement has made this check before it paused the job.
      checkStoredValues(resume, submission.build());
    }
    StreamCheckpoint checkpoint = stream.checkpoint();
    if (checkpoint.getPlanDigest() != ReplayRules.computePlanDigest(stream.plan())) {
      if (checkpoint.hasReplay()) {
        throw createRefusal(
            predecessor,
            new IncompatibleResumeException(
                "it has not finished its replay from a savepoint; resume it unchanged, and edit it afterwards"));
      }
      // The edit has changed the state, even if the next one restores the plan before any
      // checkpoint.
      checkpoint = checkpoint.toBuilder().clearReplayStartCheckpointId().build();
      stream = new ResumedStream(stream.plan(), checkpoint, stream.warnings());
    }
    addStateDescription(stream.plan(), submission);
    if (ResumedStream.getReloadMode(resume.plan()) == ReloadMode.FALSE) {
      JobPrivileges.addRetainedTables(
          findTableOwner(predecessor).job().getSubmission(), resume.plan(), submission);
    }
    if (submission.getHasRetainedTables()
        && ResumedStream.getReloadMode(resume.plan()) != ReloadMode.TRUE) {
      resumed.getSubmission().getPinMillisMap().forEach(submission::putPinMillis);
    }
    submission.putAllPinMillis(
        Maps.filterValues(
            VersionRanges.computePins(checkpoint, stream.plan()),
            pinMillis -> pinMillis < Long.MAX_VALUE));
    submission.setResumedJobId(resumedJobId).setResumedCommit(createCommit(jobId, checkpoint));
    if (resumed.getUnpublishedCommitsCount() > 0) {
      addUnpublishedCommits(jobId, resume, sinks, submission);
    }
    return stream;
  }

  /**
   * Adds the checkpoint of a savepoint to {@code submission}, and returns what the job is to run.
   */
  ResumedStream addSavepointCommit(
      String jobId, StreamPlan plan, SavepointTakeover takeover, Submission.Builder submission)
      throws InterruptedException {
    checkStreamExclusivity(submission.build());
    StreamCheckpoint checkpoint = takeover.takeOverSinks(jobId, plan, submission.build());
    submission
        .putAllPinMillis(
            Maps.filterValues(
                VersionRanges.computePins(checkpoint, plan),
                pinMillis -> pinMillis < Long.MAX_VALUE))
        .setResumedCommit(createCommit(jobId, checkpoint));
    return new ResumedStream(takeover.adaptPlan(plan, submission), checkpoint, List.of());
  }

  private void addUnpublishedCommits(
      String jobId, PlannedResume resume, SinkMapping sinks, Submission.Builder submission) {
    JobRecord resumed = resume.stored().job();
    checkSinkColumns(resumed, submission, sinks, resume.stored().isScriptUnchanged());
    for (Commit commit : resumed.getUnpublishedCommitsList()) {
      StreamCheckpoint checkpoint =
          context.blobs().readBlob(commit.getContent(), StreamCheckpoint.parser());
      checkRejectedRows(resumed, checkpoint, sinks);
      submission.addUnpublishedCommits(
          commit.getCheckpointId() == submission.getResumedCommit().getCheckpointId()
              ? submission.getResumedCommit()
              : createCommit(jobId, sinks.mapCheckpoint(checkpoint)));
    }
  }

  /** A publisher finds the rows that a sink has rejected by that sink's index. */
  private void checkRejectedRows(
      JobRecord resumed, StreamCheckpoint checkpoint, SinkMapping sinks) {
    ConnectorContext connectors = context.connectorContext();
    for (int sinkIndex : sinks.listChangedIndexes()) {
      String uri =
          connectors.getRejectedRowDirectory(
              checkpoint.getExecution().getJobId(), checkpoint.getCheckpointId(), sinkIndex);
      if (connectors.objectStore().listObjects(uri).stream().anyMatch(list -> list.length() > 0)) {
        throw new RequestRefusedException(
            Reason.INVALID_REQUEST,
            "Job %s has unpublished rejected rows, so its sinks must keep their positions in the script; write a new table in place of each removed one"
                .formatted(resumed.getJobId()));
      }
    }
  }

  private Commit createCommit(String jobId, StreamCheckpoint checkpoint) {
    return Commit.newBuilder()
        .setCheckpointId(checkpoint.getCheckpointId())
        .setContent(
            context
                .blobs()
                .writeCheckpoint(
                    jobId,
                    checkpoint,
                    BlobStore.MAX_TRANSIENT_INLINE_BYTES / 2,
                    context.state().getCluster()))
        .build();
  }

  /** The new job's committers read the rows that the resumed job has staged. */
  private void checkSinkColumns(
      JobRecord resumed,
      Submission.Builder submission,
      SinkMapping sinks,
      boolean isScriptUnchanged) {
    for (Map.Entry<Integer, Integer> indexes : sinks.getOldIndexesByNewIndex().entrySet()) {
      int sinkIndex = indexes.getKey();
      SinkDefinition oldSink = resumed.getSubmission().getSinks(indexes.getValue());
      SinkDefinition sink = submission.getSinks(sinkIndex);
      if (!removeOptions(sink).equals(removeOptions(oldSink))) {
        throw new RequestRefusedException(
            Reason.INVALID_REQUEST,
            "Job %s has unpublished rows for table %s; resume it with that table's columns and keys unchanged, and change them afterwards"
                .formatted(resumed.getJobId(), sink.getTable().getName()));
      }
      // Earlier releases did not record the omitted columns of the same script.
      if (!isScriptUnchanged
          && !ResumeCompatibility.hasSameOmittedColumns(
              context.blobs().readSink(submission.build(), sinkIndex), oldSink)) {
        throw new RequestRefusedException(
            Reason.INVALID_REQUEST,
            "Job %s has unpublished rows for table %s; resume it with the same INSERT column list, or with all columns if an earlier release ran it, and change the list afterwards"
                .formatted(resumed.getJobId(), sink.getTable().getName()));
      }
    }
  }

  /**
   * Also removes the write format and the row checks, which do not affect how staged rows are
   * decoded. A committer verifies those rows against the table's current format and the new checks.
   */
  private static SinkDefinition removeOptions(SinkDefinition sink) {
    return SinkDefinition.newBuilder()
        .setMode(sink.getMode())
        .setTable(sink.getTable().toBuilder().clearOptions().clearWriteFormat().clearRowChecks())
        .build();
  }

  /** Records where rejected rows go, which a publication needs also after the plan is deleted. */
  static void addRejectedRowPolicy(JobPlan plan, Submission.Builder submission) {
    Map<String, String> options = plan.getSettings().getOptionsMap();
    submission
        .setHasDeadLetterSink(StreamOptions.DEAD_LETTER_TABLE.getValue(options).isPresent())
        .setSkipsRejectedRows(
            StreamOptions.REJECTED_ROWS.getValue(options) == RejectedRowPolicy.SKIP);
  }

  /** Records what a successor needs to know about the state of {@code plan}. */
  static void addStateDescription(StreamPlan plan, Submission.Builder submission) {
    StateDescription.Builder description = StateDescriber.describePlan(plan).toBuilder();
    submission
        .clearStateDescription()
        .setHasRetainedTables(
            description.getScansList().stream().anyMatch(StateDescription.Scan::getIsRetained)
                || description.getStartPositionsList().stream()
                    .anyMatch(SourcePositions::hasRange));
    if (description.build().getSerializedSize() > MAX_DESCRIPTION_BYTES) {
      description.clearScans();
    }
    if (description.build().getSerializedSize() <= MAX_DESCRIPTION_BYTES) {
      submission.setStateDescription(description);
    }
  }

  private void checkRelabeledState(Predecessor predecessor) {
    if (StoredStreams.mayHaveRelabeledState(
        predecessor,
        predecessor.job().getPredecessorJobIdsList().stream()
            .flatMap(id -> context.state().getJobs().findJob(id).stream())
            .toList())) {
      throw new RequestRefusedException(
          Reason.INVALID_STATE,
          "Job %s may run a plan of f316c2a; add the encryption.key that it was submitted with to the masters' previous-encryption.keys"
              .formatted(predecessor.job().getJobId()));
    }
  }

  /** Returns what the job is to run, or throws. It stores nothing. */
  ResumedStream adaptStream(PlannedResume resume, Submission.Builder submission) {
    Optional<StateEdit> edit = findEdit(resume, submission.build());
    submission.addAllRetiredColumnIds(
        edit.isPresent()
            ? edit.get().listRetiredColumnIds()
            : resume.stored().job().getSubmission().getRetiredColumnIdsList());
    try {
      if (edit.flatMap(StateEdit::findMissingConsent).orElse(null) instanceof String reason) {
        throw new IncompatibleResumeException(reason);
      }
      Optional<StateTransfer> transfer = edit.map(StateEdit::createTransfer);
      return resume
          .resumeJob(findTableOwner(resume.stored()), submission, transfer)
          .recordAddedOperators(resume.predecessor(), transfer)
          .addStartPositions(resume.stored(), context.connectorContext());
    } catch (IncompatibleResumeException e) {
      throw createRefusal(resume.stored(), e);
    }
  }

  private static RequestRefusedException createRefusal(
      Predecessor predecessor, IncompatibleResumeException cause) {
    return new RequestRefusedException(
        Reason.INVALID_REQUEST,
        "The script cannot %s job %s: %s"
            .formatted(
                JobRecords.isLive(predecessor.job()) ? "replace" : "resume",
                predecessor.job().getJobId(),
                cause.getMessage()));
  }

  private JobRecord getResumableJob(SubmitJobRequest request) {
    String jobId = requireNonNull(request.resumeJobId());
    if (!request.replacesRunningJob()) {
      return getResumableJob(jobId);
    }
    JobRecord job = StatusReporter.getJob(context, jobId);
    if (!JobRecords.isStream(job) || !JobRecords.isLive(job)) {
      throw new RequestRefusedException(
          Reason.INVALID_STATE,
          "Job %s cannot be replaced: %s"
              .formatted(
                  jobId,
                  findResumeRejectionReason(job)
                      .orElseGet(
                          () -> "it is %s; use --resume".formatted(JobRecords.getState(job)))));
    }
    return job;
  }

  private JobRecord getResumableJob(String jobId) {
    JobRecord job = StatusReporter.getJob(context, jobId);
    findResumeRejectionReason(job)
        .ifPresent(
            reason -> {
              throw new RequestRefusedException(
                  Reason.INVALID_STATE, "Job %s cannot be resumed: %s".formatted(jobId, reason));
            });
    return job;
  }

  static Optional<String> findResumeRejectionReason(JobRecord job) {
    if (!JobRecords.isStream(job)) {
      return Optional.of("it is a batch job");
    } else if (!JobRecords.isFinished(job)) {
      return Optional.of("it is " + JobRecords.getState(job));
    } else if (!job.getSuccessorJobId().isEmpty()) {
      return Optional.of("job %s has resumed it".formatted(job.getSuccessorJobId()));
    } else if (job.getIsDeleted()) {
      return Optional.of("it is deleted");
    } else if (job.getIsResolved()) {
      return Optional.of("its last checkpoint was never published");
    }
    return JobRecords.isResumable(job) ? Optional.empty() : Optional.of("it has no checkpoint");
  }

  /**
   * A sink learns its owner from the first commit, so the log must keep two owners apart until
   * then.
   */
  void checkStreamExclusivity(Submission submission) {
    if (!submission.getResumedJobId().isEmpty()
        && submission.hasResumedCommit()
        && !submission.hasReplacedJobEnd()) {
      var _ = getResumableJob(submission.getResumedJobId());
    }
    for (JobRecord other : context.state().getJobs().listUnfinishedJobs()) {
      if (JobRecords.isStream(other)
          && !other.getJobId().equals(submission.getResumedJobId())
          && !Collections.disjoint(
              JobRecords.listTableIdentities(other.getSubmission()),
              JobRecords.listTableIdentities(submission))) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "Stream job %s is writing %s; stop it, and resume it to take over its sinks"
                .formatted(other.getJobId(), other.getSubmission().getTableIdentitiesList()));
      }
    }
  }
}
