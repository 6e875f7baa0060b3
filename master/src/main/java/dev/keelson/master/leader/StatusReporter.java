package dev.keelson.master.leader;

import com.google.common.base.Strings;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.keelson.api.client.ApiError;
import dev.keelson.api.client.GroupList;
import dev.keelson.api.client.GroupStatus;
import dev.keelson.api.client.JobList;
import dev.keelson.api.client.JobLog;
import dev.keelson.api.client.JobSamples;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.StageStatus;
import dev.keelson.api.client.TableStatus;
import dev.keelson.master.access.Caller;
import dev.keelson.master.access.MessageRedactor;
import dev.keelson.master.admission.ResourceGroup;
import dev.keelson.master.admission.ResourceGroups;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.TableOutcomes;
import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.TableOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers status requests from the replicated state and the state machines. Thread-safe; blocks.
 */
public final class StatusReporter {
  /**
   * Not a divisor of the usual checkpoint intervals, so that samples show the whole range of the
   * lag.
   */
  private static final long SAMPLE_INTERVAL_MILLIS = 730;

  private final LeaderContext context;
  private final EventLoop loop;
  private final WorkerManager workers;
  private final JobManager jobs;
  private final ClusterTimeline timeline;
  private final ResourceGroups groups;
  private long nextSampleMillis; // Only the event loop accesses it.

  StatusReporter(
      LeaderContext context,
      EventLoop loop,
      WorkerManager workers,
      JobManager jobs,
      ClusterTimeline timeline,
      ResourceGroups groups) {
    this.groups = groups;
    this.context = context;
    this.loop = loop;
    this.workers = workers;
    this.jobs = jobs;
    this.timeline = timeline;
  }

  /** A deposed leader must not deny a job that its successor has acknowledged. */
  static JobRecord getJob(LeaderContext context, String jobId) {
    return context
        .state()
        .getJobs()
        .findJob(jobId)
        .orElseThrow(
            () -> {
              context.log().confirmLeadership();
              return new RequestRefusedException(
                  Reason.NOT_FOUND,
                  "Job '%s' does not exist or has left the history".formatted(jobId));
            });
  }

  public JobRecord getJob(String jobId) {
    return getJob(context, jobId);
  }

  /** Returns the job's status when it is finished, or after {@code maxWait}. */
  public JobStatus awaitJobStatus(String jobId, Duration maxWait) throws InterruptedException {
    var _ = context.state().getJobs().awaitFinish(jobId, maxWait);
    return getStatus(getJob(jobId), true);
  }

  public JobList listJobs(JobFilter filter) {
    context.log().confirmLeadership();
    Set<String> queuedIds =
        loop.tryCall(
                () ->
                    context.state().getJobs().listUnfinishedJobs().stream()
                        .map(JobRecord::getJobId)
                        .filter(jobs::isQueued)
                        .collect(Collectors.toSet()))
            .orElse(Set.of());
    Map<JobState, Integer> countsByState =
        new EnumMap<>(Maps.toMap(EnumSet.allOf(JobState.class), _ -> 0));
    List<JobRecord> matches = new ArrayList<>();
    for (JobRecord job : context.state().getJobs().listJobs()) {
      if (!filter.includesJob(job)) {
        continue;
      }
      JobState state =
          queuedIds.contains(job.getJobId()) ? JobState.QUEUED : JobRecords.getState(job);
      countsByState.merge(state, 1, Integer::sum);
      if (filter.matchesJob(job, state)) {
        matches.add(job);
      }
    }
    return new JobList(
        filter
            .selectPage(matches)
            .map(job -> getStatus(job, false))
            .map(new MessageRedactor(filter.caller())::redactStatus)
            .toList(),
        matches.size(),
        countsByState);
  }

  public GroupList listGroups() {
    ListMultimap<ResourceGroup, JobStatus> jobsByGroup = ArrayListMultimap.create();
    context.state().getJobs().listUnfinishedJobs().stream()
        .filter(job -> !JobRecords.isStream(job))
        .forEach(
            job ->
                jobsByGroup.put(
                    groups.getGroup(job.getSubmission().getGroupName()), getStatus(job, true)));
    return new GroupList(
        new TreeMap<>(groups.groupsByName())
            .values().stream()
                .map(group -> createGroupStatus(group, jobsByGroup.get(group)))
                .toList());
  }

  private static GroupStatus createGroupStatus(ResourceGroup group, List<JobStatus> groupJobs) {
    List<String> queuedIds =
        groupJobs.stream()
            .filter(job -> job.state() == JobState.QUEUED)
            .map(JobStatus::id)
            .toList();
    return new GroupStatus(
        group.name(),
        group.guaranteedPercent(),
        group.maxPercent(),
        groupJobs.size() - queuedIds.size(),
        group.maxRunningJobCount(),
        groupJobs.stream()
            .flatMap(job -> job.stages().stream())
            .mapToInt(StageStatus::runningTaskCount)
            .sum(),
        queuedIds);
  }

  /** Returns the status of the jobs that are not finished, without confirming the leadership. */
  public List<JobStatus> listUnfinishedJobs() {
    return context.state().getJobs().listUnfinishedJobs().stream()
        .map(job -> getStatus(job, true))
        .toList();
  }

  private JobStatus getStatus(JobRecord job, boolean includesStages) {
    Optional<JobStatus> current =
        JobRecords.isLive(job)
            ? loop.tryCall(() -> createCurrentStatus(job, includesStages))
            : Optional.empty();
    return current.orElseGet(() -> createLoggedStatus(job, includesStages));
  }

  /** Runs on the event loop, by when the job may have ended and left the state machines. */
  private JobStatus createCurrentStatus(JobRecord earlierRecord, boolean includesStages) {
    JobRecord job =
        context.state().getJobs().findJob(earlierRecord.getJobId()).orElse(earlierRecord);
    if (!JobRecords.isLive(job)) {
      return createLoggedStatus(job, includesStages);
    }
    return createStatus(
        job,
        jobs.isQueued(job.getJobId()) ? JobState.QUEUED : JobState.RUNNING,
        jobs.getSummary(job),
        includesStages);
  }

  private JobStatus createLoggedStatus(JobRecord job, boolean includesStages) {
    JobSummary summary = JobSummary.decode(job.getSummaryJson());
    return createStatus(
        job,
        JobRecords.getState(job),
        JobRecords.isFinished(job) ? summary.removeRunningWork() : summary,
        includesStages);
  }

  private JobStatus createStatus(
      JobRecord job, JobState state, JobSummary summary, boolean includesStages) {
    List<String> waitCauses = new ArrayList<>();
    List<String> warnings = new ArrayList<>(job.getWarningsList());
    if (!state.isTerminal()) {
      warnings.addAll(context.waitCauses().listSinkWarnings(job.getJobId()));
      waitCauses.addAll(context.waitCauses().listCauses(job.getJobId()));
      waitCauses.addAll(summary.waitCauses());
    }
    if (JobRecords.isProbingLostCommit(job)) {
      waitCauses.add(
          "The job ends as %s once a worker has found that its tables hold no commit that the copied master log lacks"
              .formatted(job.getOutcome()));
    }
    if (state == JobState.QUEUED) {
      String groupName = job.getSubmission().getGroupName();
      waitCauses.add(
          (groupName.isEmpty()
                  ? "The cluster runs as many batch jobs as the master option jobs.max-running allows"
                  : "The job's group runs as many batch jobs as the master option groups.%s.max-running allows"
                      .formatted(groupName))
              + (job.getSubmission().getPlanBytes() > PlanBudget.MAX_EXEMPT_BYTES
                  ? ", or as many large plans as the leader's --memory allows"
                  : ""));
    }
    boolean isStream = JobRecords.isStream(job);
    return new JobStatus(
        job.getJobId(),
        JobRecords.getName(job),
        Strings.emptyToNull(JobRecords.getUserName(job)),
        state,
        isStream ? null : Double.valueOf(summary.getProgress(state)),
        job.getSubmitTimeMillis(),
        state.isTerminal() ? job.getEndTimeMillis() : null,
        job.hasFailure()
            ? new ApiError(job.getFailure().getCode(), job.getFailure().getMessage())
            : null,
        waitCauses,
        warnings,
        job.getSubmission().getResultsCount() > 0,
        summary.tasks(),
        includesStages ? summary.stages() : List.of(),
        isStream
            ? summary
                .getStreamStatus(
                    job,
                    job.getPredecessorJobIdsList().stream()
                        .flatMap(id -> context.state().getJobs().findJob(id).stream()))
                .withAddedDeadLetters(job.getRejectedRowCount())
            : null,
        TableOutcomes.listOutcomes(job).stream()
            .map(outcome -> createTableStatus(job, outcome))
            .toList());
  }

  private static TableStatus createTableStatus(JobRecord job, TableOutcome outcome) {
    String cause = null;
    if (outcome.getState() == TableOutcome.State.UNKNOWN) {
      if (!job.getSuccessorJobId().isEmpty()) {
        cause = "Job %s has taken over the checkpoint".formatted(job.getSuccessorJobId());
      } else {
        cause =
            outcome.getCause().isEmpty() ? "The table has not answered yet" : outcome.getCause();
      }
    }
    return new TableStatus(
        job.getSubmission().getSinks(outcome.getSinkIndex()).getTable().getName(),
        job.getSubmission().getTableIdentities(outcome.getSinkIndex()),
        TableStatus.State.valueOf(outcome.getState().name()),
        cause);
  }

  /** Returns the job's logged events, and the workers' events while it ran. */
  public JobLog getJobLog(String jobId, Caller caller) {
    JobRecord job = getJob(jobId);
    MessageRedactor redactor = new MessageRedactor(caller);
    long endMillis = JobRecords.isFinished(job) ? job.getEndTimeMillis() : Long.MAX_VALUE;
    return createLog(
        Streams.concat(
            JobRecords.describeSubmitter(job)
                .map(
                    message ->
                        JobEvent.newBuilder()
                            .setTimeMillis(job.getSubmitTimeMillis())
                            .setLevel("INFO")
                            .setMessage(message)
                            .build())
                .stream(),
            replaceMessages(
                job.getEventsList(),
                message -> redactor.redactMessage(JobRecords.getUserName(job), message)),
            replaceMessages(timeline.listEvents(), redactor::redactWorkerMessage)
                .filter(
                    event ->
                        event.getTimeMillis() > job.getSubmitTimeMillis()
                            && event.getTimeMillis() <= endMillis)));
  }

  private static Stream<JobEvent> replaceMessages(
      List<JobEvent> events, UnaryOperator<String> replacer) {
    return events.stream()
        .map(event -> event.toBuilder().setMessage(replacer.apply(event.getMessage())).build());
  }

  private static JobLog createLog(Stream<JobEvent> events) {
    return new JobLog(
        events
            .sorted(Comparator.comparingLong(JobEvent::getTimeMillis))
            .map(
                event ->
                    new JobLog.Entry(event.getTimeMillis(), event.getLevel(), event.getMessage()))
            .toList());
  }

  void logObservations(long nowMillis) {
    timeline.logDueBatch(nowMillis);
  }

  /** Runs on the event loop. */
  void sampleJobs(long nowMillis) {
    if (nowMillis >= nextSampleMillis) {
      nextSampleMillis = nowMillis + SAMPLE_INTERVAL_MILLIS;
      context.state().getJobs().listUnfinishedJobs().stream()
          .filter(job -> JobRecords.isLive(job) && !jobs.isQueued(job.getJobId()))
          .forEach(job -> timeline.addSample(job.getJobId(), nowMillis, jobs.getSummary(job)));
    }
  }

  public JobSamples getJobSamples(String jobId) {
    return timeline.getSamples(getJob(jobId).getJobId());
  }

  public JobLog getTimeline(Caller caller) {
    return createLog(
        replaceMessages(timeline.listEvents(), new MessageRedactor(caller)::redactWorkerMessage));
  }

  public List<NodeStatus> listWorkers() {
    return loop.tryCall(workers::listWorkers)
        .orElseGet(workers.getWorkerLog()::listUnregisteredWorkers);
  }
}
