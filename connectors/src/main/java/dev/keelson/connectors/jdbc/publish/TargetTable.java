package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.PostgresTypes;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.write.RowChanges;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.TableColumns;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The rows of the sink's table, within one transaction. Rows travel as one array per column. */
final class TargetTable {
  private final SqlSession session;
  private final PostgresSinkDefinition sink;
  private final String schemaName;
  private final String qualifiedName;

  /** A column's quoted name, and the type to which the text of its values is cast. */
  private record TargetColumn(int index, String name, String typeName) {}

  /** Resolves {@code table-name} as PostgreSQL resolves a name in SQL. */
  TargetTable(SqlSession session, PostgresSinkDefinition sink) throws SQLException {
    this.session = session;
    this.sink = sink;
    List<String> names =
        session
            .execute(
                """
                SELECT coalesce(
                    (SELECT nspname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE pg_class.oid = to_regclass(name)),
                    parts[cardinality(parts) - 1], current_schema(), 'public'), parts[cardinality(parts)]
                FROM CAST(? AS text) name, parse_ident(name) parts
                """,
                sink.tableName())
            .getFirst();
    schemaName = SqlSession.quoteIdentifier(names.getFirst());
    qualifiedName = schemaName + "." + SqlSession.quoteIdentifier(names.getLast());
  }

  String getSchemaName() {
    return schemaName;
  }

  String getQualifiedName() {
    return qualifiedName;
  }

  boolean exists() throws SQLException {
    return session.tableExists(qualifiedName);
  }

  boolean hasRows() throws SQLException {
    return session.queryBoolean("SELECT EXISTS (SELECT FROM %s)".formatted(qualifiedName));
  }

  void createTable() throws SQLException {
    List<String> names =
        sink.columns().stream().map(column -> SqlSession.quoteIdentifier(column.name())).toList();
    StringJoiner elements = new StringJoiner(", ");
    for (int index = 0; index < names.size(); index++) {
      elements.add(names.get(index) + " " + PostgresTypes.getTypeName(sink.columns().get(index)));
    }
    if (!sink.keyIndexes().isEmpty()) {
      elements.add(
          sink.keyIndexes().stream()
              .map(names::get)
              .collect(Collectors.joining(", ", "PRIMARY KEY (", ")")));
    }
    session.execute("CREATE TABLE %s (%s)".formatted(qualifiedName, elements));
  }

  /** Unlike TRUNCATE, this leaves the old rows visible to readers until the commit. */
  void deleteAllRows() throws SQLException {
    session.executeUnbounded("DELETE FROM " + qualifiedName);
  }

  /** Applies staged rows. Without any, it still checks the columns, the key and the privileges. */
  void applyRows(Iterable<ByteString> pendingWrites) throws SQLException {
    List<TargetColumn> columns = resolveColumns();
    List<TargetColumn> keys = sink.keyIndexes().stream().map(columns::get).toList();
    boolean isUpsert = sink.mode() == SinkDefinition.Mode.UPSERT;
    String insert =
        "INSERT INTO %s (%s) %s%s"
            .formatted(
                qualifiedName,
                joinNames(columns),
                createSelect(columns),
                isUpsert ? createConflictClause(columns, keys) : "");
    String delete =
        "DELETE FROM %s WHERE (%s) IN (%s)"
            .formatted(qualifiedName, joinNames(keys), createSelect(keys));
    if (Iterables.isEmpty(pendingWrites)) {
      sendRows(
          insert, columns, RowBatches.createEmpty(Lists.transform(sink.columns(), Field::type)));
    }
    for (ByteString write : pendingWrites) {
      List<RowBatch> batches = new ArrayList<>();
      RowStagingWriter.readRows(sink.context().objectStore(), List.of(write), batches::add);
      for (RowBatch batch : batches) {
        RowBatch deletedRows = isUpsert ? RowChanges.selectRows(batch, true) : batch.slice(0, 0);
        if (deletedRows.getRowCount() > 0) {
          sendRows(delete, keys, deletedRows);
        }
        sendRows(insert, columns, isUpsert ? RowChanges.selectRows(batch, false) : batch);
      }
    }
  }

  private void sendRows(String sql, List<TargetColumn> columns, RowBatch rows) throws SQLException {
    session.execute(
        sql,
        columns.stream()
            .map(
                column ->
                    PostgresTypes.formatValues(
                        sink.columns().get(column.index).type(), rows.getColumn(column.index)))
            .toArray());
  }

  private List<TargetColumn> resolveColumns() throws SQLException {
    List<List<String>> attributes =
        session.execute(
            """
            SELECT attname, format_type(atttypid, -1), typcategory FROM pg_attribute JOIN pg_type t ON t.oid = atttypid
            WHERE attrelid = CAST(? AS regclass) AND attnum > 0 AND NOT attisdropped
            """,
            qualifiedName);
    List<String> names = Lists.transform(attributes, List::getFirst);
    List<TargetColumn> columns = new ArrayList<>();
    for (Field column : sink.columns()) {
      List<String> attribute =
          attributes.get(
              TableColumns.findName(names, column.name())
                  .orElseThrow(
                      () ->
                          new KeelsonException(
                              ErrorCode.SCHEMA_MISMATCH,
                              "%s has no column %s; it has %s"
                                  .formatted(sink.getTableIdentity(), column.name(), names))));
      // Text also fills enumerations (E), network addresses (I) and types such as UUID and JSONB
      // (U).
      boolean takesText =
          column.type().kind() == TypeKind.VARCHAR && "EIU".contains(attribute.get(2));
      columns.add(
          new TargetColumn(
              columns.size(),
              SqlSession.quoteIdentifier(attribute.getFirst()),
              takesText ? attribute.get(1) : PostgresTypes.getTypeName(column)));
    }
    return columns;
  }

  private static String createSelect(List<TargetColumn> columns) {
    return "SELECT %s FROM unnest(%s) AS staged (%s)"
        .formatted(
            columns.stream()
                .map(column -> "CAST(%s AS %s)".formatted(column.name, column.typeName))
                .collect(Collectors.joining(", ")),
            String.join(", ", Collections.nCopies(columns.size(), "CAST(? AS text[])")),
            joinNames(columns));
  }

  private static String createConflictClause(List<TargetColumn> columns, List<TargetColumn> keys) {
    String assignments =
        columns.stream()
            .filter(column -> !keys.contains(column))
            .map(column -> column.name + " = EXCLUDED." + column.name)
            .collect(Collectors.joining(", "));
    return " ON CONFLICT (%s) DO %s"
        .formatted(
            joinNames(keys), assignments.isEmpty() ? "NOTHING" : "UPDATE SET " + assignments);
  }

  private static String joinNames(List<TargetColumn> columns) {
    return columns.stream().map(TargetColumn::name).collect(Collectors.joining(", "));
  }
}
