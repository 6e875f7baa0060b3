package dev.keelson.planner.stage;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.LogicalPlan.Edge;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.logical.RowEstimator;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.List;
import java.util.function.Consumer;

/**
 * One consumer of a deduplication, with the part of its projection that may also be evaluated for
 * the duplicates, because it cannot fail.
 *
 * @param projection that part, over the deduplication
 * @param shuffleColumns the columns of {@code projection} by which it would be shuffled again, or
 *     none
 * @param redirector makes the consumer read a node that has the rows of {@code projection}
 */
record RankConsumer(
    LogicalNode projection,
    double rowCount,
    List<Integer> shuffleColumns,
    Consumer<LogicalNode> redirector) {

  static List<RankConsumer> listConsumers(
      NodePlacer placer, RemainingPlan plan, Sizing sizing, LogicalNode topRank) {
    LogicalPlan.Consumers consumers = plan.getPlan().findConsumers();
    Finder finder =
        new Finder(
            placer, consumers, new PartitioningChooser(placer, plan, sizing, consumers), topRank);
    return consumers.getEdges(topRank).stream().map(finder::describeConsumer).toList();
  }

  double estimateBytes() {
    return rowCount * RowEstimator.estimateRowBytes(projection);
  }

  /**
   * Applies the projection to {@code rows}, which have the columns of the deduplication's input.
   */
  LogicalNode projectRows(LogicalNode rows) {
    List<Expression> columns = rows.getColumns();
    columns.add(Expressions.createLiteral(1, projection.getInput(0).getTypes().getLast()));
    ProjectNode project = projection.getOperator().getProject();
    return rows.addProject(
        Expressions.substituteAll(Nodes.listConjuncts(project), columns::get),
        Expressions.substituteAll(project.getProjectionsList(), columns::get));
  }

  /**
   * Returns the keys of the deduplication if the projection has them, otherwise all its columns.
   */
  List<Integer> listSelectiveColumns() {
    HashKeys keys = getRankKeys(projection.getInput(0)).mapThrough(projection, 0);
    return keys.isKnown() ? keys.listColumns() : Nodes.listRange(0, projection.getColumnCount());
  }

  private static HashKeys getRankKeys(LogicalNode topRank) {
    return HashKeys.ofColumns(topRank.getOperator().getTopRank().getPartitionColumnsList());
  }

  private record Finder(
      NodePlacer placer,
      LogicalPlan.Consumers consumers,
      PartitioningChooser chooser,
      LogicalNode topRank) {

    RankConsumer describeConsumer(Edge edge) {
      LogicalNode consumer = edge.consumer();
      ProjectNode project = consumer.getOperator().getProject();
      List<Expression> expressions = Nodes.listExpressions(project);
      if (!consumer.getOperator().hasProject()) {
        return createConsumer(
            topRank.addProject(List.of(), topRank.getColumns()),
            findShuffleColumns(edge),
            edge::setInput);
      }
      if (expressions.stream().allMatch(Finder::isSafe)) {
        return createConsumer(
            consumer.copyNode(), findShuffleColumns(consumer), consumer::replaceWith);
      }
      List<Expression> conjuncts = Nodes.listConjuncts(project);
      List<Expression> unsafeConjuncts = conjuncts.stream().filter(term -> !isSafe(term)).toList();
      List<Integer> columns =
          Expressions.findColumns(Nodes.concatenate(unsafeConjuncts, project.getProjectionsList()))
              .stream()
              .boxed()
              .toList();
      LogicalNode remainder = topRank.addProject(unsafeConjuncts, project.getProjectionsList());
      return createConsumer(
          topRank.addProject(
              conjuncts.stream().filter(Finder::isSafe).toList(),
              columns.stream().map(topRank::getColumn).toList()),
          mapToInput(remainder, findShuffleColumns(consumer)).stream()
              .map(columns::indexOf)
              .toList(),
          rows -> {
            Nodes.redirectProject(remainder, rows, columns::indexOf);
            consumer.replaceWith(remainder);
          });
    }

    private static boolean isSafe(Expression expression) {
      return Predicates.isInfallible(expression) && Expressions.isDeterministic(expression);
    }

    private RankConsumer createConsumer(
        LogicalNode projection, List<Integer> shuffleColumns, Consumer<LogicalNode> redirector) {
      // One shuffle by a common key can serve both the deduplication and this consumer.
      boolean sharesKey =
          getRankKeys(topRank).mapThrough(projection, 0).keys().stream()
              .anyMatch(key -> shuffleColumns.stream().anyMatch(key::contains));
      return new RankConsumer(
          projection,
          placer.estimateRows(projection),
          sharesKey ? List.of() : shuffleColumns,
          redirector);
    }

    /** Returns the columns by which a consumer of {@code node} shuffles all its rows, or none. */
    private List<Integer> findShuffleColumns(LogicalNode node) {
      return consumers.getEdges(node).stream()
          .map(this::findShuffleColumns)
          .filter(columns -> !columns.isEmpty())
          .findFirst()
          .orElse(List.of());
    }

    private List<Integer> findShuffleColumns(Edge edge) {
      LogicalNode consumer = edge.consumer();
      AggregateNode aggregate = consumer.getOperator().getAggregate();
      return switch (consumer.getKind()) {
        case PROJECT -> mapToInput(consumer, findShuffleColumns(consumer));
        case WINDOW -> chooseColumns(consumer);
        case TOP_RANK ->
            consumer.getOperator().getTopRank().getLimit() == 1
                ? chooseColumns(consumer)
                : List.of();
        // A partial step leaves few rows to shuffle, unless the groups are many.
        case AGGREGATE ->
            aggregate.getHighCardinalityKeysCount() > 0 ? chooseColumns(consumer) : List.of();
        case JOIN ->
            chooser.isShuffledJoinInput(edge) && !chooser.isSmallerJoinInput(edge)
                ? Joins.getKeyColumns(consumer.getOperator().getJoin(), edge.inputIndex())
                : List.of();
        default -> List.of();
      };
    }

    private List<Integer> chooseColumns(LogicalNode consumer) {
      List<Integer> columns = NodePlacer.getGroupingColumns(consumer.getOperator());
      return chooser
          .chooseKeySubset(consumer, HashKeys.ofColumns(columns).mapThrough(consumer, 0))
          .map(indexes -> indexes.stream().map(columns::get).toList())
          .orElse(columns);
    }

    /**
     * Returns the input columns that {@code node} copies to {@code columns} in all rows, or none.
     */
    private static List<Integer> mapToInput(LogicalNode node, List<Integer> columns) {
      ProjectNode project = node.getOperator().getProject();
      List<Expression> values = columns.stream().map(project::getProjections).toList();
      return !project.hasCondition() && values.stream().allMatch(Expression::hasColumnIndex)
          ? values.stream().map(Expression::getColumnIndex).toList()
          : List.of();
    }
  }
}
