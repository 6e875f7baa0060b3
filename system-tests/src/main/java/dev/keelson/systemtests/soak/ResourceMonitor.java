package dev.keelson.systemtests.soak;

import com.google.common.collect.Streams;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.node.MemorySize;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Samples what the nodes and the storage of a local cluster hold, and finds unbounded growth. */
final class ResourceMonitor {
  /**
   * Files that are younger than {@code minAge} do not count, because their number depends on the
   * load.
   */
  record Directory(Path path, Duration minAge) {}

  private final LocalCluster cluster;
  private final Set<String> longLivedIds;
  private final Map<String, Directory> directoriesByName;
  private final Path sampleFile;
  private final long startTimeNanos = System.nanoTime();
  private final Map<String, ResourceSeries> seriesByKey = new TreeMap<>();
  private final Map<String, Long> peakKibibytesByNodeId = new TreeMap<>();

  /**
   * Creates a monitor that appends each sample to {@code sampleFile} as CSV.
   *
   * @param longLivedIds the nodes whose process is measured. Restarts hide the leaks of the others.
   * @param directoriesByName what to measure besides the nodes' directories
   */
  ResourceMonitor(
      LocalCluster cluster,
      Set<String> longLivedIds,
      Map<String, Directory> directoriesByName,
      Path sampleFile)
      throws IOException {
    this.cluster = cluster;
    this.longLivedIds = longLivedIds;
    this.directoriesByName = new TreeMap<>(directoriesByName);
    this.sampleFile = sampleFile;
    for (NodeDefinition node : cluster.getDefinition().nodes()) {
      this.directoriesByName.put(
          node.id(),
          new Directory(cluster.getProcess(node.id()).getDataDirectory(), Duration.ZERO));
    }
    Files.writeString(sampleFile, "seconds,owner,resource,value\n");
  }

  void sampleResources() throws IOException, InterruptedException {
    for (Map.Entry<String, Directory> directory : directoriesByName.entrySet()) {
      List<File> files = listFiles(directory.getValue());
      long byteCount = files.stream().filter(File::isFile).mapToLong(File::length).sum();
      addSample(directory.getKey(), Resource.DISK_KIB, byteCount >> 10);
      addSample(directory.getKey(), Resource.FILES, files.size());
    }
    for (NodeDefinition node : cluster.getDefinition().nodes()) {
      for (Map.Entry<Resource, Long> sample : measureProcess(node.id()).entrySet()) {
        addSample(node.id(), sample.getKey(), sample.getValue());
      }
    }
  }

  /** Returns a table with the median of each series in each quarter of the run. */
  String formatTable() {
    StringBuilder table = new StringBuilder();
    for (ResourceSeries series : listSeries()) {
      table.append("  %-10s %-12s".formatted(series.owner(), series.resource()));
      series.computeMedians().forEach(median -> table.append("%10d".formatted(median)));
      table.append("   maximum %d%n".formatted(Collections.max(series.values())));
    }
    return table + "  peak resident KiB: " + peakKibibytesByNodeId;
  }

  List<String> findViolations() {
    List<String> violations = new ArrayList<>();
    for (ResourceSeries series : listSeries()) {
      if (series.isGrowing()) {
        violations.add(
            "%s of %s grows: %s"
                .formatted(series.resource(), series.owner(), series.computeMedians()));
      }
    }
    ClusterSettings settings = cluster.getDefinition().settings();
    peakKibibytesByNodeId.forEach(
        (nodeId, kibibytes) -> {
          MemorySize limit =
              cluster.getNode(nodeId).hasMasterRole()
                  ? settings.masterMemory()
                  : settings.workerMemory();
          if (kibibytes >> 10 > limit.toMebibytes()) {
            violations.add(
                "%s had %d MiB resident; expected at most %s"
                    .formatted(nodeId, kibibytes >> 10, limit));
          }
        });
    return violations;
  }

  /**
   * {@link File} reports an entry that is deleted meanwhile as empty, where a walk of paths throws.
   */
  private static List<File> listFiles(Directory directory) {
    long maxTimeMillis = System.currentTimeMillis() - directory.minAge().toMillis();
    return Streams.stream(
            com.google.common.io.Files.fileTraverser().breadthFirst(directory.path().toFile()))
        .filter(file -> file.lastModified() <= maxTimeMillis)
        .toList();
  }

  private List<ResourceSeries> listSeries() {
    return seriesByKey.values().stream()
        .filter(series -> series.values().size() >= ResourceSeries.PART_COUNT)
        .toList();
  }

  private Map<Resource, Long> measureProcess(String nodeId) throws InterruptedException {
    Optional<ProcessHandle> process = cluster.getProcess(nodeId).findProcess();
    if (process.isEmpty()) {
      return Map.of();
    }
    ProcessProbe probe = new ProcessProbe(process.get().pid());
    try {
      peakKibibytesByNodeId.merge(nodeId, probe.readPeakResidentKibibytes(), Math::max);
      return longLivedIds.contains(nodeId) ? probe.measureResources() : Map.of();
    } catch (IOException _) {
      // A fault has paused or killed the process.
      return Map.of();
    }
  }

  private void addSample(String owner, Resource resource, long value) throws IOException {
    seriesByKey
        .computeIfAbsent(
            owner + " " + resource, _ -> new ResourceSeries(owner, resource, new ArrayList<>()))
        .values()
        .add(value);
    long seconds = Duration.ofNanos(System.nanoTime() - startTimeNanos).toSeconds();
    Files.writeString(
        sampleFile,
        "%d,%s,%s,%d%n".formatted(seconds, owner, resource, value),
        StandardOpenOption.APPEND);
  }
}
