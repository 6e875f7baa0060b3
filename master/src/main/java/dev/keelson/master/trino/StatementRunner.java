package dev.keelson.master.trino;

import com.google.common.base.Enums;
import com.google.common.base.Splitter;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.leader.Leader;
import dev.keelson.master.leader.StatusReporter;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.result.ResultReader;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.client.StatementTicket;
import dev.keelson.protocol.http.ServerRequest;
import dev.keelson.protocol.http.ServerResponse;
import dev.keelson.protocol.log.JobRecord;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;

/** Answers the GET and the DELETE of a {@code nextUri} on the leader. Thread-safe; blocks. */
final class StatementRunner implements AutoCloseable {
  static final String PAGE_PARAMETER = "page";

  /** How long a GET waits for its job. A client shows the progress and can cancel between two. */
  private static final Duration POLL_DURATION = Duration.ofSeconds(1);

  private static final Set<String> COUNTED_UPDATE_TYPES =
      Set.of("INSERT", "DELETE", "UPDATE", "MERGE");

  private final TicketStore tickets;
  private final ReplicatedState state;
  private final StatementStarter starter;
  private final AbandonedStatements abandoned;

  StatementRunner(TicketStore tickets, ReplicatedState state, AbandonedStatements abandoned) {
    this.tickets = tickets;
    this.state = state;
    this.abandoned = abandoned;
    this.starter = new StatementStarter(tickets, state);
  }

  /**
   * Throws if the request must be repeated. A response reports a write's failure only if that is
   * certain, or says that it is not.
   */
  ServerResponse continueStatement(
      Leader leader, StatementTicket ticket, ServerRequest request, String baseUrl)
      throws IOException, InterruptedException {
    QueryResponse response = new QueryResponse(ticket.getQueryId(), baseUrl);
    return switch (starter.startStatement(leader, ticket, POLL_DURATION)) {
      case StatementStarter.Pending _ ->
          response.setUnfinished("PLANNING", request.getPath()).buildResponse(request);
      case StatementStarter.Refused(ClientError error) ->
          response.setError(error).buildResponse(request);
      case StatementStarter.Started(String jobId) -> {
        try {
          yield reportJob(leader, ticket.toBuilder().setJobId(jobId).build(), request, response);
        } catch (RequestRefusedException e) {
          if (e.getReason() != Reason.NOT_FOUND) {
            throw e;
          }
          yield response
              .setError(
                  ClientError.convertError(
                      ErrorCode.INVALID_SQL,
                      "Job %s has left the history, so its %s"
                          .formatted(
                              jobId,
                              ticket.getIsReadOnly()
                                  ? "result has expired"
                                  : "outcome is unknown")))
              .buildResponse(request);
        } catch (KeelsonException e) {
          if (!ticket.getIsReadOnly()
              || e.getErrorCode() == ErrorCode.SERVICE_UNAVAILABLE
              || e.getErrorCode() == ErrorCode.CANCELLED) {
            throw new RequestRefusedException(Reason.OUTCOME_UNKNOWN, e.getMessage());
          }
          yield response.setError(ClientError.convertException(e)).buildResponse(request);
        }
      }
    };
  }

  private ServerResponse reportJob(
      Leader leader, StatementTicket ticket, ServerRequest request, QueryResponse response)
      throws IOException, InterruptedException {
    String jobId = ticket.getJobId();
    StatusReporter reporter = leader.getStatusReporter();
    if (isEndless(reporter.getJob(jobId))) {
      response.addWarning("Stream job %s runs until it is stopped".formatted(jobId));
      return response.setUpdateType(ticket.getUpdateType()).buildResponse(request);
    }
    JobStatus status = reporter.awaitJobStatus(jobId, POLL_DURATION);
    JobRecord job = reporter.getJob(jobId);
    response.setJob(status);
    boolean isOverdue =
        ticket.getTimeoutMillis() > 0
            && System.currentTimeMillis() - job.getSubmitTimeMillis() >= ticket.getTimeoutMillis();
    if (!status.state().isTerminal()) {
      abandoned.recordPoll(jobId);
      if (isOverdue) {
        cancelJob(leader, state, jobId);
      }
      return response
          .setUnfinished(
              status.state() == JobState.QUEUED ? "QUEUED" : "RUNNING", tickets.createPath(ticket))
          .buildResponse(request);
    }
    if (status.state() != JobState.SUCCEEDED) {
      return response
          .setError(
              isOverdue && status.state() == JobState.CANCELLED
                  ? ClientError.createTimeout(ticket.getTimeoutMillis())
                  : describeFailure(job))
          .buildResponse(request);
    }
    if (status.hasResult()) {
      return readPage(leader.getResultReader(), job, ticket, request, response);
    }
    if (COUNTED_UPDATE_TYPES.contains(ticket.getUpdateType())
        || (ticket.getUpdateType().equals("CREATE TABLE")
            && job.getSubmission().getSinksCount() > 0)) {
      response.setUpdateCount(leader.getResultReader().readChangedRowCount(job));
    }
    if (!ticket.getNewSchemaName().isEmpty()) {
      List<String> parts = Splitter.on('.').limit(2).splitToList(ticket.getNewSchemaName());
      response.addHeader("Set-Catalog", parts.getFirst()).addHeader("Set-Schema", parts.getLast());
    }
    return response.setUpdateType(ticket.getUpdateType()).buildResponse(request);
  }

  /** The stream job that fills a materialized view ends, unless the view has a freshness. */
  private static boolean isEndless(JobRecord job) {
    return JobRecords.isStream(job)
        && (!job.getSubmission().hasViewJob()
            || job.getSubmission().getViewJob().hasFreshnessMillis());
  }

  private static ClientError describeFailure(JobRecord job) {
    String message = job.getFailure().getMessage();
    return switch (job.getOutcome()) {
      case CANCELLED ->
          ClientError.convertError(
              ErrorCode.CANCELLED,
              "Job %s was cancelled, by a request or because its client stopped polling"
                  .formatted(job.getJobId()));
      case FAILED ->
          ClientError.convertError(
              Enums.getIfPresent(ErrorCode.class, job.getFailure().getCode())
                  .or(ErrorCode.INTERNAL_ERROR),
              message);
      default ->
          ClientError.convertError(
              ErrorCode.INTERNAL_ERROR,
              "Job %s is %s, and may have changed its table: %s"
                  .formatted(job.getJobId(), job.getOutcome(), message));
    };
  }

  private ServerResponse readPage(
      ResultReader reader,
      JobRecord job,
      StatementTicket ticket,
      ServerRequest request,
      QueryResponse response)
      throws IOException {
    response.setPagePathFactory(
        token -> tickets.createPath(ticket) + "?" + PAGE_PARAMETER + "=" + token);
    ResultReader.EncodedPage page =
        reader.readPage(
            job,
            new ResultReader.PageRequest(
                request.findParameter(PAGE_PARAMETER).orElse(ResultReader.PageRequest.FIRST_TOKEN),
                ResultReader.PageFormat.JSON,
                OptionalInt.empty(),
                columns ->
                    response.setColumns(
                        columns,
                        job.getSubmission().getResultsList().getLast().getClientTypesList())));
    return new ServerResponse(
        HttpURLConnection.HTTP_OK,
        QueryResponse.CONTENT_TYPE,
        page.content(),
        page.memoryReleaser());
  }

  /**
   * Returns only if the statement is a query, a write that will never commit, or one whose success
   * the client has received.
   */
  void cancelStatement(Leader leader, StatementTicket ticket, ServerRequest request)
      throws InterruptedException {
    if (!JobStatements.canWrite(ticket)) {
      starter.cancelQuery(ticket, jobId -> cancelJob(leader, state, jobId));
      return;
    }
    String jobId = starter.fenceWrite(leader, ticket).orElse(null);
    if (jobId == null) {
      return;
    }
    cancelJob(leader, state, jobId);
    JobRecord job = leader.getStatusReporter().getJob(jobId);
    // A client also sends this request to close a result that it has not read to its end.
    // Only a page of that result, which follows the commit, has a nextUri with the parameter.
    boolean closesResult =
        JobRecords.isFinished(job) && request.findParameter(PAGE_PARAMETER).isPresent();
    JobState jobState = JobRecords.getState(job);
    if (!closesResult && jobState != JobState.CANCELLED && jobState != JobState.FAILED) {
      throw new RequestRefusedException(
          Reason.INVALID_STATE,
          "The statement was not cancelled, because its job %s is %s".formatted(jobId, jobState));
    }
  }

  /** A decided commit is left to finish, and a stream job has outlived its statement. */
  static void cancelJob(Leader leader, ReplicatedState state, String jobId) {
    if (state
        .getJobs()
        .findJob(jobId)
        .filter(job -> JobRecords.isLive(job) && !isEndless(job))
        .isPresent()) {
      try {
        var _ = leader.getCommands().cancelJob(jobId);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public void close() {
    starter.close();
  }
}
