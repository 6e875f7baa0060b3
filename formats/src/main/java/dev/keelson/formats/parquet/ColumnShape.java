package dev.keelson.formats.parquet;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.spi.read.FieldPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type laid over a subtree of a file's schema.
 *
 * @param node the leaf, the group of a ROW, or the repeated node of an ARRAY or a MAP
 * @param definitionLevel the level from which the value is not NULL
 * @param components one per field of {@code type}; empty for a declared field that the file lacks.
 *     If it lacks all, one stored field follows, whose levels show which ROW values are NULL.
 */
record ColumnShape(
    DataType type, SchemaNode node, int definitionLevel, List<Optional<ColumnShape>> components) {
  /** Returns the shape of {@code column}, with its declared {@code type} if there is one. */
  static ColumnShape resolveShape(SchemaNode column, @Nullable DataType type) {
    return column.isRepeated()
        ? createCollection(
            TypeKind.ARRAY, column, type, List.of(resolveValue(column, getComponentType(type, 0))))
        : resolveValue(column, type);
  }

  boolean isLeaf() {
    return components.isEmpty();
  }

  /**
   * Returns the shape without the {@code unreadFields} below {@code path}, which then are NULL. A
   * ROW that would have no stored field keeps all, because their levels show where it is NULL.
   */
  ColumnShape omitFields(FieldPath path, Set<FieldPath> unreadFields) {
    if (type.kind() != TypeKind.ROW || unreadFields.isEmpty() || hasRowWithoutFields()) {
      return this;
    }
    List<Optional<ColumnShape>> remaining = new ArrayList<>();
    for (Optional<ColumnShape> component : components) {
      FieldPath field = path.appendIndex(remaining.size());
      remaining.add(
          component
              .filter(_ -> !unreadFields.contains(field))
              .map(shape -> shape.omitFields(field, unreadFields)));
    }
    return remaining.stream().allMatch(Optional::isEmpty)
        ? this
        : new ColumnShape(type, node, definitionLevel, remaining);
  }

  /** Returns whether one of the ROW types has none of its declared fields in the file. */
  boolean hasRowWithoutFields() {
    return components.size() > type.fields().size()
        || components.stream().flatMap(Optional::stream).anyMatch(ColumnShape::hasRowWithoutFields);
  }

  List<ColumnShape> getLeaves() {
    return isLeaf()
        ? List.of(this)
        : components.stream()
            .flatMap(Optional::stream)
            .flatMap(shape -> shape.getLeaves().stream())
            .toList();
  }

  /** Resolves one occurrence of {@code node}, whatever its repetition. */
  private static ColumnShape resolveValue(SchemaNode node, @Nullable DataType type) {
    if (node.isLeaf()) {
      DataType leafType = type != null ? type : LeafType.inferType(node.element()).type();
      return new ColumnShape(leafType, node, node.definitionLevel(), List.of());
    }
    if (!node.isCollection()) {
      return resolveRow(node, type);
    }
    SchemaNode repeated = node.children().getFirst();
    List<SchemaNode> parts = repeated.children();
    boolean isElement = node.hasRepeatedElement();
    if (!isElement && parts.size() == 2) {
      List<ColumnShape> entry =
          List.of(
              resolveShape(parts.getFirst(), getComponentType(type, 0)),
              resolveShape(parts.getLast(), getComponentType(type, 1)));
      return createCollection(TypeKind.MAP, repeated, type, entry);
    }
    ColumnShape element =
        isElement
            ? resolveValue(repeated, getComponentType(type, 0))
            : resolveShape(parts.getFirst(), getComponentType(type, 0));
    return createCollection(TypeKind.ARRAY, repeated, type, List.of(element));
  }

  private static ColumnShape resolveRow(SchemaNode node, @Nullable DataType declaredType) {
    checkKind(TypeKind.ROW, declaredType);
    List<Optional<ColumnShape>> components = new ArrayList<>();
    if (declaredType == null) {
      List<Field> fields = new ArrayList<>();
      for (SchemaNode child : node.children()) {
        ColumnShape shape = resolveShape(child, null);
        components.add(Optional.of(shape));
        fields.add(new Field(child.getName(), shape.type));
      }
      return new ColumnShape(
          new DataType(TypeKind.ROW, 0, 0, fields), node, node.definitionLevel(), components);
    }
    List<String> declaredNames = Lists.transform(declaredType.fields(), Field::name);
    for (Field field : declaredType.fields()) {
      components.add(
          node.findChild(field.name())
              .filter(
                  child ->
                      child.getName().equals(field.name())
                          || !declaredNames.contains(child.getName()))
              .map(child -> resolveShape(child, field.type())));
    }
    if (components.stream().allMatch(Optional::isEmpty)) {
      components.add(Optional.of(resolveShape(node.children().getFirst(), null)));
    }
    return new ColumnShape(declaredType, node, node.definitionLevel(), components);
  }

  private static ColumnShape createCollection(
      TypeKind kind,
      SchemaNode repeated,
      @Nullable DataType declaredType,
      List<ColumnShape> components) {
    checkKind(kind, declaredType);
    DataType firstType = components.getFirst().type;
    List<Field> fields =
        kind == TypeKind.ARRAY
            ? List.of(new Field("element", firstType))
            : List.of(new Field("key", firstType), new Field("value", components.getLast().type));
    return new ColumnShape(
        new DataType(kind, 0, 0, fields),
        repeated,
        repeated.definitionLevel() - 1,
        components.stream().map(Optional::of).toList());
  }

  private static @Nullable DataType getComponentType(@Nullable DataType type, int index) {
    return type == null || index >= type.fields().size() ? null : type.fields().get(index).type();
  }

  private static void checkKind(TypeKind kind, @Nullable DataType declaredType) {
    if (declaredType != null && declaredType.kind() != kind) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH, "its type is %s; expected %s".formatted(kind, declaredType));
    }
  }
}
