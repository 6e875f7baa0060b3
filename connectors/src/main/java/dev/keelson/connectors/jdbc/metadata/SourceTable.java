package dev.keelson.connectors.jdbc.metadata;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.spi.TableColumns;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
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

  /** Throws if a declared DECIMAL would round a value, or a declared DATE drop its time of day. */
  public void checkValues(SqlSession session, List<Field> selectedColumns) throws SQLException {
    Map<Field, String> conditions = new LinkedHashMap<>();
    selectedColumns.forEach(
        column -> findChangeCondition(column).ifPresent(text -> conditions.put(column, text)));
    if (conditions.isEmpty()) {
      return;
    }
    StringJoiner checks = new StringJoiner(", ");
    conditions.forEach(
        (column, condition) ->
            checks.add(
                "(%d, CAST(%s AS text), %s)"
                    .formatted(
                        selectedColumns.indexOf(column), formatReference(column), condition)));
    List<List<String>> rows =
        session.executeUnbounded(
            "SELECT c.number, left(c.value, 100) FROM %s t, LATERAL (VALUES %s) c (number, value, is_changed) WHERE c.is_changed LIMIT 1"
                .formatted(name.getQualifiedName(), checks));
    if (!rows.isEmpty()) {
      Field column = selectedColumns.get(Integer.parseInt(rows.getFirst().getFirst()));
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "Column %s of %s has the value '%s', which the declared type %s cannot hold; declare a wider type, and cast the value in the query"
              .formatted(column.name(), identity, rows.getFirst().getLast(), column.type()));
    }
  }

  /** Returns a condition for the values that the declared type changes, if there can be any. */
  private Optional<String> findChangeCondition(Field column) {
    DataType source = findColumn(column).type();
    DataType declared = column.type();
    String value = formatReference(column);
    if (declared.kind() == TypeKind.DATE
        && (source.kind() == TypeKind.TIMESTAMP || source.kind() == TypeKind.TIMESTAMP_TZ)) {
      return Optional.of("CAST(%1$s AS date) <> %1$s".formatted(value));
    }
    if (declared.kind() != TypeKind.DECIMAL) {
      return Optional.empty();
    }
    String condition = "CAST(%s AS text) COLLATE \"C\" ~ '[.][0-9]{%d,}[1-9]'";
    return switch (source.kind()) {
      // The text of a floating-point value may have an exponent, and that of a numeric has none.
      case REAL, DOUBLE ->
          Optional.of(
              condition.formatted(
                  "CAST(CAST(%s AS text) AS numeric)".formatted(value), declared.scale()));
      // A numeric without a precision is inferred as VARCHAR.
      case DECIMAL, VARCHAR ->
          source.kind() == TypeKind.DECIMAL && source.scale() <= declared.scale()
              ? Optional.empty()
              : Optional.of(condition.formatted(value, declared.scale()));
      default -> Optional.empty();
    };
  }

  private String formatReference(Field column) {
    return "t." + SqlSession.quoteIdentifier(findColumn(column).name());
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
