package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.systemtests.nemesis.MasterNemesis;
import dev.keelson.systemtests.nemesis.WorkerNemesis;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the history check while single threads hang. A hang lasts up to 25 s, so it would displace
 * most other faults of the other history tests, which omit it.
 */
final class HungThreadHistoryCheckTest {
  static final String MASTER_FAULTS_WITHOUT_HANGS =
      "--master-faults=" + joinKindsWithoutHangs(List.of(MasterNemesis.Kind.values()));
  static final String WORKER_FAULTS_WITHOUT_HANGS =
      "--worker-faults=" + joinKindsWithoutHangs(WorkerNemesis.Kind.listDefaults());

  @Test
  @Timeout(1800)
  void keepsPromisesWhileThreadsHang(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    StringWriter output = new StringWriter();

    int exitStatus =
        HistoryCheckCommand.execute(
            new PrintWriter(output, true),
            "--seconds=60",
            "--master-faults=HANG_LEADER_THREAD",
            "--worker-faults=HANG_PUBLISHER_THREAD,HANG_WORKER_THREAD",
            "--seed=" + Long.getLong("keelson.test.seed", 1),
            "--directory=" + directory);

    assertThat(exitStatus).as(output.toString()).isZero();
    assertThat(output.toString())
        .contains("SUCCEEDED", "HANG_LEADER_THREAD")
        .containsAnyOf("HANG_PUBLISHER_THREAD", "HANG_WORKER_THREAD");
  }

  static String joinKindsWithoutHangs(List<? extends Enum<?>> kinds) {
    return kinds.stream()
        .map(Enum::name)
        .filter(kind -> !kind.startsWith("HANG_"))
        .collect(Collectors.joining(","));
  }
}
