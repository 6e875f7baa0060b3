package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkOptions;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Separates the rows that violate a deferrable constraint from those that are valid only together,
 * such as two rows that exchange a unique value.
 *
 * <p>A row is rejected only if it fails both alone and beside all rows of the commit that have not
 * been found to fail. If the search cannot establish that within its limits, the commit fails.
 */
final class DeferredRowSearch {
  private static final int MAX_ROW_COUNT = 16_384;
  private static final long MAX_BYTES = 32 << 20;

  /** Bounds the total size of the search's statements, in units of {@link #ROW_WRITE_BYTES}. */
  private static final long MAX_ROW_WRITE_COUNT = 2_000_000;

  private static final int ROW_WRITE_BYTES = 1024;
  private static final long MAX_BATCH_BYTES = 1 << 20;

  /** The number of violators that are retried with each other. */
  private static final int RETRY_WINDOW_SIZE = 64;

  private static final int MAX_FAILED_PAIR_COUNT = RETRY_WINDOW_SIZE * RETRY_WINDOW_SIZE / 2;
  private static final String SENTINEL_TABLE = "keelson_sentinel";

  private final SqlSession session;
  private final RowSavepoints savepoints;
  private final ExternalReferences externalReferences;
  private final MemoryReservation memory;
  private final Consumer<Rejection> rejectionHandler;
  private final List<Rejection> pendingRows = new ArrayList<>();
  private final List<Rejection> violators = new ArrayList<>();
  private long pendingBytes;
  private long rowWriteCount;
  private int failedPairCount;

  @FunctionalInterface
  private interface PrefixCheck {
    boolean isValid(int rowCount) throws SQLException;
  }

  DeferredRowSearch(
      RowSavepoints savepoints, MemoryReservation memory, Consumer<Rejection> rejectionHandler) {
    this.savepoints = savepoints;
    this.memory = memory;
    this.rejectionHandler = rejectionHandler;
    session = savepoints.session();
    externalReferences = new ExternalReferences(session, savepoints.tables());
  }

  /** Rejects a row that no other row can make valid, and otherwise keeps it for the search. */
  void addRow(Rejection rejection) throws SQLException {
    if (externalReferences.isViolatedBy(rejection.error())
        || !satisfiesImmediateConstraints(List.of(rejection))) {
      rejectionHandler.accept(rejection);
      return;
    }
    pendingRows.add(rejection);
    pendingBytes += rejection.row().getRetainedBytes();
    memory.resize(pendingBytes);
    if (pendingRows.size() > MAX_ROW_COUNT || pendingBytes > MAX_BYTES) {
      handleLimit(
          "the rows that are invalid alone exceed %d rows or %d MiB of memory"
              .formatted(MAX_ROW_COUNT, MAX_BYTES >> 20));
      applyValidRows();
    }
  }

  /** Applies the added rows that are valid together, and rejects the others. */
  void applyValidRows() throws SQLException {
    rowWriteCount = 0;
    while (!pendingRows.isEmpty()) {
      Optional<KeelsonException> error = tryApplyRows(pendingRows);
      if (error.isEmpty()) {
        pendingRows.clear();
      } else {
        removeViolators(error.get());
      }
    }
    retryViolators();
    violators.clear();
    pendingBytes = 0;
  }

  /**
   * Moves at least one of the pending rows, which together cause {@code error}, to the violators.
   */
  private void removeViolators(KeelsonException error) throws SQLException {
    int rowCount = pendingRows.size();
    if (rowWriteCount > MAX_ROW_WRITE_COUNT) {
      handleLimit("the search has written more than %d rows".formatted(MAX_ROW_WRITE_COUNT));
    } else if (rowCount > 1) {
      removeViolatorByKey(error);
      if (pendingRows.size() == rowCount) {
        var _ = savepoints.probeAction(this::removeViolatorsByPosition);
      }
      if (pendingRows.size() < rowCount) {
        return;
      }
      handleLimit("the role cannot create the temporary table that the search needs");
    }
    violators.addAll(pendingRows);
    pendingRows.clear();
  }

  /** Removes the last pending row that has the key which {@code error} names, if there is one. */
  private void removeViolatorByKey(KeelsonException error) throws SQLException {
    Optional<ViolatedKey> key = ViolatedKey.parseMessage(error.getMessage());
    if (key.isEmpty()) {
      return;
    }
    for (List<Rejection> batch : splitIntoBatches(pendingRows).reversed()) {
      List<Integer> indexes =
          key.get()
              .findRowIndexes(
                  session, batch.getFirst().table().listWrittenColumns(), concatenateRows(batch));
      if (!indexes.isEmpty()) {
        violators.add(batch.get(indexes.getLast()));
        pendingRows.remove(violators.getLast());
        return;
      }
    }
  }

  /** Repeatedly removes the first pending row that fails, for errors that name no key. */
  private void removeViolatorsByPosition() throws SQLException {
    if (!satisfiesImmediateConstraints(pendingRows)) {
      int index =
          countValidRows(0, count -> satisfiesImmediateConstraints(pendingRows.subList(0, count)));
      violators.add(pendingRows.remove(Math.min(index, pendingRows.size() - 1)));
      return;
    }
    if (!tryCreateSentinelTable()) {
      return;
    }
    int index = 0;
    while (rowWriteCount <= MAX_ROW_WRITE_COUNT) {
      // The removal of a row can invalidate an earlier one.
      int validCount = index > 0 && passesDeferredChecks(index) ? index : 0;
      index = countValidRows(validCount, this::passesDeferredChecks);
      if (index == pendingRows.size()) {
        return;
      }
      violators.add(pendingRows.remove(index));
    }
  }

  /**
   * Returns the length of the longest valid prefix of the pending rows. The search is exponential,
   * because with many violators the next one is near {@code validCount}.
   */
  private int countValidRows(int validCount, PrefixCheck check) throws SQLException {
    int minCount = validCount;
    int maxCount = pendingRows.size();
    while (minCount < maxCount) {
      int count = Math.min(2 * minCount - validCount, (minCount + maxCount) / 2) + 1;
      if (check.isValid(count)) {
        minCount = count;
      } else {
        maxCount = count - 1;
      }
    }
    return minCount;
  }

  private boolean satisfiesImmediateConstraints(List<Rejection> rows) throws SQLException {
    return savepoints
        .probeAction(
            () -> {
              savepoints.deferConstraints();
              applyRows(rows);
            })
        .isEmpty();
  }

  /**
   * Returns whether the first {@code rowCount} pending rows pass beside all of them. Deferred
   * checks run in the order of their rows, so a deliberate violation after those is reported only
   * then.
   */
  private boolean passesDeferredChecks(int rowCount) throws SQLException {
    return savepoints
        .probeAction(
            () -> {
              savepoints.deferConstraints();
              applyRows(pendingRows.subList(0, rowCount));
              session.execute("INSERT INTO pg_temp.%s VALUES (1), (1)".formatted(SENTINEL_TABLE));
              applyRows(pendingRows.subList(rowCount, pendingRows.size()));
              savepoints.checkDeferredConstraints();
            })
        .filter(error -> !error.getMessage().contains(SENTINEL_TABLE))
        .isEmpty();
  }

  /** Returns false without the TEMPORARY privilege, or if an event trigger raises an exception. */
  private boolean tryCreateSentinelTable() throws SQLException {
    return session
        .tryExecute(
            "CREATE TEMPORARY TABLE %s (id int UNIQUE DEFERRABLE)".formatted(SENTINEL_TABLE),
            Set.of("42501", "P0001"))
        .isPresent();
  }

  /**
   * A violator may have failed only because of another one. This applies those that are valid as a
   * pair, as all but one, or alone, and rejects the rest.
   */
  private void retryViolators() throws SQLException {
    violators.sort(Comparator.comparingLong(Rejection::index));
    List<Rejection> remainingRows = new ArrayList<>();
    for (Rejection violator : violators) {
      if (!tryApplyPair(violator, remainingRows)) {
        remainingRows.add(violator);
      }
    }
    if (remainingRows.size() <= RETRY_WINDOW_SIZE) {
      for (int index = 0; index < remainingRows.size(); index++) {
        List<Rejection> otherRows = new ArrayList<>(remainingRows);
        Rejection omittedRow = otherRows.remove(index);
        if (tryApplyRows(otherRows).isEmpty()) {
          remainingRows = List.of(omittedRow);
          break;
        }
      }
    }
    for (Rejection row : remainingRows) {
      if (tryApplyRows(List.of(row)).isPresent()) {
        rejectionHandler.accept(row);
      }
    }
  }

  /** Applies {@code row} with one of the latest {@code candidates}, and removes that from them. */
  private boolean tryApplyPair(Rejection row, List<Rejection> candidates) throws SQLException {
    int windowSize = failedPairCount < MAX_FAILED_PAIR_COUNT ? RETRY_WINDOW_SIZE : 1;
    int minIndex = Math.max(0, candidates.size() - windowSize);
    for (int index = candidates.size() - 1; index >= minIndex; index--) {
      if (tryApplyRows(List.of(candidates.get(index), row)).isEmpty()) {
        candidates.remove(index);
        return true;
      }
      failedPairCount++;
    }
    return false;
  }

  private Optional<KeelsonException> tryApplyRows(List<Rejection> rows) throws SQLException {
    return savepoints.tryAction(
        () -> {
          savepoints.deferConstraints();
          applyRows(rows);
          savepoints.checkDeferredConstraints();
        });
  }

  private void applyRows(List<Rejection> rows) throws SQLException {
    for (List<Rejection> batch : splitIntoBatches(rows)) {
      RowBatch batchRows = concatenateRows(batch);
      rowWriteCount += Math.max(batch.size(), batchRows.getRetainedBytes() / ROW_WRITE_BYTES);
      batch.getFirst().table().applyBatch(batchRows);
    }
  }

  /** Returns runs of rows of one table, each of about {@link #MAX_BATCH_BYTES} at most. */
  private static List<List<Rejection>> splitIntoBatches(List<Rejection> rows) {
    List<List<Rejection>> batches = new ArrayList<>();
    long batchBytes = 0;
    for (Rejection row : rows) {
      if (batches.isEmpty()
          || batchBytes >= MAX_BATCH_BYTES
          || !batches.getLast().getFirst().table().equals(row.table())) {
        batches.add(new ArrayList<>());
        batchBytes = 0;
      }
      batches.getLast().add(row);
      batchBytes += row.row().getRetainedBytes();
    }
    return batches;
  }

  private static RowBatch concatenateRows(List<Rejection> rows) {
    return RowBatches.concatenate(Lists.transform(rows, Rejection::row));
  }

  /** Throws unless the tables of all pending rows allow their rejection at the search limit. */
  private void handleLimit(String reason) {
    for (Rejection row : pendingRows) {
      if (!row.table().getSink().options().rejectsAtSearchLimit()) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "A commit violates a deferrable constraint, and its invalid rows cannot be identified, because %s. To reject the undecided rows, although some may be valid together, set the table option '%s' = 'reject'. One of them: %s"
                .formatted(reason, PostgresSinkOptions.ON_SEARCH_LIMIT, row.error().getMessage()));
      }
    }
  }
}
