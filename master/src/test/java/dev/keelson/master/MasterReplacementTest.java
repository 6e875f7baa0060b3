package dev.keelson.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.ReplaceMasterRequest;
import dev.keelson.master.configuration.MasterConfiguration;
import dev.keelson.master.raft.RaftMember;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.storage.ObjectUris;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows the replacement procedures of docs/operations.md with masters in this process. */
@Timeout(90)
class MasterReplacementTest {
  @TempDir Path directory;

  private final List<RaftMember> group = new ArrayList<>();
  private final Map<String, MasterNode> nodes = new LinkedHashMap<>();
  private KeelsonClient client;

  @AfterEach
  void stopGroup() throws IOException {
    client.close();
    for (MasterNode node : nodes.values()) {
      node.close();
    }
  }

  @Test
  void newMasterJoinsWithTheDiskOfTheOldOne() throws Exception {
    startGroup(3);
    String oldId = stopFollower();
    Files.move(directory.resolve(oldId), directory.resolve("new"));

    client.replaceMaster(oldId, startReplacement(oldId, "new", Map.of()));

    waitUntilAllAreReady();
  }

  @Test
  void refusesNewMasterWithALaterTermBeforeItChangesTheGroup() throws Exception {
    startGroup(3);
    String oldId = stopFollower();
    Files.move(directory.resolve(oldId), directory.resolve("new"));
    Files.createFile(directory.resolve("new/raft/restored"));
    ReplaceMasterRequest request = startReplacement(oldId, "new", Map.of());

    assertThatThrownBy(() -> client.replaceMaster(oldId, request))
        .hasMessageContaining("empty directory");
    assertThat(client.getCluster().nodes()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logOfAnotherMasterSuspendsDeletionsUnlessItIsRestored(boolean isRestore) throws Exception {
    startGroup(3);
    Path positionDirectory = directory.resolve("storage/clusters/cluster/log-positions");
    while (!Files.exists(positionDirectory)) {
      Thread.sleep(50);
    }
    for (MasterNode node : nodes.values()) {
      node.close();
    }
    Files.writeString(positionDirectory.resolve("1-position"), "0");
    Files.move(directory.resolve("master-1"), directory.resolve("lost"));
    Files.move(directory.resolve("master-0"), directory.resolve("master-1"));
    if (isRestore) {
      Files.createFile(directory.resolve("master-1/raft/restored"));
    }

    startMaster(group.get(1), Map.of());

    assertThat(Files.exists(positionDirectory.resolve("copied-log"))).isEqualTo(!isRestore);
  }

  @Test
  void replacesTwoOfFiveMasters() throws Exception {
    startGroup(5);
    // The next leader logs its configuration at an index above 0.
    String firstId = client.getCluster().getLeaderId();
    nodes.remove(firstId).close();
    String secondId = stopFollower();
    ReplaceMasterRequest request = startReplacement(firstId, "new-1", Map.of());
    while (countAliveMasters() > 3) {
      Thread.sleep(100);
    }
    assertThatThrownBy(() -> client.replaceMaster(firstId, request))
        .hasMessageContaining("log.skip-vote-gate");
    nodes.remove("new-1").close();

    startMaster(group.getLast(), Map.of("log.skip-vote-gate", "true"));
    // The new master campaigns before it is a member.
    Thread.sleep(3_000);
    client.replaceMaster(firstId, request);
    client.replaceMaster(secondId, startReplacement(secondId, "new-2", Map.of()));

    waitUntilAllAreReady();
  }

  @Test
  void listsAFollowerAsSuspectAsSoonAsItHasStopped() throws Exception {
    startGroup(3);

    stopFollower();

    assertThat(countAliveMasters()).isEqualTo(2);
  }

  private void startGroup(int masterCount) throws IOException, InterruptedException {
    IntStream.range(0, masterCount).forEach(index -> addMember("master-" + index));
    for (RaftMember member : group) {
      startMaster(member, Map.of());
    }
    client =
        new KeelsonClient(
            nodes.values().stream()
                .map(node -> URI.create("http://127.0.0.1:" + node.getRestPort()))
                .toList(),
            "token");
    waitUntilAllAreReady();
  }

  private ReplaceMasterRequest startReplacement(
      String oldId, String newId, Map<String, String> options) throws IOException {
    group.removeIf(member -> member.nodeId().equals(oldId));
    addMember(newId);
    startMaster(group.getLast(), options);
    return new ReplaceMasterRequest(newId, group.getLast().address().toString());
  }

  private void addMember(String nodeId) {
    group.add(new RaftMember(nodeId, NodeAddress.createLoopback(LoopbackPorts.findFreePort())));
  }

  private void startMaster(RaftMember member, Map<String, String> options) throws IOException {
    nodes.put(
        member.nodeId(),
        MasterNode.start(
            new MasterConfiguration(
                member.nodeId(),
                directory.resolve(member.nodeId()),
                member.address(),
                NodeAddress.createLoopback(0),
                List.copyOf(group),
                new ClusterCredentials("cluster", "token"),
                "key",
                List.of(),
                ObjectUris.toUri(directory.resolve("storage")),
                Map.of(),
                options)));
  }

  private String stopFollower() throws IOException {
    String leaderId = client.getCluster().getLeaderId();
    String followerId =
        nodes.keySet().stream().filter(id -> !id.equals(leaderId)).findFirst().orElseThrow();
    nodes.remove(followerId).close();
    return followerId;
  }

  private void waitUntilAllAreReady() throws IOException, InterruptedException {
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (MasterNode node : nodes.values()) {
        HttpRequest request =
            HttpRequest.newBuilder(
                    URI.create("http://127.0.0.1:%d/ready".formatted(node.getRestPort())))
                .build();
        while (http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() != 200) {
          Thread.sleep(100);
        }
      }
    }
    assertThat(client.getCluster().nodes())
        .map(NodeStatus::id)
        .containsExactlyInAnyOrderElementsOf(nodes.keySet());
  }

  private long countAliveMasters() {
    return client.getCluster().nodes().stream()
        .filter(node -> node.state().equals(NodeStatus.ALIVE_STATE))
        .count();
  }
}
