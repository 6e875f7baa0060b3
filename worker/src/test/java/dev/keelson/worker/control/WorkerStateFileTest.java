package dev.keelson.worker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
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
}
