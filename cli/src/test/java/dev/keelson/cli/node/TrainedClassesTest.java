package dev.keelson.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrainedClassesTest {
  @TempDir Path directory;

  @Test
  void listsClassesOfJvmLogInInitializationOrder() throws Exception {
    Path logFile = directory.resolve("classes.log");
    runVersionCommand(List.of(TrainedClasses.createLogOption(logFile.toString())));

    TrainedClasses.writeList(logFile, directory.resolve("worker.aot"));

    assertThat(Files.readAllLines(directory.resolve("worker.aot.classes")))
        .containsSubsequence("java.lang.String", "dev.keelson.cli.KeelsonCommand")
        .noneMatch(name -> name.contains("0x") || name.startsWith("sun."));
  }

  @Test
  void jvmAcceptsOptions() throws Exception {
    runVersionCommand(TrainedClasses.createJvmOptions(directory.resolve("worker.aot")));
  }

  private static void runVersionCommand(List<String> jvmOptions) throws Exception {
    Process process =
        JvmCommands.createKeelsonProcess(List.of(), jvmOptions, List.of("--version")).start();
    assertThat(process.waitFor()).isZero();
  }
}
