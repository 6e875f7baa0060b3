package dev.keelson.api.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The typed client of the REST API. It finds the leader and follows it through failovers. Methods
 * throw {@link ClientException} when a request fails. Thread-safe.
 *
 * {@snippet :
 * try (KeelsonClient client = new KeelsonClient(List.of(URI.create("http://127.0.0.1:7400")), token)) {
 *   String jobId = client.submitJob(SubmitJobRequest.forScript("SELECT 1"));
 *   client.waitForJob(jobId, status -> {});
 *   client.readResult(jobId, page -> System.out.println(page.rows()));
 * }
 * }
 */
public final class KeelsonClient implements AutoCloseable {
  /** Longer than an election and the 15 s for which a leader may be cut off. */
  public static final Duration DEFAULT_RETRY_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration RESPONSE_TIMEOUT = Duration.ofMinutes(5);

  /** A submission lasts until its PostgreSQL inputs have been copied. */
  private static final Duration SUBMISSION_TIMEOUT = Duration.ofDays(1);

  private static final Duration POLL_DURATION = Duration.ofMillis(250);

  private final LeaderConnection connection;

  /** Creates a client of the masters at the base URLs {@code servers}. */
  public KeelsonClient(List<URI> servers, String token) {
    this(servers, token, DEFAULT_RETRY_TIMEOUT, null);
  }

  /**
   * Creates a client of the masters at the base URLs {@code servers}.
   *
   * @param retryTimeout how long a request is retried while there is no leader
   * @param sslContext verifies {@code https} servers; null for the JVM's default trust store
   */
  public KeelsonClient(
      List<URI> servers, String token, Duration retryTimeout, @Nullable SSLContext sslContext) {
    connection = new LeaderConnection(servers, token, retryTimeout, sslContext);
  }

  /** Submits a job and returns its id once the submission is durable. */
  public String submitJob(SubmitJobRequest request) {
    try {
      return connection.send("/jobs", request, SUBMISSION_TIMEOUT, SubmitJobResponse.class).jobId();
    } catch (ClientException e) {
      if (e.getKind() != ClientException.Kind.OUTCOME_UNKNOWN) {
        throw e;
      }
      throw new ClientException(
          e.getKind(),
          e.getCode(),
          "%s. Retry with --request-id %s".formatted(e.getMessage(), request.requestId()));
    }
  }

  /**
   * Returns what {@code request} would do with the state of the job that it replaces or resumes.
   * Changes nothing.
   */
  public EditReport checkEdit(SubmitJobRequest request) {
    return connection.send("/edit-checks", request, SUBMISSION_TIMEOUT, EditReport.class);
  }

  public List<JobStatus> listJobs() {
    return connection.send("/jobs", null, RESPONSE_TIMEOUT, JobList.class).jobs();
  }

  /**
   * Returns the jobs whose id, name, tables, group, user or error contain {@code searchText},
   * oldest first.
   *
   * @param state null for all states
   */
  public JobList searchJobs(String searchText, @Nullable JobState state) {
    return connection.send(
        "/jobs?search=%s&state=%s"
            .formatted(URLEncoder.encode(searchText, UTF_8), Objects.toString(state, "")),
        null,
        RESPONSE_TIMEOUT,
        JobList.class);
  }

  public JobStatus getJob(String jobId) {
    return pollJob(jobId, Duration.ZERO);
  }

  /** Returns the status of a job when it ends or {@code maxWait} has passed. */
  public JobStatus pollJob(String jobId, Duration maxWait) {
    long startNanos = System.nanoTime();
    Duration remainingWait = maxWait;
    while (true) {
      // The leader limits the wait of one request.
      JobStatus status =
          connection.send(
              getJobPath(jobId) + "?waitMillis=" + remainingWait.toMillis(),
              null,
              RESPONSE_TIMEOUT,
              JobStatus.class);
      remainingWait = maxWait.minusNanos(System.nanoTime() - startNanos);
      if (status.state().isTerminal() || remainingWait.toMillis() <= 0) {
        return status;
      }
    }
  }

  /**
   * Returns the terminal status of a job. Passes each status that it sees to {@code listener}, and
   * keeps waiting while the masters have no quorum.
   */
  public JobStatus waitForJob(String jobId, Consumer<JobStatus> listener) {
    while (true) {
      JobStatus status;
      try {
        status = pollJob(jobId, POLL_DURATION);
      } catch (ClientException e) {
        if (e.getKind() == ClientException.Kind.NO_QUORUM) {
          continue;
        }
        throw e;
      }
      listener.accept(status);
      if (status.state().isTerminal()) {
        return status;
      }
    }
  }

  /** Cancels a job, unless its commit is already decided. */
  public JobStatus cancelJob(String jobId) {
    return postJobAction(jobId, "cancel");
  }

  /** Ends a stream job, which keeps its last checkpoint. */
  public JobStatus stopJob(String jobId) {
    return postJobAction(jobId, "stop");
  }

  /**
   * Copies the last checkpoint of a stream job to a savepoint, and waits until that is complete.
   */
  public SavepointStatus createSavepoint(String jobId) {
    SavepointRequest request = new SavepointRequest(UUID.randomUUID().toString());
    while (true) {
      SavepointStatus status =
          connection.send(
              getJobPath(jobId) + "/savepoint", request, RESPONSE_TIMEOUT, SavepointStatus.class);
      if (status.complete()) {
        return status;
      }
    }
  }

  /**
   * Deletes the checkpoint of an ended stream job, which then cannot be resumed and leaves the
   * history.
   */
  public JobStatus deleteJob(String jobId) {
    return postJobAction(jobId, "delete");
  }

  /** Ends the retries of a {@code COMMITTING} job whose sink refuses the commit. */
  public JobStatus resolveJob(String jobId) {
    return postJobAction(jobId, "resolve");
  }

  public List<JobLog.Entry> getJobLog(String jobId) {
    return connection
        .send(getJobPath(jobId) + "/logs", null, RESPONSE_TIMEOUT, JobLog.class)
        .entries();
  }

  /** Passes the result of a succeeded query to {@code consumer}, in at least one page. */
  public void readResult(String jobId, Consumer<ResultPage> consumer) {
    String pageToken = null;
    do {
      String query = pageToken == null ? "" : "?pageToken=" + encodeUrlComponent(pageToken);
      ResultPage page =
          connection.send(
              getJobPath(jobId) + "/result" + query, null, RESPONSE_TIMEOUT, ResultPage.class);
      consumer.accept(page);
      pageToken = page.nextPageToken();
    } while (pageToken != null);
  }

  /**
   * Passes the result of a succeeded query to {@code consumer} as RFC 4180 in UTF-8, in arrays of
   * whole rows. This is much faster than {@link #readResult}.
   *
   * @return false, without a call of {@code consumer}, if the leader's release cannot encode CSV
   */
  public boolean tryReadCsvResult(String jobId, boolean hasHeader, Consumer<byte[]> consumer) {
    return new CsvDownload(connection, getJobPath(jobId) + "/result", RESPONSE_TIMEOUT)
        .tryReadRows(hasHeader, consumer);
  }

  public ClusterStatus getCluster() {
    return connection.send("/cluster", null, RESPONSE_TIMEOUT, ClusterStatus.class);
  }

  /** Starts moving the tasks and shuffle data off a worker. It is {@code DRAINED} when done. */
  public ClusterStatus drainWorker(String nodeId) {
    return connection.send(
        "/nodes/" + encodeUrlComponent(nodeId) + "/drain",
        Map.of(),
        RESPONSE_TIMEOUT,
        ClusterStatus.class);
  }

  public ClusterStatus replaceMaster(String nodeId, ReplaceMasterRequest request) {
    return connection.send(
        "/nodes/" + encodeUrlComponent(nodeId) + "/replace",
        request,
        RESPONSE_TIMEOUT,
        ClusterStatus.class);
  }

  private JobStatus postJobAction(String jobId, String action) {
    return connection.send(
        getJobPath(jobId) + "/" + action, Map.of(), RESPONSE_TIMEOUT, JobStatus.class);
  }

  private static String getJobPath(String jobId) {
    return "/jobs/" + encodeUrlComponent(jobId);
  }

  private static String encodeUrlComponent(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  @Override
  public void close() {
    connection.close();
  }
}
