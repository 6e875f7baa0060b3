package dev.keelson.connectors.jdbc.metadata;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.TableColumns;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What the catalog tells about a table or view that is read.
 *
 * @param columns with the types that hold their values
 */
public record SourceTable(String identity, TableName name, List<Field> columns) {
  private static final Pattern PLAN_ESTIMATE = Pattern.compile("rows=(\\d+) width=(\\d+)\\)$");

  /** PostgreSQL's estimate of the size of a query's result. */
  public record SizeEstimate(long rowCount, long byteCount) {}

  public static SourceTable readCatalog(
      SqlSession session, PostgresDatabase database, String tableName) throws SQLException {
    List<Field> columns =
        session
            .execute(
                """
                SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
                WHERE attrelid = CAST(? AS regclass) AND attnum > 0 AND NOT attisdropped ORDER BY attnum
                """,
                tableName)
            .stream()
            .map(row -> new Field(row.getFirst(), PostgresTypes.inferType(row.getLast())))
            .toList();
    return new SourceTable(
        database.describeTable(tableName), TableName.resolveName(session, tableName), columns);
  }

  /**
   * Plans a read of {@code selectedColumns} without running it, which also checks the privileges.
   */
  public SizeEstimate estimateSize(SqlSession session, List<Field> selectedColumns)
      throws SQLException {
    String selectList =
        selectedColumns.stream()
            .map(column -> SqlSession.quoteIdentifier(findColumn(column).name()))
            .collect(Collectors.joining(", "));
    MatchResult estimate =
        PLAN_ESTIMATE
            .matcher(
                session.queryText(
                    "EXPLAIN SELECT %s FROM %s".formatted(selectList, name.getQualifiedName())))
            .results()
            .findFirst()
            .orElseThrow();
    double rowCount = Double.parseDouble(estimate.group(1));
    long rowBytes =
        Math.max(
            Long.parseLong(estimate.group(2)),
            (long) Long.BYTES * Math.max(1, selectedColumns.size()));
    return new SizeEstimate((long) rowCount, (long) (rowCount * rowBytes));
  }

  /** Returns a query for {@code selectedColumns} as text that the CSV format parses. */
  public String createTextQuery(List<Field> selectedColumns) {
    // A CSV record needs a field, even if the job only counts rows.
    String selectList =
        selectedColumns.isEmpty()
            ? "1 AS one"
            : selectedColumns.stream()
                .map(this::formatSelectItem)
                .collect(Collectors.joining(", "));
    return "SELECT %s FROM %s".formatted(selectList, name.getQualifiedName());
  }

  private String formatSelectItem(Field column) {
    Field source = findColumn(column);
    String quotedName = SqlSession.quoteIdentifier(source.name());
    String value =
        switch (source.type().kind()) {
          case VARBINARY -> "replace(encode(%s, 'base64'), chr(10), '')".formatted(quotedName);
          case TIMESTAMP_TZ -> "CAST(%s AS timestamp)".formatted(quotedName);
          // The cast spells out a boolean, and removes the padding of a CHAR.
          default -> "CAST(%s AS text)".formatted(quotedName);
        };
    return value + " AS " + SqlSession.quoteIdentifier(column.name());
  }

  private Field findColumn(Field declaredColumn) {
    List<String> names = Lists.transform(columns, Field::name);
    return columns.get(
        TableColumns.findName(names, declaredColumn.name())
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.SCHEMA_MISMATCH,
                        "%s has no column %s; it has %s"
                            .formatted(identity, declaredColumn.name(), names))));
  }
}
