package dev.keelson.planner.expression;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeField;
import org.apache.calcite.rel.type.StructKind;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.apache.calcite.sql.type.SqlTypeMappingRule;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Calcite's type factory, with the common types of {@link Coercions}. */
final class SqlTypeFactory extends SqlTypeFactoryImpl {
  private static final int MAX_TYPE_LENGTH = 1 << 20;

  SqlTypeFactory() {
    super(new SqlTypeSystem());
  }

  @Override
  protected RelDataType canonize(
      StructKind kind, List<String> names, List<RelDataType> types, boolean isNullable) {
    checkLength(types);
    return super.canonize(kind, names, types, isNullable);
  }

  @Override
  protected RelDataType canonize(RelDataType type) {
    checkLength(List.of(type));
    return super.canonize(type);
  }

  /** Calcite keeps the text of each type, which is exponential in the depth of ROW(x, x). */
  private static void checkLength(List<RelDataType> types) {
    long length = 0;
    for (RelDataType type : types) {
      length += type.getFullTypeString().length();
    }
    if (length > MAX_TYPE_LENGTH) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The definition of a nested type has %d characters; expected at most %d"
              .formatted(length, MAX_TYPE_LENGTH));
    }
  }

  @Override
  public Charset getDefaultCharset() {
    return StandardCharsets.UTF_8;
  }

  // UNNEST of several arrays pads the shorter ones, so no element is known not to be NULL.
  @Override
  public RelDataType createArrayType(RelDataType elementType, long maxCardinality) {
    return super.createArrayType(createTypeWithNullability(elementType, true), maxCardinality);
  }

  /** NULL and a string literal, whose type is CHAR, take the type of the other values. */
  @Override
  public @Nullable RelDataType leastRestrictive(List<RelDataType> types, SqlTypeMappingRule rule) {
    List<RelDataType> valueTypes =
        types.stream().filter(type -> !SqlTypeUtil.isNull(type)).toList();
    if (valueTypes.stream().allMatch(SqlTypeUtil::isCharacter)) {
      return super.leastRestrictive(types, rule);
    }
    List<RelDataType> definiteTypes =
        valueTypes.stream().filter(type -> type.getSqlTypeName() != SqlTypeName.CHAR).toList();
    RelDataType commonType = definiteTypes.getFirst();
    for (RelDataType type : definiteTypes) {
      commonType = findCommonType(commonType, type);
      if (commonType == null) {
        return null;
      }
    }
    return enforceTypeWithNullability(
        definiteTypes.size() < valueTypes.size()
            ? TypeMapping.widenFractionalSeconds(commonType)
            : commonType,
        types.stream().anyMatch(RelDataType::isNullable));
  }

  private @Nullable RelDataType findCommonType(RelDataType left, RelDataType right) {
    if (left.equals(right)
        || (SqlTypeUtil.isAtomic(left) && SqlTypeUtil.equalSansNullability(left, right))) {
      return left;
    }
    List<RelDataType> leftComponents = listComponents(left);
    List<RelDataType> rightComponents = listComponents(right);
    if (leftComponents.isEmpty() || rightComponents.isEmpty()) {
      return Coercions.findCommonType(TypeMapping.toDataType(left), TypeMapping.toDataType(right))
          .map(TypeMapping::toCalciteType)
          .orElse(null);
    }
    if (left.getSqlTypeName() != right.getSqlTypeName()
        || leftComponents.size() != rightComponents.size()) {
      return null;
    }
    List<RelDataType> components = new ArrayList<>();
    for (int index = 0; index < leftComponents.size(); index++) {
      RelDataType component =
          leastRestrictive(List.of(leftComponents.get(index), rightComponents.get(index)));
      if (component == null) {
        return null;
      }
      components.add(component);
    }
    return switch (left.getSqlTypeName()) {
      case ARRAY -> createArrayType(components.getFirst(), -1);
      case MAP -> createMapType(components.getFirst(), components.getLast());
      default -> createStructType(left.getStructKind(), components, left.getFieldNames());
    };
  }

  private static List<RelDataType> listComponents(RelDataType type) {
    return type.isStruct()
        ? type.getFieldList().stream().map(RelDataTypeField::getType).toList()
        : Stream.of(type.getComponentType(), type.getKeyType(), type.getValueType())
            .filter(Objects::nonNull)
            .toList();
  }
}
