package dev.keelson.execution.expression.function;

import dev.keelson.api.function.Decimal;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Period;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A type in the signature of a user-defined function. Its values are those of {@link ColumnValues},
 * except that a ROW is a record.
 */
public record JavaType(Class<?> javaClass, DataType sqlType, List<JavaType> components) {
  private static final int MAX_DEPTH = 32;
  private static final DataType DEFAULT_DECIMAL = DataType.ofDecimal(38, 18);
  private static final Map<Class<?>, DataType> SCALAR_TYPES =
      Map.ofEntries(
          Map.entry(Boolean.class, DataType.BOOLEAN),
          Map.entry(Byte.class, DataType.TINYINT),
          Map.entry(Short.class, DataType.SMALLINT),
          Map.entry(Integer.class, DataType.INTEGER),
          Map.entry(Long.class, DataType.BIGINT),
          Map.entry(Float.class, DataType.REAL),
          Map.entry(Double.class, DataType.DOUBLE),
          Map.entry(BigDecimal.class, DEFAULT_DECIMAL),
          Map.entry(String.class, DataType.VARCHAR),
          Map.entry(byte[].class, DataType.VARBINARY),
          Map.entry(LocalDate.class, DataType.DATE),
          Map.entry(LocalTime.class, DataType.TIME),
          Map.entry(LocalDateTime.class, DataType.TIMESTAMP),
          Map.entry(Instant.class, DataType.TIMESTAMP_TZ),
          Map.entry(Duration.class, DataType.INTERVAL_DAY),
          Map.entry(Period.class, DataType.INTERVAL_MONTH));

  /** Looking these up takes many times as long as converting a value. */
  private record RecordMembers(List<Method> accessors, Constructor<?> constructor) {}

  private static final ClassValue<RecordMembers> RECORD_MEMBERS =
      new ClassValue<>() {
        @Override
        protected RecordMembers computeValue(Class<?> recordClass) {
          List<Method> accessors =
              Stream.of(recordClass.getRecordComponents())
                  .map(RecordComponent::getAccessor)
                  .toList();
          Class<?>[] parameterTypes =
              accessors.stream().map(Method::getReturnType).toArray(Class<?>[]::new);
          try {
            return new RecordMembers(accessors, recordClass.getDeclaredConstructor(parameterTypes));
          } catch (NoSuchMethodException e) {
            throw new IllegalStateException(recordClass + " has no canonical constructor", e);
          }
        }
      };

  static JavaType resolveType(AnnotatedType type) {
    return resolveType(type, 0);
  }

  private static JavaType resolveType(AnnotatedType type, int depth) {
    java.lang.reflect.Type rawType =
        type.getType() instanceof ParameterizedType generic ? generic.getRawType() : type.getType();
    if (rawType instanceof Class<?> javaClass && depth < MAX_DEPTH) {
      DataType scalarType = SCALAR_TYPES.get(MethodType.methodType(javaClass).wrap().returnType());
      Decimal decimal = type.getAnnotation(Decimal.class);
      if (scalarType != null) {
        boolean isDeclared = decimal != null && javaClass == BigDecimal.class;
        return new JavaType(
            javaClass,
            isDeclared ? DataType.ofDecimal(decimal.precision(), decimal.scale()) : scalarType,
            List.of());
      }
      if (javaClass.isRecord()
          && Modifier.isPublic(javaClass.getModifiers())
          && javaClass.getRecordComponents().length > 0) {
        List<RecordComponent> components = List.of(javaClass.getRecordComponents());
        return createNested(
            javaClass,
            TypeKind.ROW,
            components.stream().map(RecordComponent::getName).toList(),
            components.stream().map(RecordComponent::getAnnotatedType).toList(),
            depth);
      }
      if (type instanceof AnnotatedParameterizedType generic
          && (javaClass == List.class || javaClass == Map.class)) {
        boolean isList = javaClass == List.class;
        return createNested(
            javaClass,
            isList ? TypeKind.ARRAY : TypeKind.MAP,
            isList ? List.of("element") : List.of("key", "value"),
            List.of(generic.getAnnotatedActualTypeArguments()),
            depth);
      }
    }
    throw new KeelsonException(
        ErrorCode.UNSUPPORTED,
        "The Java type %s has no SQL type".formatted(type.getType().getTypeName()));
  }

  private static JavaType createNested(
      Class<?> javaClass, TypeKind kind, List<String> names, List<AnnotatedType> types, int depth) {
    List<JavaType> components = types.stream().map(type -> resolveType(type, depth + 1)).toList();
    List<Field> fields =
        IntStream.range(0, names.size())
            .mapToObj(index -> new Field(names.get(index), components.get(index).sqlType()))
            .toList();
    return new JavaType(javaClass, new DataType(kind, 0, 0, fields), components);
  }

  /** Converts each ROW within {@code value}: from a list to a record, or the reverse. */
  public @Nullable Object convertRows(@Nullable Object value, boolean isToRecord)
      throws ReflectiveOperationException {
    if (value == null || components.isEmpty()) {
      return value;
    }
    if (javaClass == List.class && components.getFirst().components().isEmpty() && !isToRecord) {
      return value;
    }
    if (value instanceof Map<?, ?> map) {
      Map<@Nullable Object, @Nullable Object> result = new LinkedHashMap<>();
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        if (entry.getKey() == null && !isToRecord) {
          throw new IllegalArgumentException(
              "The result has a Map with a null key; a MAP key cannot be NULL");
        }
        result.put(
            components.get(0).convertRows(entry.getKey(), isToRecord),
            components.get(1).convertRows(entry.getValue(), isToRecord));
      }
      return result;
    }
    List<@Nullable Object> elements = new ArrayList<>();
    if (value instanceof List<?> list) {
      elements.addAll(list);
    } else {
      for (Method accessor : RECORD_MEMBERS.get(javaClass).accessors()) {
        elements.add(accessor.invoke(value));
      }
    }
    for (int index = 0; index < elements.size(); index++) {
      elements.set(
          index,
          components.get(index % components.size()).convertRows(elements.get(index), isToRecord));
    }
    if (!isToRecord || !javaClass.isRecord()) {
      return elements;
    }
    return RECORD_MEMBERS.get(javaClass).constructor().newInstance(elements.toArray());
  }
}
