package dev.keelson.connectors.jdbc.publish;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.jdbc.metadata.PostgresSinkDefinition;
import dev.keelson.connectors.jdbc.metadata.PostgresTypes;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.SqlStatement;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.TableColumns;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How one column of the sink is stored in a column of the table. PostgreSQL's assignment casts
 * round and truncate silently, so each conversion is exact, checked for every value, or refused.
 *
 * @param index the index of {@code field} among the sink's columns
 * @param name the quoted name in the table
 * @param valueType the type to which the text of a value is cast before it is assigned
 * @param storedType the type of the table's column, or the base type of its domain
 * @param needsValueCheck whether {@code storedType} changes some values of {@code valueType}
 */
record TargetColumn(
    int index,
    Field field,
    String name,
    String valueType,
    String storedType,
    boolean needsValueCheck) {
  private static final Set<String> INTEGER_TYPES = Set.of("smallint", "integer", "bigint");

  /** Enumerations (E), network addresses (I), and types such as UUID and JSONB (U). */
  private static final Set<String> CATEGORIES_PARSED_FROM_TEXT = Set.of("E", "I", "U");

  static List<TargetColumn> resolveColumns(
      SqlSession session, PostgresSinkDefinition sink, String qualifiedName) throws SQLException {
    List<List<String>> attributes = readAttributes(session, qualifiedName);
    List<String> names = Lists.transform(attributes, List::getFirst);
    List<TargetColumn> columns = new ArrayList<>();
    for (Field field : sink.columns()) {
      List<String> attribute =
          attributes.get(
              TableColumns.findName(names, field.name())
                  .orElseThrow(
                      () ->
                          new KeelsonException(
                              ErrorCode.SCHEMA_MISMATCH,
                              "%s has no column %s; it has %s"
                                  .formatted(sink.getTableIdentity(), field.name(), names))));
      columns.add(
          createColumn(sink, columns.size(), attribute.get(0), attribute.get(1), attribute.get(2)));
    }
    return columns;
  }

  /** Returns all columns of the table with their inferred types. They can only be read. */
  static List<TargetColumn> listStoredColumns(SqlSession session, String qualifiedName)
      throws SQLException {
    return Lists.transform(
        readAttributes(session, qualifiedName),
        attribute ->
            new TargetColumn(
                -1,
                new Field(attribute.get(0), PostgresTypes.inferType(attribute.get(1))),
                SqlSession.quoteIdentifier(attribute.get(0)),
                attribute.get(1),
                attribute.get(1),
                false));
  }

  /** Returns the name, the base type and the type category of each column. */
  private static List<List<String>> readAttributes(SqlSession session, String qualifiedName)
      throws SQLException {
    return session.execute(
        """
        WITH RECURSIVE attributes (name, type_id, modifier) AS (
          SELECT attname, atttypid, atttypmod FROM pg_attribute
          WHERE attrelid = CAST(? AS regclass) AND attnum > 0 AND NOT attisdropped
          UNION ALL
          SELECT name, typbasetype, typtypmod FROM attributes JOIN pg_type t ON t.oid = type_id WHERE typtype = 'd')
        SELECT name, format_type(type_id, modifier), typcategory
        FROM attributes JOIN pg_type t ON t.oid = type_id WHERE typtype <> 'd'
        """,
        qualifiedName);
  }

  private static TargetColumn createColumn(
      PostgresSinkDefinition sink, int index, String name, String storedType, String category) {
    Field field = sink.columns().get(index);
    DataType type = field.type();
    if (isNarrowing(type, storedType)) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "Column %s of %s has type %s, which cannot hold the values of %s; cast the value in the query, or alter the column"
              .formatted(name, sink.getTableIdentity(), storedType, type));
    }
    String quotedName = SqlSession.quoteIdentifier(name);
    if (type.kind() == TypeKind.VARCHAR && CATEGORIES_PARSED_FROM_TEXT.contains(category)) {
      // Two spellings of one UUID are two keys in the job, and would overwrite each other's row.
      boolean isUpsertKey = sink.mode() == Mode.UPSERT && sink.keyIndexes().contains(index);
      return new TargetColumn(index, field, quotedName, storedType, storedType, isUpsertKey);
    }
    // A cast from a floating-point type to NUMERIC would keep only 15 digits.
    boolean isSentAsNumeric =
        type.kind() == TypeKind.DECIMAL
            || (type.isFloatingPoint() && storedType.startsWith("numeric"))
            || (IntegerTypes.getBitWidth(type) > 0 && storedType.equals("money"));
    return new TargetColumn(
        index,
        field,
        quotedName,
        isSentAsNumeric ? "NUMERIC" : PostgresTypes.getTypeName(field),
        storedType,
        !isExact(type, storedType));
  }

  /** Returns whether {@code storedType} lacks a part that ordinary values of {@code type} have. */
  private static boolean isNarrowing(DataType type, String storedType) {
    return switch (type.kind()) {
      case DECIMAL -> type.scale() > 0 && INTEGER_TYPES.contains(storedType);
      case REAL -> INTEGER_TYPES.contains(storedType);
      case DOUBLE -> INTEGER_TYPES.contains(storedType) || storedType.equals("real");
      case TIMESTAMP, TIMESTAMP_TZ -> storedType.matches("date|time\\b.*");
      default -> false;
    };
  }

  /** Returns whether PostgreSQL either stores a value unchanged or raises an error. */
  private static boolean isExact(DataType type, String storedType) {
    if (storedType.equals("text")
        || storedType.equals("character varying")
        || storedType.equals("numeric")) {
      return true;
    }
    DataType stored = PostgresTypes.inferType(storedType);
    return switch (type.kind()) {
      case TINYINT, SMALLINT, INTEGER, BIGINT, DECIMAL ->
          INTEGER_TYPES.contains(storedType)
              || (stored.kind() == TypeKind.DECIMAL && stored.scale() >= type.scale());
      case REAL, DOUBLE -> stored.isFloatingPoint();
      case VARCHAR -> false;
      case INTERVAL_DAY, INTERVAL_MONTH -> storedType.equals("interval");
      default -> stored.equals(type) && !storedType.matches(".*\\([0-5]\\).*");
    };
  }

  /** Returns an expression that converts the value of this name to {@code storedType}. */
  String createStoredValue() {
    return "CAST(%s AS %s)".formatted(name, storedType);
  }

  /** The driver sends an array of numbers in binary, which spares the server from parsing text. */
  private boolean isSentAsNumber() {
    return IntegerTypes.getBitWidth(field.type()) > 0 || field.type().kind() == TypeKind.DATE;
  }

  /** Returns the SQL of the parameter that {@link #createArray} supplies. */
  String createArrayParameter() {
    return isSentAsNumber() ? "CAST(? AS bigint[])" : "CAST(? AS text[])";
  }

  /**
   * Returns an expression that converts an element of that array, of this name, to {@code
   * valueType}.
   */
  String createElementValue() {
    return field.type().kind() == TypeKind.DATE
        ? "DATE '1970-01-01' + CAST(%s AS integer)".formatted(name)
        : "CAST(%s AS %s)".formatted(name, valueType);
  }

  Object createArray(RowBatch rows) {
    if (!isSentAsNumber()) {
      return formatValues(rows);
    }
    LongColumn column = rows.getLongColumn(index);
    @Nullable Long[] values = new Long[rows.getRowCount()];
    for (int rowIndex = 0; rowIndex < values.length; rowIndex++) {
      values[rowIndex] = column.isNull(rowIndex) ? null : column.getLong(rowIndex);
    }
    return values;
  }

  private @Nullable String[] formatValues(RowBatch rows) {
    return PostgresTypes.formatValues(field.type(), rows.getColumn(index));
  }

  /**
   * Passes {@code action} a value in {@code rows} that differs after a round trip through {@code
   * storedType}, if there is one.
   */
  void checkValues(SqlSession session, RowBatch rows, Consumer<String> action) throws SQLException {
    if (!needsValueCheck) {
      return;
    }
    SqlStatement query =
        session.submit(
            "SELECT left(value, 100) FROM unnest(CAST(? AS text[])) value WHERE %s LIMIT 1"
                .formatted(createChangeCondition()),
            (Object) formatValues(rows));
    session.runAfterResults(() -> query.getRows().forEach(row -> action.accept(row.getFirst())));
  }

  private String createChangeCondition() {
    if (storedType.equals("inet")) {
      // The cast of a host address to text appends a netmask that its output lacks.
      return "abbrev(CAST(value AS inet)) <> value";
    }
    if (storedType.equals("oid")) {
      // A negative integer wraps around, and back again.
      return "CAST(value AS numeric) < 0";
    }
    String condition =
        "CAST(CAST(CAST(value AS %1$s) AS %2$s) AS %1$s) <> CAST(value AS %1$s)"
            .formatted(field.type().kind() == TypeKind.VARCHAR ? "text" : valueType, storedType);
    // JSONB keeps the trailing zeros of a fraction, but ignores them in comparisons.
    return storedType.equals("jsonb")
        ? condition
            + " OR regexp_replace(value, $$\"(\\\\.|[^\"\\\\])*\"$$, '', 'g') ~ '[.][0-9]*0(?![0-9])'"
        : condition;
  }
}
