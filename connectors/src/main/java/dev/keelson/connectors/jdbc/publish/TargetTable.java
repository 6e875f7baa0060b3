package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.publish.SinkCommit;
import java.sql.SQLException;
import java.util.List;

/** A table or view that a transaction writes, or that shares rows with one. */
record TargetTable(SqlSession session, TableName name) {
  /**
   * Defines {@code edges (whole, part)}, from a table to its partitions and from a view to its only
   * table, and {@code parts}: the relation that the parameter names, and those below it. Lower OIDs
   * than 16384 belong to system views.
   */
  private static final String WITH_PARTS =
      """
      WITH RECURSIVE edges (whole, part) AS (
        SELECT inhparent, inhrelid FROM pg_inherits
        UNION ALL
        SELECT view_id, min(table_id) FROM (%s) views WHERE view_id >= 16384 GROUP BY view_id HAVING min(table_id) = max(table_id)),
      parts (oid) AS (
        SELECT CAST(to_regclass(?) AS oid) UNION SELECT part FROM parts JOIN edges ON whole = parts.oid)
      """
          .formatted(TableName.VIEW_TABLES);

  String getQualifiedName() {
    return name.getQualifiedName();
  }

  boolean exists() throws SQLException {
    return session.tableExists(getQualifiedName());
  }

  long readOid() throws SQLException {
    return Long.parseLong(
        session.queryText("SELECT CAST(CAST(? AS regclass) AS oid)", getQualifiedName()));
  }

  /** Keeps the table from being renamed, dropped or truncated until the transaction ends. */
  void lockDefinition() throws SQLException {
    session.execute("SELECT FROM %s LIMIT 0".formatted(getQualifiedName()));
  }

  boolean isPartitioned() throws SQLException {
    return testCatalog("relkind = 'p'");
  }

  /** Refuses a new job whose rows would not be stored atomically with its marker. */
  void checkDurability(PostgresSinkDefinition sink, SinkCommit commit) throws SQLException {
    if (commit.sequenceNumber() > 1) {
      return;
    }
    if (testCatalog("relkind = 'f'")) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          sink.getTableIdentity()
              + " is a foreign table, so a retry could repeat a commit; write to its own server");
    }
    if (commit.isStream() && testCatalog("relpersistence = 'u'")) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          sink.getTableIdentity()
              + " is UNLOGGED, so a crash would remove the stream job's rows; use ALTER TABLE ... SET LOGGED");
    }
  }

  /**
   * Columns are matched by name, which an INSERT without a column list allows only in this order.
   */
  void checkColumnOrder(PostgresSinkDefinition sink) throws SQLException {
    List<String> names = session.listColumnNames(getQualifiedName());
    List<String> queryNames = Lists.transform(sink.columns(), Field::name);
    for (int index = 0; index < queryNames.size(); index++) {
      if (TableColumns.findName(names, queryNames.get(index)).orElse(-1) != index) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "%s was created with the columns %s after the job was submitted; expected %s. Run the script again, or add a column list to its INSERT"
                .formatted(sink.getTableIdentity(), names, queryNames));
      }
    }
  }

  /** Returns the other relations through which a job can write this one's rows. */
  List<TargetTable> listOverlappingTables() throws SQLException {
    if (!testCatalog(
        "relkind <> 'r' OR relispartition OR EXISTS (SELECT FROM pg_depend WHERE refclassid = c.tableoid AND refobjid = c.oid AND classid = CAST('pg_rewrite' AS regclass))")) {
      return List.of();
    }
    return name
        .listTables(
            session,
            WITH_PARTS
                + ", wholes (oid) AS (TABLE parts UNION SELECT whole FROM wholes JOIN edges ON part = wholes.oid) TABLE wholes")
        .stream()
        .filter(other -> !other.equals(name))
        .map(other -> new TargetTable(session, other))
        .toList();
  }

  /** Returns the partitioned tables that this one is a part of. */
  List<TableName> listAncestors() throws SQLException {
    return name.listTables(
        session, "SELECT CAST(relid AS oid) FROM pg_partition_ancestors(to_regclass(?)) OFFSET 1");
  }

  boolean hasRows() throws SQLException {
    return session.hasRows(getQualifiedName());
  }

  /**
   * Waits for a running DELETE of all rows, and keeps a later one from ending before this
   * transaction, if the role may lock rows.
   *
   * @param isUpsert a view that accepts upserts also accepts row locks
   */
  void lockAnyRow(boolean isUpsert) throws SQLException {
    String rows = getQualifiedName() + " FOR KEY SHARE";
    if (testCatalog(
            "has_any_column_privilege(oid, 'UPDATE') AND pg_relation_is_updatable(oid, false) > 0"
                + (isUpsert ? "" : " AND relkind <> 'v'"))
        && !session.hasRows(rows + " SKIP LOCKED")) {
      session.hasRows(rows);
    }
  }

  /** SET SCHEMA updates the dependency on the schema, and nothing updates that of the row type. */
  boolean mayHaveChangedSchema() throws SQLException {
    return testCatalog(
        """
      (SELECT min(CAST(d.xmin AS text)) FROM pg_depend d WHERE (classid, objid, refclassid) = (c.tableoid, c.oid, CAST('pg_namespace' AS regclass)))
      IS DISTINCT FROM (SELECT min(CAST(d.xmin AS text)) FROM pg_depend d WHERE (classid, objid, refobjid) = (CAST('pg_type' AS regclass), reltype, c.oid))
      """);
  }

  private boolean testCatalog(String condition) throws SQLException {
    return session.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_class c WHERE oid = to_regclass(?) AND (%s))"
            .formatted(condition),
        getQualifiedName());
  }
}
