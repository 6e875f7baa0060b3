package dev.keelson.worker.stream;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.VisiblePositions;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.TableSource;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes the positions that the sinks show to their sources, in the background. Thread-safe. */
final class PositionReporter {
  private static final Logger logger = LoggerFactory.getLogger(PositionReporter.class);

  /** Each report opens connections. */
  private static final Duration MIN_REPORT_INTERVAL = Duration.ofSeconds(1);

  /**
   * Kafka forgets the offsets of a group without members, so unchanged positions are reported too.
   */
  private static final Duration UNCHANGED_REPORT_INTERVAL = Duration.ofMinutes(1);

  private record SourceKey(String jobId, String tableName) {}

  private record Report(VisiblePositions positions, Consumer<String> warningListener) {}

  private final ConnectorRegistry connectors;
  private final Executor executor;

  /** The latest report of each source for which a thread is running. */
  private final Map<SourceKey, Report> latestReports = new ConcurrentHashMap<>();

  private final Cache<SourceKey, VisiblePositions> recentPositions =
      CacheBuilder.newBuilder().expireAfterWrite(UNCHANGED_REPORT_INTERVAL).build();

  PositionReporter(ConnectorRegistry connectors, Executor executor) {
    this.connectors = connectors;
    this.executor = executor;
  }

  /** A later call for the same source replaces a report that has not started. */
  void submitReport(String jobId, VisiblePositions positions, Consumer<String> warningListener) {
    SourceKey key = new SourceKey(jobId, positions.getTable().getName());
    if (latestReports.put(key, new Report(positions, warningListener)) == null) {
      executor.execute(() -> sendReports(key));
    }
  }

  private void sendReports(SourceKey key) {
    Report report;
    do {
      report = requireNonNull(latestReports.get(key));
      if (!Objects.equals(report.positions(), recentPositions.getIfPresent(key))) {
        sendReport(key, report);
        LockSupport.parkNanos(MIN_REPORT_INTERVAL.toNanos());
      }
    } while (!latestReports.remove(key, report));
  }

  private void sendReport(SourceKey key, Report report) {
    try {
      ((TableSource.Unbounded) connectors.createSource(report.positions().getTable()))
          .reportVisiblePositions(report.positions().getPositionsMap());
      recentPositions.put(key, report.positions());
    } catch (RuntimeException e) {
      String warning =
          "The consumer group of table %s did not get its offsets: %s"
              .formatted(key.tableName(), e.getMessage());
      logger.debug("Job {}: {}", key.jobId(), warning);
      // The next report follows an outage, which the job's status shows anyway.
      if (!(e instanceof KeelsonException failure
          && failure.getErrorCode() == ErrorCode.SERVICE_UNAVAILABLE)) {
        report.warningListener().accept(warning);
      }
    }
  }
}
