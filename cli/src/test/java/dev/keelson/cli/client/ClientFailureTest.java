package dev.keelson.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import dev.keelson.api.client.ApiError;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.JobLog;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.ResultPage;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.api.client.SubmitJobResponse;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.security.TlsCertificates;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.TlsFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs commands and the client against fake masters. */
@Timeout(60)
class ClientFailureTest {
  private static final JobStatus SUCCEEDED_JOB =
      new JobStatus(
          "job-1",
          "query",
          null,
          JobState.SUCCEEDED,
          null,
          0,
          1L,
          null,
          List.of(),
          List.of(),
          true,
          null,
          List.of(),
          null,
          List.of());

  @TempDir Path directory;
  private final List<HttpServer> servers = new ArrayList<>();
  private final StringWriter errorOutput = new StringWriter();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @ParameterizedTest
  @CsvSource({
    "/jobs/job-1/result, 503, 76, --request-id request-7",
    "/jobs/job-1/result, 404, 1, any writes are committed",
    "/jobs/job-1, 401, 76, --request-id request-7"
  })
  void neverReportsSubmittedJobAsWithoutEffect(
      String path, int httpStatus, int expectedExitStatus, String expectedText) throws IOException {
    HttpServer master = startMaster(Optional.empty());
    addResponse(master, path, httpStatus, new ApiError("REFUSED", "refused"));

    assertThat(
            executeCommand(
                master,
                new PrintWriter(new StringWriter()),
                "sql",
                "-c",
                "SELECT 1",
                "--request-id",
                "request-7"))
        .as(errorOutput.toString())
        .isEqualTo(expectedExitStatus);
    assertThat(errorOutput.toString()).contains(expectedText).doesNotContain("safe to retry");
  }

  @Test
  void failsAndEndsTheDownloadIfOutputCannotBeWritten() throws IOException {
    HttpServer master = startMaster(Optional.empty());
    addResponse(master, "/jobs/job-1/result", 200, createPage("1", "endless"));
    PrintWriter closedOutput = new PrintWriter(new StringWriter());
    closedOutput.close();
    String scriptFile = Files.writeString(directory.resolve("job.sql"), "SELECT 1").toString();

    assertThat(executeCommand(master, closedOutput, "run", scriptFile, "--detach")).isEqualTo(1);
    assertThat(executeCommand(master, closedOutput, "run", scriptFile)).isEqualTo(1);
    assertThat(errorOutput.toString()).contains("incomplete: Cannot write to standard output");
  }

  @Test
  void cancelsJobWhoseSubmissionWasInProgress() throws Exception {
    HttpServer master = startMaster(Optional.empty());
    AtomicBoolean isCancelled = addResponse(master, "/jobs/job-1/cancel", 200, SUCCEEDED_JOB);
    try (KeelsonClient client = new KeelsonClient(List.of(getUrl("http", master)), "token")) {
      JobCanceller canceller = new JobCanceller(client, new PrintWriter(errorOutput));
      Thread signalHandler = Thread.ofPlatform().start(canceller::cancelJob);
      while (signalHandler.getState() == Thread.State.RUNNABLE) {
        Thread.sleep(1);
      }

      canceller.runSubmission(() -> new SubmittedJob("job-1", "request-7"));

      signalHandler.join();
      assertThat(isCancelled).isTrue();
    }
  }

  @Test
  void readsValueAboveTheDefaultLimitOfTheJsonParser() throws IOException {
    HttpServer master = startMaster(Optional.empty());
    addResponse(master, "/jobs/job-1/result", 200, createPage("x".repeat(21_000_000), null));
    List<Integer> lengths = new ArrayList<>();

    try (KeelsonClient client =
        new KeelsonClient(List.of(getUrl("http", master)), "token", Duration.ZERO, null)) {
      client.readResult("job-1", page -> lengths.add(page.rows().getFirst().getFirst().length()));
    }

    assertThat(lengths).containsExactly(21_000_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {502, 503})
  void reportsErrorOfProxyAsUnknownOutcome(int httpStatus) throws IOException {
    HttpServer proxy = startMaster(Optional.empty());
    addResponse(proxy, "/jobs", httpStatus, "upstream failed");

    try (KeelsonClient client =
        new KeelsonClient(List.of(getUrl("http", proxy)), "token", Duration.ZERO, null)) {
      assertThatThrownBy(() -> client.submitJob(SubmitJobRequest.forScript("SELECT 1")))
          .hasFieldOrPropertyWithValue("kind", ClientException.Kind.OUTCOME_UNKNOWN);
    }
  }

  @Test
  void triesOtherMastersAfterFailedHandshake() throws IOException {
    TlsCertificates.createCertificates(directory, List.of());
    Optional<TlsFiles> tls = Optional.of(TlsFiles.resolveIn(directory));
    URI leader = getUrl("https", startMaster(tls));
    URI uncertifiedUrl = getUrl("https", startMaster("127.0.0.2", tls));
    HttpServer follower = startMaster(tls);
    addResponse(
        follower,
        "/jobs",
        ApiError.NOT_LEADER_STATUS,
        new ApiError("NOT_LEADER", "follower", uncertifiedUrl.toString()));

    assertThat(submitWithTls(getUrl("https", follower), leader)).isEqualTo("job-1");
    assertThatThrownBy(() -> submitWithTls(uncertifiedUrl)).hasMessageContaining("--ca-file");
    try (ServerSocket exitingMaster = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> abortHandshakes(exitingMaster));
      assertThat(
              submitWithTls(
                  URI.create("https://127.0.0.1:" + exitingMaster.getLocalPort()), leader))
          .isEqualTo("job-1");
    }
  }

  private static void abortHandshakes(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket connection = server.accept()) {
        connection.shutdownOutput();
        connection.getInputStream().readAllBytes();
      } catch (IOException e) {
        // The client has reset the connection, or the test has ended.
      }
    }
  }

  private String submitWithTls(URI... urls) throws IOException {
    try (KeelsonClient client =
        new KeelsonClient(
            List.of(urls),
            "token",
            Duration.ofSeconds(30),
            TlsCertificates.createClientContext(
                TlsFiles.resolveIn(directory).authorityCertificateFile()))) {
      return client.submitJob(SubmitJobRequest.forScript("SELECT 1"));
    }
  }

  private static ResultPage createPage(String value, String nextPageToken) {
    return new ResultPage(
        List.of(new ResultPage.ResultColumn("c", "VARCHAR")),
        List.of(List.of(value)),
        nextPageToken);
  }

  private int executeCommand(HttpServer master, PrintWriter output, String... arguments)
      throws IOException {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--server=" + getUrl("http", master));
    allArguments.add(
        "--token-file=" + Files.writeString(directory.resolve("token"), "t".repeat(43)));
    return KeelsonCommand.execute(
        output, new PrintWriter(errorOutput), allArguments.toArray(String[]::new));
  }

  private static URI getUrl(String scheme, HttpServer server) {
    return URI.create(
        "%s://%s:%d"
            .formatted(
                scheme,
                server.getAddress().getAddress().getHostAddress(),
                server.getAddress().getPort()));
  }

  private HttpServer startMaster(Optional<TlsFiles> tls) throws IOException {
    return startMaster("127.0.0.1", tls);
  }

  /**
   * Starts a master on which every job succeeds. A response for a longer prefix overrides these.
   */
  private HttpServer startMaster(String host, Optional<TlsFiles> tls) throws IOException {
    HttpServer server = FakeMasters.createServer(new NodeAddress(host, 0), tls);
    servers.add(server);
    addResponse(server, "/", 200, new SubmitJobResponse("job-1"));
    addResponse(server, "/jobs/", 200, SUCCEEDED_JOB);
    addResponse(server, "/jobs/job-1/logs", 200, new JobLog(List.of()));
    server.start();
    return server;
  }

  /** The result is true once the path has been requested. */
  private static AtomicBoolean addResponse(
      HttpServer server, String pathPrefix, int status, Object body) {
    AtomicBoolean isRequested = new AtomicBoolean();
    server.createContext(
        "/api/v1" + pathPrefix,
        exchange -> {
          try (exchange) {
            exchange.getRequestBody().readAllBytes();
            isRequested.set(true);
            byte[] json = ApiJson.encode(body);
            exchange.sendResponseHeaders(status, json.length);
            exchange.getResponseBody().write(json);
          }
        });
    return isRequested;
  }
}
