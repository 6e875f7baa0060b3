package dev.keelson.cli.client;

import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.ClusterStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.ReplaceMasterRequest;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.TextTable;
import dev.keelson.master.raft.RaftMember;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code keelson node}. */
@Command(name = "node", description = "Lists, drains and replaces the nodes of a cluster.")
public final class NodeCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  // A worker is UNKNOWN until it registers with a new leader. This is the default lost timeout.
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(35);

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Command(name = "list", description = "Shows the leader's view of all nodes.")
  void listNodes(
      @Mixin ConnectionOptions connection,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    try (KeelsonClient client = connection.createClient()) {
      ClusterStatus cluster = client.getCluster();
      if (json) {
        getOutput().println(ApiJson.format(cluster));
        return;
      }
      TextTable table = new TextTable("id", "role", "rack", "address", "state", "slots", "tasks");
      for (NodeStatus node : cluster.nodes()) {
        table.addRow(
            node.id(),
            node.leader() ? "leader" : node.role(),
            Objects.toString(node.rack(), ""),
            node.address(),
            node.state(),
            node.slotCount() == 0 ? "" : Integer.toString(node.slotCount()),
            node.slotCount() == 0 || node.state().equals("UNKNOWN")
                ? ""
                : Integer.toString(node.runningTaskCount()));
      }
      table.print(getOutput());
    }
  }

  @Command(
      name = "drain",
      description =
          "Moves the tasks and shuffle data off a worker, and waits until it can be stopped.")
  void drainWorker(
      @Parameters(paramLabel = "NODE_ID") String nodeId, @Mixin ConnectionOptions connection)
      throws IOException {
    try (KeelsonClient client = connection.createClient()) {
      waitUntilDrained(
          nodeId,
          () -> findState(client.drainWorker(nodeId), nodeId),
          () -> {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            return findState(client.getCluster(), nodeId);
          });
      getOutput().println(nodeId + " is drained and can be stopped.");
    }
  }

  /** Both suppliers return the worker's state; {@code poll} first waits for the poll interval. */
  static void waitUntilDrained(
      String nodeId, Supplier<String> drainRequest, Supplier<String> poll) {
    String state = drainRequest.get();
    long unlistedPollCount = 0;
    while (!state.equals("DRAINED")) {
      unlistedPollCount = state.equals("UNKNOWN") ? unlistedPollCount + 1 : 0;
      if (state.equals("LOST")
          || state.equals("REMOVED")
          || unlistedPollCount > REGISTRATION_TIMEOUT.dividedBy(POLL_INTERVAL)) {
        throw CommandException.createFailure(nodeId + " was lost before it was drained");
      }
      state = poll.get();
      if (state.equals(NodeStatus.ALIVE_STATE)) {
        // A restart of the worker has ended the drain.
        state = drainRequest.get();
      }
    }
  }

  @Command(
      name = "replace",
      description = "Replaces a master by another, or readmits it after the loss of its disk.")
  void replaceMaster(
      @Parameters(paramLabel = "NODE_ID") String nodeId,
      @Option(
              names = "--with",
              paramLabel = "NEW_ID=HOST:PORT",
              description = "The new master, which must be running.")
          @Nullable String replacement,
      @Mixin ConnectionOptions connection)
      throws IOException {
    RaftMember member = replacement == null ? null : RaftMember.parse(replacement);
    try (KeelsonClient client = connection.createClient()) {
      client.replaceMaster(
          nodeId,
          member == null
              ? new ReplaceMasterRequest(null, null)
              : new ReplaceMasterRequest(member.nodeId(), member.address().toString()));
      getOutput().println("Replaced " + nodeId + ".");
    }
  }

  private static String findState(ClusterStatus cluster, String nodeId) {
    return cluster.nodes().stream()
        .filter(node -> node.id().equals(nodeId))
        .map(NodeStatus::state)
        .findFirst()
        .orElse("UNKNOWN");
  }

  private PrintWriter getOutput() {
    return spec.commandLine().getOut();
  }
}
