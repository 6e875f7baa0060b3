package dev.keelson.planner.optimizer;

import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Restates the filter above a scan of a batch job so that the table's reader can use more of it. A
 * reader skips files by comparisons of bare columns, and drops rows by the conjuncts before the
 * first one that can fail.
 */
final class ScanConditions {
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final Set<BuiltInScalar> CONSTRAINT_CHECKS =
      Set.of(
          BuiltInScalar.REQUIRE_NOT_NULL,
          BuiltInScalar.REQUIRE_TRUE,
          BuiltInScalar.REQUIRE_MAX_LENGTH);
  private static final int MAX_YEAR = 9998;
  private static final long MAX_EPOCH_DAY = LocalDate.of(MAX_YEAR, 1, 1).toEpochDay();

  /** The days {@code [start, end)} since the epoch. */
  private record DayRange(long start, long end) {}

  private ScanConditions() {}

  static void rewriteFilter(LogicalNode node) {
    ProjectNode project = node.getOperator().getProject();
    if (!project.hasCondition() || !node.getInput(0).getOperator().hasScan()) {
      return;
    }
    List<Expression> conjuncts = new ArrayList<>();
    Nodes.listConjuncts(project).forEach(conjunct -> conjuncts.addAll(unwrapComparison(conjunct)));
    int unguardedCount = (int) conjuncts.stream().takeWhile(ScanConditions::canBePostponed).count();
    conjuncts
        .subList(0, unguardedCount)
        .sort(Comparator.comparing(conjunct -> !Predicates.isInfallible(conjunct)));
    if (!conjuncts.equals(Nodes.listConjuncts(project))) {
      node.replaceWith(node.getInput(0).addProject(conjuncts, project.getProjectionsList()));
    }
  }

  private static boolean canBePostponed(Expression conjunct) {
    return Expressions.isDeterministic(conjunct)
        && !Predicates.needsGuard(conjunct)
        && !hasConstraintCheck(conjunct);
  }

  private static boolean hasConstraintCheck(Expression expression) {
    return CONSTRAINT_CHECKS.contains(BuiltInScalar.getFunction(expression.getCall()))
        || Expressions.getArguments(expression).stream()
            .anyMatch(ScanConditions::hasConstraintCheck);
  }

  /** Turns a comparison of a column's year or date with a literal into bounds on the column. */
  private static List<Expression> unwrapComparison(Expression conjunct) {
    List<Expression> operands = Expressions.getArguments(conjunct);
    Optional<DayRange> days =
        Predicates.isComparison(conjunct) && operands.getLast().getLiteral().hasLongValue()
            ? findDays(operands.getFirst(), operands.getLast().getLiteral().getLongValue())
            : Optional.empty();
    if (days.isEmpty()) {
      return List.of(conjunct);
    }
    Expression column = Expressions.getArguments(operands.getFirst()).getLast();
    long start = days.get().start();
    long end = days.get().end();
    return switch (BuiltInScalar.getFunction(conjunct.getCall())) {
      case EQUAL ->
          List.of(
              compareWithDay(BuiltInScalar.GREATER_OR_EQUAL, column, start),
              compareWithDay(BuiltInScalar.LESS, column, end));
      case LESS -> List.of(compareWithDay(BuiltInScalar.LESS, column, start));
      case LESS_OR_EQUAL -> List.of(compareWithDay(BuiltInScalar.LESS, column, end));
      case GREATER -> List.of(compareWithDay(BuiltInScalar.GREATER_OR_EQUAL, column, end));
      case GREATER_OR_EQUAL ->
          List.of(compareWithDay(BuiltInScalar.GREATER_OR_EQUAL, column, start));
      default -> List.of(conjunct);
    };
  }

  /**
   * Returns the days for which {@code call}, the year or the date of a column, is {@code value}.
   */
  private static Optional<DayRange> findDays(Expression call, long value) {
    List<Expression> arguments = Expressions.getArguments(call);
    if (arguments.isEmpty()
        || !arguments.getLast().hasColumnIndex()
        || !Set.of(TypeKind.DATE, TypeKind.TIMESTAMP)
            .contains(Expressions.getTypeKind(arguments.getLast().getType()))) {
      return Optional.empty();
    }
    if (Expressions.isCall(call, BuiltInScalar.EXTRACT)
        && arguments.getFirst().equals(Expressions.createString("YEAR"))
        && value > 1
        && value <= MAX_YEAR) {
      LocalDate firstDay = LocalDate.of((int) value, 1, 1);
      return Optional.of(new DayRange(firstDay.toEpochDay(), firstDay.plusYears(1).toEpochDay()));
    }
    boolean isDate =
        Expressions.isCall(call, BuiltInScalar.CAST)
            && Expressions.getTypeKind(call.getType()) == TypeKind.DATE;
    return isDate && value >= 0 && value <= MAX_EPOCH_DAY
        ? Optional.of(new DayRange(value, value + 1))
        : Optional.empty();
  }

  private static Expression compareWithDay(
      BuiltInScalar comparison, Expression column, long epochDay) {
    long unitsPerDay =
        Expressions.getTypeKind(column.getType()) == TypeKind.DATE ? 1 : MICROS_PER_DAY;
    return Expressions.compareWithInteger(comparison, column, epochDay * unitsPerDay);
  }
}
