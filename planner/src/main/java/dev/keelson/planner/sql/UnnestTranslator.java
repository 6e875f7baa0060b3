package dev.keelson.planner.sql;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation.Unnest;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.UnnestNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;

/** Translates UNNEST and table functions, which both become an ARRAY and an {@link UnnestNode}. */
final class UnnestTranslator {
  private UnnestTranslator() {}

  /**
   * Joins each row of {@code scope} with its elements, and returns the fields of {@code unnest}.
   */
  static List<Expression> expandRow(RowScope scope, Unnest unnest, boolean isOuter) {
    List<Expression> arrays =
        scope.translateExpressions(unnest.collections()).stream()
            .map(UnnestTranslator::toArray)
            .toList();
    Expression array =
        arrays.size() == 1
            ? arrays.getFirst()
            : createArrayCall(
                BuiltInScalar.ARRAY_ZIP,
                arrays.stream().map(UnnestTranslator::getElementField).toList(),
                arrays);
    LogicalNode input = scope.getNode();
    LogicalNode node = Nodes.createUnnest(input, array, isOuter);
    scope.setNode(node);
    Expression element = node.getColumn(input.getColumnCount());
    List<Expression> elements = arrays.size() == 1 ? List.of(element) : listFields(element);
    List<Expression> fields = new ArrayList<>();
    elements.forEach(
        value ->
            fields.addAll(
                unnest.expandsRows() && Coercions.getType(value).kind() == TypeKind.ROW
                    ? listFields(value)
                    : List.of(value)));
    if (unnest.hasOrdinality()) {
      fields.add(node.getColumn(input.getColumnCount() + 1));
    }
    return fields;
  }

  private static Field getElementField(Expression array) {
    return Coercions.getType(array).fields().getFirst();
  }

  private static Expression toArray(Expression collection) {
    DataType type = Coercions.getType(collection);
    return type.kind() == TypeKind.MAP
        ? createArrayCall(BuiltInScalar.MAP_ENTRIES, type.fields(), List.of(collection))
        : collection;
  }

  /** Returns a call whose result is an ARRAY of ROWs with {@code rowFields}. */
  private static Expression createArrayCall(
      BuiltInScalar function, List<Field> rowFields, List<Expression> arguments) {
    return Expressions.createCall(
        function,
        TypeCodec.encodeType(DataType.ofArray(new DataType(TypeKind.ROW, 0, 0, rowFields))),
        arguments);
  }

  private static List<Expression> listFields(Expression row) {
    List<Expression> fields = new ArrayList<>();
    for (FieldDescriptor field : row.getType().getFieldsList()) {
      fields.add(
          Expressions.createCall(
              BuiltInScalar.FIELD,
              field.getType(),
              row,
              Expressions.createLiteral(fields.size(), Expressions.INTEGER)));
    }
    return fields;
  }
}
