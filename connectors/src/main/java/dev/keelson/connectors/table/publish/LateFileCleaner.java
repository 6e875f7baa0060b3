package dev.keelson.connectors.table.publish;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.publish.SinkCommit;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files that earlier executions of a running stream job have staged but not committed.
 * Commits are published in order, so none can follow once a later execution has published one. A
 * paused worker can complete such a file at any time, so the sweep repeats at growing intervals.
 * One thread calls it, and the sweeps run in the background.
 */
final class LateFileCleaner implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LateFileCleaner.class);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(30);
  private static final Duration MAX_INTERVAL = Duration.ofHours(6);

  /** Captures a stream task's job id, epoch and execution. */
  private static final Pattern STAGED_PATH =
      Pattern.compile("/job-([^/]+)/(?:.*/)?part-e(\\d{1,18})-x(\\d{1,18})-[^/]+");

  private record Execution(String jobId, long epoch, long sequenceNumber) {
    boolean precedes(Execution other) {
      return jobId.equals(other.jobId)
          && (epoch < other.epoch
              || (epoch == other.epoch && sequenceNumber < other.sequenceNumber));
    }
  }

  private final TableTarget target;
  private final InstantSource clock;
  private @Nullable Execution execution;
  private @Nullable SinkCommit firstCommit;
  private @Nullable Future<?> sweep;
  private long intervalMillis;
  private long nextSweepMillis;

  LateFileCleaner(TableTarget target, InstantSource clock) {
    this.target = target;
    this.clock = clock;
  }

  void recordPublishedCommit(SinkCommit commit) {
    if (!commit.isStream() || target.mode() == SinkDefinition.Mode.UPSERT) {
      return;
    }
    StagedFile file = Iterables.getFirst(StagedFiles.parseFiles(commit.pendingWrites()), null);
    Execution current = file == null ? null : findExecution(file.getUri()).orElse(null);
    if (current != null && !current.equals(execution)) {
      execution = current;
      firstCommit = new SinkCommit(commit.ownerId(), commit.sequenceNumber(), true, List.of());
      intervalMillis = MIN_INTERVAL.toMillis();
      nextSweepMillis = clock.millis() + intervalMillis;
    }
    startSweepIfDue();
  }

  void startSweepIfDue() {
    Execution current = execution;
    SinkCommit commit = firstCommit;
    if (current == null
        || commit == null
        || clock.millis() < nextSweepMillis
        || (sweep != null && !sweep.isDone())) {
      return;
    }
    intervalMillis = Math.min(2 * intervalMillis, MAX_INTERVAL.toMillis());
    nextSweepMillis = clock.millis() + intervalMillis;
    sweep =
        ParallelRequests.startRequest(
            Executors.callable(() -> deleteEarlierFiles(current, commit)));
  }

  @Override
  public void close() {
    if (sweep != null) {
      sweep.cancel(true);
    }
  }

  private void deleteEarlierFiles(Execution current, SinkCommit commit) {
    try (TableLog log = target.openLog();
        StagingCleaner cleaner = new StagingCleaner(target, log, current.jobId, List.of(commit))) {
      cleaner.deleteUnreferencedMatches(
          uri -> findExecution(uri).filter(other -> other.precedes(current)).isPresent());
    } catch (KeelsonException e) {
      LOGGER.warn(
          "Cannot delete the uncommitted files of {}: {}", target.getDisplayName(), e.getMessage());
    }
  }

  private Optional<Execution> findExecution(String uri) {
    Matcher path = STAGED_PATH.matcher(uri);
    return uri.startsWith(target.getTableUri())
            && path.region(target.getTableUri().length(), uri.length()).matches()
        ? Optional.of(
            new Execution(
                path.group(1), Long.parseLong(path.group(2)), Long.parseLong(path.group(3))))
        : Optional.empty();
  }
}
