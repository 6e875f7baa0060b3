package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.ObjectArrays;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;

/** Refuses writes that would change another table, or treat two keys of the job as one. */
record SideEffectChecks(SqlSession session, PostgresSinkDefinition sink, String qualifiedName) {
  private static final Set<String> UNCOLLATED_TYPES =
      Set.of("smallint", "integer", "bigint", "date");

  /**
   * Returns false for an ordinary table without rules, child tables and triggers. A foreign key
   * that references the table is a trigger too. The server plans this query much faster than those
   * of the checks that it replaces.
   */
  boolean mayHaveSideEffects() throws SQLException {
    return session.queryBoolean(
        "SELECT relkind <> 'r' OR relhasrules OR relhassubclass OR relhastriggers FROM pg_class WHERE oid = CAST(? AS regclass)",
        qualifiedName);
  }

  /** Throws if a rule would store the rows in another table, or discard them. */
  void checkInserts() throws SQLException {
    refuseIfFound(
        "has the rule %s, which runs instead of a write; drop the rule, or write to another table",
        """
        SELECT rulename FROM pg_rewrite JOIN pg_class c ON c.oid = ev_class
        WHERE ev_class = ANY (ARRAY (TABLE related)) AND is_instead AND ev_enabled <> 'D' AND relkind IN ('r', 'p')
        """);
  }

  /** Throws if the catalog shows that deleting a row can change other rows. */
  void checkDeletes() throws SQLException {
    checkInheritance();
    // When all rows are deleted, a reference within the table has no further effect.
    refuseIfFound(
        "is referenced by the foreign key %s, whose ON DELETE action would change that table; make it NO ACTION DEFERRABLE, or write to another table",
        """
        SELECT format('%I of table %s', conname, CAST(conrelid AS regclass)) FROM pg_constraint
        WHERE confrelid IN (TABLE related) AND confdeltype IN ('c', 'n', 'd') AND (? OR conrelid NOT IN (TABLE related))
        """,
        sink.mode() == Mode.UPSERT);
  }

  /** Throws if an upsert of {@code updatedColumns} can change a row that has another key. */
  void checkUpserts(List<TargetColumn> updatedColumns) throws SQLException {
    checkInheritance();
    refuseIfFound(
        "is referenced by the foreign key %s, whose ON UPDATE action would change that table; make it NO ACTION, or write to another table",
        """
        SELECT format('%I of table %s', conname, CAST(conrelid AS regclass))
        FROM pg_constraint JOIN pg_attribute ON attrelid = confrelid AND attnum = ANY (confkey)
        WHERE confrelid IN (TABLE related) AND confupdtype IN ('c', 'n', 'd')
          AND attname IN (SELECT (parse_ident(name))[1] FROM unnest(CAST(? AS text[])) name)
        """,
        (Object) listNames(updatedColumns));
  }

  /** Throws if the table treats different values of {@code keys} as equal. */
  void checkKeyEquality(List<TargetColumn> keys) throws SQLException {
    if (keys.stream().allMatch(key -> UNCOLLATED_TYPES.contains(key.storedType()))) {
      return;
    }
    refuseIfFound(
        "treats different strings in the key column %s as equal, so their rows would overwrite each other; use the type text with a deterministic collation",
        """
        SELECT attname FROM pg_index, unnest(indkey, indcollation) key (number, collation_id), pg_attribute, pg_type t
        WHERE indrelid = ANY (ARRAY (TABLE related)) AND indisunique AND attrelid = indrelid AND attnum = number AND t.oid = atttypid
          AND attname IN (SELECT (parse_ident(name))[1] FROM unnest(CAST(? AS text[])) name)
          AND (EXISTS (SELECT FROM pg_type WHERE oid IN (t.oid, t.typbasetype) AND typname = 'citext')
            OR EXISTS (SELECT FROM pg_collation WHERE oid IN (collation_id, attcollation) AND NOT collisdeterministic))
        """,
        (Object) listNames(keys));
  }

  /** Throws if the catalog shows that deleting all rows would remove other rows, or not all. */
  void checkReplacement() throws SQLException {
    checkDeletes();
    refuseIfFound(
        "cannot be replaced, because the row security of %s may hide rows; connect as its owner",
        "SELECT CAST(oid AS regclass) FROM related WHERE row_security_active(oid)");
    // This checks the privilege and the replica identity.
    session.execute("EXPLAIN DELETE FROM " + qualifiedName);
  }

  /**
   * Deletes all rows, and throws unless that removed exactly the table's rows. Unlike TRUNCATE,
   * DELETE leaves the old rows visible to readers until the commit.
   */
  void deleteAllRows() throws SQLException {
    // The catalog does not tell what a trigger does, but the transaction's statistics do.
    List<List<String>> countsBefore = listOtherTableChangeCounts();
    session.executeUnbounded("DELETE FROM " + qualifiedName);
    for (List<String> count : listOtherTableChangeCounts()) {
      if (!countsBefore.contains(count)) {
        throw createConflict(
            "cannot be replaced, because a trigger or rule would delete or update rows of table "
                + count.getFirst());
      }
    }
    if (session.hasRows(qualifiedName)) {
      throw createConflict("cannot be replaced, because a trigger or rule keeps its rows");
    }
  }

  /** Omits inserted rows, because a trigger that appends to an audit log destroys nothing. */
  private List<List<String>> listOtherTableChangeCounts() throws SQLException {
    return session.execute(
        TableName.WITH_RELATED_TABLES
            + """
            SELECT CAST(relid AS regclass), n_tup_upd + n_tup_del FROM pg_stat_xact_user_tables
            WHERE n_tup_upd + n_tup_del > 0 AND relid NOT IN (TABLE related)
            """,
        qualifiedName);
  }

  private void checkInheritance() throws SQLException {
    refuseIfFound(
        "is inherited by table %s, whose rows it includes; write to a table without children, or use declarative partitioning",
        """
        SELECT CAST(inhrelid AS regclass) FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid
        WHERE inhparent = ANY (ARRAY (TABLE related)) AND NOT relispartition
        """);
  }

  /** Throws if {@code query} returns a name, which replaces the {@code %s} of {@code problem}. */
  private void refuseIfFound(String problem, String query, Object... parameters)
      throws SQLException {
    List<List<String>> rows =
        session.execute(
            TableName.WITH_RELATED_TABLES + query, ObjectArrays.concat(qualifiedName, parameters));
    if (!rows.isEmpty()) {
      throw createConflict(problem.replace("%s", rows.getFirst().getFirst()));
    }
  }

  private KeelsonException createConflict(String problem) {
    return new KeelsonException(ErrorCode.SINK_CONFLICT, sink.getTableIdentity() + " " + problem);
  }

  private static String[] listNames(List<TargetColumn> columns) {
    return columns.stream().map(TargetColumn::name).toArray(String[]::new);
  }
}
