package dev.keelson.master.planning;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.function.LongSupplier;

/** Measures the part of the heap that a young collection cannot free. */
record HeapGauge(long maxBytes, LongSupplier usedBytes) {
  static HeapGauge createForProcess() {
    // Only the old generation supports a usage threshold.
    List<MemoryPoolMXBean> oldPools =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .toList();
    return new HeapGauge(
        Runtime.getRuntime().maxMemory(),
        () -> oldPools.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum());
  }
}
