package dev.keelson.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.TcpProxy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Submits scripts that are expensive to plan to masters of the smallest size. */
final class PlanningIsolationTest extends ServiceClusterFixture {
  private static final MemorySize MEMORY = MemorySize.parse("512m");
  private static final String NUMBERS = "CREATE TABLE t WITH ('connector' = 'range', 'end' = '3');";

  private static final String WIDE_CUBE_QUERY =
      "SELECT %s FROM t GROUP BY CUBE(%s)"
          .formatted(formatList("SUM(id * %d)", 1500), formatList("id + %d", 12));

  PlanningIsolationTest() {
    super(
        new ClusterSettings(3, 2, 2, 2, MEMORY, MEMORY, null, false, List.of(), Map.of()),
        ProxyNetwork.Scope.NO_LINKS);
  }

  @Test
  void refusesScriptsThatWouldExhaustTheLeaderOrAFrame() throws Exception {
    List<String> queries =
        List.of(
            "SELECT 1 FROM t GROUP BY CUBE(%s)".formatted(formatList("id + %d", 26)),
            WIDE_CUBE_QUERY,
            "SELECT %s FROM t".formatted(nestText("((%s) BETWEEN false AND true)", 32, "id > 1")),
            nestText("SELECT *, *, *, * FROM (%s) x", 15, "SELECT id FROM t"),
            nestText("SELECT ROW(id, id, id, id) AS id FROM (%s) x", 20, "SELECT id FROM t"),
            // The plan would hold the literal once per use, which exceeds a frame.
            "SELECT %s FROM (SELECT id, '%s' AS s FROM t) x"
                .formatted(formatList("SUBSTRING(s, id + %d, 1)", 100), "x".repeat(3_000_000)));
    try (IsolationMonitor monitor = startIsolationMonitor()) {
      for (String query : queries) {
        assertThatThrownBy(
                () -> client.submitJob(SubmitJobRequest.forScript(NUMBERS + query)), "%.80s", query)
            .isInstanceOfSatisfying(
                ClientException.class,
                e -> assertThat(e.getCode()).as(e.getMessage()).isEqualTo("LIMIT_EXCEEDED"));
        monitor.waitForProgress();
      }
    }
  }

  @Test
  void runsSmallJobsBesideBlockedSubmissionsAndCancelsThoseWithTheirClients() throws Exception {
    try (IsolationMonitor monitor = startIsolationMonitor();
        TcpProxy unresponsiveBroker =
            new TcpProxy(NodeAddress.parse(kafka.getBootstrapServers()).port())) {
      unresponsiveBroker.setBlocked(true);
      String script =
          """
          CREATE TABLE events (id INT) WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'json',
            'properties.bootstrap.servers' = '127.0.0.1:%d', 'scan.bounded.mode' = 'latest-offset');
          SELECT * FROM events"""
              .formatted(unresponsiveBroker.getPort());
      List<Socket> connections = new ArrayList<>();
      for (int index = 0; index < 12; index++) {
        connections.add(startSubmission(script));
      }

      assertThat(cluster.getRunner().runQuery("SELECT 1")).containsExactly(List.of("1"));

      for (Socket connection : connections) {
        connection.shutdownOutput();
      }
      for (Socket connection : connections) {
        try (connection) {
          assertThat(new String(connection.getInputStream().readAllBytes(), UTF_8))
              .contains("the client disconnected");
        }
      }
      monitor.waitForProgress();
    }
  }

  @Test
  void nextLeaderRefusesRetryOfSubmissionThatFilledTheHeap() throws Exception {
    SubmitJobRequest request = SubmitJobRequest.forScript(NUMBERS + WIDE_CUBE_QUERY);
    assertThatThrownBy(() -> client.submitJob(request)).hasMessageContaining("memory limit");

    cluster.killNodes(List.of(cluster.getLeaderId()));

    assertThatThrownBy(() -> client.submitJob(request)).hasMessageContaining("earlier leader");
  }

  private static String formatList(String template, int elementCount) {
    return IntStream.range(0, elementCount)
        .mapToObj(template::formatted)
        .collect(Collectors.joining(", "));
  }

  private static String nestText(String template, int depth, String innermostText) {
    return depth == 0
        ? innermostText
        : template.formatted(nestText(template, depth - 1, innermostText));
  }

  private Socket startSubmission(String script) throws IOException {
    LocalCluster nodes = cluster.getLocalCluster();
    Socket connection =
        new Socket(
            InetAddress.getLoopbackAddress(), nodes.getNode(cluster.getLeaderId()).restPort());
    String body = ApiJson.format(SubmitJobRequest.forScript(script));
    String request =
        "POST /api/v1/jobs HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(nodes.getCredentials().readNodeToken(), body.getBytes(UTF_8).length, body);
    connection.getOutputStream().write(request.getBytes(UTF_8));
    return connection;
  }
}
