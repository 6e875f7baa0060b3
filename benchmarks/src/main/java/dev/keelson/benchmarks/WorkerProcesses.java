package dev.keelson.benchmarks;

import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The running worker processes of a local cluster. */
record WorkerProcesses(ProcessCluster cluster) {
  /** Pins the workers to the taskset list {@code cpus}, unless it is null. */
  void pinToCpus(@Nullable String cpus) throws IOException, InterruptedException {
    if (cpus == null) {
      return;
    }
    for (ProcessHandle worker : listProcesses()) {
      SeparateHosts.runTaskset("-acp", cpus, worker.pid());
    }
  }

  double measureCpuSeconds() {
    return listProcesses().stream()
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .mapToDouble(duration -> duration.toMillis() / 1e3)
        .sum();
  }

  List<ProcessHandle> listProcesses() {
    return cluster.getLocalCluster().getDefinition().nodes().stream()
        .filter(node -> !node.hasMasterRole())
        .flatMap(node -> cluster.getLocalCluster().getProcess(node.id()).findProcess().stream())
        .toList();
  }
}
