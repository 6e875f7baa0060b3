package dev.keelson.connectors.jdbc.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.formats.json.JsonEncoder;
import dev.keelson.spi.publish.RejectedRowHandler;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Applies the rows of all tables of one transaction, and finds those that are rejected. Only the
 * state after all rows has to satisfy a deferrable constraint.
 */
final class TransactionRows {
  /** Bounds the search for rows that satisfy a deferred constraint only together. */
  private static final int MAX_CANDIDATE_COUNT = 64;

  /** After this many invalid pairs, {@link #findPartners} replaces the search of all pairs. */
  private static final int MAX_FAILED_PAIR_COUNT = MAX_CANDIDATE_COUNT * MAX_CANDIDATE_COUNT;

  /** The pairs that are tried per row beyond that limit, if {@link #findPartners} has no result. */
  private static final int FALLBACK_CANDIDATE_COUNT = 8;

  /** Bound the rows that {@link #applyDeferredRows} applies once per violation. */
  private static final int MAX_DEFERRED_ROW_COUNT = 1024;

  private static final long MAX_DEFERRED_BYTES = 4 << 20;

  /** Bounds the calls of {@link #findFirstViolator}, each of which applies its rows repeatedly. */
  private static final int MAX_SEARCH_COUNT = 16;

  private static final String SENTINEL_TABLE = "keelson_sentinel";

  private final SqlSession session;
  private final List<CommitRows> tables;

  private final RejectedRows rejectedRows;
  // Maps the index of each rejection to that of its row in `rejectedRows`.
  private final Map<CommitRows, TreeMap<Long, Integer>> rejectedRowsByTable = new HashMap<>();
  private long rejectionCount;
  private final List<Rejection> candidates = new ArrayList<>();
  private final List<Rejection> deferredRows = new ArrayList<>();
  private long deferredBytes;
  private int searchCount;
  private long failedPairCount;

  /** {@code index} increases in the order of the commit's rows. */
  private record Rejection(long index, CommitRows table, RowBatch row, KeelsonException error) {}

  private enum CheckResult {
    PASSED,
    FAILED,
    /** A constraint that is not deferrable rejected a row before any deferred check ran. */
    NOT_RUN
  }

  @FunctionalInterface
  private interface SqlAction {
    void execute() throws SQLException;
  }

  @FunctionalInterface
  private interface RejectionAction {
    void handleRejection(Rejection rejection) throws SQLException;
  }

  /** A savepoint that also covers what the tables know about their applied rows. */
  private final class RowSavepoint {
    private final List<CommitRows.AppliedRows> appliedRows =
        tables.stream().map(CommitRows::getAppliedRows).toList();
    private final Savepoint savepoint;

    RowSavepoint() throws SQLException {
      savepoint = session.connection().setSavepoint();
    }

    void rollBackRows() throws SQLException {
      session.connection().rollback(savepoint);
      for (int index = 0; index < tables.size(); index++) {
        tables.get(index).resetAppliedRows(appliedRows.get(index));
      }
    }

    void releaseSavepoint() throws SQLException {
      session.connection().releaseSavepoint(savepoint);
    }
  }

  private TransactionRows(SqlSession session, List<CommitRows> tables, RejectedRows rejectedRows) {
    this.session = session;
    this.tables = tables;
    this.rejectedRows = rejectedRows;
  }

  /** The transaction has deferred all constraints. */
  static void applyRows(SqlSession session, List<CommitRows> tables) throws SQLException {
    if (!tables.isEmpty()) {
      try (RejectedRows rejectedRows =
          new RejectedRows(tables.getFirst().getSink().context().createMemoryReservation())) {
        new TransactionRows(session, tables, rejectedRows).applyAcceptedRows();
      }
    }
  }

  private void applyAcceptedRows() throws SQLException {
    if (tables.stream().allMatch(table -> table.findRejectedRowHandler().isEmpty())) {
      applyAllRows();
      return;
    }
    if (tryInSavepoint(this::applyAllRows).isPresent()
        && tryInSavepoint(this::applyIndividuallyValidRows).isPresent()) {
      rejectedRowsByTable.clear();
      checkDeferredConstraints();
      bisectTables(this::deferRow);
      applyDeferredRows();
      resolveCandidates();
    }
    for (CommitRows table : tables) {
      table
          .findRejectedRowHandler()
          .ifPresent(
              handler ->
                  handler.recordRejectedRows(
                      Lists.transform(
                          List.copyOf(getRejectedRows(table).values()),
                          rejectedRows.getRows()::get)));
    }
  }

  private void applyAllRows() throws SQLException {
    for (CommitRows table : tables) {
      table.readBatches(table::applyBatch);
    }
    checkDeferredConstraints();
  }

  private void applyIndividuallyValidRows() throws SQLException {
    bisectTables(this::rejectRow);
    checkDeferredConstraints();
  }

  private void bisectTables(RejectionAction action) throws SQLException {
    for (CommitRows table : tables) {
      table.readBatches(batch -> bisectBatch(table, batch, action));
    }
  }

  /** PostgreSQL's errors do not identify a row, so a rejected batch is halved until it has one. */
  private void bisectBatch(CommitRows table, RowBatch batch, RejectionAction action)
      throws SQLException {
    Optional<KeelsonException> error = tryInSavepoint(() -> table.applyBatch(batch));
    if (error.isEmpty()) {
      return;
    }
    int rowCount = batch.getRowCount();
    if (rowCount > 1) {
      bisectBatch(table, batch.slice(0, rowCount / 2), action);
      bisectBatch(table, batch.slice(rowCount / 2, rowCount - rowCount / 2), action);
    } else {
      action.handleRejection(
          new Rejection(rejectionCount++, table, batch.gather(new int[] {0}, 0, 1), error.get()));
    }
  }

  /** Keeps a row that only a deferrable constraint rejects for {@link #applyDeferredRows}. */
  private void deferRow(Rejection rejection) throws SQLException {
    RowSavepoint savepoint = new RowSavepoint();
    session.execute("SET CONSTRAINTS ALL DEFERRED");
    boolean isValid = tryInSavepoint(() -> rejection.table.applyBatch(rejection.row)).isEmpty();
    savepoint.rollBackRows();
    savepoint.releaseSavepoint();
    if (!isValid) {
      rejectRow(rejection);
      return;
    }
    deferredRows.add(rejection);
    deferredBytes += rejection.row.getRetainedBytes();
    if (deferredRows.size() == MAX_DEFERRED_ROW_COUNT || deferredBytes > MAX_DEFERRED_BYTES) {
      applyDeferredRows();
    }
  }

  /**
   * Applies the deferred rows together, without those whose keys the errors name. The rest become
   * candidates.
   */
  private void applyDeferredRows() throws SQLException {
    List<Rejection> group = new ArrayList<>(deferredRows);
    for (Optional<KeelsonException> error = tryApplyRows(group);
        error.isPresent() && !group.isEmpty();
        error = tryApplyRows(group)) {
      Optional<Rejection> violator = findViolator(group, error.get());
      (violator.isPresent() || ++searchCount > MAX_SEARCH_COUNT
              ? violator
              : findFirstViolator(group))
          .ifPresentOrElse(group::remove, group::clear);
    }
    deferredRows.removeAll(group);
    for (Rejection rejection : deferredRows) {
      addCandidate(rejection);
    }
    deferredRows.clear();
    deferredBytes = 0;
  }

  /** Returns the last of the {@code rejections} that has the key which {@code error} names. */
  private Optional<Rejection> findViolator(List<Rejection> rejections, KeelsonException error)
      throws SQLException {
    Optional<ViolatedKey> key = ViolatedKey.parseMessage(error.getMessage());
    if (key.isPresent()) {
      for (List<Rejection> rows : groupByTable(rejections).reversed()) {
        List<Integer> indexes =
            key.get()
                .findRowIndexes(
                    session, rows.getFirst().table.listWrittenColumns(), concatenateRows(rows));
        if (!indexes.isEmpty()) {
          return Optional.of(rows.get(indexes.getLast()));
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the first of the {@code rejections} whose deferred check fails after all are applied,
   * or nothing without the TEMPORARY privilege.
   */
  private Optional<Rejection> findFirstViolator(List<Rejection> rejections) throws SQLException {
    RowSavepoint savepoint = new RowSavepoint();
    Optional<Rejection> violator = Optional.empty();
    if (tryCreateSentinelTable()) {
      int minIndex = 0;
      int maxIndex = rejections.size() - 1;
      while (minIndex < maxIndex) {
        // The search is exponential, because with many violators the first is near the start.
        int index = Math.min(2 * minIndex, (minIndex + maxIndex) / 2);
        if (checkPrefix(rejections, index + 1) == CheckResult.PASSED) {
          minIndex = index + 1;
        } else {
          maxIndex = index;
        }
      }
      violator = Optional.of(rejections.get(minIndex));
    }
    savepoint.rollBackRows();
    savepoint.releaseSavepoint();
    return violator;
  }

  /**
   * Deferred checks run in the order of their rows, so a deliberate violation after {@code
   * rowCount} rows is reported only if those pass.
   */
  private CheckResult checkPrefix(List<Rejection> rejections, int rowCount) throws SQLException {
    RowSavepoint savepoint = new RowSavepoint();
    session.execute("SET CONSTRAINTS ALL DEFERRED");
    SqlAction application =
        () -> {
          applyBatches(groupByTable(rejections.subList(0, rowCount)));
          session.execute("INSERT INTO pg_temp.%s VALUES (1), (1)".formatted(SENTINEL_TABLE));
          applyBatches(groupByTable(rejections.subList(rowCount, rejections.size())));
        };
    CheckResult result =
        tryInSavepoint(application).isPresent()
            ? CheckResult.NOT_RUN
            : tryInSavepoint(this::checkDeferredConstraints)
                .filter(error -> !error.getMessage().contains(SENTINEL_TABLE))
                .map(_ -> CheckResult.FAILED)
                .orElse(CheckResult.PASSED);
    savepoint.rollBackRows();
    savepoint.releaseSavepoint();
    return result;
  }

  /** Returns false without the TEMPORARY privilege, or if an event trigger raises an exception. */
  private boolean tryCreateSentinelTable() throws SQLException {
    return session
        .tryExecute(
            "CREATE TEMPORARY TABLE %s (id int UNIQUE DEFERRABLE)".formatted(SENTINEL_TABLE),
            Set.of("42501", "P0001"))
        .isPresent();
  }

  private static void applyBatches(List<List<Rejection>> batches) throws SQLException {
    for (List<Rejection> batch : batches) {
      batch.getFirst().table.applyBatch(concatenateRows(batch));
    }
  }

  private static List<List<Rejection>> groupByTable(List<Rejection> rejections) {
    return List.copyOf(
        rejections.stream()
            .collect(
                Collectors.groupingBy(Rejection::table, LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  private static RowBatch concatenateRows(List<Rejection> rejections) {
    return RowBatches.concatenate(Lists.transform(rejections, Rejection::row));
  }

  /**
   * Returns the candidates that the deferred checks of {@code rejection} need, and an empty list if
   * those fail beside all candidates. Returns nothing if the checks cannot run beside all of them.
   */
  private Optional<List<Rejection>> findPartners(Rejection rejection) throws SQLException {
    RowSavepoint savepoint = new RowSavepoint();
    long candidateBytes =
        candidates.stream().mapToLong(candidate -> candidate.row.getRetainedBytes()).sum();
    CheckResult result =
        candidateBytes <= MAX_DEFERRED_BYTES && tryCreateSentinelTable()
            ? checkRow(rejection, candidates)
            : CheckResult.NOT_RUN;
    List<Rejection> partners = result == CheckResult.PASSED ? List.copyOf(candidates) : List.of();
    for (int chunkSize = MAX_CANDIDATE_COUNT / 2; chunkSize > 0; chunkSize /= 2) {
      for (List<Rejection> chunk : Lists.partition(partners, chunkSize)) {
        List<Rejection> others = partners.stream().filter(row -> !chunk.contains(row)).toList();
        if (checkRow(rejection, others) == CheckResult.PASSED) {
          partners = others;
        }
      }
    }
    savepoint.rollBackRows();
    savepoint.releaseSavepoint();
    return result == CheckResult.NOT_RUN ? Optional.empty() : Optional.of(partners);
  }

  private CheckResult checkRow(Rejection rejection, List<Rejection> others) throws SQLException {
    return checkPrefix(Stream.concat(Stream.of(rejection), others.stream()).toList(), 1);
  }

  private boolean tryApplyWithPartners(Rejection rejection, List<Rejection> partners)
      throws SQLException {
    boolean isApplied =
        tryApplyTogether(Stream.concat(partners.stream(), Stream.of(rejection)).toList());
    if (isApplied) {
      candidates.removeAll(partners);
    }
    return isApplied;
  }

  private void addCandidate(Rejection rejection) throws SQLException {
    Optional<List<Rejection>> partners =
        failedPairCount > MAX_FAILED_PAIR_COUNT ? findPartners(rejection) : Optional.empty();
    if (partners.isPresent()
        && !partners.get().isEmpty()
        && tryApplyWithPartners(rejection, partners.get())) {
      return;
    }
    // Two rows that exchange a unique value, or reference each other, are valid as a pair.
    for (int index = candidates.size() - 1; index >= 0; index--) {
      if (tryApplyWithPartners(rejection, List.of(candidates.get(index)))) {
        return;
      }
      failedPairCount++;
      if (partners.isPresent()
          || (failedPairCount > MAX_FAILED_PAIR_COUNT
              && candidates.size() - index >= FALLBACK_CANDIDATE_COUNT)) {
        break;
      }
    }
    candidates.add(rejection);
    if (candidates.size() > MAX_CANDIDATE_COUNT) {
      applyOrReject(candidates.removeFirst());
    }
  }

  /**
   * Applies all remaining candidates together, or all but one, or else each that is valid alone.
   */
  private void resolveCandidates() throws SQLException {
    if (tryApplyTogether(candidates)) {
      return;
    }
    for (int index = 0; index < candidates.size(); index++) {
      List<Rejection> others = new ArrayList<>(candidates);
      Rejection omitted = others.remove(index);
      if (tryApplyTogether(others)) {
        rejectRow(omitted);
        return;
      }
    }
    for (Rejection candidate : candidates) {
      applyOrReject(candidate);
    }
  }

  private void applyOrReject(Rejection candidate) throws SQLException {
    if (!tryApplyTogether(List.of(candidate))) {
      rejectRow(candidate);
    }
  }

  private boolean tryApplyTogether(List<Rejection> rejections) throws SQLException {
    return tryApplyBatches(Lists.partition(rejections, 1)).isEmpty();
  }

  private Optional<KeelsonException> tryApplyRows(List<Rejection> rejections) throws SQLException {
    return tryApplyBatches(groupByTable(rejections));
  }

  private Optional<KeelsonException> tryApplyBatches(List<List<Rejection>> batches)
      throws SQLException {
    return tryInSavepoint(
        () -> {
          session.execute("SET CONSTRAINTS ALL DEFERRED");
          applyBatches(batches);
          checkDeferredConstraints();
        });
  }

  private void rejectRow(Rejection rejection) {
    if (rejection
        .table
        .findRejectedRowHandler()
        .filter(RejectedRowHandler::allowsRejectedRows)
        .isEmpty()) {
      throw rejection.error;
    }
    ByteWriter json = new ByteWriter(0);
    new JsonEncoder(rejection.table.getSink().columns()).encodeRow(rejection.row, 0, json);
    rejectedRows.addRow(new String(json.toByteArray(), UTF_8), rejection.error.getMessage());
    getRejectedRows(rejection.table).put(rejection.index, rejectedRows.getRows().size() - 1);
  }

  private Map<Long, Integer> getRejectedRows(CommitRows table) {
    return rejectedRowsByTable.computeIfAbsent(table, _ -> new TreeMap<>());
  }

  /** Checks deferred constraints now and after each later statement, instead of at COMMIT. */
  private void checkDeferredConstraints() throws SQLException {
    try {
      session.executeUnbounded("SET CONSTRAINTS ALL IMMEDIATE");
    } catch (SQLException e) {
      if (PostgresDatabase.isRowError(e)) {
        throw RowStatements.createRejection(
            tables.stream()
                .map(table -> table.getSink().getTableIdentity())
                .collect(Collectors.joining(" or ")),
            String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  /** Runs {@code action}. If a table rejects a row, rolls it back and returns the error. */
  private Optional<KeelsonException> tryInSavepoint(SqlAction action) throws SQLException {
    RowSavepoint savepoint = new RowSavepoint();
    Optional<KeelsonException> error = Optional.empty();
    try {
      action.execute();
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.ROW_REJECTED) {
        throw e;
      }
      savepoint.rollBackRows();
      error = Optional.of(e);
    }
    savepoint.releaseSavepoint();
    return error;
  }
}
