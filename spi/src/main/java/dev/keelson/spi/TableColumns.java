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
import java.util.stream.IntStream;

/** Looks up the columns of a table definition. */
public final class TableColumns {
  private TableColumns() {}

  /**
   * Returns the index of each of {@code names}, preferring an exact match to one that ignores case.
   */
  public static int[] findIndexes(TableDefinition table, List<String> names) {
    return names.stream().mapToInt(name -> findIndex(table, name)).toArray();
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

  /** Returns the index of {@code name}, preferring an exact match to one that ignores case. */
  public static OptionalInt findName(List<String> names, String name) {
    int index = names.indexOf(name);
    return index >= 0
        ? OptionalInt.of(index)
        : IntStream.range(0, names.size())
            .filter(other -> names.get(other).equalsIgnoreCase(name))
            .findFirst();
  }

  private static int findIndex(TableDefinition table, String name) {
    return findName(Lists.transform(table.getColumnsList(), FieldDescriptor::getName), name)
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.INVALID_SQL,
                    "Table %s has no column %s".formatted(table.getName(), name)));
  }
}
