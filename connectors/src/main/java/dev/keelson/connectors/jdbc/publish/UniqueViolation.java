package dev.keelson.connectors.jdbc.publish;

import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.postgresql.util.PSQLException;
import org.postgresql.util.PSQLState;
import org.postgresql.util.ServerErrorMessage;

/**
 * The violation of a unique index or an exclusion constraint by one row. It is permanent if no
 * unapplied row of the commit has the key of the stored row that holds the value: then no order of
 * the rows is valid.
 *
 * @param table the table or partition that has the index
 */
record UniqueViolation(
    RowSavepoints savepoints, Rejection rejection, TableName table, TableName index) {
  /** The SQLSTATE class of a missing privilege, and of an index column that the job omits. */
  private static final String ACCESS_ERROR_CLASS = "42";

  static Optional<UniqueViolation> parseRejection(RowSavepoints savepoints, Rejection rejection) {
    return rejection.error().getCause() instanceof PSQLException cause
            && (PSQLState.UNIQUE_VIOLATION.getState().equals(cause.getSQLState())
                || PSQLState.EXCLUSION_VIOLATION.getState().equals(cause.getSQLState()))
            && cause.getServerErrorMessage() instanceof ServerErrorMessage message
            && message.getSchema() instanceof String schema
            && message.getTable() instanceof String table
            && message.getConstraint() instanceof String index
        ? Optional.of(
            new UniqueViolation(
                savepoints, rejection, new TableName(schema, table), new TableName(schema, index)))
        : Optional.empty();
  }

  /**
   * Returns false unless the catalog and the rows prove it.
   *
   * @param isUnapplied tests the index of a row among those of the rejection's table
   */
  boolean isPermanent(LongPredicate isUnapplied) throws SQLException {
    SqlSession session = savepoints.session();
    String savepoint = session.setSavepoint();
    boolean isPermanent = false;
    try {
      if (!mayReleaseValueIndirectly()) {
        String[] holderIds = listHolderIds();
        isPermanent =
            holderIds.length > 0
                && (rejection.table().getSink().mode() != Mode.UPSERT
                    || !changesRows(holderIds, isUnapplied));
      }
    } catch (SQLException e) {
      if (!PostgresDatabase.isRowError(e)
          && !String.valueOf(e.getSQLState()).startsWith(ACCESS_ERROR_CLASS)) {
        throw e;
      }
      session.rollBackToSavepoint(savepoint);
    }
    session.releaseSavepoint(savepoint);
    return isPermanent;
  }

  /**
   * Returns whether a trigger, a rule, a cascading foreign key, a view or another sink may change a
   * row of {@code table} that the rejection's table does not name by its key.
   */
  private boolean mayReleaseValueIndirectly() throws SQLException {
    for (CommitRows rows : savepoints.tables()) {
      if (rows.mayWriteOtherRows()
          || savepoints
              .session()
              .queryBoolean(
                  TableName.WITH_RELATED_TABLES
                      + """
                      , cascades AS (SELECT * FROM pg_constraint WHERE contype = 'f' AND (confdeltype NOT IN ('a', 'r') OR confupdtype NOT IN ('a', 'r')))
                      SELECT (to_regclass(?) IN (TABLE related)) <> CAST(? AS boolean)
                        OR EXISTS (SELECT FROM pg_class WHERE oid IN (TABLE related) AND relkind = 'v')
                        OR (EXISTS (SELECT FROM cascades WHERE confrelid IN (TABLE related))
                          AND EXISTS (SELECT FROM cascades WHERE conrelid = to_regclass(?)))
                      """,
                  rows.getSink().tableName(),
                  table.getQualifiedName(),
                  String.valueOf(rows.equals(rejection.table())),
                  table.getQualifiedName())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the {@code ctid} of each stored row that conflicts with the rejected row in the index.
   */
  private String[] listHolderIds() throws SQLException {
    SqlSession session = savepoints.session();
    List<List<String>> definitions =
        session.execute(
            """
            SELECT string_agg(pg_get_indexdef(indexrelid, number, false), ', ' ORDER BY number),
              string_agg('key_' || number, ', ' ORDER BY number),
              string_agg(format('(%s) %s (SELECT key_%s FROM rejected_value)', pg_get_indexdef(indexrelid, number, false),
                coalesce('OPERATOR(' || CAST(oprnamespace AS regnamespace) || '.' || oprname || ')', '='), number), ' AND '),
              coalesce(min(pg_get_expr(indpred, indrelid)), 'true')
            FROM pg_index CROSS JOIN generate_series(1, indnkeyatts) number
              LEFT JOIN pg_constraint ON conindid = indexrelid AND indisexclusion AND contype <> 'f'
              LEFT JOIN pg_operator ON pg_operator.oid = conexclop[number]
            WHERE indexrelid = to_regclass(?) GROUP BY indexrelid
            """,
            index.getQualifiedName());
    // The driver would parse the operator ? as a parameter.
    if (definitions.isEmpty() || definitions.toString().contains("?")) {
      return new String[0];
    }
    List<TargetColumn> columns = rejection.table().listWrittenColumns();
    return session
        .execute(
            """
            WITH rejected_value (%s) AS (SELECT %s FROM (SELECT %s FROM (%s) staged) rejected_row)
            SELECT ctid FROM ONLY %s WHERE %s AND %s
            """
                .formatted(
                    definitions.getFirst().get(1),
                    definitions.getFirst().getFirst(),
                    columns.stream()
                        .map(column -> column.createStoredValue() + " AS " + column.name())
                        .collect(Collectors.joining(", ")),
                    RowStatements.createSelect(columns),
                    table.getQualifiedName(),
                    definitions.getFirst().get(2),
                    definitions.getFirst().getLast()),
            RowStatements.createArrays(columns, rejection.row()))
        .stream()
        .map(List::getFirst)
        .toArray(String[]::new);
  }

  private boolean changesRows(String[] rowIds, LongPredicate isUnapplied) throws SQLException {
    AtomicLong nextRowIndex = new AtomicLong();
    AtomicLong changedRowCount = new AtomicLong();
    rejection
        .table()
        .readBatches(
            batch -> {
              long firstIndex = nextRowIndex.getAndAdd(batch.getRowCount());
              int[] rows =
                  IntStream.range(0, batch.getRowCount())
                      .filter(row -> isUnapplied.test(firstIndex + row))
                      .toArray();
              if (rows.length > 0 && changedRowCount.get() == 0) {
                changedRowCount.set(countRowsWithKeys(rowIds, batch.gather(rows, 0, rows.length)));
              }
            });
    return changedRowCount.get() > 0;
  }

  private long countRowsWithKeys(String[] rowIds, RowBatch keys) throws SQLException {
    long rowCount = 0;
    for (RowStatements.KeyFilter filter :
        rejection.table().getStatements().createKeyFilters(keys)) {
      List<Object> parameters = new ArrayList<>(filter.parameters());
      parameters.add(rowIds);
      rowCount +=
          Long.parseLong(
              savepoints
                  .session()
                  .queryText(
                      "SELECT count(*) FROM ONLY %s WHERE %s AND ctid = ANY (CAST(CAST(? AS text[]) AS tid[]))"
                          .formatted(table.getQualifiedName(), filter.condition()),
                      parameters.toArray()));
    }
    return rowCount;
  }
}
