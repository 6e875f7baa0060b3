package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the history check with the worker faults of preemptible and overloaded machines. */
final class SharedMachineHistoryCheckTest {
  static final List<String> WORKER_FAULTS = List.of("RECLAIM_WORKER", "THROTTLE_WORKER");

  @Test
  @Timeout(1800)
  void keepsPromisesWhileWorkersAreReclaimedOrSlow(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    StringWriter output = new StringWriter();

    int exitStatus =
        HistoryCheckCommand.execute(
            new PrintWriter(output, true),
            "--seconds=40",
            HungThreadHistoryCheckTest.MASTER_FAULTS_WITHOUT_HANGS,
            "--worker-faults=" + String.join(",", WORKER_FAULTS),
            "--seed=" + Long.getLong("keelson.test.seed", 1),
            "--directory=" + directory);

    assertThat(exitStatus).as(output.toString()).isZero();
    assertThat(output.toString()).contains("SUCCEEDED");
  }
}
