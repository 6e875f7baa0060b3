package dev.keelson.planner.state;

import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.state.Derivation.Term;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.SortNode;
import dev.keelson.protocol.plan.TopRankNode;
import dev.keelson.protocol.plan.ValuesNode;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionProperty;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Describes the nodes outside of stateful operators, other than joins. No term depends on a column
 * that cannot affect it, so an edit that reads further columns changes no other term.
 */
final class StatelessDerivations {
  private StatelessDerivations() {}

  static Derivation describeNode(PlanNode node, List<Derivation> inputs) {
    return switch (node.getKindCase()) {
      case AGGREGATE -> describeAggregate(node, inputs.getFirst());
      case SORT -> describeSort(node.getSort(), inputs.getFirst());
      case TOP_RANK -> describeTopRank(node.getTopRank(), inputs.getFirst());
      case WINDOW -> describeWindow(node.getWindow(), inputs.getFirst());
      case UNNEST -> describeUnnest(node, inputs.getFirst());
      case UNION ->
          describeBranches(node, inputs, inputs, (input, column) -> input.columns().get(column));
      case EXPAND ->
          describeBranches(
              node,
              inputs,
              node.getExpand().getProjectionsList(),
              (ProjectNode project, Integer column) ->
                  Derivation.describeExpression(
                      project.getProjections(column), inputs.getFirst().columns()));
      case VALUES ->
          describeBranches(
              node,
              inputs,
              node.getValues().getRowsList(),
              (ValuesNode.Row row, Integer column) ->
                  Term.createTerm(CanonicalText.formatMessage(row.getValues(column)), List.of()));
      default -> Derivation.describeWholeNode(node, inputs);
    };
  }

  /** Describes a node that emits the rows of each of {@code branches}. */
  private static <T> Derivation describeBranches(
      PlanNode node,
      List<Derivation> inputs,
      List<T> branches,
      BiFunction<T, Integer, Term> describeColumn) {
    List<Term> columns = new ArrayList<>();
    for (int column : Nodes.listRange(0, node.getOutputTypesCount())) {
      columns.add(
          Term.createCopy(
              node.getKindCase() + CanonicalText.formatMessage(node.getOutputTypes(column)),
              branches.stream().map(branch -> describeColumn.apply(branch, column)).toList()));
    }
    Term rows =
        Term.createTerm(
            node.getKindCase().name() + branches.size(),
            inputs.stream().map(Derivation::rows).toList());
    return Derivation.combineInputs(rows, columns, inputs);
  }

  private static Derivation describeUnnest(PlanNode node, Derivation input) {
    List<Term> columns = new ArrayList<>(input.columns());
    Term rows =
        Term.createTerm(
            "unnest " + node.getUnnest().getIsOuter(), List.of(input.rows(), columns.removeLast()));
    columns.add(Term.createTerm("element", List.of(rows)));
    columns.add(Term.createTerm("position", List.of(rows)));
    return Derivation.combineInputs(rows, columns, List.of(input));
  }

  private static Derivation describeAggregate(PlanNode node, Derivation input) {
    AggregateNode aggregate = node.getAggregate();
    List<Term> keys = input.selectColumns(aggregate.getKeyColumnsList());
    Term rows = describeGroups(input, keys);
    List<Term> calls =
        aggregate.getCallsList().stream().map(call -> describeCall(call, rows, input)).toList();
    List<Term> results =
        switch (aggregate.getStep()) {
          case SINGLE, FINAL -> calls;
          case PARTIAL, INTERMEDIATE, PARTIAL_MERGE, UNRECOGNIZED -> describeStates(node, calls);
        };
    return Derivation.combineInputs(rows, Nodes.concatenate(keys, results), List.of(input));
  }

  static Term describeGroups(Derivation input, List<Term> keys) {
    return Term.createTerm("groups", Nodes.concatenate(List.of(input.rows()), keys));
  }

  /** Describes the intermediate state columns that {@code node} emits for {@code calls}. */
  private static List<Term> describeStates(PlanNode node, List<Term> calls) {
    Term states = Term.createTerm("states", calls);
    return Nodes.listRange(node.getAggregate().getKeyColumnsCount(), node.getOutputTypesCount())
        .stream()
        .map(
            column ->
                Term.createTerm(
                    column + CanonicalText.formatMessage(node.getOutputTypes(column)),
                    List.of(states)))
        .toList();
  }

  /** Describes {@code call} over the rows of {@code input} that {@code group} selects. */
  static Term describeCall(AggregateCall call, Term group, Derivation input) {
    List<Term> operands = new ArrayList<>(List.of(group, input.describeFilteredRows()));
    AggregateCall function =
        Nodes.remapCall(
            call,
            column -> {
              operands.add(input.columns().get(column));
              return 0;
            });
    return Term.createTerm(CanonicalText.formatMessage(function), operands);
  }

  private static Derivation describeSort(SortNode sort, Derivation input) {
    Term rows =
        Term.createTerm(
            "sort " + CanonicalText.formatMessage(sort.toBuilder().clearKeys().build()),
            List.of(input.describeFilteredRows()));
    return Derivation.combineInputs(
        rows, describeSortedColumns(rows, sort.getKeysList(), input), List.of(input));
  }

  private static Derivation describeTopRank(TopRankNode topRank, Derivation input) {
    Term rows =
        Term.createTerm(
            "%s %d".formatted(topRank.getFunction(), topRank.getLimit()),
            List.of(
                describePeers(topRank.getPartitionColumnsList(), topRank.getOrderList(), input)));
    List<Term> columns =
        describeSortedColumns(
            rows,
            topRank.getFunction() == TopRankNode.Function.ROW_NUMBER
                ? topRank.getTieBreakersList()
                : List.of(),
            input);
    columns.add(Term.createTerm("rank", List.of(rows)));
    return Derivation.combineInputs(rows, columns, List.of(input));
  }

  private static Derivation describeWindow(WindowNode window, Derivation input) {
    Term peers = describePeers(window.getPartitionColumnsList(), window.getOrderList(), input);
    List<SortKey> tieBreakers =
        window.getCallsList().stream().anyMatch(StatelessDerivations::dependsOnPeerOrder)
            ? window.getTieBreakersList()
            : List.of();
    Derivation sorted =
        Derivation.combineInputs(
            input.rows(), describeSortedColumns(peers, tieBreakers, input), List.of(input));
    List<Term> columns = new ArrayList<>(sorted.columns());
    for (WindowCall call : window.getCallsList()) {
      Term frame =
          Term.createTerm(
              CanonicalText.formatMessage(call.toBuilder().clearFunction().build()),
              List.of(peers));
      columns.add(describeCall(call.getFunction(), frame, sorted));
    }
    return Derivation.combineInputs(input.rows(), columns, List.of(input));
  }

  private static boolean dependsOnPeerOrder(WindowCall call) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call.getFunction());
    return function.hasProperty(FunctionProperty.RANKING)
        ? function == BuiltInAggregate.ROW_NUMBER || function == BuiltInAggregate.NTILE
        : function.hasProperty(FunctionProperty.NAVIGATION)
            || function.hasProperty(FunctionProperty.ORDERED)
            || call.getFrameUnit() == WindowCall.FrameUnit.ROWS;
  }

  private static Term describePeers(
      List<Integer> partitionColumns, List<SortKey> order, Derivation input) {
    Term peers =
        Term.createTerm(
            "partitions",
            Nodes.concatenate(
                List.of(input.describeFilteredRows()), input.selectColumns(partitionColumns)));
    for (SortKey key : order) {
      peers = appendSortKey(peers, key, input);
    }
    return peers;
  }

  /**
   * Returns a mutable list of the columns of {@code input} once {@code keys} have refined {@code
   * order}. The value of a key at each position depends on the earlier keys, but on no later one.
   */
  private static List<Term> describeSortedColumns(
      Term order, List<SortKey> keys, Derivation input) {
    List<Term> columns = new ArrayList<>(input.columns());
    Term prefix = order;
    for (SortKey key : keys) {
      prefix = appendSortKey(prefix, key, input);
      columns.set(key.getColumnIndex(), prefix);
    }
    return columns;
  }

  private static Term appendSortKey(Term prefix, SortKey key, Derivation input) {
    return Term.createTerm(
        "order " + CanonicalText.formatMessage(key.toBuilder().clearColumnIndex().build()),
        List.of(prefix, input.columns().get(key.getColumnIndex())));
  }
}
