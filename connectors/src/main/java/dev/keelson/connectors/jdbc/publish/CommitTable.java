package dev.keelson.connectors.jdbc.publish;

import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.connectors.jdbc.migration.MarkerMigration;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommit;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The epochs and commit markers of a sink, within one transaction. They are rows of one table in
 * the sink's schema.
 *
 * <p>The column {@code kind} has a {@link Kind}, a space and the sink's name, and {@code table_id}
 * is 0, so that any dump of the rows can be restored. Earlier releases stored the sink in {@code
 * table_id} instead. The table keeps its definition, because a role that writes it need not own it.
 */
final class CommitTable {
  private static final String NAME = "keelson_commits_v1";

  /** A master log that is restored within this time does not repeat a batch commit. */
  private static final Duration BATCH_MARKER_RETENTION = Duration.ofDays(30);

  private static final List<Kind> STREAM_KINDS = List.of(Kind.STREAM, Kind.ORIGIN, Kind.CHECKSUM);

  private final SqlSession session;
  private final TargetTable target;
  private final String qualifiedName;

  /** Determines the meaning of an {@link Entry}. */
  enum Kind {
    /** The owner is a cluster, the counter its epoch and the digest its attempt. */
    EPOCH,
    /** The {@code CommitMarker} of a batch job. */
    BATCH,
    /** The counter is the time of the owner's batch commit, in seconds since 1970. */
    TIME,
    /** The owner is the {@link SinkCommit#loadId} of a batch commit. It never expires. */
    LOAD,
    /** The {@code CommitMarker} of the stream job that owns the sink. */
    STREAM,
    /**
     * At the stream's last commit, the counter was the sink's OID and the digest {@link
     * #readOrigin}.
     */
    ORIGIN,
    /**
     * The counter is the row count, the digest the hash sum, and the owner the rest of a {@code
     * TableState}.
     */
    CHECKSUM
  }

  /** The marker table of one schema. */
  record Location(String schema, long schemaOid, long tableOid, boolean isWritable) {
    String getQualifiedName() {
      return new TableName(schema, NAME).getQualifiedName();
    }
  }

  /**
   * One row.
   *
   * @param hadRows whether the sink had rows after the commit
   * @param transactionId the transaction that wrote the row
   */
  record Entry(String ownerId, long counter, long digest, boolean hadRows, long transactionId) {
    /** Parses a row of {@link #createEntryQuery}. */
    static Entry parseRow(List<String> row) {
      return new Entry(
          row.get(0),
          Long.parseLong(row.get(1)),
          Long.parseLong(row.get(2)),
          row.get(3).startsWith("t"),
          Long.parseLong(row.get(4)));
    }

    CommitMarker toMarker() {
      return new CommitMarker(counter, digest);
    }
  }

  CommitTable(TargetTable target) {
    this.session = target.session();
    this.target = target;
    qualifiedName = new TableName(target.name().schema(), NAME).getQualifiedName();
  }

  /** Returns the marker tables of the database that the session's role may read. */
  static List<Location> listLocations(SqlSession session) throws SQLException {
    return session
        .execute(
            """
            SELECT nspname, n.oid, c.oid, has_table_privilege(c.oid, 'DELETE') FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relname = CAST(? AS name) AND relkind = 'r' AND has_schema_privilege(n.oid, 'USAGE')
              AND has_table_privilege(c.oid, 'SELECT')
            """,
            NAME)
        .stream()
        .map(
            row ->
                new Location(
                    row.get(0),
                    Long.parseLong(row.get(1)),
                    Long.parseLong(row.get(2)),
                    row.get(3).startsWith("t")))
        .toList();
  }

  /**
   * A marker table that the session's role may not read.
   *
   * @param restoredOidLimit if it was restored from a dump, the tables with lower OIDs were too;
   *     otherwise 0
   */
  record UnreadableTable(String schema, String displayName, long restoredOidLimit) {}

  /**
   * {@link #createIfAbsent} creates only the table and its key in one transaction. A restore adds
   * the keys after all tables, in later transactions or in one that has also created other tables.
   */
  static List<UnreadableTable> listUnreadableTables(SqlSession session) throws SQLException {
    return session
        .execute(
            """
            SELECT nspname, format('%I.%I', nspname, relname), coalesce((
                SELECT max(k.oid) FROM pg_constraint k JOIN pg_depend d ON (d.classid, d.objid, d.refobjid) = (CAST('pg_type' AS regclass), reltype, c.oid)
                  JOIN pg_depend kd ON (kd.classid, kd.objid, kd.refobjid) = (k.tableoid, k.oid, c.oid)
                WHERE conrelid = c.oid AND contype = 'p' AND (kd.xmin <> d.xmin OR EXISTS (
                  SELECT FROM pg_depend o WHERE o.xmin = d.xmin AND o.classid = d.classid AND o.refclassid = d.refclassid AND o.refobjid <> c.oid AND o.refobjid <> reltoastrelid))), 0)
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relname = CAST(? AS name) AND relkind = 'r'
              AND NOT (has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(c.oid, 'SELECT'))
            """,
            NAME)
        .stream()
        .map(row -> new UnreadableTable(row.get(0), row.get(1), Long.parseLong(row.get(2))))
        .toList();
  }

  /** Returns whether the table was missing. The caller then commits, because others wait for it. */
  boolean createIfAbsent() throws SQLException {
    if (session.tableExists(qualifiedName)) {
      return false;
    }
    // IF NOT EXISTS alone fails when the sinks of two tables race.
    session.execute("SELECT pg_advisory_xact_lock(hashtext(?))", qualifiedName);
    session.execute(
        """
        CREATE TABLE IF NOT EXISTS %s (
          table_id regclass, kind text, owner_id text, counter bigint NOT NULL, digest bigint NOT NULL,
          had_rows boolean NOT NULL, PRIMARY KEY (table_id, kind, owner_id))
        """
            .formatted(qualifiedName));
    return true;
  }

  /** Returns false until a restore, which adds the key after the rows, has filled the table. */
  boolean hasPrimaryKey() throws SQLException {
    return session.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = to_regclass(?) AND contype = 'p')",
        qualifiedName);
  }

  /** Gives the sink's rows of an earlier release their current keys. They supersede any others. */
  void migrateEntries() throws SQLException {
    migrateEntriesFrom(this);
  }

  void migrateEntriesFrom(CommitTable source) throws SQLException {
    for (MarkerMigration.OidEntry entry :
        MarkerMigration.removeOidEntries(
            session, source.qualifiedName, target.getQualifiedName())) {
      Kind kind = Kind.valueOf(entry.kind().toUpperCase(Locale.ROOT));
      if (kind == Kind.STREAM) {
        releaseStreamOwner();
        writeOrigin();
      }
      writeEntry(kind, entry.ownerId(), entry.counter(), entry.digest(), entry.hadRows());
    }
  }

  /**
   * Throws if the table has seen a higher token, and returns whether it has yet to record this one.
   */
  boolean checkToken(FencingToken token, String tableIdentity) throws SQLException {
    Optional<Entry> stored = findEntry(Kind.EPOCH, token.clusterId());
    long epoch = stored.map(Entry::counter).orElse(0L);
    long attempt = stored.map(Entry::digest).orElse(0L);
    FencingChecks.checkToken(token, epoch, attempt, tableIdentity);
    return token.isAfter(epoch, attempt);
  }

  void writeToken(FencingToken token) throws SQLException {
    writeEntry(Kind.EPOCH, token.clusterId(), token.epoch(), token.attempt(), false);
  }

  void writeBatchMarker(SinkCommit commit) throws SQLException {
    writeEntry(
        Kind.BATCH,
        commit.ownerId(),
        commit.sequenceNumber(),
        CommitMarker.ofCommit(commit).digest(),
        false);
    writeEntry(Kind.TIME, commit.ownerId(), readServerSeconds(), 0, false);
    if (commit.loadId().isPresent()) {
      writeEntry(Kind.LOAD, commit.loadId().get(), 1, 0, false);
    }
  }

  /** Deletes old batch markers, and the rows that earlier releases have left for dropped tables. */
  void deleteExpiredEntries() throws SQLException {
    session.execute(
        """
        WITH expired AS (
          DELETE FROM %1$s WHERE table_id = 0 AND kind LIKE 'time %%' AND counter < ? RETURNING substr(kind, 5) AS suffix, owner_id)
        DELETE FROM %1$s markers USING expired WHERE table_id = 0 AND kind = 'batch' || suffix AND markers.owner_id = expired.owner_id
        """
            .formatted(qualifiedName),
        readServerSeconds() - BATCH_MARKER_RETENTION.toSeconds());
    MarkerMigration.deleteOrphanedOidEntries(session, qualifiedName);
  }

  private long readServerSeconds() throws SQLException {
    return Long.parseLong(
        session.queryText("SELECT CAST(extract(epoch FROM clock_timestamp()) AS bigint)"));
  }

  /** Returns a number that changes when this table is restored from a dump. */
  long readOrigin() throws SQLException {
    return computeOrigin(
        TableName.readDatabaseIdentity(session),
        new TargetTable(session, new TableName(target.name().schema(), NAME)).readOid());
  }

  static long computeOrigin(String databaseIdentity, long tableOid) {
    return ((long) databaseIdentity.hashCode() << Integer.SIZE) + tableOid;
  }

  /**
   * Replaces the sink's stream marker with that of {@code source}, which may be in another schema.
   */
  void moveStreamEntriesFrom(CommitTable source) throws SQLException {
    releaseStreamOwner();
    source.deleteEntries();
    for (Kind kind : STREAM_KINDS) {
      session.execute(
          """
          WITH moved AS (DELETE FROM %s WHERE table_id = 0 AND kind = ? RETURNING *)
          INSERT INTO %s (table_id, kind, owner_id, counter, digest, had_rows) SELECT 0, ?, owner_id, counter, digest, had_rows FROM moved
          """
              .formatted(source.qualifiedName, qualifiedName),
          source.formatKind(kind),
          formatKind(kind));
    }
  }

  void writeOrigin() throws SQLException {
    writeEntry(Kind.ORIGIN, "", target.readOid(), readOrigin(), false);
  }

  void releaseStreamOwner() throws SQLException {
    deleteEntries(STREAM_KINDS.toArray(Kind[]::new));
  }

  /** Also deletes the row samples of an earlier release. */
  void deleteEntries(Kind... kinds) throws SQLException {
    session.submit(
        "DELETE FROM %s WHERE table_id = 0 AND kind = ANY (CAST(? AS text[]))"
            .formatted(qualifiedName),
        (Object)
            Stream.concat(
                    Arrays.stream(kinds).map(Kind::name), MarkerMigration.SAMPLE_KINDS.stream())
                .map(this::formatKindName)
                .toArray(String[]::new));
  }

  /**
   * Returns the names of the tables of the sink's schema that have a stream marker, as far as this
   * role may see them.
   */
  Set<String> listStreamTableNames() throws SQLException {
    if (listLocations(session).stream()
        .noneMatch(
            location ->
                location.isWritable() && location.schema().equals(target.name().schema()))) {
      return Set.of();
    }
    return session
        .execute(
            "SELECT coalesce(CAST(relname AS text), substr(kind, 8)) FROM %s LEFT JOIN pg_class c ON c.oid = table_id WHERE kind LIKE 'stream%%'"
                .formatted(qualifiedName))
        .stream()
        .map(List::getFirst)
        .collect(Collectors.toSet());
  }

  String formatKind(Kind kind) {
    return formatKindName(kind.name());
  }

  private String formatKindName(String kindName) {
    return kindName.toLowerCase(Locale.ROOT) + " " + target.name().table();
  }

  /** Returns a query whose parameters are the result of {@link #formatKind}, and an owner. */
  String createEntryQuery() {
    return "SELECT owner_id, counter, digest, had_rows, xmin FROM %s WHERE table_id = 0 AND kind = ? AND ? IN (owner_id, '')"
        .formatted(qualifiedName);
  }

  /** An empty {@code ownerId} matches every owner. */
  Optional<Entry> findEntry(Kind kind, String ownerId) throws SQLException {
    return session.execute(createEntryQuery(), formatKind(kind), ownerId).stream()
        .map(Entry::parseRow)
        .findFirst();
  }

  /** Replaces the entries of {@code kind} of all owners. */
  void replaceEntry(Kind kind, String ownerId, long counter, long digest, boolean hadRows)
      throws SQLException {
    deleteEntries(kind);
    session.submit(
        "INSERT INTO %s (counter, digest, had_rows, table_id, kind, owner_id) VALUES (?, ?, ?, 0, ?, ?)"
            .formatted(qualifiedName),
        counter,
        digest,
        hadRows,
        formatKind(kind),
        ownerId);
  }

  /**
   * Avoids ON CONFLICT, because a table that was restored from an earlier release's dump may lack
   * its key.
   */
  void writeEntry(Kind kind, String ownerId, long counter, long digest, boolean hadRows)
      throws SQLException {
    session.submit(
        """
        WITH entry (counter, digest, had_rows, kind, owner_id) AS (VALUES (?, ?, ?, CAST(? AS text), CAST(? AS text))),
        updated AS (
          UPDATE %1$s stored SET counter = entry.counter, digest = entry.digest, had_rows = entry.had_rows FROM entry
          WHERE table_id = 0 AND stored.kind = entry.kind AND stored.owner_id = entry.owner_id RETURNING 1)
        INSERT INTO %1$s (counter, digest, had_rows, kind, owner_id, table_id) SELECT *, 0 FROM entry WHERE NOT EXISTS (TABLE updated)
        """
            .formatted(qualifiedName),
        counter,
        digest,
        hadRows,
        formatKind(kind),
        ownerId);
  }

  /** Follows the last write of a stream commit, so that the next one can predict its markers. */
  void refreshPredictions(FencingToken token) throws SQLException {
    session.refreshPrediction(createEntryQuery(), formatKind(Kind.EPOCH), token.clusterId());
    for (Kind kind : STREAM_KINDS) {
      session.refreshPrediction(createEntryQuery(), formatKind(kind), "");
    }
  }
}
