package dev.keelson.master.rest;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.Splitter;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.master.MasterNode;
import dev.keelson.master.configuration.MasterConfiguration;
import dev.keelson.master.raft.RaftMember;
import dev.keelson.planner.access.Users;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.JwtIssuer;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends each operation with each kind of token to one master, which has no workers. */
@Timeout(120)
class EndpointAccessTest {
  /**
   * The expected status for the callers in the order of {@link #TOKENS}. Ann owns the job. A status
   * of 400, 404 or 409 comes from the operation itself, after the authorization.
   */
  private static final String EXPECTED_STATUSES =
      """
      POST /api/v1/jobs                 | 401 403 200 200 | 403 403 200 200 200 200 200
      POST /api/v1/edit-checks          | 401 403 409 409 | 403 403 409 403 403 403 409
      GET /api/v1/jobs                  | 401 200 200 200 | 403 200 200 200 200 200 200
      GET /api/v1/jobs/{id}             | 401 200 200 200 | 403 200 200 403 200 403 200
      GET /api/v1/jobs/{id}/logs        | 401 200 200 200 | 403 200 200 403 200 403 200
      GET /api/v1/jobs/{id}/samples     | 401 200 200 200 | 403 200 200 403 200 403 200
      GET /api/v1/jobs/{id}/result      | 401 403 200 200 | 403 403 200 403 403 403 200
      POST /api/v1/jobs/{id}/cancel     | 401 403 200 200 | 403 403 200 403 403 403 200
      POST /api/v1/jobs/{id}/stop       | 401 403 400 400 | 403 403 400 403 403 403 400
      POST /api/v1/jobs/{id}/savepoint  | 401 403 409 409 | 403 403 409 403 403 403 409
      POST /api/v1/jobs/{id}/delete     | 401 403 409 409 | 403 403 409 403 403 403 409
      POST /api/v1/jobs/{id}/resolve    | 401 403 403 409 | 403 403 403 403 403 403 409
      GET /api/v1/session               | 401 200 200 200 | 403 200 200 200 200 200 200
      GET /api/v1/groups                | 401 200 200 200 | 403 200 200 200 200 200 200
      GET /api/v1/cluster               | 401 200 200 200 | 403 200 200 200 200 200 200
      GET /api/v1/cluster/events        | 401 200 200 200 | 403 200 200 200 200 200 200
      POST /api/v1/nodes/{id}/drain     | 401 403 403 404 | 403 403 403 403 403 403 404
      POST /api/v1/nodes/{id}/replace   | 401 403 403 404 | 403 403 403 403 403 403 404
      GET /metrics                      | 401 200 200 200 | 403 200 403 403 200 403 200
      GET /health                       | 200 200 200 200 | 200 200 200 200 200 200 200
      GET /ready                        | 200 200 200 200 | 200 200 200 200 200 200 200
      GET /v1/info                      | 200 200 200 200 | 200 200 200 200 200 200 200
      GET /v1/statement                 | 401 403 200 200 | 403 403 200 200 200 200 200
      POST /v1/statement                | 401 403 200 200 | 403 403 200 200 200 200 200
      GET /v1/statement/{id}            | 401 403 200 200 | 403 403 200 403 403 403 200
      DELETE /v1/statement/{id}         | 401 403 204 204 | 403 403 204 403 403 403 204
      """;

  private static final JwtIssuer ISSUER = new JwtIssuer("key");
  private static final String ANN = ISSUER.createToken("ann", Users.SUBMITTER_ROLE);
  private static final String BOB = ISSUER.createToken("bob", Users.SUBMITTER_ROLE);
  private static final String VIC = ISSUER.createToken("vic", Users.VIEWER_ROLE);
  private static final List<String> TOKENS =
      List.of(
          "wrong-token",
          "viewer-token",
          "submitter-token",
          "node-token",
          ISSUER.createToken("ann"),
          VIC,
          ANN,
          BOB,
          ISSUER.createToken("bob", Users.SUBMITTER_ROLE, Users.VIEWER_ROLE),
          ISSUER.createToken("dev", Users.DEVELOPER_ROLE),
          ISSUER.createToken("olga", Users.OPERATOR_ROLE));

  @TempDir static Path directory;
  private static final HttpClient httpClient = HttpClient.newHttpClient();
  private static MasterNode node;

  @BeforeAll
  static void startMaster() throws Exception {
    RaftMember member =
        new RaftMember("master-1", NodeAddress.createLoopback(LoopbackPorts.findFreePort()));
    Map<String, String> options = new HashMap<>(ISSUER.createMasterOptions(directory));
    options.put("groups.night.roles", "loaders, billing");
    options.put("groups.night.max-weight", "10");
    node =
        MasterNode.start(
            new MasterConfiguration(
                member.nodeId(),
                directory.resolve("node"),
                member.address(),
                NodeAddress.createLoopback(0),
                List.of(member),
                new ClusterCredentials(
                    "cluster",
                    "node-token",
                    Optional.empty(),
                    new ClusterCredentials.ClientTokens(
                        Optional.of("submitter-token"), Optional.of("viewer-token"))),
                "encryption-key",
                List.of(),
                ObjectUris.toUri(directory.resolve("storage")),
                Map.of(),
                options));
    // The identity provider is unreachable from before the first JWT, as for a new leader.
    Files.delete(directory.resolve("jwks.json"));
    for (String path : List.of("/api/v1/cluster", "/ready")) {
      while (sendRequest("GET", path, "node-token", "").statusCode() != 200) {
        Thread.sleep(20);
      }
    }
  }

  @AfterAll
  static void stopMaster() {
    httpClient.close();
    node.close();
  }

  private static HttpResponse<String> sendRequest(
      String method, String path, String token, String body) throws Exception {
    return httpClient.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + node.getRestPort() + path))
            .header("Authorization", "Bearer " + token)
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }

  private static String submitJob(String token, SubmitJobRequest request) throws Exception {
    return sendRequest("POST", "/api/v1/jobs", token, ApiJson.format(request)).body();
  }

  /** Returns the id of the job, which has ended if it needs no worker. */
  private static String submitScript(String token, String script) throws Exception {
    return readField(submitJob(token, SubmitJobRequest.forScript(script)), "jobId");
  }

  private static String readField(String json, String name) throws IOException {
    assertThat(json).contains(name);
    return new JsonMapper().readTree(json).get(name).asText();
  }

  static Stream<List<String>> listCases() {
    return EXPECTED_STATUSES.lines().map(Splitter.onPattern("[ |]+")::splitToList);
  }

  @Test
  void hasCaseForEveryRoute() {
    assertThat(
            Stream.of(
                    new ApiRoutes(null).listRoutes(),
                    new MonitoringRoutes(null).listRoutes(),
                    new TrinoRoutes(null, null).listRoutes())
                .flatMap(List::stream))
        .map(route -> List.of(route.method(), route.pathTemplate()))
        .containsExactlyInAnyOrderElementsOf(
            listCases().map(fields -> fields.subList(0, 2)).toList());
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void authorizesOperation(List<String> fields) throws Exception {
    String method = fields.getFirst();
    String template = fields.get(1);
    String body = "SHOW SCHEMAS";
    String id;
    if (template.startsWith("/v1/")) {
      id =
          readField(sendRequest("POST", "/v1/statement", ANN, body).body(), "nextUri")
              .replaceFirst(".*/", "");
    } else {
      id = submitScript(ANN, body);
      body =
          ApiJson.format(
              SubmitJobRequest.forScript(body)
                  .withRequestId("$id")
                  .withResumeJobId(template.endsWith("/edit-checks") ? id : null));
    }
    List<String> statuses = new ArrayList<>();
    for (String token : TOKENS) {
      String content =
          method.equals("POST") ? body.replace("$id", UUID.randomUUID().toString()) : "";
      statuses.add(
          String.valueOf(
              sendRequest(method, template.replace("{id}", id), token, content).statusCode()));
    }
    assertThat(statuses).as(template).isEqualTo(fields.subList(2, fields.size()));
  }

  @Test
  void listsJobOnlyForItsUserAndViewers() throws Exception {
    String jobId = submitScript(ANN, "SHOW SCHEMAS");
    String sharedJobId = submitScript("submitter-token", "SHOW SCHEMAS");

    assertThat(sendRequest("GET", "/api/v1/jobs", ANN, "").body())
        .contains(jobId, "\"user\":\"ann\"")
        .doesNotContain(sharedJobId);
    assertThat(sendRequest("GET", "/api/v1/jobs", BOB, "").body())
        .doesNotContain(jobId, sharedJobId);
    assertThat(sendRequest("GET", "/api/v1/jobs", VIC, "").body()).contains(jobId, sharedJobId);
    assertThat(sendRequest("GET", "/api/v1/jobs/" + sharedJobId + "/result", ANN, "").statusCode())
        .isEqualTo(403);
  }

  @Test
  void refusesRequestIdAndResumeOfAnotherUser() throws Exception {
    SubmitJobRequest request = SubmitJobRequest.forScript("SHOW SCHEMAS");
    String jobId = readField(submitJob(ANN, request), "jobId");

    assertThat(submitJob(ANN, request)).contains(jobId);
    assertThat(submitJob(BOB, request)).contains("a job of another user");
    assertThat(submitJob(BOB, request.withRequestId("keelson-view-continuation-" + jobId)))
        .contains("the leader reserves");
    assertThat(submitJob(BOB, request.withRequestId("resume").withResumeJobId(jobId)))
        .contains("FORBIDDEN");
    assertThat(submitJob(BOB, request.withRequestId("edit").withReplacedJobId(jobId)))
        .contains("FORBIDDEN");
  }

  @Test
  void recordsWhoHasChangedTheCatalog() throws Exception {
    String grantJobId =
        submitScript(
            TOKENS.getLast(),
            "CREATE SCHEMA s; CREATE TABLE s.t (k INT); GRANT ALL ON SCHEMA s TO USER bob");
    String dropJobId = submitScript(BOB, "DROP TABLE s.t");

    assertThat(sendRequest("GET", "/api/v1/jobs?search=drop+table+s.t", VIC, "").body())
        .contains(dropJobId, "\"user\":\"bob\"")
        .doesNotContain(grantJobId);
    assertThat(sendRequest("GET", "/api/v1/jobs/" + grantJobId + "/logs", VIC, "").body())
        .contains(
            "Submitted by user 'olga': create schema s; grant SELECT on schema s to USER 'bob';",
            "create table s.t");
  }

  @Test
  void recordsDropOfTableWhoseNameIsReused() throws Exception {
    String operator = TOKENS.getLast();
    submitScript(
        operator, "CREATE SCHEMA r; CREATE TABLE r.t (k INT); CREATE TABLE r.staged (k INT)");
    String swapJobId = submitScript(operator, "DROP TABLE r.t; ALTER TABLE r.staged RENAME TO t");
    String createJobId = submitScript(operator, "DROP TABLE r.t; CREATE TABLE r.t (k INT)");

    assertThat(sendRequest("GET", "/api/v1/jobs/" + swapJobId + "/logs", VIC, "").body())
        .contains("'olga': rename table r.staged to r.t; drop table r.t\"");
    assertThat(sendRequest("GET", "/api/v1/jobs/" + createJobId + "/logs", VIC, "").body())
        .contains("'olga': drop table r.t; create table r.t\"");
  }

  @Test
  void storesNoViewTextThatAClientHasRead() throws Exception {
    submitScript(
        "node-token", "CREATE SCHEMA v; CREATE VIEW v.secret AS SELECT 'literal-of-the-view' AS k");
    String jobId = submitScript("node-token", "SHOW CREATE VIEW v.secret");

    assertThat(sendRequest("GET", "/api/v1/jobs/" + jobId + "/result", "node-token", "").body())
        .contains("literal-of-the-view");
    try (Stream<Path> paths = Files.walk(directory.resolve("node"))) {
      List<String> contents = new ArrayList<>();
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        contents.add(Files.readString(file, StandardCharsets.ISO_8859_1));
      }
      assertThat(contents.stream().anyMatch(content -> content.contains(jobId))).isTrue();
      assertThat(contents.stream().anyMatch(content -> content.contains("literal-of-the-view")))
          .isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "guests, night, 1, cannot use the resource group 'night'",
    "billing, night, 10, jobId",
    "billing, night, 11, expected at most 10",
    "guests, default, 1000, jobId",
    "keelson-operator, night, 1000, jobId"
  })
  void restrictsResourceGroupToItsRolesAndWeight(
      String roleName, String groupName, String weight, String expectedText) throws Exception {
    String token = ISSUER.createToken("gus", Users.SUBMITTER_ROLE, roleName);

    assertThat(
            submitJob(
                token,
                SubmitJobRequest.forScript("SHOW SCHEMAS")
                    .withOptions(Map.of("job.group", groupName, "job.weight", weight))))
        .contains(expectedText);
    assertThat(
            submitJob(
                token,
                SubmitJobRequest.forScript(
                    "SET 'job.group' = '%s'; SET 'job.weight' = '%s'; SHOW SCHEMAS"
                        .formatted(groupName, weight))))
        .contains(expectedText);
  }
}
