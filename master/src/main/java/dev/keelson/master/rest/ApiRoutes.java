package dev.keelson.master.rest;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import com.google.common.base.Strings;
import dev.keelson.api.client.ClusterStatus;
import dev.keelson.api.client.EditReport;
import dev.keelson.api.client.JobList;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.ReplaceMasterRequest;
import dev.keelson.api.client.ResultPage;
import dev.keelson.api.client.SavepointRequest;
import dev.keelson.api.client.SavepointStatus;
import dev.keelson.api.client.SessionStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.api.client.SubmitJobResponse;
import dev.keelson.master.access.Caller;
import dev.keelson.master.access.MessageRedactor;
import dev.keelson.master.catalog.ViewRequests;
import dev.keelson.master.leader.JobFilter;
import dev.keelson.master.leader.JobSubmitter;
import dev.keelson.master.leader.Leader;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.result.ResultReader;
import dev.keelson.master.savepoint.SavepointTakeover;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.RequestStore;
import dev.keelson.protocol.http.Role;
import dev.keelson.protocol.http.ServerResponse;
import dev.keelson.protocol.log.JobRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;

/** The operations under {@code /api/v1}, all of which the leader serves; see openapi.yaml. */
final class ApiRoutes {
  private static final long MAX_WAIT_MILLIS = 30_000;
  private static final String JOB_PATH = "/api/v1/jobs/{id}";

  private final MasterGroup masters;

  ApiRoutes(MasterGroup masters) {
    this.masters = masters;
  }

  List<Route> listRoutes() {
    return listUncheckedRoutes().stream()
        .map(route -> route.pathTemplate().startsWith(JOB_PATH) ? addJobCheck(route) : route)
        .toList();
  }

  /**
   * Returns a route that refuses the job of another user, unless a viewer only reads its status.
   */
  private Route addJobCheck(Route route) {
    return new Route(
        route.method(),
        route.pathTemplate(),
        route.requiredRole(),
        request -> {
          checkJobAccess(request.caller(), request.id(), route.requiredRole());
          Object response = route.handler().handleRequest(request);
          return response instanceof JobStatus status
              ? new MessageRedactor(request.caller()).redactStatus(status)
              : response;
        });
  }

  private void checkJobAccess(Caller caller, String jobId, Role requiredRole) {
    if (!caller.isRestricted()) {
      return;
    }
    // A job's user never changes, so only the absence of a job needs the leader's confirmation.
    JobRecord job =
        masters
            .state()
            .getJobs()
            .findJob(jobId)
            .orElseGet(() -> masters.getLeader().getStatusReporter().getJob(jobId));
    if (requiredRole != Role.VIEWER || !caller.canViewJob(job)) {
      caller.checkOwnership(JobRecords.getUserName(job));
    }
  }

  private List<Route> listUncheckedRoutes() {
    return List.of(
        new Route("POST", "/api/v1/jobs", Role.SUBMITTER, this::submitJob),
        new Route("POST", "/api/v1/edit-checks", Role.SUBMITTER, this::checkEdit),
        new Route("GET", "/api/v1/jobs", Role.VIEWER, this::listJobs),
        new Route("GET", "/api/v1/jobs/{id}", Role.VIEWER, this::getJobStatus),
        new Route(
            "GET",
            "/api/v1/jobs/{id}/logs",
            Role.VIEWER,
            request ->
                masters.getLeader().getStatusReporter().getJobLog(request.id(), request.caller())),
        new Route(
            "GET",
            "/api/v1/jobs/{id}/samples",
            Role.VIEWER,
            request -> masters.getLeader().getStatusReporter().getJobSamples(request.id())),
        new Route("GET", "/api/v1/jobs/{id}/result", Role.SUBMITTER, this::readResult),
        new Route(
            "POST",
            "/api/v1/jobs/{id}/cancel",
            Role.SUBMITTER,
            request -> masters.getLeader().getCommands().cancelJob(request.id())),
        new Route(
            "POST",
            "/api/v1/jobs/{id}/stop",
            Role.SUBMITTER,
            request -> masters.getLeader().getCommands().stopJob(request.id())),
        new Route("POST", "/api/v1/jobs/{id}/savepoint", Role.SUBMITTER, this::requestSavepoint),
        new Route(
            "POST",
            "/api/v1/jobs/{id}/resolve",
            Role.OPERATOR,
            request -> masters.getLeader().getCommands().resolveJob(request.id())),
        new Route(
            "POST",
            "/api/v1/jobs/{id}/delete",
            Role.SUBMITTER,
            request -> masters.getLeader().getCommands().deleteJob(request.id())),
        new Route(
            "GET",
            "/api/v1/session",
            Role.VIEWER,
            request ->
                new SessionStatus(
                    request.caller().role().name(),
                    Strings.emptyToNull(request.caller().user().getName()),
                    masters.log().listRestUrls())),
        new Route(
            "GET",
            "/api/v1/groups",
            Role.VIEWER,
            _ -> masters.getLeader().getStatusReporter().listGroups()),
        new Route("GET", "/api/v1/cluster", Role.VIEWER, _ -> masters.getClusterStatus()),
        new Route(
            "GET",
            "/api/v1/cluster/events",
            Role.VIEWER,
            request -> masters.getLeader().getStatusReporter().getTimeline(request.caller())),
        new Route("POST", "/api/v1/nodes/{id}/drain", Role.OPERATOR, this::drainWorker),
        new Route("POST", "/api/v1/nodes/{id}/replace", Role.OPERATOR, this::replaceMaster));
  }

  private EditReport checkEdit(Request request) throws IOException, InterruptedException {
    SubmitJobRequest body = readSubmission(request);
    checkRequest(body.resumeJobId() != null, "resumeJobId is missing");
    checkRequest(
        !SavepointTakeover.isSavepointUri(body.resumeJobId()),
        "resumeJobId is a savepoint; expected the id of a job to compare with");
    return masters
        .getLeader()
        .getSubmitter()
        .checkEdit(body, request.caller().user(), request.http()::isDisconnected);
  }

  private SavepointStatus requestSavepoint(Request request)
      throws IOException, InterruptedException {
    String requestId =
        Objects.requireNonNullElse(request.readBody(SavepointRequest.class).requestId(), "");
    checkRequest(!requestId.isBlank(), "requestId is missing");
    return masters.getLeader().getCommands().requestSavepoint(request.id(), requestId);
  }

  private SubmitJobRequest readSubmission(Request request) throws IOException {
    SubmitJobRequest body = request.readBody(SubmitJobRequest.class);
    // JSON can omit any property, whatever the record's annotations say.
    String requestId = Objects.requireNonNullElse(body.requestId(), "");
    Map<String, String> options = Objects.requireNonNullElse(body.options(), Map.of());
    checkRequest(
        !requestId.isBlank() && requestId.length() <= RequestStore.MAX_REQUEST_ID_LENGTH,
        "requestId has %d characters; expected 1 to %d"
            .formatted(requestId.length(), RequestStore.MAX_REQUEST_ID_LENGTH));
    // The log would store another id than the one that the client's retry has.
    checkRequest(
        UTF_8.newEncoder().canEncode(requestId),
        "requestId has an unpaired surrogate; expected Unicode text");
    checkRequest(Objects.nonNull(body.script()), "script is missing");
    checkRequest(
        options.values().stream().allMatch(Objects::nonNull),
        "options has a null value; expected strings");
    checkRequest(
        body.resumeJobId() != null || !body.replacesRunningJob(),
        "replace is true, but resumeJobId is missing");
    checkRequest(
        !request.caller().isRestricted() || !requestId.startsWith(ViewRequests.ID_PREFIX),
        "requestId starts with %s, which the leader reserves".formatted(ViewRequests.ID_PREFIX));
    if (SavepointTakeover.isSavepointUri(body.resumeJobId())) {
      checkRequest(!body.replacesRunningJob(), "replace is true, but resumeJobId is a savepoint");
      // A savepoint has no owner that this cluster knows, and no grant covers its state.
      if (request.caller().isRestricted()) {
        throw new RequestRefusedException(
            Reason.FORBIDDEN,
            "Only an operator or a shared token may resume a savepoint; resume the job by its id");
      }
    } else if (body.resumeJobId() instanceof String jobId) {
      checkJobAccess(request.caller(), jobId, Role.SUBMITTER);
    }
    return body.withOptions(options);
  }

  private SubmitJobResponse submitJob(Request request) throws IOException, InterruptedException {
    SubmitJobRequest body = readSubmission(request);
    OptionalLong generation = parseGeneration(request);
    JobSubmitter submitter = masters.getLeader().getSubmitter();
    try {
      String jobId =
          submitter.submitJob(
              body, request.caller().user(), generation, request.http()::isDisconnected);
      return new SubmitJobResponse(
          jobId,
          masters
              .state()
              .getJobs()
              .findJob(jobId)
              .map(JobRecords::getState)
              .filter(JobState::isTerminal)
              .orElse(null));
    } finally {
      request
          .http()
          .setResponseHeader(
              SubmitJobRequest.GENERATION_HEADER,
              Long.toString(masters.state().getRequests().getGeneration()));
    }
  }

  private static OptionalLong parseGeneration(Request request) {
    String header = request.http().findHeader(SubmitJobRequest.GENERATION_HEADER).orElse(null);
    if (header == null) {
      return OptionalLong.of(RequestStore.UNKNOWN_GENERATION);
    }
    checkRequest(
        header.matches("\\d{1,18}"),
        SubmitJobRequest.GENERATION_HEADER + " is malformed; expected a non-negative integer");
    return OptionalLong.of(Long.parseLong(header));
  }

  private static Optional<Long> findNumber(Request request, String parameterName) {
    Optional<String> text = request.http().findParameter(parameterName);
    checkRequest(
        text.orElse("0").matches("\\d{1,18}"),
        parameterName + " is malformed; expected a non-negative integer");
    return text.map(Long::valueOf);
  }

  private JobList listJobs(Request request) {
    String stateName = request.http().findParameter("state").orElse("");
    Optional<JobState> state = Enums.getIfPresent(JobState.class, stateName).toJavaUtil();
    checkRequest(
        stateName.isEmpty() || state.isPresent(),
        "state is unknown; expected one of " + EnumSet.allOf(JobState.class));
    long offset = findNumber(request, "offset").orElse(0L);
    Optional<JobFilter.Page> page =
        findNumber(request, "limit").map(limit -> new JobFilter.Page(offset, limit));
    checkRequest(offset == 0 || page.isPresent(), "offset is set, but limit is missing");
    return masters
        .getLeader()
        .getStatusReporter()
        .listJobs(
            new JobFilter(
                request.caller(),
                request.http().findParameter("search").orElse("").strip(),
                state,
                page));
  }

  private JobStatus getJobStatus(Request request) throws InterruptedException {
    Duration maxWait =
        Duration.ofMillis(Math.min(findNumber(request, "waitMillis").orElse(0L), MAX_WAIT_MILLIS));
    return masters
        .getLeaderForRead(request.id())
        .getStatusReporter()
        .awaitJobStatus(request.id(), maxWait);
  }

  private ServerResponse readResult(Request request) throws IOException {
    String segment = request.http().findParameter("segment").orElse("");
    checkRequest(
        segment.matches("\\d{0,9}"), "segment is malformed; expected a non-negative integer");
    ResultReader.PageFormat format =
        Enums.getIfPresent(
                ResultReader.PageFormat.class,
                request.http().findParameter("pageFormat").orElse("JSON"))
            .toJavaUtil()
            .orElseThrow(
                () ->
                    new RequestRefusedException(
                        Reason.INVALID_REQUEST,
                        "pageFormat is unknown; expected JSON, CSV or CSV_HEADER"));
    Leader leader = masters.getLeaderForRead(request.id());
    ResultReader.EncodedPage page =
        leader
            .getResultReader()
            .readPage(
                leader.getStatusReporter().getJob(request.id()),
                new ResultReader.PageRequest(
                    request
                        .http()
                        .findParameter("pageToken")
                        .orElse(ResultReader.PageRequest.FIRST_TOKEN),
                    format,
                    segment.isEmpty()
                        ? OptionalInt.empty()
                        : OptionalInt.of(Integer.parseInt(segment))));
    request
        .http()
        .setResponseHeader(ResultPage.SEGMENT_COUNT_HEADER, Integer.toString(page.segmentCount()));
    request
        .http()
        .setResponseHeader(
            ResultPage.NEXT_TOKEN_HEADER,
            Objects.requireNonNullElse(page.nextPageToken(), ResultPage.END_TOKEN));
    return new ServerResponse(
        HTTP_OK,
        format == ResultReader.PageFormat.JSON ? "application/json" : "text/csv; charset=utf-8",
        page.content(),
        page.memoryReleaser());
  }

  private ClusterStatus drainWorker(Request request) {
    masters.getLeader().getCommands().drainWorker(request.id());
    return masters.getClusterStatus();
  }

  private ClusterStatus replaceMaster(Request request) throws IOException {
    return masters.replaceMaster(request.id(), request.readBody(ReplaceMasterRequest.class));
  }

  static void checkRequest(boolean isValid, String message) {
    if (!isValid) {
      throw new RequestRefusedException(Reason.INVALID_REQUEST, message);
    }
  }
}
