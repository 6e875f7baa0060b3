package dev.keelson.planner.stream;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.stream.Derivation.Term;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.Collection;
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
          Derivation.describeExpression(conjunct, input.columns()).digest(),
          new Filter(conjunct, input.columns()));
    }
  }

  /** Returns {@link #describeConjuncts} of the added filters that read only {@code keys}. */
  List<String> describeKeyFilters(Collection<String> filterDigests, List<Term> keys) {
    return describeConjuncts(
        filterDigests.stream()
            .map(digest -> Objects.requireNonNull(filtersByDigest.get(digest)))
            .flatMap(filter -> rewriteOverKeys(filter.conjunct(), filter.columns(), keys).stream())
            .toList());
  }

  /** Returns the sorted digests of {@code conjuncts}, whose column indexes are key indexes. */
  static List<String> describeConjuncts(List<Expression> conjuncts) {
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
