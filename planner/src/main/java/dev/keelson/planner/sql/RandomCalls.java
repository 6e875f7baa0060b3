package dev.keelson.planner.sql;

import com.google.common.graph.Traverser;
import dev.keelson.planner.expression.UserOperators;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionProperty;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.calcite.sql.SqlAggFunction;

/** Finds the calls whose results two outer rows of a correlated subquery must not share. */
public final class RandomCalls {
  private final Set<String> deterministicClassNames = new HashSet<>();
  private final Set<String> perRowClassNames = new TreeSet<>();

  void addDeterministicClass(String className) {
    deterministicClassNames.add(className);
  }

  /** Returns whether {@code expression} calls RAND, UUID or a Java function that may be random. */
  boolean isRandom(Expression expression) {
    return BuiltInScalar.getFunction(expression.getCall())
            .hasProperty(FunctionProperty.NONDETERMINISTIC)
        || isRandomClass(expression.getCall().getClassName())
        || Expressions.getArguments(expression).stream().anyMatch(this::isRandom);
  }

  boolean isRandom(SqlAggFunction function) {
    return function instanceof UserOperators.Aggregate aggregate
        && isRandomClass(aggregate.getClassName());
  }

  public boolean isRandom(LogicalNode node) {
    return Domain.listExpressions(node).stream().anyMatch(this::isRandom)
        || !listRandomClassNames(node).isEmpty();
  }

  /** Returns the classes of the Java functions of {@code node} that may be random. */
  List<String> listRandomClassNames(LogicalNode node) {
    PlanNode operator = node.getOperator();
    List<String> classNames = new ArrayList<>();
    Traverser.forTree(Expressions::getArguments)
        .breadthFirst(Domain.listExpressions(node))
        .forEach(term -> classNames.add(term.getCall().getClassName()));
    operator.getAggregate().getCallsList().forEach(call -> classNames.add(call.getClassName()));
    operator
        .getWindow()
        .getCallsList()
        .forEach(call -> classNames.add(call.getFunction().getClassName()));
    return classNames.stream().filter(this::isRandomClass).toList();
  }

  private boolean isRandomClass(String className) {
    return !className.isEmpty() && !deterministicClassNames.contains(className);
  }

  /** Records that the subquery of {@code node} is evaluated per outer row because of its calls. */
  void recordEvaluationPerRow(LogicalNode node) {
    perRowClassNames.addAll(listRandomClassNames(node));
  }

  public List<String> listWarnings() {
    return perRowClassNames.stream()
        .map(
            "A correlated subquery is evaluated per outer row, because the Java function %s may be random. If it is not, add DETERMINISTIC to its CREATE FUNCTION"
                ::formatted)
        .toList();
  }
}
