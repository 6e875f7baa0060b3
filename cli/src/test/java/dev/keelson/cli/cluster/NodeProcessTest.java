package dev.keelson.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NodeProcessTest {
  @Test
  void findsNodeWhoseWorkingDirectoryIsInNoCluster(@TempDir Path directory) throws Exception {
    assertFindsNode(directory, "cd / && echo $$ && exec sleep 60");
  }

  @Test
  void findsNodeWhileItsWorkingDirectoryChanges(@TempDir Path directory) throws Exception {
    assertFindsNode(directory, "logs=$PWD; echo $$; while cd /; do cd \"$logs\"; done");
  }

  private static void assertFindsNode(Path directory, String script) throws Exception {
    NodeProcess node = new NodeProcess(directory, "worker-1");
    node.launch(List.of("sh", "-c", script), List.of(), List.of(), Map.of());
    while (Files.size(node.getLogFile()) == 0) {
      Thread.sleep(5);
    }
    ProcessHandle process =
        ProcessHandle.of(Long.parseLong(Files.readString(node.getLogFile()).strip())).orElseThrow();
    try {
      for (int attempt = 0; attempt < 5000; attempt++) {
        assertThat(node.findProcess()).contains(process);
      }
    } finally {
      process.destroyForcibly();
    }
  }
}
