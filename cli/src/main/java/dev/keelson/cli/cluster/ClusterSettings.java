package dev.keelson.cli.cluster;

import com.sun.management.OperatingSystemMXBean;
import dev.keelson.cli.node.JvmOptions;
import dev.keelson.cli.node.MemorySize;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shape and the settings of a local cluster.
 *
 * @param storageUri null for a directory inside the cluster's directory
 * @param allowedVariableNames the environment variables that {@code ${env:NAME}} may read
 * @param options the settings of docs/configuration.md, passed to the masters
 */
public record ClusterSettings(
    int masterCount,
    int workerCount,
    int rackCount,
    int slotCount,
    MemorySize workerMemory,
    MemorySize masterMemory,
    @Nullable String storageUri,
    boolean useTls,
    List<String> allowedVariableNames,
    Map<String, String> options) {
  private static final int MAX_WORKER_COUNT = 10_000;
  private static final int MAX_SLOT_COUNT = 1024;

  public ClusterSettings {
    if (masterCount != 1 && masterCount != 3 && masterCount != 5) {
      throw new IllegalArgumentException(
          "--masters is %d; expected 1, 3 or 5".formatted(masterCount));
    }
    checkRange("--workers", workerCount, MAX_WORKER_COUNT);
    checkRange("--racks", rackCount, MAX_WORKER_COUNT);
    checkRange("--slots", slotCount, MAX_SLOT_COUNT);
  }

  /**
   * Returns settings with two racks, default memory and the machine's cores divided among the
   * workers.
   */
  public static ClusterSettings create(int masterCount, int workerCount) {
    MemorySize memory = MemorySize.parse(JvmOptions.DEFAULT_MEMORY);
    return new ClusterSettings(
        masterCount,
        workerCount,
        2,
        computeDefaultSlotCount(workerCount),
        memory,
        memory,
        null,
        false,
        List.of(),
        Map.of());
  }

  /**
   * Returns settings with one worker that has all cores and a quarter of the machine's memory. It
   * starts faster than several, compiles its code once, and shares its join tables and caches.
   */
  public static ClusterSettings createWithOneWorker(int masterCount) {
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return create(masterCount, 1)
        .withWorkerSize(
            computeDefaultSlotCount(1),
            new MemorySize(Math.clamp(machineBytes / 4, 512L << 20, 30L << 30)));
  }

  public static int computeDefaultSlotCount(int workerCount) {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / Math.max(1, workerCount));
  }

  public ClusterSettings withWorkerSize(int newSlotCount, MemorySize newWorkerMemory) {
    return new ClusterSettings(
        masterCount,
        workerCount,
        rackCount,
        newSlotCount,
        newWorkerMemory,
        masterMemory,
        storageUri,
        useTls,
        allowedVariableNames,
        options);
  }

  public ClusterSettings withRackCount(int newRackCount) {
    return new ClusterSettings(
        masterCount,
        workerCount,
        newRackCount,
        slotCount,
        workerMemory,
        masterMemory,
        storageUri,
        useTls,
        allowedVariableNames,
        options);
  }

  public ClusterSettings withStorageUri(@Nullable String newStorageUri) {
    return new ClusterSettings(
        masterCount,
        workerCount,
        rackCount,
        slotCount,
        workerMemory,
        masterMemory,
        newStorageUri,
        useTls,
        allowedVariableNames,
        options);
  }

  public ClusterSettings withAllowedVariableNames(List<String> names) {
    return new ClusterSettings(
        masterCount,
        workerCount,
        rackCount,
        slotCount,
        workerMemory,
        masterMemory,
        storageUri,
        useTls,
        names,
        options);
  }

  public ClusterSettings withOptions(Map<String, String> newOptions) {
    return new ClusterSettings(
        masterCount,
        workerCount,
        rackCount,
        slotCount,
        workerMemory,
        masterMemory,
        storageUri,
        useTls,
        allowedVariableNames,
        newOptions);
  }

  private static void checkRange(String optionName, int value, int maxValue) {
    if (value < 1 || value > maxValue) {
      throw new IllegalArgumentException(
          "%s is %d; expected 1 to %d".formatted(optionName, value, maxValue));
    }
  }
}
