package dev.keelson.benchmarks;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Measures the CPU time of JVMs on Linux, without that of the JIT, which a long job amortizes. */
final class ProcessCpuTime {
  /** The measured JVMs need this, because the time of a thread that has exited is not listed. */
  static final String JVM_OPTION = "-XX:-UseDynamicNumberOfCompilerThreads";

  private static final double TICKS_PER_SECOND = 100;

  private ProcessCpuTime() {}

  static double measureSeconds(List<ProcessHandle> processes) throws IOException {
    long tickCount = 0;
    for (ProcessHandle process : processes) {
      Path directory = Path.of("/proc", String.valueOf(process.pid()));
      tickCount += parseTickCount(Files.readString(directory.resolve("stat")));
      try (Stream<Path> threads = Files.list(directory.resolve("task"))) {
        tickCount -= threads.mapToLong(ProcessCpuTime::readCompilerTickCount).sum();
      }
    }
    return tickCount / TICKS_PER_SECOND;
  }

  private static long readCompilerTickCount(Path threadDirectory) {
    try {
      String line = Files.readString(threadDirectory.resolve("stat"));
      return line.contains(" CompilerThre") ? parseTickCount(line) : 0;
    } catch (IOException e) {
      // The thread has exited, so it was no compiler thread.
      return 0;
    }
  }

  private static long parseTickCount(String statLine) {
    List<String> fields =
        Splitter.on(' ').splitToList(statLine.substring(statLine.lastIndexOf(')') + 2));
    return Long.parseLong(fields.get(11)) + Long.parseLong(fields.get(12));
  }
}
