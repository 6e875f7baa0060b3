package dev.keelson.formats;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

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
    if (columns.equals(otherColumns)) {
      return columns;
    }
    List<Field> merged = new ArrayList<>(columns);
    List<String> names = Lists.transform(columns, Field::name);
    for (Field other : otherColumns) {
      int index =
          names.contains(other.name())
              ? names.indexOf(other.name())
              : IntStream.range(0, names.size())
                  .filter(candidate -> names.get(candidate).equalsIgnoreCase(other.name()))
                  .findFirst()
                  .orElse(-1);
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

  private static DataType mergeTypes(DataType type, DataType other) {
    if (type.kind() != other.kind()) {
      boolean isOtherWider =
          WIDENINGS.stream()
              .anyMatch(
                  kinds ->
                      kinds.contains(type.kind())
                          && kinds.indexOf(other.kind()) > kinds.indexOf(type.kind()));
      return isOtherWider ? other : type;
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
