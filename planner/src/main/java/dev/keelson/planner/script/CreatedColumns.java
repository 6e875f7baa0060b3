package dev.keelson.planner.script;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.TableCapability;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The job log messages that state the column list of a new table whose files do not store it. The
 * shell declares the table with that list.
 */
public final class CreatedColumns {
  private CreatedColumns() {}

  /**
   * Returns whether {@code table} has text files or partition directories. A read without a column
   * list would infer other types, and put the partition columns last.
   */
  public static boolean requiresColumnList(TableDefinition table) {
    return !Connectors.hasCapability(table, TableCapability.STORES_SCHEMA);
  }

  public static List<String> formatMessages(JobPlan plan) {
    return plan.getSinksList().stream()
        .filter(sink -> SinkModes.definesSchema(sink.getMode()))
        .map(SinkDefinition::getTable)
        .filter(CreatedColumns::requiresColumnList)
        .map(
            table ->
                formatPrefix(table.getName())
                    + formatFields(TypeCodec.decodeFields(table.getColumnsList())))
        .toList();
  }

  /** Returns the column list of {@code tableName} in {@code messages}, with its parentheses. */
  public static Optional<String> findColumnList(String tableName, List<String> messages) {
    String prefix = formatPrefix(tableName);
    return messages.stream()
        .filter(message -> message.startsWith(prefix))
        .map(message -> message.substring(prefix.length()))
        .findFirst();
  }

  private static String formatPrefix(String tableName) {
    return "Table %s has the columns ".formatted(tableName);
  }

  private static String formatFields(List<Field> fields) {
    return fields.stream()
        .map(
            field ->
                "\"%s\" %s".formatted(field.name().replace("\"", "\"\""), formatType(field.type())))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private static String formatType(DataType type) {
    return switch (type.kind()) {
      case TIMESTAMP_TZ -> "TIMESTAMP WITH TIME ZONE";
      case ROW -> "ROW" + formatFields(type.fields());
      case ARRAY, MAP ->
          type.fields().stream()
              .map(field -> formatType(field.type()))
              .collect(Collectors.joining(", ", type.kind() + "<", ">"));
      default -> type.toString();
    };
  }
}
