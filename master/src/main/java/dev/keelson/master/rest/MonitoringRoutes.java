package dev.keelson.master.rest;

import static java.net.HttpURLConnection.HTTP_OK;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.master.leader.Leader;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.http.MetricsPage;
import dev.keelson.protocol.http.Role;
import dev.keelson.protocol.http.ServerResponse;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.transport.ProtocolVersion;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Health checks and Prometheus metrics, which every master serves. */
final class MonitoringRoutes {
  private static final double MILLIS_PER_SECOND = 1000;

  /** Below the default timeout of a Prometheus scrape. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(5);

  private final MasterGroup masters;

  MonitoringRoutes(MasterGroup masters) {
    this.masters = masters;
  }

  List<Route> listRoutes() {
    return List.of(
        new Route(
            "GET", "/health", Role.ANONYMOUS, _ -> ServerResponse.createText(HTTP_OK, "ok\n")),
        new Route("GET", "/ready", Role.ANONYMOUS, _ -> checkReadiness()),
        new Route(
            "GET",
            "/metrics",
            Role.VIEWER,
            request -> {
              request.caller().checkCanViewAllJobs();
              return ServerResponse.createText(HTTP_OK, formatMetrics());
            }));
  }

  private ServerResponse checkReadiness() {
    return masters
        .log()
        .findUnreadyCause()
        .map(cause -> ServerResponse.createText(Reason.NO_QUORUM.getHttpStatus(), cause + "\n"))
        .orElseGet(() -> ServerResponse.createText(HTTP_OK, "ready\n"));
  }

  private String formatMetrics() {
    Optional<Leader> leader =
        masters
            .leadership()
            .findLeader()
            .filter(own -> own.tryConfirmLeadership(CONFIRMATION_TIMEOUT));
    MetricsPage page = new MetricsPage().addProcessMetrics();
    page.addGauge("keelson_master_leader", "1 if this master leads", leader.isPresent() ? 1 : 0);
    page.addGauge(
        "keelson_master_ready",
        "1 if this master votes, knows the leader and has caught up",
        masters.log().findUnreadyCause().isEmpty() ? 1 : 0);
    page.addGauge(
        "keelson_master_epoch",
        "The last epoch in this master's log",
        masters.state().getCluster().getLeader().getEpoch());
    page.addGauge(
        "keelson_active_protocol_version",
        "The protocol version that the cluster uses",
        masters.state().getCluster().getProtocolVersion());
    page.addGauge(
        "keelson_max_protocol_version",
        "The protocol version of this master's release",
        ProtocolVersion.CURRENT);
    page.addGauge(
        "keelson_garbage_entries",
        "Logged garbage that awaits its last sweep",
        masters.state().getGarbage().listGarbage().size());
    page.addGauge(
        "keelson_masters", "The size of the master group", masters.log().getMembers().size());
    if (leader.isPresent()) {
      List<NodeStatus> workers = leader.get().getStatusReporter().listWorkers();
      List<JobStatus> jobs = leader.get().getStatusReporter().listUnfinishedJobs();
      addWorkerMetrics(page, workers);
      addJobMetrics(page, jobs);
      page.addGauge(
          "keelson_desired_workers",
          "Workers that the unfinished jobs could use at once",
          WorkerDemand.countDesiredWorkers(jobs, workers));
    }
    return page.format();
  }

  private static void addWorkerMetrics(MetricsPage page, List<NodeStatus> workers) {
    for (String state :
        List.of(
            "ALIVE", "SUSPECT", "LOST", "DRAINING", "DRAINED", "REMOVED", "EXCLUDED", "UNKNOWN")) {
      long workerCount = workers.stream().filter(worker -> worker.state().equals(state)).count();
      page.addGauge("keelson_workers", "Workers by state", Map.of("state", state), workerCount);
    }
    page.addGauge(
        "keelson_slots",
        "Slots of ALIVE workers",
        workers.stream()
            .filter(worker -> worker.state().equals(NodeStatus.ALIVE_STATE))
            .mapToInt(NodeStatus::slotCount)
            .sum());
    page.addGauge(
        "keelson_assigned_tasks",
        "Attempts that are queued or running on workers",
        workers.stream().mapToInt(NodeStatus::runningTaskCount).sum());
  }

  private static Number maskUnknown(StreamStatus stream, String fieldName, Number value) {
    if (stream.unknownFields().contains(fieldName)) {
      return Double.NaN;
    }
    return value;
  }

  private void addJobMetrics(MetricsPage page, List<JobStatus> unfinishedJobs) {
    List<JobRecord> history = masters.state().getJobs().listJobs();
    List<JobState> states =
        Stream.concat(
                unfinishedJobs.stream().map(JobStatus::state),
                history.stream().filter(JobRecords::isFinished).map(JobRecords::getState))
            .toList();
    for (JobState state : JobState.values()) {
      page.addGauge(
          "keelson_jobs",
          "Jobs in the history by state",
          Map.of("state", state.name()),
          states.stream().filter(state::equals).count());
    }
    Map<String, JobState> latestStatesByName = new TreeMap<>();
    Map<String, Map<String, String>> labelsByJobId = new HashMap<>();
    for (JobRecord job : history) {
      String name = job.getSubmission().getName();
      if (!name.isEmpty()) {
        latestStatesByName.put(name, JobRecords.getState(job));
        labelsByJobId.put(job.getJobId(), Map.of("job_id", job.getJobId(), "job_name", name));
      }
    }
    latestStatesByName.forEach(
        (name, state) ->
            page.addGauge(
                "keelson_named_job_failed",
                "1 if the latest job of this name is FAILED or ABANDONED",
                Map.of("job_name", name),
                state == JobState.FAILED || state == JobState.ABANDONED ? 1 : 0));
    for (JobStatus job : unfinishedJobs) {
      Map<String, String> labels = labelsByJobId.getOrDefault(job.id(), Map.of("job_id", job.id()));
      page.addGauge(
          "keelson_job_wait_causes",
          "Conditions that delay the job",
          labels,
          job.waitCauses().size());
      StreamStatus stream = job.stream();
      if (stream != null) {
        page.addGauge(
            "keelson_stream_lag_seconds",
            "Age of the oldest event that is not yet visible, at most",
            labels,
            maskUnknown(stream, "lagMillis", stream.lagMillis() / MILLIS_PER_SECOND));
        page.addGauge(
            "keelson_stream_checkpoint_seconds",
            "Barrier to publication, last checkpoint",
            labels,
            maskUnknown(
                stream,
                "checkpointDurationMillis",
                stream.checkpointDurationMillis() / MILLIS_PER_SECOND));
        page.addCounter(
            "keelson_stream_events_total",
            "Input events in decided checkpoints",
            labels,
            maskUnknown(stream, "eventCount", stream.eventCount()));
        page.addGauge(
            "keelson_stream_backlog_events",
            "Unread events; NaN if unknown",
            labels,
            Objects.<Number>requireNonNullElse(stream.backlogEventCount(), Double.NaN));
        page.addGauge(
            "keelson_stream_unreachable_readers",
            "Source tasks that cannot reach their table",
            labels,
            maskUnknown(stream, "unreachableReaderCount", stream.unreachableReaderCount()));
        page.addGauge(
            "keelson_stream_state_bytes",
            "Size of the last checkpoint's state",
            labels,
            maskUnknown(stream, "stateBytes", stream.stateBytes()));
        page.addCounter(
            "keelson_stream_dead_letters_total",
            "Malformed and late events, and rows that a sink has rejected",
            labels,
            maskUnknown(stream, "deadLetterCount", stream.deadLetterCount()));
        page.addCounter(
            "keelson_stream_restarts_total",
            "Restores from a checkpoint",
            labels,
            maskUnknown(stream, "restartCount", stream.restartCount()));
      } else if (job.progress() != null) {
        page.addGauge(
            "keelson_job_progress_ratio",
            "Estimated fraction of the work that is done",
            labels,
            job.progress());
        page.addCounter(
            "keelson_job_task_seconds_total",
            "Run time of all attempts",
            labels,
            job.tasks().taskSeconds());
        page.addCounter(
            "keelson_job_recomputed_seconds_total",
            "Run time of recomputations",
            labels,
            job.tasks().recomputedTaskSeconds());
        page.addCounter(
            "keelson_job_failed_attempts_total",
            "Attempts that failed",
            labels,
            job.tasks().failedAttemptCount());
      }
    }
  }
}
