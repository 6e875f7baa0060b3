package dev.keelson.formats.json;

import com.google.common.base.Splitter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.RecordFormat;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableOptions;
import java.util.List;
import java.util.Optional;

/** The JSON records of a file or a topic, each of which is a row or has one in an envelope. */
public final class JsonFormat implements RecordFormat {
  public static final String ROW_PATH = "json.row-path";

  private static final String TIMESTAMP_FORMAT = "json.timestamp-format.standard";

  /** What the records are stored in. */
  enum Container {
    /** A line can have several records. */
    FILE,
    /** A record can start with the byte 0 and the id of a registered schema. */
    TOPIC,
    OTHER
  }

  private final DeclaredFields declaredColumns;
  private final String rowPathKey;
  private final List<String> rowPath;
  private final Container container;

  private JsonFormat(
      DeclaredFields declaredColumns, String prefix, Optional<String> path, Container container) {
    this.declaredColumns = declaredColumns;
    rowPathKey = prefix + ROW_PATH;
    rowPath = path.map(Splitter.on('.')::splitToList).orElse(List.of());
    this.container = container;
  }

  /** Returns the format of single records without options. */
  public static JsonFormat createDefaultFormat(DeclaredFields columns) {
    return new JsonFormat(columns, "", Optional.empty(), Container.OTHER);
  }

  static JsonFormat parseFileOptions(TableOptions options, List<Field> columns) {
    return new JsonFormat(
        new DeclaredFields(columns, options), "", parseRowPath(options, ""), Container.FILE);
  }

  /** The keys of the options start with {@code prefix}, which is empty or ends with a dot. */
  public static JsonFormat parseTopicOptions(
      TableOptions options, String prefix, List<Field> columns) {
    return new JsonFormat(
        new DeclaredFields(columns, options),
        prefix,
        parseRowPath(options, prefix),
        Container.TOPIC);
  }

  /** Like {@link #parseTopicOptions}, for a {@code rowPath} that has been validated. */
  public static JsonFormat createTopicFormat(
      List<Field> columns, String prefix, Optional<String> rowPath) {
    return new JsonFormat(new DeclaredFields(columns), prefix, rowPath, Container.TOPIC);
  }

  private static Optional<String> parseRowPath(TableOptions options, String prefix) {
    // The decoder reads both of Flink's timestamp formats.
    options.getChoice(TIMESTAMP_FORMAT, "SQL", "ISO-8601");
    options.getChoice(prefix + TIMESTAMP_FORMAT, "SQL", "ISO-8601");
    String key = prefix + ROW_PATH;
    Optional<String> path = options.findString(key);
    if (options.hasVariable(key)
        || path.filter(text -> Splitter.on('.').splitToList(text).contains("")).isPresent()) {
      throw options.createValueError(
          key,
          "field names separated by dots, such as 'data' or 'detail.order', without a variable");
    }
    return path;
  }

  /** Refuses the options that the encoder does not obey. */
  public static void validateWrittenOptions(TableDefinition table) {
    table
        .getOptionsMap()
        .forEach(
            (key, value) -> {
              if (key.endsWith(TIMESTAMP_FORMAT) && !value.equals("SQL")) {
                throw new KeelsonException(
                    ErrorCode.INVALID_OPTION,
                    "Option '%s' of the written table %s is '%s'; expected SQL. For another format, write a VARCHAR from DATE_FORMAT"
                        .formatted(key, table.getName(), value));
              }
              if (key.endsWith(ROW_PATH)) {
                throw new KeelsonException(
                    ErrorCode.INVALID_OPTION,
                    "Option '%s' is only for reading, but table %s is written. To write an envelope, declare it as a ROW column"
                        .formatted(key, table.getName()));
              }
            });
  }

  @Override
  public JsonDecoder createDecoder(List<Field> columns) {
    return new JsonDecoder(this, columns);
  }

  DeclaredFields getDeclaredColumns() {
    return declaredColumns;
  }

  /** Returns the fields that lead from a record to its row. */
  List<String> getRowPath() {
    return rowPath;
  }

  String getRowPathKey() {
    return rowPathKey;
  }

  Container getContainer() {
    return container;
  }
}
