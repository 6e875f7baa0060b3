package dev.keelson.benchmarks;

import dev.keelson.systemtests.harness.FaultInjector;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Injects faults into an existing cluster by running {@code COMMAND ACTION NODE_ID...}. */
record CommandFaultInjector(String command) implements FaultInjector {
  @Override
  public void pauseNodes(List<String> nodeIds) throws IOException {
    runAction("pause", nodeIds);
  }

  @Override
  public void resumeNodes(List<String> nodeIds) throws IOException {
    runAction("resume", nodeIds);
  }

  @Override
  public void isolateMaster(String nodeId) throws IOException {
    runAction("isolate", List.of(nodeId));
  }

  @Override
  public void reconnectMaster(String nodeId) throws IOException {
    runAction("reconnect", List.of(nodeId));
  }

  @Override
  public void destroyNodes(List<String> nodeIds) throws IOException {
    runAction("destroy", nodeIds);
  }

  @Override
  public void silenceNodes(List<String> nodeIds) throws IOException {
    runAction("silence", nodeIds);
  }

  private void runAction(String action, List<String> nodeIds) throws IOException {
    if (nodeIds.isEmpty()) {
      return;
    }
    List<String> arguments = Stream.concat(Stream.of(command, action), nodeIds.stream()).toList();
    int exitStatus = new ProcessBuilder(arguments).inheritIO().start().onExit().join().exitValue();
    if (exitStatus != 0) {
      throw new IOException(
          "%s exited with status %d".formatted(String.join(" ", arguments), exitStatus));
    }
  }
}
