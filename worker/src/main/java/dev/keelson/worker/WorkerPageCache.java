package dev.keelson.worker;

import dev.keelson.formats.parquet.PageCache;
import dev.keelson.protocol.http.MetricsPage;
import dev.keelson.worker.runtime.WorkerServices;
import java.time.Duration;
import java.util.Map;

/** Gives the process's {@link PageCache} the memory that the worker's tasks do not use. */
final class WorkerPageCache {
  /**
   * {@code false} turns the cache off, to measure scans of data that is read once. That halves the
   * speed of repeated queries; see journal/page-cache.md.
   */
  private static final String ENABLED_PROPERTY = "keelson.page-cache";

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(30);
  private static final Duration EVICTION_INTERVAL = Duration.ofMinutes(1);
  private static final PageCache CACHE = PageCache.getProcessCache();

  private WorkerPageCache() {}

  static void startCache(WorkerServices services) {
    if (Boolean.parseBoolean(System.getProperty(ENABLED_PROPERTY, "true"))) {
      services.memoryManager().setIdleBytesListener(CACHE::setCapacityBytes);
      services
          .eventLoop()
          .scheduleRepeatedly(EVICTION_INTERVAL, () -> CACHE.evictIdleChunks(IDLE_TIMEOUT));
    }
  }

  static void addMetrics(MetricsPage page) {
    page.addGauge(
        "keelson_worker_page_cache_bytes",
        "Decompressed Parquet pages in memory",
        CACHE.getCachedBytes());
    page.addCounter(
        "keelson_worker_page_cache_hit_bytes_total",
        "Decompressed Parquet pages that scans have found in memory",
        Map.of(),
        CACHE.getHitBytes());
  }
}
