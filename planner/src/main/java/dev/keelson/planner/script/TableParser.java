package dev.keelson.planner.script;

import com.google.common.base.CharMatcher;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.ComputedColumn;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PartitionTransform;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Parses what follows the name in {@code CREATE TABLE}: columns, constraints and options. */
final class TableParser {
  private static final int MAX_TYPE_DEPTH = 32;
  private static final String IDENTITY = "identity";
  private static final int DEFAULT_DECIMAL_PRECISION = 10;
  private static final Map<String, Duration> INTERVAL_UNITS =
      Map.of(
          "SECOND", Duration.ofSeconds(1),
          "MINUTE", Duration.ofMinutes(1),
          "HOUR", Duration.ofHours(1),
          "DAY", Duration.ofDays(1));

  private final TokenCursor cursor;
  private final TableDefinition.Builder table = TableDefinition.newBuilder();
  private final List<Field> columns = new ArrayList<>();
  private List<Token> primaryKey = List.of();
  private Optional<Token> watermarkColumn = Optional.empty();
  private Optional<Token> decimalWithoutPrecision = Optional.empty();

  /** The length in the type of the column that is being parsed. */
  private OptionalInt declaredLength = OptionalInt.empty();

  TableParser(TokenCursor cursor) {
    this.cursor = cursor;
  }

  Statement.CreateTable parseTable(
      Token name, Statement.ConflictPolicy policy, boolean isTemporary) {
    if (cursor.accept("(")) {
      do {
        parseElement();
      } while (cursor.accept(","));
      cursor.expect(")");
    }
    cursor.readComment().ifPresent(table::setComment);
    if (cursor.accept("PARTITIONED", "BY")) {
      List<PartitionTransform> fields = cursor.readList("(", this::parsePartitionField, ")");
      fields.stream()
          .filter(field -> field.getTransform().equals(IDENTITY))
          .forEach(field -> table.addPartitionColumns(field.getColumn()));
      if (table.getPartitionColumnsCount() < fields.size()) {
        table.addAllPartitionTransforms(fields);
      }
    }
    watermarkColumn.ifPresent(column -> table.setWatermarkColumn(resolveColumn(column)));
    var _ = parseWithClause();
    table
        .setName(name.value())
        .addAllColumns(TypeCodec.encodeFields(columns))
        .addAllPrimaryKey(resolveColumns(primaryKey));
    if (table.getMetadataKeysCount() > 0) {
      validateMetadataColumns(name, table.build());
    }
    if (table.getComputedColumnsCount() + table.getWatermarkFieldsCount() > 0) {
      validateExpressions(name, table.build());
    }
    return new Statement.CreateTable(
        name, policy, isTemporary, table.build(), decimalWithoutPrecision);
  }

  /**
   * Parses a column, {@code day(column)} or {@code bucket(width, column)}, as Spark spells them.
   */
  private PartitionTransform parsePartitionField() {
    Token column = cursor.readIdentifier();
    String transform = IDENTITY;
    if (cursor.accept("(")) {
      String name = column.value().toLowerCase(Locale.ROOT);
      if (name.matches("(year|month|day|hour)s?")) {
        transform = CharMatcher.is('s').trimTrailingFrom(name);
      } else if (name.matches("bucket|truncate")) {
        transform = "%s[%d]".formatted(name, cursor.readInteger());
        cursor.expect(",");
      } else {
        throw column.createError(
            ErrorCode.UNSUPPORTED,
            "The partition transform is %s; expected year, month, day, hour, bucket or truncate"
                .formatted(column.value()));
      }
      column = cursor.readIdentifier();
      cursor.expect(")");
    }
    return PartitionTransform.newBuilder()
        .setColumn(resolveColumns(List.of(column)).getFirst())
        .setTransform(transform)
        .build();
  }

  private static void validateMetadataColumns(Token name, TableDefinition table) {
    if (!Connectors.hasConnector(table)
        || !name.reportErrors(
            () -> Connectors.hasCapability(table, TableCapability.HAS_METADATA_COLUMNS))) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "The connector of table %s has no METADATA columns".formatted(name.value()));
    }
    if (table.getPartitionColumnsList().stream().anyMatch(table::containsMetadataKeys)) {
      throw name.createError(ErrorCode.INVALID_SQL, "PARTITIONED BY cannot name a METADATA column");
    }
  }

  private void validateExpressions(Token name, TableDefinition declared) {
    if (columns.isEmpty()
        || cursor.isAt("AS")
        || !Connectors.hasConnector(declared)
        || Connectors.hasCapability(declared, TableCapability.HAS_HISTORY)) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "Table %s cannot have a computed column or a WATERMARK on a field, because it is a Delta table, has no other columns or is created from a query; use a view"
              .formatted(name.value()));
    }
  }

  /** Parses the column of {@code ALTER TABLE ... ADD COLUMN}. */
  TableCommand.AddColumn.Builder parseAddedColumn() {
    Token name = cursor.readIdentifier();
    TableCommand.AddColumn.Builder column =
        TableCommand.AddColumn.newBuilder()
            .setColumn(
                TypeCodec.encodeFields(List.of(new Field(name.value(), parseType(0)))).getFirst());
    declaredLength.ifPresent(column::setMaxLength);
    if (parseNotNull()) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "The added column %s cannot be NOT NULL, because the stored rows have NULL in it"
              .formatted(name.value()));
    }
    cursor.readComment().ifPresent(column::setComment);
    return column;
  }

  /** Returns the options of an optional WITH clause. */
  Map<String, String> parseWithClause() {
    if (cursor.accept("WITH")) {
      cursor.expect("(");
      cursor.parseConfidentially(this::parseOptions);
    }
    return Map.copyOf(table.getOptionsMap());
  }

  private void parseOptions() {
    do {
      parseOption();
    } while (cursor.accept(","));
    cursor.expect(")");
  }

  /** Parses a table property of Trino's Delta connector. */
  private void parseProperty() {
    if (cursor.accept("partitioned_by", "=", "ARRAY")) {
      table.addAllPartitionColumns(resolveColumns(cursor.readList("[", cursor::readString, "]")));
    } else {
      throw cursor.createSyntaxError(
          "partitioned_by = ARRAY['column'], or an option in single quotes");
    }
  }

  private void parseOption() {
    if (cursor.hasTrinoDialect() && cursor.peekToken().kind() != Token.Kind.STRING) {
      parseProperty();
      return;
    }
    Token key = cursor.readString();
    cursor.expect("=");
    if (table.containsOptions(key.value())) {
      throw key.createError(
          ErrorCode.INVALID_OPTION, "Option '%s' is set twice".formatted(key.value()));
    }
    table.putOptions(key.value(), cursor.readString().value());
  }

  private void parseElement() {
    if (cursor.accept("CONSTRAINT")) {
      cursor.readIdentifier();
      cursor.expect("PRIMARY", "KEY");
      setPrimaryKey(readColumnNames());
    } else if (cursor.accept("PRIMARY", "KEY")) {
      setPrimaryKey(readColumnNames());
    } else if (cursor.accept("WATERMARK", "FOR")) {
      parseWatermark();
    } else {
      Token name = cursor.readIdentifier();
      if (findColumn(name).isPresent()) {
        throw name.createError(
            ErrorCode.INVALID_SQL, "Column %s is declared twice".formatted(name.value()));
      }
      if (cursor.accept("AS")) {
        parseComputedColumn(name);
        return;
      }
      columns.add(new Field(name.value(), parseType(0)));
      declaredLength.ifPresent(length -> table.putMaxLengths(name.value(), length));
      declaredLength = OptionalInt.empty();
      if (parseNotNull()) {
        table.addNotNullColumns(name.value());
      }
      if (cursor.accept("METADATA")) {
        table.putMetadataKeys(
            name.value(), cursor.accept("FROM") ? cursor.readString().value() : name.value());
        cursor.accept("VIRTUAL");
      }
      if (cursor.accept("PRIMARY", "KEY")) {
        setPrimaryKey(List.of(name));
      }
      cursor.readComment().ifPresent(comment -> table.putColumnComments(name.value(), comment));
    }
  }

  private void parseComputedColumn(Token name) {
    ExpressionText value =
        cursor.readExpression(_ -> cursor.isAt(",") || cursor.isAt(")") || cursor.isAtComment());
    table.addComputedColumns(
        ComputedColumn.newBuilder()
            .setColumn(FieldDescriptor.newBuilder().setName(name.value()))
            .setSql(new QueryText(value.tokens()).getSql())
            .setColumnIndex(columns.size() + table.getComputedColumnsCount()));
    cursor.readComment().ifPresent(comment -> table.putColumnComments(name.value(), comment));
  }

  private void setPrimaryKey(List<Token> columnNames) {
    if (!primaryKey.isEmpty()) {
      throw columnNames
          .getFirst()
          .createError(ErrorCode.INVALID_SQL, "The table already has a primary key");
    }
    primaryKey = columnNames;
    cursor.accept("NOT", "ENFORCED");
  }

  private void parseWatermark() {
    Token column = cursor.peekToken();
    List<String> path = cursor.readNameParts();
    table.addAllWatermarkFields(path.subList(1, path.size()));
    cursor.expect("AS");
    Token operand = cursor.peekToken();
    if (watermarkColumn.isPresent()
        || !cursor.readNameParts().toString().equalsIgnoreCase(path.toString())) {
      throw operand.createError(
          ErrorCode.UNSUPPORTED,
          "Expected one watermark, of the form WATERMARK FOR c AS c - INTERVAL 'n' unit. For an expression, declare c as a computed column");
    }
    watermarkColumn = Optional.of(column);
    long delayMicros = cursor.accept("-") ? parseIntervalMicros() : 0;
    table.setWatermarkDelayMicros(delayMicros);
  }

  private long parseIntervalMicros() {
    cursor.expect("INTERVAL");
    Token count = cursor.readString();
    if (!count.value().matches("\\d{1,6}(\\.\\d{1,6})?")) {
      throw count.createError(
          ErrorCode.SYNTAX_ERROR,
          "The interval is '%s'; expected a number from 0 to 999999".formatted(count.value()));
    }
    for (Map.Entry<String, Duration> unit : INTERVAL_UNITS.entrySet()) {
      if (cursor.accept(unit.getKey()) || cursor.accept(unit.getKey() + "S")) {
        return Math.round(Double.parseDouble(count.value()) * unit.getValue().toNanos() / 1000);
      }
    }
    throw cursor.createSyntaxError("SECOND, MINUTE, HOUR or DAY");
  }

  private DataType parseType(int depth) {
    Token name = cursor.readIdentifier();
    if (depth > MAX_TYPE_DEPTH) {
      throw name.createError(
          ErrorCode.LIMIT_EXCEEDED, "Types are nested more than %d deep".formatted(MAX_TYPE_DEPTH));
    }
    DataType type =
        switch (name.value().toUpperCase(Locale.ROOT)) {
          case "BOOLEAN" -> DataType.BOOLEAN;
          case "TINYINT" -> DataType.TINYINT;
          case "SMALLINT" -> DataType.SMALLINT;
          case "INT", "INTEGER" -> DataType.INTEGER;
          case "BIGINT" -> DataType.BIGINT;
          case "REAL", "FLOAT" -> DataType.REAL;
          case "DOUBLE" -> {
            cursor.accept("PRECISION");
            yield DataType.DOUBLE;
          }
          case "DECIMAL", "DEC", "NUMERIC" -> parseDecimal(name);
          case "STRING", "TEXT", "VARCHAR", "CHAR" -> parseLength(DataType.VARCHAR, name, depth);
          case "BYTES", "VARBINARY", "BINARY" -> parseLength(DataType.VARBINARY, name, depth);
          case "DATE" -> DataType.DATE;
          case "TIME" -> skipPrecision(DataType.TIME);
          case "TIMESTAMP" -> parseTimeZone(skipPrecision(DataType.TIMESTAMP));
          case "TIMESTAMP_LTZ", "TIMESTAMPTZ" -> skipPrecision(DataType.TIMESTAMP_TZ);
          case "ARRAY" -> parseCollection(TypeKind.ARRAY, List.of("element"), depth);
          case "MAP" -> parseCollection(TypeKind.MAP, List.of("key", "value"), depth);
          case "ROW" -> parseRow(depth);
          default ->
              Optional.ofNullable(
                      TypeAliases.TYPES_BY_NAME.get(name.value().toUpperCase(Locale.ROOT)))
                  .orElseThrow(
                      () ->
                          name.createError(
                              ErrorCode.UNSUPPORTED,
                              "Type %s is not supported".formatted(name.value())));
        };
    if (depth > 0) {
      parseNotNull();
    }
    return type;
  }

  private boolean parseNotNull() {
    return !cursor.accept("NULL") && cursor.accept("NOT", "NULL");
  }

  private DataType parseDecimal(Token name) {
    if (!cursor.isAt("(")) {
      decimalWithoutPrecision = Optional.of(name);
      return DataType.ofDecimal(
          cursor.hasTrinoDialect() ? DataType.MAX_DECIMAL_PRECISION : DEFAULT_DECIMAL_PRECISION, 0);
    }
    List<Integer> parameters = cursor.readList("(", cursor::readInteger, ")");
    if (parameters.size() > 2) {
      throw name.createError(ErrorCode.SYNTAX_ERROR, "Expected DECIMAL(precision, scale)");
    }
    return name.reportErrors(
        () ->
            DataType.ofDecimal(
                parameters.getFirst(), parameters.size() == 2 ? parameters.getLast() : 0));
  }

  private DataType parseLength(DataType type, Token name, int depth) {
    if (cursor.accept("(")) {
      if (depth > 0) {
        throw name.createError(
            ErrorCode.UNSUPPORTED,
            "A length is not supported inside an ARRAY, MAP or ROW; use " + type);
      }
      declaredLength = OptionalInt.of(cursor.readInteger());
      cursor.expect(")");
    }
    return type;
  }

  private DataType skipPrecision(DataType type) {
    if (cursor.accept("(")) {
      cursor.readInteger();
      cursor.expect(")");
    }
    return type;
  }

  private DataType parseTimeZone(DataType type) {
    cursor.accept("WITHOUT", "TIME", "ZONE");
    return cursor.accept("WITH", "LOCAL", "TIME", "ZONE") || cursor.accept("WITH", "TIME", "ZONE")
        ? DataType.TIMESTAMP_TZ
        : type;
  }

  private DataType parseCollection(TypeKind kind, List<String> fieldNames, int depth) {
    List<Field> fields = new ArrayList<>();
    boolean hasParentheses = cursor.isAt("(");
    for (String fieldName : fieldNames) {
      cursor.expect(!fields.isEmpty() ? "," : hasParentheses ? "(" : "<");
      fields.add(new Field(fieldName, parseType(depth + 1)));
    }
    cursor.expect(hasParentheses ? ")" : ">");
    return new DataType(kind, 0, 0, fields);
  }

  private DataType parseRow(int depth) {
    boolean hasParentheses = cursor.isAt("(");
    List<Field> fields =
        cursor.readList(
            hasParentheses ? "(" : "<",
            () -> new Field(cursor.readIdentifier().value(), parseType(depth + 1)),
            hasParentheses ? ")" : ">");
    return new DataType(TypeKind.ROW, 0, 0, fields);
  }

  private List<Token> readColumnNames() {
    return cursor.readList("(", cursor::readIdentifier, ")");
  }

  private List<String> resolveColumns(List<Token> names) {
    for (Token name : names) {
      if (listComputedNames().anyMatch(name.value()::equalsIgnoreCase)) {
        throw name.createError(
            ErrorCode.INVALID_SQL,
            "PRIMARY KEY and PARTITIONED BY cannot name the computed column " + name.value());
      }
    }
    return names.stream().map(this::resolveColumn).toList();
  }

  private Stream<String> listComputedNames() {
    return table.getComputedColumnsList().stream().map(column -> column.getColumn().getName());
  }

  /** Returns the declared spelling of a column name, if the table declares columns. */
  private String resolveColumn(Token name) {
    if (columns.isEmpty()) {
      return name.value();
    }
    return findColumn(name)
        .orElseThrow(
            () ->
                name.createError(
                    ErrorCode.INVALID_SQL, "The table has no column %s".formatted(name.value())));
  }

  private Optional<String> findColumn(Token name) {
    return Stream.concat(columns.stream().map(Field::name), listComputedNames())
        .filter(name.value()::equalsIgnoreCase)
        .findFirst();
  }
}
