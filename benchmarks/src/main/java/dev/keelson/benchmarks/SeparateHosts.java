package dev.keelson.benchmarks;

import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.cluster.NodeProcess;
import dev.keelson.examples.nightrun.PeriodicTask;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Makes the workers of a local cluster behave like machines of their own, on Linux. They cannot
 * read each other's files, each is pinned to its share of this process's cores, and a thread takes
 * a different part of each core's time, as a hypervisor does. They still share the page cache.
 */
final class SeparateHosts implements AutoCloseable {
  private static final Duration STEAL_PERIOD = Duration.ofMillis(20);

  /** The stolen share grows linearly from 0 on the first core to this on the last. */
  private static final double MAX_STOLEN_SHARE = 0.3;

  private final List<PeriodicTask> stealingThreads = new ArrayList<>();

  /** Changes the workers of {@code cluster}, which must not have run a job. */
  SeparateHosts(ProcessCluster cluster) throws IOException, InterruptedException {
    int[] cores = listAllowedCores();
    List<NodeDefinition> workers = cluster.getLocalCluster().getDefinition().listWorkers();
    for (int index = 0; index < workers.size(); index++) {
      NodeProcess worker = cluster.getLocalCluster().getProcess(workers.get(index).id());
      deleteHostMarker(worker);
      int first = index * cores.length / workers.size();
      int end = Math.max(first + 1, (index + 1) * cores.length / workers.size());
      List<String> share = IntStream.range(first, end).mapToObj(core -> "" + cores[core]).toList();
      runTaskset("-acp", String.join(",", share), worker.findProcess().orElseThrow().pid());
    }
    for (int index = 1; index < cores.length; index++) {
      stealingThreads.add(
          startStealing(cores[index], MAX_STOLEN_SHARE * index / (cores.length - 1)));
    }
  }

  private static int[] listAllowedCores() throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(text -> text.startsWith("Cpus_allowed:"))
            .findFirst()
            .orElseThrow();
    BigInteger mask = new BigInteger(line.replaceAll("Cpus_allowed:|[\\s,]", ""), 16);
    return IntStream.range(0, mask.bitLength()).filter(mask::testBit).toArray();
  }

  /** A worker reads the files of a peer only if it finds that peer's marker. */
  private static void deleteHostMarker(NodeProcess worker) throws IOException {
    try (DirectoryStream<Path> markers =
        Files.newDirectoryStream(worker.getDataDirectory().resolve("temporary"), "host-*")) {
      for (Path marker : markers) {
        Files.delete(marker);
      }
    }
  }

  private static PeriodicTask startStealing(int core, double share) {
    boolean[] isPinned = {false};
    return new PeriodicTask(
        "stealing thread",
        STEAL_PERIOD,
        () -> {
          if (!isPinned[0]) {
            Path thread = Files.readSymbolicLink(Path.of("/proc/thread-self"));
            runTaskset("-cp", "" + core, Long.parseLong(thread.getFileName().toString()));
            isPinned[0] = true;
          }
          long endNanos = System.nanoTime() + (long) (share * STEAL_PERIOD.toNanos());
          while (endNanos - System.nanoTime() > 0) {
            Thread.onSpinWait();
          }
        });
  }

  static void runTaskset(String flags, String cores, long processId)
      throws IOException, InterruptedException {
    new ProcessBuilder("taskset", flags, cores, Long.toString(processId))
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start()
        .waitFor();
  }

  @Override
  public void close() {
    stealingThreads.forEach(PeriodicTask::close);
    stealingThreads.forEach(PeriodicTask::checkFailure);
  }
}
