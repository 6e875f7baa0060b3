package dev.keelson.connectors.jdbc.publish;

import dev.keelson.connectors.jdbc.checksum.RowChecksum;
import dev.keelson.connectors.jdbc.checksum.TableState;
import dev.keelson.connectors.jdbc.checksum.TableStorage;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkOptions;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.SqlStatement;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.connectors.jdbc.migration.MarkerMigration;
import dev.keelson.connectors.jdbc.publish.CommitTable.Entry;
import dev.keelson.connectors.jdbc.publish.CommitTable.Kind;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Maintains and verifies the checksum of a stream job's table. One instance serves one transaction.
 *
 * <p>Invariant: the table's checksum minus the stored one is the net effect of other clients'
 * changes. Only that comparison shows whether the rows are right; files and transaction ids decide
 * when a commit must make it.
 */
final class TableIntegrity {
  /** Replaces the details of a {@link TableState} if the next commit accepts any rows. */
  private static final String ACCEPTED = "accepted";

  private final TargetTable target;
  private final CommitTable commits;
  private final TableStorage storage;
  private final Optional<RowHash> rowHash;
  private final long maxScannedRowCount;

  /**
   * {@code rowHash} is empty if the table cannot be scanned. A table of up to {@code
   * maxScannedRowCount} rows is scanned even without evidence of a rewrite.
   */
  TableIntegrity(TargetTable target, Optional<RowHash> rowHash, long maxScannedRowCount) {
    this.maxScannedRowCount = maxScannedRowCount;
    this.target = target;
    this.rowHash = rowHash;
    commits = new CommitTable(target);
    storage = new TableStorage(target.session(), target.name());
  }

  /** Makes the next stream commit compute the checksum from the rows that it finds. */
  static void acceptRows(CommitTable commits) throws SQLException {
    if (commits.findEntry(Kind.CHECKSUM, "").filter(TableIntegrity::isAccepted).isEmpty()) {
      commits.replaceEntry(Kind.CHECKSUM, ACCEPTED, 0, 0, false);
    }
  }

  private static boolean isAccepted(Entry entry) {
    return entry.ownerId().equals(ACCEPTED);
  }

  static Optional<TableState> findState(CommitTable commits) throws SQLException {
    return commits.findEntry(Kind.CHECKSUM, "").flatMap(TableIntegrity::parseEntry);
  }

  private static Optional<TableState> parseEntry(Entry entry) {
    return isAccepted(entry)
        ? Optional.empty()
        : Optional.of(
            TableState.parseState(
                new RowChecksum(entry.counter(), entry.digest()),
                entry.hadRows(),
                entry.ownerId()));
  }

  /**
   * Returns why the job of {@code marker} cannot continue, if a scan shows other rows than the
   * job's, or the table has been rewritten and cannot be verified.
   */
  Optional<String> findConflict(Entry marker) throws SQLException {
    TableState state = findState(commits).orElse(null);
    if (state == null) {
      return commits.findEntry(Kind.CHECKSUM, "").isEmpty() && isRewrittenBeforeMigration(marker)
          ? Optional.of("an earlier release wrote its marker, without a checksum")
          : Optional.empty();
    }
    boolean isRewritten =
        state.origin() != commits.readOrigin()
            || !storage.hasFiles(state.files())
            || (state.hasRows() && !storage.hasRowUpTo(state.horizonId()));
    if (!isComparable(state)) {
      return findConflictOfOtherColumns(state, isRewritten);
    }
    // A DELETE of all rows spares those that a commit has added after the DELETE's snapshot.
    boolean needsScan =
        isRewritten
            || state.checksum().rowCount() <= maxScannedRowCount
            || (state.addedRowCount() > 0 && hasOnlyAddedRows(state));
    return needsScan
        ? findDifference(rowHash.orElseThrow().adoptTypes(state), state)
        : Optional.empty();
  }

  /**
   * The next checksum starts from the rows that it finds, so this is the last chance to verify
   * them.
   */
  private Optional<String> findConflictOfOtherColumns(TableState state, boolean isRewritten)
      throws SQLException {
    if (rowHash.isEmpty()) {
      return Optional.of("the role cannot read the written columns").filter(_ -> isRewritten);
    }
    Optional<RowHash> formerHash = rowHash.get().findFormerHash(target, state.columnDigest());
    if (formerHash.isPresent()) {
      Optional<String> difference = findDifference(formerHash.get().adoptTypes(state), state);
      // A marker of e39a200f does not record the declared types.
      return difference.isPresent() && state.typeBits().isEmpty()
          ? findDifference(formerHash.get().assumeFloatOrDateTypes(), state)
          : difference;
    }
    Optional<RowHash> renamedHash = RowHash.findRenamedHash(target, state);
    if (renamedHash.isPresent()) {
      return findDifference(renamedHash.get(), state);
    }
    if (isRewritten) {
      return Optional.of("it was rewritten, and its checksum covers other columns");
    }
    // A role that could not read the columns has counted no rows.
    if (state.columnDigest() == 0) {
      return Optional.empty();
    }
    RowChecksum actual = scanTable(rowHash.get());
    if (actual.rowCount() != state.checksum().rowCount()) {
      return Optional.of(actual.describeDifference(state.checksum()));
    }
    return storage.mayHaveRowAfter(state.horizonId())
        ? Optional.of(
            "a row may have been written after that commit, and its checksum covers a column that has been dropped or renamed")
        : Optional.empty();
  }

  private Optional<String> findDifference(RowHash hash, TableState state) throws SQLException {
    return Optional.of(scanTable(hash))
        .filter(actual -> !actual.equals(state.checksum()))
        .map(actual -> actual.describeDifference(state.checksum()));
  }

  private boolean hasOnlyAddedRows(TableState state) throws SQLException {
    return !target.session().hasRows(target.getQualifiedName() + " OFFSET ?", state.addedRowCount())
        && !storage.hasRowUpTo(state.precedingId());
  }

  private boolean isRewrittenBeforeMigration(Entry marker) throws SQLException {
    long origin = commits.readOrigin();
    return marker.hadRows()
        && MarkerMigration.isRewritten(
            storage,
            marker.transactionId(),
            commits.findEntry(Kind.ORIGIN, "").filter(entry -> entry.digest() == origin).isEmpty());
  }

  boolean isComparable(TableState state) {
    return rowHash.isPresent() && rowHash.get().columnDigest() == state.columnDigest();
  }

  /** Scans the table, and returns whether it has the rows of {@code state}. */
  boolean matchesState(TableState state) throws SQLException {
    return isComparable(state) && scanTable(rowHash.orElseThrow()).equals(state.checksum());
  }

  private RowChecksum scanTable(RowHash hash) throws SQLException {
    return RowChecksum.parseAggregates(
        target
            .session()
            .executeUnbounded(
                "SELECT %s FROM %s".formatted(hash.createAggregates(), target.getQualifiedName()))
            .getFirst());
  }

  /**
   * Records the table's state after all rows of a commit, and after the marker of {@code ownerId}.
   *
   * @param change supplies the rows that the commit has written, minus those that it has replaced
   *     or deleted, once the session has their results
   */
  void writeState(Supplier<RowChecksum> change, Kind markerKind, String ownerId)
      throws SQLException {
    SqlSession session = target.session();
    Optional<TableState> previous = findState(commits);
    Optional<RowChecksum> previousChecksum =
        previous.filter(this::isComparable).map(TableState::checksum);
    RowChecksum scannedChecksum =
        previousChecksum.isEmpty() && rowHash.isPresent()
            ? scanTable(rowHash.get())
            : RowChecksum.ZERO;
    boolean hadRows = previous.isPresent() && previous.get().hasRows();
    boolean hasRows = target.hasRows();
    long origin = commits.readOrigin();
    TableStorage.Files files = storage.readFiles();
    List<Long> columnNumbers =
        rowHash.isPresent() ? rowHash.get().readColumnNumbers(target) : List.of();
    SqlStatement precedingId = storage.selectPrecedingTransactionId();
    Object[] markerKey = {commits.formatKind(markerKind), ownerId};
    // A restore that is running now gives its rows an earlier id than the marker's.
    SqlStatement horizonId =
        hadRows
            ? storage.selectWriterHorizon(
                previous.get().horizonId(), commits.createEntryQuery(), markerKey)
            : session.submit(
                "SELECT xmin FROM (%s) marker".formatted(commits.createEntryQuery()), markerKey);
    session.runAfterResults(
        () -> {
          RowChecksum checksum =
              previousChecksum.map(rows -> rows.addRows(change.get())).orElse(scannedChecksum);
          storeState(
              new TableState(
                  checksum,
                  hasRows,
                  rowHash.map(RowHash::columnDigest).orElse(0L),
                  origin,
                  files,
                  precedingId.getLong(),
                  horizonId.getLong(),
                  hadRows ? change.get().rowCount() : 0,
                  rowHash.stream().mapToLong(RowHash::getTypeBits).findFirst(),
                  columnNumbers),
              checksum);
        });
  }

  /** Adds the {@code change} of a batch job, and keeps the evidence of any earlier rewrite. */
  void addChange(TableState state, RowChecksum change) throws SQLException {
    storeState(state, state.checksum().addRows(change));
  }

  private void storeState(TableState state, RowChecksum checksum) throws SQLException {
    commits.replaceEntry(
        Kind.CHECKSUM,
        state.formatDetails(),
        checksum.rowCount(),
        checksum.hashSum(),
        state.hasRows());
  }

  /** Scans the table without delaying its commits, and describes other clients' changes. */
  static Optional<String> findOutsideChange(SqlSession session, PostgresSinkDefinition sink)
      throws SQLException {
    TargetTable target = new TargetTable(session, TableName.resolveName(session, sink.tableName()));
    RowHash rowHash =
        RowHash.createHash(
                target,
                new RowStatements(session, sink, target.getQualifiedName()).listWrittenColumns())
            .orElse(null);
    String advice =
        "If other clients may change the table, set the table option '%s' = 'allow'"
            .formatted(PostgresSinkOptions.OUTSIDE_CHANGES);
    if (rowHash == null) {
      return Optional.of(
          "%s cannot be verified, because the role lacks SELECT on a written column. A restore or rewrite of the table, such as VACUUM FULL, will stop the job. %s"
              .formatted(sink.getTableIdentity(), advice));
    }
    session.execute(
        "SET LOCAL statement_timeout = 0; SET LOCAL max_parallel_workers_per_gather = 0");
    rowHash = findState(new CommitTable(target)).map(rowHash::adoptTypes).orElse(rowHash);
    // One statement reads the rows and the marker in one snapshot.
    for (List<String> row :
        session.executeUnbounded(
            "SELECT * FROM (SELECT %s FROM %s) actual, (%s) marker"
                .formatted(
                    rowHash.createAggregates(),
                    target.getQualifiedName(),
                    new CommitTable(target).createEntryQuery()),
            new CommitTable(target).formatKind(Kind.CHECKSUM),
            "")) {
      RowChecksum actual = RowChecksum.parseAggregates(row);
      Optional<TableState> state = parseEntry(Entry.parseRow(row.subList(2, row.size())));
      if (state.isPresent()
          && state.get().columnDigest() == rowHash.columnDigest()
          && rowHash.adoptTypes(state.get()).getTypeBits() == rowHash.getTypeBits()
          && !state.get().checksum().equals(actual)) {
        return Optional.of(
            "%s differs from the job's output: %s. The next commit will stop the job. %s"
                .formatted(
                    sink.getTableIdentity(),
                    actual.describeDifference(state.get().checksum()),
                    advice));
      }
    }
    return Optional.empty();
  }
}
