package dev.keelson.planner.analysis;

import com.google.common.base.Throwables;
import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectUris;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.regex.Pattern;

/**
 * Lists and samples a script's directories in object storage concurrently. The planner then finds
 * the listings in the job's input versions, and the footers in their cache.
 */
final class SchemaPrefetcher implements AutoCloseable {
  private static final int MAX_CONCURRENCY = 4;

  private final ExecutorService executor =
      BackgroundThreads.createExecutor("schema-prefetch", MAX_CONCURRENCY);
  private final String script;
  private final ConnectorRegistry connectors;
  private int candidateCount;

  SchemaPrefetcher(String script, ConnectorContext context) {
    this.script = script;
    this.connectors = new ConnectorRegistry(context);
  }

  /** Leaves the first table to the planner's thread, so a script with one table starts no other. */
  Optional<Future<?>> startPrefetch(TableDefinition table) {
    if (!infersColumnsRemotely(table) || !mayBeReferenced(table) || ++candidateCount == 1) {
      return Optional.empty();
    }
    return Optional.of(
        executor.submit(
            () -> {
              if (connectors.createSource(table) instanceof TableSource.Bounded source) {
                var _ = source.getColumns();
              }
            }));
  }

  /** Throws the failure of {@code prefetch}, which saves a second timeout during an outage. */
  static void waitForPrefetch(Future<?> prefetch) {
    try {
      prefetch.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(ErrorCode.CANCELLED, "Interrupted during a storage request", e);
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(prefetch.exceptionNow());
      throw new IllegalStateException(e);
    }
  }

  /** A table's log can be large, and only the planner's own thread has a memory budget. */
  private static boolean infersColumnsRemotely(TableDefinition table) {
    return table.getColumnsCount() == 0
        && table.getOptionsMap().entrySet().stream()
            .anyMatch(
                option ->
                    Connectors.isPathOption(option.getKey())
                        && !ObjectUris.isFileUri(option.getValue()))
        && Connectors.hasCapability(table, TableCapability.HAS_FILE_SPLITS)
        && Connectors.hasCapability(table, TableCapability.INFERS_COLUMNS)
        && !Connectors.hasCapability(table, TableCapability.HAS_HISTORY);
  }

  private boolean mayBeReferenced(TableDefinition table) {
    return Pattern.compile("(?i)(?<![\\w/])" + Pattern.quote(table.getName()) + "(?!\\w)")
            .matcher(script)
            .results()
            .limit(2)
            .count()
        > 1;
  }

  /** Waits for the running requests, so that none outlives the planner. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }
}
