package dev.keelson.master.commit;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.ConnectorRegistry;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.spi.TablePins;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Lets a job that is pinning its inputs see all of another job's tables change, or none.
 *
 * <p>Invariant: a publication to several tables never overlaps a session that has read one of them.
 * A started publication waits for no session, so there is no deadlock. Thread-safe.
 */
public final class ReadIsolation {
  private final Duration readTimeout;
  private final Map<String, List<String>> publishingPathsByJobId = new HashMap<>();
  private final Set<ReadSession> sessions = new HashSet<>();

  /** {@code readTimeout} limits how long a read waits for a publication. */
  public ReadIsolation(Duration readTimeout) {
    this.readTimeout = readTimeout;
  }

  /** The reads with which one job pins its inputs. */
  public final class ReadSession implements AutoCloseable {
    private final Set<String> readUris = new HashSet<>();

    private ReadSession() {}

    /** Returns {@code pins}, except that pinning a table begins a read of it. */
    public TablePins observePins(TablePins pins) {
      return new TablePins() {
        @Override
        public void pinTable(String tableIdentity) {
          beginRead(tableIdentity);
          pins.pinTable(tableIdentity);
        }

        @Override
        public OptionalLong findOldestPinMillis(String tableIdentity) {
          return pins.findOldestPinMillis(tableIdentity);
        }
      };
    }

    /**
     * Blocks while {@code uri}, an object or a table identity, belongs to a partly published
     * commit.
     */
    public void beginRead(String uri) {
      synchronized (ReadIsolation.this) {
        long deadlineNanos = System.nanoTime() + readTimeout.toNanos();
        for (Optional<String> jobId = findPublisher(uri);
            jobId.isPresent();
            jobId = findPublisher(uri)) {
          awaitPublication(jobId.get(), uri, deadlineNanos - System.nanoTime());
        }
        readUris.add(uri);
      }
    }

    @Override
    public void close() {
      synchronized (ReadIsolation.this) {
        sessions.remove(this);
        ReadIsolation.this.notifyAll();
      }
    }
  }

  public synchronized ReadSession openSession() {
    ReadSession session = new ReadSession();
    sessions.add(session);
    return session;
  }

  /** Blocks reads of the job's tables, or returns false if a session has read one. Idempotent. */
  public synchronized boolean tryBeginPublication(JobRecord job) {
    if (job.getSubmission().getSinksCount() < 2) {
      return true;
    }
    List<String> paths =
        Stream.concat(
                job.getSubmission().getTableIdentitiesList().stream(),
                job.getSubmission().getSinksList().stream()
                    .flatMap(sink -> sink.getTable().getOptionsMap().entrySet().stream())
                    .filter(option -> ConnectorRegistry.isPathOption(option.getKey()))
                    .map(Map.Entry::getValue))
            .toList();
    if (sessions.stream()
        .flatMap(session -> session.readUris.stream())
        .anyMatch(uri -> isInTable(uri, paths))) {
      return false;
    }
    publishingPathsByJobId.put(job.getJobId(), paths);
    return true;
  }

  public synchronized void endPublication(String jobId) {
    if (publishingPathsByJobId.remove(jobId) != null) {
      notifyAll();
    }
  }

  private Optional<String> findPublisher(String uri) {
    return publishingPathsByJobId.entrySet().stream()
        .filter(entry -> isInTable(uri, entry.getValue()))
        .map(Map.Entry::getKey)
        .findAny();
  }

  private void awaitPublication(String jobId, String uri, long remainingNanos) {
    try {
      if (remainingNanos > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        return;
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new KeelsonException(
        ErrorCode.SERVICE_UNAVAILABLE,
        "Cannot read %s: job %s has not finished publishing its tables; see its status"
            .formatted(uri, jobId));
  }

  private static boolean isInTable(String uri, List<String> tablePaths) {
    return tablePaths.stream().anyMatch(path -> uri.equals(path) || uri.startsWith(path + "/"));
  }
}
