package dev.keelson.planner.state;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.state.Derivation.Term;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StreamNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Finds the input filters of a plan that keep or drop whole keys of a stateful operator. */
final class KeyFilters {
  private record Filter(Expression conjunct, List<Term> columns) {}

  private final Map<String, Filter> filtersByDigest = new HashMap<>();

  void addFilters(ProjectNode project, Derivation input) {
    for (Expression conjunct : Nodes.listConjuncts(project)) {
      filtersByDigest.put(
          Derivation.describeExpression(conjunct, input.columns()).strictDigest(),
          new Filter(conjunct, input.columns()));
    }
  }

  /**
   * Returns only the fields that describe conditions and filters on the {@code keys} of {@code
   * node}.
   *
   * @param filterDigests the added filters that precede {@code node}
   */
  StateDescription.Operator describeKeys(
      StreamNode node, List<String> filterDigests, List<Term> keys) {
    List<Expression> filters =
        filterDigests.stream()
            .map(digest -> Objects.requireNonNull(filtersByDigest.get(digest)))
            .flatMap(filter -> rewriteOverKeys(filter.conjunct(), filter.columns(), keys).stream())
            .toList();
    return StateDescription.Operator.newBuilder()
        .setAreKeyConditionsKnown(node.hasKeyConditions())
        .addAllKeyConditions(describeConjuncts(node.getKeyConditions().getConjunctsList()))
        .addAllKeyFilters(describeConjuncts(filters))
        .build();
  }

  /** Returns the sorted digests of {@code conjuncts}, whose column indexes are key indexes. */
  private static List<String> describeConjuncts(List<Expression> conjuncts) {
    return conjuncts.stream()
        .map(
            conjunct ->
                Derivation.describeExpression(
                        conjunct,
                        Nodes.listRange(0, Expressions.findColumns(conjunct).length()).stream()
                            .map(index -> Term.createTerm("key " + index, List.of()))
                            .toList())
                    .digest())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns nothing if {@code expression} reads one of {@code columns} outside of a key. */
  private static Optional<Expression> rewriteOverKeys(
      Expression expression, List<Term> columns, List<Term> keys) {
    if (!expression.hasCall() && !expression.hasColumnIndex()) {
      return Optional.of(expression);
    }
    String digest = Derivation.describeExpression(expression, columns).digest();
    for (int index = 0; index < keys.size(); index++) {
      if (keys.get(index).sourceDigests().contains(digest)) {
        return Optional.of(Expressions.createColumn(index, expression.getType()));
      }
    }
    if (expression.hasColumnIndex()) {
      return Optional.empty();
    }
    Expression.Builder result = expression.toBuilder();
    result.getCallBuilder().clearArguments();
    for (Expression argument : Expressions.getArguments(expression)) {
      Optional<Expression> rewritten = rewriteOverKeys(argument, columns, keys);
      if (rewritten.isEmpty()) {
        return Optional.empty();
      }
      result.getCallBuilder().addArguments(rewritten.get());
    }
    return Optional.of(result.build());
  }
}
