package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the history check's scenarios of statements and views. {@code -Dkeelson.test.seed} selects
 * other faults.
 */
final class StatementHistoryTest {

  @Test
  @Timeout(1800)
  void appliesStatementsAtomicallyUnderRandomFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    assertThat(runScenario("STATEMENTS", directory))
        .contains("MERGE=", "ALTER_COLUMN=", "RESTORE=");
  }

  @Test
  @Timeout(1800)
  void keepsViewsLinearizableUnderRandomFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    assertThat(runScenario("VIEWS", directory))
        .contains("MAINTAIN_VIEW=", "REFRESH_VIEW=", "BACKFILL_VIEW=");
  }

  /** Returns the summary of a round without a violation. */
  private static String runScenario(String scenario, Path directory) {
    StringWriter output = new StringWriter();

    int exitStatus =
        HistoryCheckCommand.execute(
            new PrintWriter(output, true),
            "--scenario=" + scenario,
            "--seconds=20",
            HungThreadHistoryCheckTest.MASTER_FAULTS_WITHOUT_HANGS,
            HungThreadHistoryCheckTest.WORKER_FAULTS_WITHOUT_HANGS,
            "--seed=" + Long.getLong("keelson.test.seed", 1),
            "--directory=" + directory);

    assertThat(exitStatus).as(output.toString()).isZero();
    return output.toString();
  }
}
