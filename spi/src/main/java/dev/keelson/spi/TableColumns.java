package dev.keelson.spi;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.OptionalInt;

/** Looks up the columns of a table definition. */
public final class TableColumns {
  private TableColumns() {}

  /**
   * Returns the index of each of {@code names}, preferring an exact match to one that ignores case.
   */
  public static int[] findIndexes(TableDefinition table, List<String> names) {
    return names.stream().mapToInt(name -> findIndex(table, name)).toArray();
  }

  /**
   * Returns the name of the column with the event time, followed by those of the fields that lead
   * to it.
   */
  public static String formatWatermarkPath(TableDefinition table) {
    StringBuilder path = new StringBuilder(table.getWatermarkColumn());
    table.getWatermarkFieldsList().forEach(name -> path.append('.').append(name));
    return path.toString();
  }

  /** Returns the declared columns of a table whose format cannot infer them. */
  public static List<Field> getDeclaredColumns(TableDefinition table) {
    if (table.getColumnsCount() == 0) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Table %s needs a column list; only Parquet and Delta tables infer one"
              .formatted(table.getName()));
    }
    return TypeCodec.decodeFields(table.getColumnsList());
  }

  /**
   * Returns the index of {@code name}, preferring an exact match to one that ignores case.
   *
   * @throws KeelsonException if no name is exact and several spellings match
   */
  public static OptionalInt findName(List<String> names, String name) {
    if (names.contains(name)) {
      return OptionalInt.of(names.indexOf(name));
    }
    List<String> spellings = names.stream().filter(name::equalsIgnoreCase).distinct().toList();
    if (spellings.size() > 1) {
      throw createAmbiguityError(name, spellings);
    }
    return spellings.stream().mapToInt(names::indexOf).findFirst();
  }

  public static KeelsonException createAmbiguityError(String name, List<String> spellings) {
    return new KeelsonException(
        ErrorCode.MALFORMED_INPUT,
        "the names %s all match %s; declare it in the letter case of one of them"
            .formatted(spellings, name));
  }

  private static int findIndex(TableDefinition table, String name) {
    return findName(Lists.transform(table.getColumnsList(), FieldDescriptor::getName), name)
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INVALID_SQL,
                    "Table %s has no column %s".formatted(table.getName(), name)));
  }

  /** Returns the names of those of {@code columns} that match none of {@code storedNames}. */
  public static List<String> listMissingNames(List<Field> columns, List<String> storedNames) {
    return columns.stream()
        .map(Field::name)
        .filter(name -> findName(storedNames, name).isEmpty())
        .toList();
  }
}
