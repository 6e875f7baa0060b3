package dev.keelson.connectors.table.metadata;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.RowKeys;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The fields that another writer has added to the ROW types of a job's columns. */
public final class AddedFields {
  private AddedFields() {}

  /** Returns whether {@code wider} equals {@code field}, except for further fields of ROW types. */
  static boolean containsField(Field wider, Field field) {
    return wider.name().equals(field.name())
        && (field.type().fields().isEmpty()
            ? wider.type().equals(field.type())
            : wider.type().kind() == field.type().kind()
                && containsFields(wider.type().fields(), field.type().fields()));
  }

  private static boolean containsFields(List<Field> widerFields, List<Field> fields) {
    List<String> names = Lists.transform(fields, Field::name);
    List<Field> sharedFields =
        widerFields.stream().filter(wider -> names.contains(wider.name())).toList();
    return sharedFields.size() == fields.size()
        && IntStream.range(0, fields.size())
            .allMatch(index -> containsField(sharedFields.get(index), fields.get(index)));
  }

  /** Returns {@code storedValues} of {@code tableType} as {@code type}. */
  public static Column removeFields(Column storedValues, DataType tableType, DataType type) {
    List<@Nullable Object> result = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < storedValues.getRowCount(); rowIndex++) {
      result.add(
          convertValue(ColumnValues.getObject(tableType, storedValues, rowIndex), tableType, type));
    }
    return ColumnValues.createColumn(type, result);
  }

  /**
   * Returns the job's {@code values} of {@code type} as {@code tableType}, with the added fields of
   * {@code storedValues}. An entry of a MAP takes them from the stored entry with its key, and an
   * element of an ARRAY from an equal stored element.
   *
   * @param errorFactory gets the index of a row in which a stored element with values in the added
   *     fields may have been either changed or removed
   */
  public static Column keepFields(
      Column values,
      DataType type,
      Column storedValues,
      DataType tableType,
      IntFunction<KeelsonException> errorFactory) {
    List<@Nullable Object> result = new ArrayList<>();
    try {
      for (int rowIndex = 0; rowIndex < values.getRowCount(); rowIndex++) {
        result.add(
            mergeValue(
                ColumnValues.getObject(type, values, rowIndex),
                type,
                ColumnValues.getObject(tableType, storedValues, rowIndex),
                tableType));
      }
    } catch (AmbiguousElementException e) {
      throw errorFactory.apply(result.size());
    }
    return ColumnValues.createColumn(tableType, result);
  }

  private static @Nullable Object mergeValue(
      @Nullable Object value, DataType type, @Nullable Object storedValue, DataType tableType)
      throws AmbiguousElementException {
    if (value == null || storedValue == null || type.fields().isEmpty() || type.equals(tableType)) {
      return convertValue(value, type, tableType);
    }
    return switch (type.kind()) {
      case ARRAY -> mergeArray((List<?>) value, type, (List<?>) storedValue, tableType);
      case MAP -> mergeMap((Map<?, ?>) value, type, (Map<?, ?>) storedValue, tableType);
      default -> mergeRow((List<?>) value, type, (List<?>) storedValue, tableType);
    };
  }

  private static List<@Nullable Object> mergeRow(
      List<?> values, DataType type, List<?> storedValues, DataType tableType)
      throws AmbiguousElementException {
    List<String> names = Lists.transform(type.fields(), Field::name);
    List<@Nullable Object> result = new ArrayList<>();
    for (Field tableField : tableType.fields()) {
      Object storedField = storedValues.get(result.size());
      int index = names.indexOf(tableField.name());
      result.add(
          index < 0
              ? storedField
              : mergeValue(
                  values.get(index), getChildType(type, index), storedField, tableField.type()));
    }
    return result;
  }

  private static List<@Nullable Object> mergeArray(
      List<?> elements, DataType type, List<?> storedElements, DataType tableType)
      throws AmbiguousElementException {
    int[] storedIndexes = matchElements(elements, type, storedElements, tableType);
    List<@Nullable Object> result = new ArrayList<>();
    for (int index = 0; index < storedIndexes.length; index++) {
      result.add(
          storedIndexes[index] < 0
              ? convertValue(elements.get(index), getChildType(type, 0), getChildType(tableType, 0))
              : storedElements.get(storedIndexes[index]));
    }
    return result;
  }

  private static Map<@Nullable Object, @Nullable Object> mergeMap(
      Map<?, ?> map, DataType type, Map<?, ?> storedMap, DataType tableType)
      throws AmbiguousElementException {
    List<?> storedKeys = new ArrayList<>(storedMap.keySet());
    List<?> storedValues = new ArrayList<>(storedMap.values());
    int[] storedIndexes = matchElements(new ArrayList<>(map.keySet()), type, storedKeys, tableType);
    Map<@Nullable Object, @Nullable Object> result = new LinkedHashMap<>();
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      int storedIndex = storedIndexes[result.size()];
      result.put(
          storedIndex < 0
              ? convertValue(entry.getKey(), getChildType(type, 0), getChildType(tableType, 0))
              : storedKeys.get(storedIndex),
          mergeValue(
              entry.getValue(),
              getChildType(type, 1),
              storedIndex < 0 ? null : storedValues.get(storedIndex),
              getChildType(tableType, 1)));
    }
    return result;
  }

  /**
   * Returns for each element of an ARRAY, or key of a MAP, the index of a stored one that equals it
   * without the added fields, or -1. Equal ones are paired in order.
   */
  private static int[] matchElements(
      List<?> elements, DataType parentType, List<?> storedElements, DataType tableParentType)
      throws AmbiguousElementException {
    DataType type = getChildType(parentType, 0);
    DataType tableType = getChildType(tableParentType, 0);
    Map<ByteString, Deque<Integer>> unmatchedIndexesByValue = new HashMap<>();
    for (int index = 0; index < storedElements.size(); index++) {
      unmatchedIndexesByValue
          .computeIfAbsent(
              encodeValue(convertValue(storedElements.get(index), tableType, type), type),
              _ -> new ArrayDeque<>())
          .add(index);
    }
    List<ByteString> values = elements.stream().map(element -> encodeValue(element, type)).toList();
    int[] storedIndexes = new int[values.size()];
    for (int index = 0; index < storedIndexes.length; index++) {
      Deque<Integer> candidates = unmatchedIndexesByValue.get(values.get(index));
      storedIndexes[index] = candidates == null || candidates.isEmpty() ? -1 : candidates.remove();
    }
    boolean hasNewElement = Ints.contains(storedIndexes, -1);
    Set<ByteString> distinctValues = Set.copyOf(values);
    for (Map.Entry<ByteString, Deque<Integer>> entry : unmatchedIndexesByValue.entrySet()) {
      if ((hasNewElement || distinctValues.contains(entry.getKey()))
          && entry.getValue().stream()
              .anyMatch(index -> hasAddedValue(storedElements.get(index), tableType, type))) {
        throw new AmbiguousElementException();
      }
    }
    return storedIndexes;
  }

  private static boolean hasAddedValue(
      @Nullable Object storedValue, DataType tableType, DataType type) {
    Object clearedValue = convertValue(convertValue(storedValue, tableType, type), type, tableType);
    return !encodeValue(storedValue, tableType).equals(encodeValue(clearedValue, tableType));
  }

  /** Matches the fields of ROW types by name. A field that {@code type} lacks is NULL. */
  private static @Nullable Object convertValue(
      @Nullable Object value, DataType type, DataType resultType) {
    if (value instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> result = new LinkedHashMap<>();
      map.forEach(
          (key, entryValue) ->
              result.put(
                  convertValue(key, getChildType(type, 0), getChildType(resultType, 0)),
                  convertValue(entryValue, getChildType(type, 1), getChildType(resultType, 1))));
      return result;
    }
    if (!(value instanceof List<?> components)) {
      return value;
    }
    List<@Nullable Object> result = new ArrayList<>();
    if (type.kind() == TypeKind.ARRAY) {
      for (Object element : components) {
        result.add(convertValue(element, getChildType(type, 0), getChildType(resultType, 0)));
      }
      return result;
    }
    List<String> names = Lists.transform(type.fields(), Field::name);
    for (Field field : resultType.fields()) {
      int index = names.indexOf(field.name());
      result.add(
          index < 0
              ? null
              : convertValue(components.get(index), getChildType(type, index), field.type()));
    }
    return result;
  }

  private static ByteString encodeValue(@Nullable Object value, DataType type) {
    return new RowKeys(new int[] {0})
        .encodeKey(new RowBatch(1, ColumnValues.createConstant(type, value, 1)), 0);
  }

  private static DataType getChildType(DataType type, int index) {
    return type.fields().get(index).type();
  }

  private static final class AmbiguousElementException extends Exception {
    private static final long serialVersionUID = 1;
  }
}
