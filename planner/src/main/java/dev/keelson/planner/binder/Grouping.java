package dev.keelson.planner.binder;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.parser.SyntaxOperators;
import dev.keelson.planner.logical.IndexedList;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.util.ImmutableBitSet;

/** The keys and grouping sets of one SELECT, and the expressions over its groups. */
final class Grouping {
  private static final int MAX_GROUPING_SET_COUNT = 4096;

  private final BoundRelation input;
  private final boolean usesFirstReleaseLayout;
  private final List<Column> outputs;
  private final ExpressionBinder expressions;
  private final List<RexNode> keys = new ArrayList<>();
  private final List<RexNode> untaggedKeys = new ArrayList<>();
  private final List<RexCall> calls = new IndexedList<>(List.of());
  private final boolean hasGroupingSets;
  private final boolean distinguishesKeySpellings;
  private final List<ImmutableBitSet> groupingSets;

  /** Binds the elements of GROUP BY. Without any, all rows form one group. */
  Grouping(BoundRelation input, List<SqlNode> elements, Scope scope, List<Column> outputs) {
    this.input = input;
    this.usesFirstReleaseLayout = scope.context().environment().usesFirstReleaseLayout();
    this.outputs = outputs;
    this.hasGroupingSets = hasGroupingSets(elements);
    this.distinguishesKeySpellings =
        hasGroupingSets && scope.context().environment().getSqlVersion() > SqlVersions.INITIAL;
    this.expressions = new ExpressionBinder(scope.addAliases(outputs, _ -> true));
    this.groupingSets =
        ImmutableBitSet.ORDERING.sortedCopy(multiplyElements(elements, this::bindElement));
  }

  /** Returns whether the elements of GROUP BY may omit a key from some groups. */
  static boolean hasGroupingSets(List<SqlNode> elements) {
    Set<SqlKind> kinds =
        Set.of(SqlKind.GROUP_BY_DISTINCT, SqlKind.GROUPING_SETS, SqlKind.CUBE, SqlKind.ROLLUP);
    return elements.stream().anyMatch(element -> element.isA(kinds));
  }

  /** Returns whether {@code value} reads no field, aggregate or window function. */
  static boolean isIndependentOfInput(RexNode value) {
    return RexNodes.findFields(List.of(value)).isEmpty() && isScalar(value);
  }

  private static boolean isScalar(RexNode value) {
    return !RexNodes.hasCall(value, Operation.Aggregation.class)
        && !RexNodes.hasCall(value, Operation.WindowFunction.class);
  }

  /** Returns every union that takes one set from each element. */
  private static List<ImmutableBitSet> multiplyElements(
      List<SqlNode> elements, Function<SqlNode, List<ImmutableBitSet>> listSets) {
    List<ImmutableBitSet> products = List.of(ImmutableBitSet.of());
    for (SqlNode element : elements) {
      List<ImmutableBitSet> factors = listSets.apply(element);
      if ((long) products.size() * factors.size() > MAX_GROUPING_SET_COUNT) {
        throw new BindException(
            ErrorCode.LIMIT_EXCEEDED,
            element.getParserPosition(),
            "The query has too many grouping sets; expected at most %d"
                .formatted(MAX_GROUPING_SET_COUNT));
      }
      products =
          products.stream().flatMap(product -> factors.stream().map(product::union)).toList();
    }
    return products;
  }

  private List<ImmutableBitSet> bindElement(SqlNode element) {
    List<SqlNode> operands = element instanceof SqlCall call ? call.getOperandList() : List.of();
    return switch (element.getKind()) {
      case GROUP_BY_DISTINCT ->
          multiplyElements(operands, this::bindElement).stream().distinct().toList();
      case GROUPING_SETS ->
          operands.stream().flatMap(operand -> bindElement(operand).stream()).toList();
      case CUBE ->
          multiplyElements(operands, operand -> List.of(bindKeys(operand), ImmutableBitSet.of()));
      case ROLLUP -> {
        List<ImmutableBitSet> prefixes = new ArrayList<>(List.of(ImmutableBitSet.of()));
        operands.forEach(operand -> prefixes.add(prefixes.getLast().union(bindKeys(operand))));
        yield prefixes;
      }
      default -> List.of(bindKeys(element));
    };
  }

  /** Binds one key, a list of keys in parentheses, or ALL. */
  private ImmutableBitSet bindKeys(SqlNode node) {
    if (node instanceof SqlNodeList) {
      return ImmutableBitSet.of();
    }
    if (node.getKind() == SqlKind.ROW) {
      return ImmutableBitSet.union(
          ((SqlCall) node).getOperandList().stream().map(this::bindKeys).toList());
    }
    if (SqlUtil.isCallTo(node, SyntaxOperators.GROUP_BY_ALL)) {
      return ImmutableBitSet.of(
          Column.listValues(outputs).stream()
              .filter(Grouping::isScalar)
              .map(this::addKey)
              .toList());
    }
    RexNode key =
        SelectList.findByOrdinal(outputs, node).orElseGet(() -> expressions.bindExpression(node));
    return ImmutableBitSet.of(addKey(ExpressionBinder.requireScalar(key, "GROUP BY")));
  }

  private int addKey(RexNode key) {
    int index = findKeyIndex(key);
    if (index >= 0 && !hasOtherSpelling(key, index)) {
      return index;
    }
    keys.add(index < 0 ? key : tagSpelling(key));
    untaggedKeys.add(RexNodes.removeTags(key));
    return keys.size() - 1;
  }

  /**
   * Returns the index of the key with the text of {@code node}, or -1. Two tagged outputs are never
   * the same key.
   */
  private int findKeyIndex(RexNode node) {
    int index = findEqualKeyIndex(node);
    return index >= 0 && hasOtherSpelling(node, index)
        ? Math.max(index, keys.indexOf(tagSpelling(node)))
        : index;
  }

  /** A column that {@code *} selects has no written operands, so it matches any spelling. */
  private boolean hasOtherSpelling(RexNode node, int keyIndex) {
    if (!distinguishesKeySpellings) {
      return false;
    }
    List<RexNode> operands = ColumnReference.listWrittenOperands(node);
    List<RexNode> keyOperands = ColumnReference.listWrittenOperands(keys.get(keyIndex));
    return !operands.isEmpty() && !keyOperands.isEmpty() && !operands.equals(keyOperands);
  }

  private static RexNode tagSpelling(RexNode key) {
    return RexNodes.addTag(
        new Operation.KeySpelling(ColumnReference.listWrittenOperands(key)), key);
  }

  private int findEqualKeyIndex(RexNode node) {
    int index = keys.indexOf(node);
    if (index >= 0 || (keys.equals(untaggedKeys) && !isTaggedOutput(node))) {
      return index;
    }
    RexNode untagged = RexNodes.removeTags(node);
    return IntStream.range(0, keys.size())
        .filter(key -> untaggedKeys.get(key).equals(untagged))
        .filter(key -> !isTaggedOutput(node) || !isTaggedOutput(keys.get(key)))
        .findFirst()
        .orElse(-1);
  }

  private static boolean isTaggedOutput(RexNode node) {
    return RexNodes.findOperation(node) instanceof Operation.Output;
  }

  boolean isOperandOfKey(Column column) {
    return !isKey(column) && !RexNodes.findNodes(keys, column.value()::equals).isEmpty();
  }

  boolean isKey(Column column) {
    return keys.contains(column.value());
  }

  /** Returns the aggregation, with every call that {@link #rewriteExpression} has met. */
  BoundRelation createAggregate() {
    List<RexNode> values = new ArrayList<>(keys);
    values.addAll(calls);
    BoundRelation rows = SharedOutputs.computeScalarOutputs(input, values);
    return new BoundRelation.Aggregate(
        rows,
        List.copyOf(values.subList(0, keys.size())),
        groupingSets,
        values.stream().skip(keys.size()).map(RexCall.class::cast).toList());
  }

  /** Converts an expression over the input row to one over the keys and the aggregates' results. */
  RexNode rewriteExpression(RexNode expression) {
    // With grouping sets, a literal that is an output has a tag.
    return findKey(expression)
        .filter(_ -> !hasGroupingSets)
        .orElseGet(() -> RexNodes.replaceNodes(expression, this::findGroupValue));
  }

  private Optional<RexNode> findGroupValue(RexNode node) {
    // A literal operand stays a literal, even if the same constant is a key.
    if (node instanceof RexLiteral) {
      return Optional.of(node);
    }
    Optional<RexNode> key = findKey(node);
    if (key.isPresent()) {
      return key;
    }
    if (isTaggedOutput(node) && isIndependentOfInput(node)) {
      return Optional.of(node);
    }
    if (RexNodes.findOperation(node) instanceof Operation.Aggregation aggregation) {
      RexCall call = (RexCall) node;
      boolean isPlainCount =
          aggregation.function().getKind() == SqlKind.COUNT
              && !aggregation.isDistinct()
              && aggregation.orders().isEmpty();
      List<RexNode> operands = call.getOperands();
      int argumentCount = operands.size() - (aggregation.hasFilter() ? 1 : 0);
      if (isPlainCount
          && operands.stream()
              .limit(argumentCount)
              .allMatch(value -> NotNullAnalysis.isNotNull(value, input))) {
        call = call.clone(call.getType(), operands.subList(argumentCount, operands.size()));
      }
      if (aggregation.function().getKind() == SqlKind.GROUPING) {
        List<Integer> keyIndexes = operands.stream().map(this::findKeyIndex).toList();
        if (aggregation.hasFilter() || keyIndexes.contains(-1)) {
          throw new BindException(
              ErrorCode.INVALID_SQL,
              call.getParserPosition(),
              "GROUPING takes only keys of GROUP BY");
        }
        call = call.clone(call.getType(), keyIndexes.stream().map(keys::get).toList());
      }
      return Optional.of(
          new RexInputRef(keys.size() + Nodes.findOrAdd(calls, call), call.getType()));
    }
    if (node instanceof ColumnReference column) {
      throw new BindException(
          column.getIdentifier(),
          "Expression '%s' is not being grouped".formatted(column.getIdentifier()));
    }
    if (usesFirstReleaseLayout) {
      listLeadingOperands(node).forEach(this::rewriteExpression);
    }
    return node.isA(Set.of(SqlKind.AND, SqlKind.OR))
        ? regroupOperands((RexCall) node)
        : Optional.empty();
  }

  /**
   * Returns the operands whose aggregate calls f316c2a collected first: a window's arguments, or
   * the conditions of a CASE.
   */
  private static List<RexNode> listLeadingOperands(RexNode node) {
    List<RexNode> operands = node instanceof RexCall call ? call.getOperands() : List.of();
    if (RexNodes.findOperation(node) instanceof Operation.WindowFunction window) {
      return operands.subList(window.partitionKeyCount() + window.orders().size(), operands.size());
    }
    return node.isA(SqlKind.CASE)
        ? IntStream.range(0, operands.size() / 2)
            .mapToObj(branch -> operands.get(2 * branch))
            .toList()
        : List.of();
  }

  private Optional<RexNode> findKey(RexNode node) {
    int index = findKeyIndex(node);
    return index < 0 || isOtherExpression(node, keys.get(index))
        ? Optional.empty()
        : Optional.of(new RexInputRef(index, ScalarConverter.toNullable(node.getType())));
  }

  /**
   * Calcite finds {@code a < b} equal to {@code b > a}, and an IN list equal to its comparisons.
   * That matters only if {@code node} can be computed from other keys, which are NULL in other
   * grouping sets than {@code key}.
   */
  private boolean isOtherExpression(RexNode node, RexNode key) {
    return hasGroupingSets
        && keys.containsAll(RexNodes.findNodes(List.of(node), RexInputRef.class::isInstance))
        && !ColumnReference.listWrittenOperands(node)
            .equals(ColumnReference.listWrittenOperands(key));
  }

  /**
   * Calcite flattens {@code (a OR b) OR c} to one call, in which the key {@code a OR b} is no node.
   */
  private Optional<RexNode> regroupOperands(RexCall call) {
    for (RexNode key : keys) {
      List<RexNode> terms = key.isA(call.getKind()) ? ((RexCall) key).getOperands() : List.of();
      int start =
          terms.isEmpty()
              ? -1
              : Collections.indexOfSubList(
                  call.getOperands().stream().map(RexNodes::removeTags).toList(),
                  terms.stream().map(RexNodes::removeTags).toList());
      if (terms.size() > 1
          && start >= 0
          && !isOtherExpression(
              call.clone(call.getType(), call.getOperands().subList(start, start + terms.size())),
              key)) {
        List<RexNode> operands = new ArrayList<>(call.getOperands());
        operands.subList(start, start + terms.size()).clear();
        operands.add(start, key);
        return Optional.of(rewriteExpression(call.clone(call.getType(), operands)));
      }
    }
    return Optional.empty();
  }
}
