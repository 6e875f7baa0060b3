package dev.keelson.connectors.jdbc.publish;

import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * The epochs and commit markers of a sink, within one transaction. They are rows of one table in
 * the sink's schema, keyed by {@code regclass}: a dump keeps them, and a recreated table has none.
 */
final class CommitTable {
  private static final String NAME = "keelson_commits_v1";

  private final SqlSession session;
  private final TargetTable target;
  private final String qualifiedName;

  /**
   * The marker of one job.
   *
   * @param hadRows whether the table had rows after that commit
   */
  record Entry(String ownerId, CommitMarker marker, boolean hadRows) {}

  /** Creates the table if needed. {@code target} exists, and this transaction has locked it. */
  CommitTable(SqlSession session, TargetTable target) throws SQLException {
    this.session = session;
    this.target = target;
    qualifiedName = getQualifiedName(target);
    if (!session.tableExists(qualifiedName)) {
      // IF NOT EXISTS alone fails when the sinks of two tables race.
      session.execute("SELECT pg_advisory_xact_lock(hashtext(?))", qualifiedName);
      session.execute(
          """
          CREATE TABLE IF NOT EXISTS %s (
            table_id regclass, kind text, owner_id text, counter bigint NOT NULL, digest bigint NOT NULL,
            had_rows boolean NOT NULL, PRIMARY KEY (table_id, kind, owner_id))
          """
              .formatted(qualifiedName));
    }
  }

  static String getQualifiedName(TargetTable target) {
    return target.getSchemaName() + "." + NAME;
  }

  /** Throws if the table has seen a higher token, and otherwise makes it reject lower ones. */
  void advanceToken(FencingToken token, String tableIdentity) throws SQLException {
    CommitMarker stored =
        readEntries("epoch", token.clusterId()).stream()
            .map(Entry::marker)
            .findFirst()
            .orElse(CommitMarker.NONE);
    FencingChecks.checkToken(token, stored.sequenceNumber(), stored.digest(), tableIdentity);
    if (token.isAfter(stored.sequenceNumber(), stored.digest())) {
      writeToken(token);
    }
  }

  /**
   * A row of the kind "epoch" has the epoch in {@code counter} and the attempt in {@code digest}.
   */
  void writeToken(FencingToken token) throws SQLException {
    writeEntry(
        "epoch",
        new Entry(token.clusterId(), new CommitMarker(token.epoch(), token.attempt()), false));
  }

  /** Returns the entry of a batch commit's job, or of whichever stream job owns the table. */
  Optional<Entry> findEntry(SinkCommit commit) throws SQLException {
    return readEntries(getKind(commit), commit.isStream() ? "" : commit.ownerId()).stream()
        .findFirst();
  }

  void writeMarker(SinkCommit commit) throws SQLException {
    writeEntry(
        getKind(commit),
        new Entry(commit.ownerId(), CommitMarker.ofCommit(commit), target.hasRows()));
  }

  void deleteBatchMarker(String jobId) throws SQLException {
    session.execute(
        "DELETE FROM %s WHERE table_id = CAST(? AS regclass) AND kind = 'batch' AND owner_id = ?"
            .formatted(qualifiedName),
        target.getQualifiedName(),
        jobId);
  }

  void releaseStreamOwner() throws SQLException {
    session.execute(
        "DELETE FROM %s WHERE table_id = CAST(? AS regclass) AND kind = 'stream'"
            .formatted(qualifiedName),
        target.getQualifiedName());
  }

  private static String getKind(SinkCommit commit) {
    return commit.isStream() ? "stream" : "batch";
  }

  /** An empty {@code ownerId} matches every owner. */
  private List<Entry> readEntries(String kind, String ownerId) throws SQLException {
    return session
        .execute(
            "SELECT owner_id, counter, digest, had_rows FROM %s WHERE table_id = CAST(? AS regclass) AND kind = ? AND ? IN (owner_id, '')"
                .formatted(qualifiedName),
            target.getQualifiedName(),
            kind,
            ownerId)
        .stream()
        .map(
            row ->
                new Entry(
                    row.get(0),
                    new CommitMarker(Long.parseLong(row.get(1)), Long.parseLong(row.get(2))),
                    row.get(3).startsWith("t")))
        .toList();
  }

  private void writeEntry(String kind, Entry entry) throws SQLException {
    session.execute(
        """
        INSERT INTO %s VALUES (CAST(? AS regclass), ?, ?, ?, ?, ?) ON CONFLICT (table_id, kind, owner_id)
        DO UPDATE SET counter = EXCLUDED.counter, digest = EXCLUDED.digest, had_rows = EXCLUDED.had_rows
        """
            .formatted(qualifiedName),
        target.getQualifiedName(),
        kind,
        entry.ownerId,
        entry.marker.sequenceNumber(),
        entry.marker.digest(),
        entry.hadRows);
  }
}
