package dev.keelson.connectors.jdbc.publish;

import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.connectors.jdbc.publish.CommitTable.Kind;
import dev.keelson.connectors.jdbc.publish.RowStatements.KeyFilter;
import dev.keelson.connectors.write.RowChanges;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Detects that another client has deleted all rows of a table that a stream job upserts.
 *
 * <p>A DELETE spares the keys that are added after it has started, so a table with rows may still
 * have been emptied. A commit therefore ends with a table lock, which proves that no other writer
 * is running. If it does not get that lock at once, it stores a {@link Baseline} instead, and the
 * next commit requires a row that precedes the baseline. One instance serves one transaction.
 */
final class DeletionDetector {
  /** The lock is held by another session, needs a privilege, or does not apply to the relation. */
  private static final Set<String> UNAVAILABLE_LOCK_STATES = Set.of("55P03", "42501", "42809");

  private final TargetTable target;
  private final SqlSession session;
  private final CommitTable commits;
  private final RowStatements statements;
  private final RowSampler sampler;
  private final Optional<Baseline> storedBaseline;
  private Optional<Baseline> nextBaseline = Optional.empty();
  private boolean isTracking;

  /**
   * @param transactionId the first commit that a concurrent writer may not have seen
   * @param keyHashes some keys that precede that commit, which count even after an update
   */
  private record Baseline(long transactionId, Collection<Long> keyHashes) {}

  DeletionDetector(TargetTable target, RowStatements statements) throws SQLException {
    this.target = target;
    this.statements = statements;
    session = target.session();
    commits = new CommitTable(target);
    sampler = new RowSampler(target, statements);
    storedBaseline =
        commits
            .findEntry(Kind.BASELINE, "")
            .map(entry -> new Baseline(entry.counter(), RowSample.parseNumbers(entry.ownerId())));
  }

  /**
   * Returns whether the table has a row that no DELETE of all rows can have spared, and keeps it
   * so.
   */
  boolean lockEarlierRow() throws SQLException {
    return target.lockAnyRow(
        storedBaseline.isPresent() ? createCondition(storedBaseline.get()) : "true");
  }

  /**
   * Precedes the application of {@code rows}. Finding the keys of a baseline takes a pass over
   * them, which is omitted until a commit has met another writer.
   */
  void beginCommit(CommitRows rows, boolean expectsOtherWriters) throws SQLException {
    boolean isEmpty = !target.lockAnyRow("true");
    isTracking = isEmpty || expectsOtherWriters || storedBaseline.isPresent();
    if (isEmpty || !isTracking) {
      return;
    }
    if (storedBaseline.isPresent() && hasWriterSince(storedBaseline.get()) && lockEarlierRow()) {
      nextBaseline =
          Optional.of(
              new Baseline(
                  storedBaseline.get().transactionId(),
                  selectKeys(rows, createCondition(storedBaseline.get()))));
    } else {
      long transactionId = Long.parseLong(session.queryText("SELECT txid_current() % 4294967296"));
      nextBaseline = Optional.of(new Baseline(transactionId, selectKeys(rows, "true")));
    }
  }

  /**
   * Returns false if the commit has to be rolled back, and repeated with {@code
   * expectsOtherWriters}.
   */
  boolean endCommit() throws SQLException {
    if (storedBaseline.isPresent()) {
      commits.deleteEntries(Kind.BASELINE);
    }
    if (tryExcludeWriters()) {
      return true;
    }
    // The job itself may have retracted all earlier keys.
    if (nextBaseline.isPresent() && target.hasRows(createCondition(nextBaseline.get()))) {
      // It may also have retracted all selected keys, and an UPDATE renews the xmin of the others.
      Set<Long> keyHashes = new HashSet<>(nextBaseline.get().keyHashes());
      keyHashes.addAll(
          sampler.listKeyHashes(new KeyFilter(createCondition(nextBaseline.get()), List.of())));
      commits.writeEntry(
          Kind.BASELINE,
          RowSample.formatNumbers(keyHashes),
          nextBaseline.get().transactionId(),
          0,
          false);
    }
    return isTracking;
  }

  /**
   * Includes keys that {@code rows} update, because a deletion of old rows may spare only those.
   */
  private Set<Long> selectKeys(CommitRows rows, String condition) throws SQLException {
    Set<Long> hashes = new HashSet<>();
    rows.readBatches(
        batch -> {
          for (KeyFilter filter :
              statements.createKeyFilters(RowChanges.selectRows(batch, false))) {
            if (hashes.size() < RowSample.MAX_KEY_COUNT) {
              hashes.addAll(
                  sampler.listKeyHashes(
                      new KeyFilter(
                          condition + " AND " + filter.condition(), filter.parameters())));
            }
          }
        });
    // In a view only the selected keys count, so they are spread over all of its rows.
    hashes.addAll(
        sampler.listKeyHashes(
            new KeyFilter(
                target.showsTransactionIds() ? condition : condition + " ORDER BY 1", List.of())));
    return hashes;
  }

  private String createCondition(Baseline baseline) throws SQLException {
    String condition = sampler.createHashCondition(baseline.keyHashes());
    return target.showsTransactionIds()
        ? "(age(xmin) > age(CAST('%d' AS xid)) OR %s)"
            .formatted(baseline.transactionId(), condition)
        : condition;
  }

  private boolean hasWriterSince(Baseline baseline) throws SQLException {
    return session.queryBoolean(
        TableName.WITH_RELATED_TABLES
            + """
            SELECT EXISTS (SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
              WHERE datname = current_database() AND relation IN (TABLE related) AND mode = 'RowExclusiveLock'
                AND pid <> pg_backend_pid() AND age(backend_xmin) >= age(CAST(? AS xid)))
            """,
        target.getQualifiedName(),
        Long.toString(baseline.transactionId()));
  }

  /** Waiting for the lock would delay the commit, and cancel an autovacuum of the table. */
  private boolean tryExcludeWriters() throws SQLException {
    return session
        .tryExecute(
            "LOCK TABLE %s IN SHARE MODE NOWAIT".formatted(target.getQualifiedName()),
            UNAVAILABLE_LOCK_STATES)
        .isPresent();
  }
}
