package dev.keelson.protocol.http;

import java.io.IOException;
import java.io.Reader;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Builds one response in the Prometheus text format. Samples of one name may be added in any order.
 */
public final class MetricsPage {
  private static final double MILLIS_PER_SECOND = 1000;

  private final Map<String, StringBuilder> textByName = new LinkedHashMap<>();

  public void addGauge(String name, String help, Number value) {
    addGauge(name, help, Map.of(), value);
  }

  public void addGauge(String name, String help, Map<String, String> labels, Number value) {
    addSample(name, "gauge", help, labels, value);
  }

  public void addCounter(String name, String help, Map<String, String> labels, Number value) {
    addSample(name, "counter", help, labels, value);
  }

  public static double measureProcessCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()
        / MILLIS_PER_SECOND;
  }

  /** Adds the CPU time, heap, garbage collection time and disk traffic of this process. */
  public MetricsPage addProcessMetrics() {
    Runtime runtime = Runtime.getRuntime();

    long collectionMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    addCounter(
        "process_cpu_seconds_total",
        "User and system CPU time",
        Map.of(),
        measureProcessCpuSeconds());
    addCounter(
        "jvm_gc_seconds_total",
        "Time in garbage collections",
        Map.of(),
        collectionMillis / MILLIS_PER_SECOND);
    addGauge("jvm_heap_used_bytes", "Heap in use", runtime.totalMemory() - runtime.freeMemory());
    addGauge("jvm_heap_max_bytes", "Heap limit", runtime.maxMemory());
    addDiskMetrics();
    return this;
  }

  private void addDiskMetrics() {
    Properties counters = new Properties();
    try (Reader reader = Files.newBufferedReader(Path.of("/proc/self/io"))) {
      counters.load(reader);
    } catch (IOException _) {
      // Only Linux has these counters.
      return;
    }
    ToLongFunction<String> getCount = name -> Long.parseLong(counters.getProperty(name, "0"));
    addCounter(
        "process_disk_read_bytes_total",
        "Bytes read from disks, without page cache hits",
        Map.of(),
        getCount.applyAsLong("read_bytes"));
    addCounter(
        "process_disk_written_bytes_total",
        "Bytes written to files, including those that were deleted before they reached a disk",
        Map.of(),
        getCount.applyAsLong("write_bytes"));
  }

  private void addSample(
      String name, String type, String help, Map<String, String> labels, Number value) {
    String labelText =
        new TreeMap<>(labels)
            .entrySet().stream()
                .map(
                    label ->
                        "%s=\"%s\"".formatted(label.getKey(), escapeLabelValue(label.getValue())))
                .collect(Collectors.joining(",", "{", "}"));
    textByName
        .computeIfAbsent(
            name,
            _ ->
                new StringBuilder(
                    "# HELP " + name + " " + help + "\n# TYPE " + name + " " + type + "\n"))
        .append(name + (labels.isEmpty() ? "" : labelText) + " " + value + "\n");
  }

  private static String escapeLabelValue(String value) {
    return value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
  }

  public String format() {
    return String.join("", textByName.values());
  }
}
