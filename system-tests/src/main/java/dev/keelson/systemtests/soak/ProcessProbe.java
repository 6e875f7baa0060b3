package dev.keelson.systemtests.soak;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Measures a JVM from outside, through {@code /proc} and {@code jcmd}. Needs Linux. */
record ProcessProbe(long pid) {
  private static final Pattern HEAP_ADDRESS = Pattern.compile("0x(\\p{XDigit}+)");
  private static final Pattern MAPPING =
      Pattern.compile("(?ms)^(\\p{XDigit}+)-\\p{XDigit}+ .*?^Anonymous: +(\\d+) kB");
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

  /** Collects the process's garbage and measures it. Throws if it is paused or exits meanwhile. */
  Map<Resource, Long> measureResources() throws IOException, InterruptedException {
    if (readStatus("State").startsWith("T")) {
      throw new IOException("Process %d is paused".formatted(pid));
    }
    // The last line has the total size of the objects that survive a full collection.
    String histogram = runDiagnosticCommand("GC.class_histogram").strip();
    long heapBytes = Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    return Map.of(
        Resource.HEAP_KIB, heapBytes >> 10,
        Resource.NATIVE_KIB, measureNativeKibibytes(),
        Resource.THREADS, countEntries("task"),
        Resource.DESCRIPTORS, countEntries("fd"));
  }

  long readPeakResidentKibibytes() throws IOException {
    return Long.parseLong(readStatus("VmHWM").replace(" kB", ""));
  }

  private long measureNativeKibibytes() throws IOException, InterruptedException {
    LongSummaryStatistics heapAddresses =
        HEAP_ADDRESS
            .matcher(runDiagnosticCommand("GC.heap_info"))
            .results()
            .mapToLong(address -> Long.parseLong(address.group(1), 16))
            .summaryStatistics();
    return MAPPING
        .matcher(Files.readString(getProcessPath("smaps")))
        .results()
        .filter(
            mapping -> {
              long startAddress = Long.parseUnsignedLong(mapping.group(1), 16);
              return startAddress < heapAddresses.getMin()
                  || startAddress >= heapAddresses.getMax();
            })
        .mapToLong(mapping -> Long.parseLong(mapping.group(2)))
        .sum();
  }

  private String readStatus(String key) throws IOException {
    return Files.readAllLines(getProcessPath("status")).stream()
        .filter(line -> line.startsWith(key + ":"))
        .map(line -> line.substring(key.length() + 1).strip())
        .findFirst()
        .orElseThrow(() -> new IOException("Process %d has no %s".formatted(pid, key)));
  }

  private long countEntries(String directoryName) throws IOException {
    try (Stream<Path> entries = Files.list(getProcessPath(directoryName))) {
      return entries.count();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private Path getProcessPath(String name) {
    return Path.of("/proc", Long.toString(pid), name);
  }

  private String runDiagnosticCommand(String command) throws IOException, InterruptedException {
    Path program = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Path outputFile = Files.createTempFile("jcmd", ".txt");
    Process process =
        new ProcessBuilder(program.toString(), Long.toString(pid), command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      if (!process.waitFor(COMMAND_TIMEOUT) || process.exitValue() != 0) {
        throw new IOException("jcmd %d %s failed".formatted(pid, command));
      }
      return Files.readString(outputFile);
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
    }
  }
}
