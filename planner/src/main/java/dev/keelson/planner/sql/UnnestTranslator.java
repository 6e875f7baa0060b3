package dev.keelson.planner.sql;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.UnnestNode;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.plan.RelOptUtil;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.core.Project;
import org.apache.calcite.rel.core.TableFunctionScan;
import org.apache.calcite.rel.core.Uncollect;
import org.apache.calcite.rel.core.Values;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;

/** Translates UNNEST and table functions, which both become an ARRAY and an {@link UnnestNode}. */
final class UnnestTranslator {
  private UnnestTranslator() {}

  /** Returns whether {@code relation} only expands expressions of the row that it is joined to. */
  static boolean isRowExpansion(RelNode relation) {
    return switch (relation) {
      case Project project ->
          project.getProjects().stream().allMatch(RexInputRef.class::isInstance)
              && isRowExpansion(project.getInput());
      case Uncollect uncollect ->
          uncollect.getInput() instanceof Project project
              && project.getInput() instanceof Values values
              && values.getTuples().size() == 1
              && RelOptUtil.InputFinder.bits(project.getProjects(), null).isEmpty();
      case TableFunctionScan scan -> scan.getInputs().isEmpty();
      default -> false;
    };
  }

  /**
   * Joins a {@linkplain #isRowExpansion row expansion} to {@code scope}, and returns its fields.
   */
  static List<Expression> expandRow(RowScope scope, RelNode relation, boolean isOuter) {
    if (relation instanceof Project project) {
      List<Expression> fields = expandRow(scope, project.getInput(), isOuter);
      return project.getProjects().stream()
          .map(field -> fields.get(((RexInputRef) field).getIndex()))
          .toList();
    }
    List<RexNode> collections =
        relation instanceof TableFunctionScan scan
            ? List.of(scan.getCall())
            : ((Project) relation.getInput(0)).getProjects();
    return unnestCollections(scope, scope.translateExpressions(collections), relation, isOuter);
  }

  /**
   * Appends an UNNEST of {@code collections} to {@code scope}; returns the fields of {@code
   * relation}.
   */
  static List<Expression> unnestCollections(
      RowScope scope, List<Expression> collections, RelNode relation, boolean isOuter) {
    List<Expression> arrays = collections.stream().map(UnnestTranslator::toArray).toList();
    Expression array =
        arrays.size() == 1
            ? arrays.getFirst()
            : createArrayCall(
                "array_zip",
                arrays.stream().map(UnnestTranslator::getElementField).toList(),
                arrays);
    LogicalNode input = scope.getNode();
    LogicalNode node =
        LogicalNode.create(
            PlanNode.newBuilder().setUnnest(UnnestNode.newBuilder().setIsOuter(isOuter)),
            Nodes.concatenate(
                input.getTypes(),
                List.of(TypeCodec.encodeType(getElementField(array).type()), Expressions.INTEGER)),
            input.addProject(Nodes.concatenate(input.getColumns(), List.of(array))));
    scope.setNode(node);
    Expression element = node.getColumn(input.getColumnCount());
    boolean hasOrdinality = relation instanceof Uncollect uncollect && uncollect.withOrdinality;
    List<Expression> elements = arrays.size() == 1 ? List.of(element) : listFields(element);
    List<Expression> fields = new ArrayList<>();
    elements.forEach(
        value ->
            fields.addAll(
                Coercions.getType(value).kind() == TypeKind.ROW
                    ? listFields(value)
                    : List.of(value)));
    if (hasOrdinality) {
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
        ? createArrayCall("map_entries", type.fields(), List.of(collection))
        : collection;
  }

  /** Returns a call whose result is an ARRAY of ROWs with {@code rowFields}. */
  private static Expression createArrayCall(
      String name, List<Field> rowFields, List<Expression> arguments) {
    return Expressions.createCall(
        name,
        TypeCodec.encodeType(DataType.ofArray(new DataType(TypeKind.ROW, 0, 0, rowFields))),
        arguments);
  }

  private static List<Expression> listFields(Expression row) {
    List<Expression> fields = new ArrayList<>();
    for (FieldDescriptor field : row.getType().getFieldsList()) {
      fields.add(
          Expressions.createCall(
              "field",
              field.getType(),
              row,
              Expressions.createLiteral(fields.size(), Expressions.INTEGER)));
    }
    return fields;
  }
}
