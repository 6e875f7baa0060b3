package dev.keelson.systemtests.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.systemtests.nemesis.WorkerNemesis;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the history check on a local cluster. {@code -Dkeelson.test.seed} selects other faults. */
final class HistoryCheckTest {
  @Test
  @Timeout(1800)
  void keepsPromisesUnderRandomFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    StringWriter output = new StringWriter();

    int exitStatus =
        HistoryCheckCommand.execute(
            new PrintWriter(output, true),
            "--seconds=120",
            "--tls",
            "--tiny-stores",
            HungThreadHistoryCheckTest.MASTER_FAULTS_WITHOUT_HANGS,
            "--worker-faults="
                + HungThreadHistoryCheckTest.joinKindsWithoutHangs(
                    WorkerNemesis.Kind.listDefaults().stream()
                        .filter(
                            kind ->
                                !SharedMachineHistoryCheckTest.WORKER_FAULTS.contains(kind.name()))
                        .toList()),
            "--seed=" + Long.getLong("keelson.test.seed", 1),
            "--directory=" + directory);

    assertThat(exitStatus).as(output.toString()).isZero();
    assertThat(output.toString())
        .contains(
            "SUCCEEDED",
            "ABANDONED",
            "through Keelson",
            "with views",
            "epoch STALE_EPOCH",
            "attempt STALE_EPOCH",
            "Keelson REWRITE")
        .containsAnyOf("Keelson UPDATE", "Keelson DELETE", "Keelson MERGE", "Keelson WRITE");
  }
}
