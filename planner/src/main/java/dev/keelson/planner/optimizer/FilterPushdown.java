package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Moves conjuncts toward the scans. A node with several consumers takes the conjuncts that all of
 * them have. A bound on a rank turns its window into a top-rank operator.
 */
final class FilterPushdown {
  /** Substitution through a chain of views can grow an expression exponentially. */
  private static final int MAX_CONJUNCT_BYTES = 1 << 16;

  /** A redundant filter is worth its cost only if it is small. */
  private static final int MAX_INFERRED_FILTER_BYTES = 512;

  private static final Set<BuiltInAggregate> RANK_FUNCTIONS =
      Set.of(BuiltInAggregate.ROW_NUMBER, BuiltInAggregate.RANK, BuiltInAggregate.DENSE_RANK);

  /** The consumer at {@code edge} needs only the rows that satisfy deterministic conjuncts. */
  private record Request(Edge edge, Set<Expression> conjuncts) {}

  private final Map<LogicalNode, List<Request>> requests = new HashMap<>();

  private final Set<LogicalNode> subqueryDomains = new HashSet<>();
  private final boolean infersFilters;

  private FilterPushdown(boolean infersFilters) {
    this.infersFilters = infersFilters;
  }

  /** With {@code infersFilters}, also adds redundant filters that drop rows earlier. */
  static void pushFilters(LogicalPlan plan, boolean infersFilters) {
    FilterPushdown pushdown = new FilterPushdown(infersFilters);
    plan.listNodes().reversed().forEach(pushdown::visitNode);
  }

  private void visitNode(LogicalNode node) {
    List<Request> nodeRequests = requests.getOrDefault(node, List.of());
    List<Request> restrictingRequests =
        nodeRequests.stream()
            .filter(request -> !subqueryDomains.contains(request.edge().consumer()))
            .toList();
    List<Expression> common =
        restrictingRequests.isEmpty()
            ? List.of()
            : Predicates.findCommonConjuncts(
                restrictingRequests.stream()
                    .map(request -> List.copyOf(request.conjuncts()))
                    .toList());
    nodeRequests.forEach(request -> common.forEach(request.conjuncts()::remove));
    List<Expression> inferred =
        infersFilters && nodeRequests.size() > 1 ? inferSharedFilters(nodeRequests) : List.of();
    List<Expression> remaining =
        new ArrayList<>(pushConjuncts(node, Nodes.concatenate(common, inferred)));
    inferred.forEach(remaining::remove);
    LogicalNode filtered = node.addFilter(remaining);
    for (Request request : nodeRequests) {
      request.edge().setInput(filtered.addFilter(List.copyOf(request.conjuncts())));
    }
  }

  /**
   * Returns, for each column that every consumer restricts, the disjunction of their restrictions.
   * Unlike the disjunction of their whole filters, it can move into an input of a join.
   */
  private static List<Expression> inferSharedFilters(List<Request> nodeRequests) {
    List<Map<BitSet, List<Expression>>> restrictions =
        nodeRequests.stream()
            .map(
                request ->
                    request.conjuncts().stream()
                        .filter(Predicates::isInfallible)
                        .collect(Collectors.groupingBy(Expressions::findColumns)))
            .toList();
    List<Expression> filters = new ArrayList<>();
    for (BitSet columns : restrictions.getFirst().keySet()) {
      if (columns.cardinality() == 1
          && restrictions.stream().allMatch(terms -> terms.containsKey(columns))) {
        filters.add(
            Expressions.combineDisjuncts(
                restrictions.stream()
                    .map(
                        terms ->
                            Expressions.combineConjuncts(terms.getOrDefault(columns, List.of())))
                    .distinct()
                    .toList()));
      }
    }
    filters.removeIf(filter -> filter.getSerializedSize() > MAX_INFERRED_FILTER_BYTES);
    return filters;
  }

  /**
   * Restates the filters on the first input of INTERSECT or EXCEPT for the second, whose other rows
   * have no match.
   */
  private static List<Expression> inferBuildFilters(
      LogicalNode node, List<Expression> probeConjuncts) {
    if (!Joins.isFiltering(node.getOperator().getJoin().getType())) {
      return List.of();
    }
    int probeColumnCount = node.getInput(0).getColumnCount();
    Map<Integer, Integer> buildColumns = new HashMap<>();
    Joins.listConjuncts(node).stream()
        .flatMap(conjunct -> JoinKeys.Equality.parseConjunct(conjunct).stream())
        .filter(
            key ->
                key.matchesNulls()
                    && key.left().hasColumnIndex()
                    && key.right().getColumnIndex() >= probeColumnCount)
        .forEach(
            key ->
                buildColumns.put(
                    key.left().getColumnIndex(), key.right().getColumnIndex() - probeColumnCount));
    return probeConjuncts.stream()
        .filter(Predicates::isInfallible)
        .filter(
            conjunct ->
                Expressions.findColumns(conjunct).stream().allMatch(buildColumns::containsKey))
        .map(
            conjunct ->
                Expressions.remapColumns(
                    conjunct, column -> Objects.requireNonNull(buildColumns.get(column))))
        .toList();
  }

  private void requestConjuncts(LogicalNode consumer, int inputIndex, List<Expression> conjuncts) {
    requests
        .computeIfAbsent(consumer.getInput(inputIndex), _ -> new ArrayList<>())
        .add(new Request(new Edge(consumer, inputIndex), new LinkedHashSet<>(conjuncts)));
  }

  /** Passes conjuncts to the inputs of {@code node}, and returns those that it cannot pass. */
  private List<Expression> pushConjuncts(LogicalNode node, List<Expression> conjuncts) {
    PlanNode operator = node.getOperator();
    return switch (node.getKind()) {
      case PROJECT -> pushThroughProject(node, conjuncts);
      case JOIN -> {
        JoinConjuncts join = new JoinConjuncts(node, conjuncts);
        node.replaceWith(
            Joins.createJoin(join.buildOperator(), node.getInput(0), node.getInput(1)));
        requestConjuncts(node, 0, join.getInputConjuncts(0));
        requestConjuncts(
            node,
            1,
            Nodes.concatenate(
                join.getInputConjuncts(1),
                infersFilters ? inferBuildFilters(node, join.getInputConjuncts(0)) : List.of()));
        yield join.getRemainingConjuncts();
      }
      case AGGREGATE -> {
        List<Integer> keys = operator.getAggregate().getKeyColumnsList();
        yield pushOnKeys(node, conjuncts, Nodes.listRange(0, keys.size()), keys);
      }
      case WINDOW -> {
        List<Integer> keys = operator.getWindow().getPartitionColumnsList();
        yield convertToTopRank(node, pushOnKeys(node, conjuncts, keys, keys));
      }
      case UNNEST -> {
        List<Integer> rowColumns = Nodes.listRange(0, node.getColumnCount() - 2);
        // UNNEST drops the rows without elements, for which a conjunct must not fail.
        int unguardedCount =
            (int)
                conjuncts.stream()
                    .takeWhile(conjunct -> !infersFilters || !Predicates.needsGuard(conjunct))
                    .count();
        yield Nodes.concatenate(
            pushOnKeys(node, conjuncts.subList(0, unguardedCount), rowColumns, rowColumns),
            conjuncts.subList(unguardedCount, conjuncts.size()));
      }
      case STREAM -> pushThroughStreamNode(node, conjuncts);
      case TOP_RANK -> {
        List<Integer> keys = operator.getTopRank().getPartitionColumnsList();
        yield pushOnKeys(node, conjuncts, keys, keys);
      }
      default -> {
        boolean isUnion = operator.hasUnion();
        for (int inputIndex = 0; inputIndex < node.getInputs().size(); inputIndex++) {
          requestConjuncts(node, inputIndex, isUnion ? conjuncts : List.of());
        }
        yield isUnion ? List.of() : conjuncts;
      }
    };
  }

  /**
   * A filter on changes would bring an earlier row back, but a temporal join treats each event by
   * itself.
   */
  private List<Expression> pushThroughStreamNode(LogicalNode node, List<Expression> conjuncts) {
    requestConjuncts(node, node.getInputs().size() - 1, List.of());
    if (!node.getOperator().getStream().hasTemporalJoin()) {
      return conjuncts;
    }
    List<Integer> eventColumns = Nodes.listRange(0, node.getInput(0).getColumnCount());
    return pushOnKeys(node, conjuncts, eventColumns, eventColumns);
  }

  private List<Expression> pushThroughProject(LogicalNode node, List<Expression> conjuncts) {
    ProjectNode project = node.getOperator().getProject();
    List<Expression> pushed = new ArrayList<>();
    List<Expression> retained = new ArrayList<>();
    if (project.getIsSubqueryDomain()) {
      subqueryDomains.add(node);
    }
    for (Expression conjunct : Nodes.listConjuncts(project)) {
      boolean isGuarded = !retained.isEmpty() && Predicates.needsGuard(conjunct);
      (Expressions.isDeterministic(conjunct) && !isGuarded ? pushed : retained).add(conjunct);
    }
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      Expression substituted = Expressions.substituteColumns(conjunct, project::getProjections);
      int maxDepth =
          Math.max(
              NestingLimits.TARGET_EXPRESSION_DEPTH, NestingLimits.getMaxDepth(List.of(conjunct)));
      boolean isGuarded =
          !(retained.isEmpty() && remaining.isEmpty()) && Predicates.needsGuard(substituted);
      if (Expressions.isDeterministic(substituted)
          && !isGuarded
          && NestingLimits.getMaxDepth(List.of(substituted)) <= maxDepth
          && substituted.getSerializedSize() <= MAX_CONJUNCT_BYTES + conjunct.getSerializedSize()) {
        pushed.addAll(Expressions.splitConjuncts(substituted));
      } else {
        remaining.add(conjunct);
      }
    }
    node.replaceWith(node.getInput(0).addProject(retained, project.getProjectionsList()));
    requestConjuncts(node, 0, pushed);
    return remaining;
  }

  /** Pushes the conjuncts that keep or drop whole groups. */
  private List<Expression> pushOnKeys(
      LogicalNode node,
      List<Expression> conjuncts,
      List<Integer> outputKeys,
      List<Integer> inputKeys) {
    List<Expression> pushed = new ArrayList<>();
    List<Expression> remaining = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      if (!outputKeys.isEmpty()
          && (remaining.isEmpty() || !Predicates.needsGuard(conjunct))
          && Expressions.findColumns(conjunct).stream().allMatch(outputKeys::contains)) {
        pushed.add(
            Expressions.remapColumns(
                conjunct, column -> inputKeys.get(outputKeys.indexOf(column))));
        node.addKeyCondition(Expressions.remapColumns(conjunct, outputKeys::indexOf));
      } else {
        remaining.add(conjunct);
      }
    }
    requestConjuncts(node, 0, pushed);
    return remaining;
  }

  private static List<Expression> convertToTopRank(LogicalNode node, List<Expression> conjuncts) {
    WindowNode window = node.getOperator().getWindow();
    BuiltInAggregate function = BuiltInAggregate.getFunction(window.getCalls(0).getFunction());
    if (window.getCallsCount() > 1 || !RANK_FUNCTIONS.contains(function)) {
      return conjuncts;
    }
    Expression rank = node.getColumn(node.getColumnCount() - 1);
    for (Expression conjunct : conjuncts) {
      OptionalLong limit = findUpperBound(conjunct, rank);
      if (limit.isPresent() && limit.getAsLong() >= 1) {
        TopRankNode.Builder topRank =
            TopRankNode.newBuilder()
                .addAllPartitionColumns(window.getPartitionColumnsList())
                .addAllOrder(window.getOrderList())
                .setFunction(TopRankNode.Function.valueOf(function.name()))
                .setLimit(limit.getAsLong());
        node.setOperator(node.getOperator().toBuilder().setTopRank(topRank));
        boolean isImplied =
            limit.getAsLong() == 1 || !Expressions.isCall(conjunct, BuiltInScalar.EQUAL);
        return conjuncts.stream().filter(term -> !isImplied || !term.equals(conjunct)).toList();
      }
    }
    return conjuncts;
  }

  private static OptionalLong findUpperBound(Expression conjunct, Expression rank) {
    List<Expression> arguments = Expressions.getArguments(conjunct);
    int rankIndex = arguments.indexOf(rank);
    if (arguments.size() != 2
        || rankIndex < 0
        || !arguments.get(1 - rankIndex).getLiteral().hasLongValue()) {
      return OptionalLong.empty();
    }
    long bound = arguments.get(1 - rankIndex).getLiteral().getLongValue();
    BuiltInScalar comparison = rankIndex == 0 ? BuiltInScalar.LESS : BuiltInScalar.GREATER;
    if (Expressions.isCall(conjunct, comparison)) {
      return OptionalLong.of(Math.max(bound, 1) - 1);
    }
    return Expressions.isCall(conjunct, BuiltInScalar.EQUAL)
            || Expressions.isCall(
                conjunct,
                rankIndex == 0 ? BuiltInScalar.LESS_OR_EQUAL : BuiltInScalar.GREATER_OR_EQUAL)
        ? OptionalLong.of(bound)
        : OptionalLong.empty();
  }
}
