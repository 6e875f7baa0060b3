package dev.keelson.connectors.jdbc.checksum;

import com.google.common.collect.Lists;
import com.google.common.collect.ObjectArrays;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.SqlStatement;
import dev.keelson.connectors.jdbc.metadata.TableName;
import java.sql.SQLException;
import java.util.List;

/**
 * The files and row versions of a table, of its partitions, or of the tables under a view. They
 * show without a scan whether the rows have been rewritten. Transaction ids have 32 bits, as {@code
 * xmin} has.
 */
public record TableStorage(SqlSession session, TableName name) {
  /**
   * Identifies the files of the relations with OIDs up to {@code maxOid}. TRUNCATE, VACUUM FULL, a
   * rewriting ALTER TABLE and the removal of a partition change it, but a new partition does not.
   */
  public record Files(long maxOid, long digest) {}

  public Files readFiles() throws SQLException {
    return readFiles(Long.MAX_VALUE);
  }

  private Files readFiles(long maxOid) throws SQLException {
    List<String> row =
        session
            .execute(
                TableName.WITH_RELATED_TABLES
                    + """
                    SELECT coalesce(max(oid), 0), coalesce(sum(hashtext(concat(oid, ' ', pg_relation_filenode(oid)))), 0)
                    FROM related WHERE CAST(oid AS bigint) <= ?
                    """,
                name.getQualifiedName(),
                maxOid)
            .getFirst();
    return new Files(Long.parseLong(row.get(0)), Long.parseLong(row.get(1)));
  }

  public boolean hasFiles(Files files) throws SQLException {
    return readFiles(files.maxOid).equals(files);
  }

  /**
   * Returns whether a row was written by {@code transactionId} or earlier. If the role cannot read
   * any {@code xmin}, every row counts.
   */
  public boolean hasRowUpTo(long transactionId) throws SQLException {
    return hasRowWithAge(">=", transactionId);
  }

  /** As {@link #hasRowUpTo}, for a row of a later transaction than {@code transactionId}. */
  public boolean mayHaveRowAfter(long transactionId) throws SQLException {
    return hasRowWithAge("<", transactionId);
  }

  private boolean hasRowWithAge(String operator, long transactionId) throws SQLException {
    List<String> tables =
        Lists.transform(
            session.execute(
                TableName.WITH_RELATED_TABLES
                    + """
                    SELECT CAST(oid AS regclass) FROM pg_class WHERE oid = ANY (ARRAY (TABLE related))
                      AND CASE relkind WHEN 'r' THEN has_column_privilege(oid, 'xmin', 'SELECT') END
                      AND has_schema_privilege(relnamespace, 'USAGE') ORDER BY oid
                    """,
                name.getQualifiedName()),
            List::getFirst);
    for (String table : tables) {
      if (session.hasRows(
          "ONLY %s WHERE age(xmin) %s age(CAST(CAST(? AS text) AS xid))".formatted(table, operator),
          transactionId)) {
        return true;
      }
    }
    return tables.isEmpty() && session.hasRows(name.getQualifiedName());
  }

  /** Selects the id that precedes those of the current transaction's rows. */
  public SqlStatement selectPrecedingTransactionId() throws SQLException {
    return session.submit("SELECT (txid_current() - 1) % 4294967296");
  }

  /**
   * Selects the latest id from {@code minId} to the {@code xmin} of a marker that precedes every
   * other running transaction which writes the table.
   */
  public SqlStatement selectWriterHorizon(
      long minId, String markerQuery, Object... markerParameters) throws SQLException {
    return session.submit(
        TableName.WITH_RELATED_TABLES
            + """
            SELECT (txid_current() - least(age(CAST(? AS xid)), greatest((SELECT age(xmin) FROM (%s) marker LIMIT 1), max(age(backend_xid)) + 1))) %% 4294967296
            FROM pg_locks JOIN pg_stat_activity USING (pid)
            WHERE datname = current_database() AND relation IN (TABLE related) AND mode = 'RowExclusiveLock' AND pid <> pg_backend_pid()
            """
                .formatted(markerQuery),
        ObjectArrays.concat(
            new Object[] {name.getQualifiedName(), Long.toString(minId)},
            markerParameters,
            Object.class));
  }
}
