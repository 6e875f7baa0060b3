package dev.keelson.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.cluster.NodeProcess;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures what the nodes of a local cluster hold, so that a long run shows leaks. Needs Linux. */
final class ResourceReport {
  private static final Pattern HEAP_USAGE = Pattern.compile("used (\\d+)K");

  private ResourceReport() {}

  /** Collects each node's garbage, and returns a table with a row per node. */
  static String createTable(LocalCluster cluster) throws IOException {
    String format = "  %-10s %9s %8s %12s %9s %8s%n";
    StringBuilder table =
        new StringBuilder(
            format.formatted("node", "heap KiB", "threads", "descriptors", "disk KiB", "log KiB"));
    for (NodeDefinition node : cluster.getDefinition().nodes()) {
      NodeProcess process = cluster.getProcess(node.id());
      long pid = process.findProcess().map(ProcessHandle::pid).orElse(-1L);
      if (pid > 0) {
        runDiagnosticCommand(pid, "GC.run");
        table.append(
            format.formatted(
                node.id(),
                HEAP_USAGE
                    .matcher(runDiagnosticCommand(pid, "GC.heap_info"))
                    .results()
                    .mapToLong(match -> Long.parseLong(match.group(1)))
                    .sum(),
                countFiles(Path.of("/proc/" + pid + "/task")),
                countFiles(Path.of("/proc/" + pid + "/fd")),
                measureBytes(process.getDataDirectory().toFile()) >> 10,
                measureBytes(process.getLogFile().toFile()) >> 10));
      }
    }
    return table
        + "  durable storage: %d KiB"
            .formatted(measureBytes(cluster.getDirectory().resolve("storage").toFile()) >> 10);
  }

  private static String runDiagnosticCommand(long pid, String command) throws IOException {
    Path program = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process process =
        new ProcessBuilder(program.toString(), Long.toString(pid), command)
            .redirectErrorStream(true)
            .start();
    try (InputStream output = process.getInputStream()) {
      return new String(output.readAllBytes(), UTF_8);
    }
  }

  private static long countFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.count();
    }
  }

  /** {@link File} reports a file that is deleted meanwhile as empty. */
  private static long measureBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(ResourceReport::measureBytes).sum();
  }
}
