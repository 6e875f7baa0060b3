package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the history check while stored state files are damaged and the workers' copies are lost. */
final class DamagedStateHistoryCheckTest {
  @Test
  @Timeout(1800)
  void keepsPromisesWhileStateFilesAreDamaged(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    StringWriter output = new StringWriter();

    int exitStatus =
        HistoryCheckCommand.execute(
            new PrintWriter(output, true),
            "--seconds=50",
            "--workers=2",
            "--damage-state",
            "--master-faults=KILL_LEADER",
            "--seed=" + Long.getLong("keelson.test.seed", 1),
            "--directory=" + directory);

    assertThat(exitStatus).as(output.toString()).isZero();
    assertThat(output.toString()).contains("SUCCEEDED", "DAMAGE_STATE_FILES");
  }
}
