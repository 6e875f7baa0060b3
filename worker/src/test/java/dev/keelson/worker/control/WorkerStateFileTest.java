package dev.keelson.worker.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkerStateFileTest {
  @TempDir Path directory;

  @Test
  void reportsOrderlyStopOnlyToNextIncarnation() throws IOException {
    for (int startIndex = 0; startIndex < 3; startIndex++) {
      try (WorkerStateFile stateFile = new WorkerStateFile(directory, "cluster", "worker")) {
        assertThat(stateFile.followsOrderlyStop()).isEqualTo(startIndex == 1);
        if (startIndex == 0) {
          stateFile.recordOrderlyStop();
        }
      }
    }
  }

  @Test
  void keepsAnEpochAcrossRestartsIfNoDataCanBeWritten() throws IOException {
    try (WorkerStateFile state = openState()) {
      assertThat(state.acceptEpoch(3)).isTrue();
      blockWrites();

      assertThat(state.acceptEpoch(15)).isTrue();
      assertThat(state.acceptEpoch(16)).isTrue();
    }
    Files.delete(directory.resolve("worker.properties.tmp"));
    Files.delete(directory.resolve("worker.properties"));
    Files.move(directory.resolve("original"), directory.resolve("worker.properties"));

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      try (WorkerStateFile state = openState()) {
        assertThat(state.getHighestEpoch()).isEqualTo(16);
        assertThat(state.acceptEpoch(15)).isFalse();
      }
    }
    assertThat(directory).isDirectoryNotContaining("glob:**/epoch-*");
  }

  /** Asserts the known issue batch-5. */
  @Test
  void acceptsNoEpochIfEvenAnEmptyFileCannotBeCreated() throws IOException {
    try (WorkerStateFile state = openState()) {
      blockWrites();
      Files.createDirectory(directory.resolve("epoch-15"));

      assertThatThrownBy(() -> state.acceptEpoch(15)).hasMessageContaining("worker.properties");
      assertThat(state.getHighestEpoch()).isZero();
    }
  }

  private WorkerStateFile openState() throws IOException {
    return new WorkerStateFile(directory, "cluster", "worker");
  }

  /** A directory refuses writes also if the test runs as root. */
  private void blockWrites() throws IOException {
    Files.move(directory.resolve("worker.properties"), directory.resolve("original"));
    Files.createDirectory(directory.resolve("worker.properties"));
    Files.createDirectory(directory.resolve("worker.properties.tmp"));
  }
}
