package dev.keelson.planner.relational;

import dev.keelson.columnar.Cancellation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rel.type.RelDataTypeSystem;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeFactoryImpl;
import org.jspecify.annotations.Nullable;

/** Creates, inspects and rewrites the expressions of a {@link BoundRelation}. */
public final class RexNodes {
  private static final class OperationOperator extends SqlSpecialOperator {
    private final Operation operation;

    OperationOperator(Operation operation) {
      super(operation.getClass().getSimpleName(), SqlKind.OTHER);
      this.operation = operation;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof OperationOperator operator && operation.equals(operator.operation);
    }

    @Override
    public int hashCode() {
      return operation.hashCode();
    }
  }

  /** It only creates calls whose type is given, so its type system is irrelevant. */
  private static final RexBuilder CALL_BUILDER =
      new RexBuilder(new SqlTypeFactoryImpl(RelDataTypeSystem.DEFAULT));

  private RexNodes() {}

  public static RexNode createCall(
      SqlParserPos position, RelDataType type, Operation operation, List<RexNode> operands) {
    return CALL_BUILDER.makeCall(position, type, new OperationOperator(operation), operands);
  }

  /** Returns the operation that {@code node} calls, or null for any other expression. */
  public static @Nullable Operation findOperation(RexNode node) {
    return node instanceof RexCall call && call.getOperator() instanceof OperationOperator operator
        ? operator.operation
        : null;
  }

  public static <T extends Operation> T getOperation(RexNode call, Class<T> operationClass) {
    return operationClass.cast(Objects.requireNonNull(findOperation(call)));
  }

  /** Returns the distinct outermost calls of an operation, from left to right. */
  public static List<RexCall> findCalls(
      List<? extends RexNode> nodes, Class<? extends Operation> operationClass) {
    return findNodes(nodes, node -> operationClass.isInstance(findOperation(node))).stream()
        .map(RexCall.class::cast)
        .toList();
  }

  public static boolean hasCall(RexNode node, Class<? extends Operation> operationClass) {
    return !findCalls(List.of(node), operationClass).isEmpty();
  }

  /** Returns the indexes of the input fields that {@code nodes} read. */
  public static List<Integer> findFields(List<? extends RexNode> nodes) {
    return findNodes(nodes, RexInputRef.class::isInstance).stream()
        .map(field -> ((RexInputRef) field).getIndex())
        .toList();
  }

  /** Returns the distinct outermost subexpressions that satisfy {@code predicate}. */
  public static List<RexNode> findNodes(
      List<? extends RexNode> nodes, Predicate<RexNode> predicate) {
    Set<RexNode> matches = new LinkedHashSet<>();
    for (RexNode root : nodes) {
      replaceNodes(
          root,
          node -> {
            if (!predicate.test(node)) {
              return Optional.empty();
            }
            matches.add(node);
            return Optional.of(node);
          });
    }
    return List.copyOf(matches);
  }

  /** Replaces the outermost subexpressions for which {@code findReplacement} has a value. */
  public static RexNode replaceNodes(
      RexNode node, Function<RexNode, Optional<RexNode>> findReplacement) {
    Cancellation.checkInterrupt();
    Optional<RexNode> replacement = findReplacement.apply(node);
    if (replacement.isPresent()) {
      return replacement.get();
    }
    if (node instanceof RexFieldAccess access) {
      RexNode row = replaceNodes(access.getReferenceExpr(), findReplacement);
      return CALL_BUILDER.makeFieldAccess(row, access.getField().getIndex());
    }
    if (!(node instanceof RexCall call)) {
      return node;
    }
    List<RexNode> operands = new ArrayList<>();
    for (RexNode operand : call.getOperands()) {
      operands.add(replaceNodes(operand, findReplacement));
    }
    return call.clone(call.getType(), operands);
  }

  /**
   * Returns whether {@code node} is the literal TRUE. Calcite's {@code isAlwaysTrue} also trusts a
   * NOT NULL type, which is wrong for an expression over the keys of grouping sets.
   */
  public static boolean isTrueLiteral(RexNode node) {
    return node instanceof RexLiteral && node.isAlwaysTrue();
  }

  /** Returns the operands of nested ANDs in order, without those that are the literal TRUE. */
  public static List<RexNode> splitConjuncts(RexNode condition) {
    if (condition.isA(SqlKind.AND)) {
      return ((RexCall) condition)
          .getOperands().stream().flatMap(operand -> splitConjuncts(operand).stream()).toList();
    }
    return isTrueLiteral(condition) ? List.of() : List.of(condition);
  }

  /**
   * Returns the AND or OR of at least one term, without the simplifications that trust a NOT NULL
   * type.
   */
  public static RexNode combineTerms(SqlOperator operator, List<RexNode> terms) {
    List<RexNode> operands = RexUtil.flatten(terms, operator).stream().distinct().toList();
    return operands.size() == 1 ? operands.getFirst() : CALL_BUILDER.makeCall(operator, operands);
  }

  /** Returns {@code CASE WHEN condition THEN value END}. */
  public static RexNode maskValue(RexNode value, RexNode condition) {
    RexNode nullValue = CALL_BUILDER.makeNullLiteral(value.getType());
    return CALL_BUILDER.makeCall(
        value.getType(), SqlStdOperatorTable.CASE, List.of(condition, value, nullValue));
  }

  public static RexNode addTag(Operation.Tag tag, RexNode value) {
    return createCall(SqlParserPos.ZERO, value.getType(), tag, List.of(value));
  }

  /** Returns {@code expression} without tags, so that it equals any other with the same text. */
  public static RexNode removeTags(RexNode expression) {
    return replaceNodes(
        expression,
        node ->
            switch (findOperation(node)) {
              case Operation.Tag _ ->
                  Optional.of(removeTags(((RexCall) node).getOperands().getFirst()));
              case Operation.Subquery subquery -> {
                RexCall call = (RexCall) node;
                yield Optional.of(
                    createCall(
                        call.getParserPosition(),
                        call.getType(),
                        subquery.removeTag(),
                        call.getOperands().stream().map(RexNodes::removeTags).toList()));
              }
              case null, default -> Optional.empty();
            });
  }

  /** Ignores the relations of subqueries. */
  public static boolean isDeterministic(RexNode expression) {
    return findNodes(
            List.of(expression),
            node -> node instanceof RexCall call && !call.getOperator().isDeterministic())
        .isEmpty();
  }

  /** Adds {@code offset} to the index of each input field. */
  public static RexNode shiftFields(RexNode expression, int offset) {
    return replaceNodes(
        expression,
        node ->
            node instanceof RexInputRef field
                ? Optional.of(new RexInputRef(field.getIndex() + offset, field.getType()))
                : Optional.empty());
  }

  /** Replaces each parameter by its argument. */
  public static RexNode substituteParameters(RexNode expression, List<RexNode> arguments) {
    return replaceNodes(
        expression,
        node ->
            findOperation(node) instanceof Operation.Parameter(int index)
                ? Optional.of(arguments.get(index))
                : Optional.empty());
  }
}
