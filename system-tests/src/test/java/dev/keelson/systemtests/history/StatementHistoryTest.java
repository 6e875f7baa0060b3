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
 * Runs the history check's scenario of statements. {@code -Dkeelson.test.seed} selects other
 * faults.
 */
final class StatementHistoryTest {

  @Test
  @Timeout(1800)
  void appliesStatementsAtomicallyUnderRandomFaults(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    StringWriter output = new StringWriter();

    int exitStatus =
        HistoryCheckCommand.execute(
            new PrintWriter(output, true),
            "--scenario=STATEMENTS",
            "--seconds=20",
            "--seed=" + Long.getLong("keelson.test.seed", 1),
            "--directory=" + directory);

    assertThat(exitStatus).as(output.toString()).isZero();
    assertThat(output.toString()).contains("MERGE=", "ALTER_COLUMN=", "RESTORE=");
  }
}
