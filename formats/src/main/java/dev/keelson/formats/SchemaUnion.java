package dev.keelson.formats;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Combines the columns of files whose schema has changed over time. */
public final class SchemaUnion {
  private static final int MAX_DECIMAL_PRECISION = 38;

  /** In each list, a file may store an earlier kind for a column that has a later one. */
  private static final List<List<TypeKind>> WIDENINGS =
      List.of(
          List.of(
              TypeKind.TINYINT,
              TypeKind.SMALLINT,
              TypeKind.INTEGER,
              TypeKind.BIGINT,
              TypeKind.DOUBLE),
          List.of(TypeKind.REAL, TypeKind.DOUBLE),
          List.of(TypeKind.DATE, TypeKind.TIMESTAMP));

  private SchemaUnion() {}

  /**
   * Returns {@code columns}, widened for and followed by those of {@code otherColumns}. A column
   * whose types have no common one keeps its type, so that only a query that reads it fails.
   */
  public static List<Field> mergeColumns(List<Field> columns, List<Field> otherColumns) {
    if (columns.isEmpty() || columns.equals(otherColumns)) {
      return otherColumns;
    }
    List<Field> merged = new ArrayList<>(columns);
    List<String> names = Lists.transform(columns, Field::name);
    List<String> otherNames = Lists.transform(otherColumns, Field::name);
    for (Field other : otherColumns) {
      int index =
          names.contains(other.name()) || hasOtherSpelling(otherNames, other.name())
              ? names.indexOf(other.name())
              : Iterables.indexOf(names, other.name()::equalsIgnoreCase);
      if (index < 0) {
        merged.add(other);
      } else {
        merged.set(
            index,
            new Field(names.get(index), mergeTypes(columns.get(index).type(), other.type())));
      }
    }
    return merged;
  }

  /** Returns whether one of {@code names} differs from {@code name} only in letter case. */
  public static boolean hasOtherSpelling(List<String> names, String name) {
    return names.stream().anyMatch(other -> other.equalsIgnoreCase(name) && !other.equals(name));
  }

  /**
   * Returns {@code type}, or for an integer beside a DECIMAL or a REAL, a type that merges with it.
   */
  private static DataType widenInteger(DataType type, DataType other) {
    int bitWidth = IntegerTypes.getBitWidth(type);
    if (bitWidth > 0 && other.kind() == TypeKind.DECIMAL) {
      return DataType.ofDecimal(
          Long.toString(Long.MAX_VALUE >> (Long.SIZE - bitWidth)).length(), 0);
    }
    return bitWidth > 0 && other.kind() == TypeKind.REAL ? DataType.DOUBLE : type;
  }

  private static DataType mergeTypes(DataType first, DataType second) {
    DataType type = widenInteger(first, second);
    DataType other = widenInteger(second, first);
    if (type.kind() != other.kind()) {
      boolean isOtherWider =
          WIDENINGS.stream()
              .anyMatch(
                  kinds ->
                      kinds.contains(type.kind())
                          && kinds.indexOf(other.kind()) > kinds.indexOf(type.kind()));
      // The count of an interval must not be mixed with integers of an unknown unit.
      return isOtherWider || IntegerTypes.isInterval(other) ? other : type;
    }
    if (type.kind() == TypeKind.DECIMAL) {
      int scale = Math.max(type.scale(), other.scale());
      int integerDigitCount =
          Math.max(type.precision() - type.scale(), other.precision() - other.scale());
      return DataType.ofDecimal(Math.min(MAX_DECIMAL_PRECISION, integerDigitCount + scale), scale);
    }
    return type.fields().isEmpty()
        ? type
        : new DataType(type.kind(), 0, 0, mergeColumns(type.fields(), other.fields()));
  }
}
