package dev.keelson.planner.logical;

import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionProperty;
import dev.keelson.spi.function.Release;
import dev.keelson.spi.function.SqlVersions;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Records the SQL version of a script in its calls. A plan of {@link SqlVersions#INITIAL} stays as
 * the earlier releases made it, so its operator ids do too.
 */
public final class CallVersions {

  private final int sqlVersion;
  private final Release kernelRelease;

  public CallVersions(PlanningRules rules) {
    this.sqlVersion = rules.sqlVersion();
    this.kernelRelease = rules.kernelRelease();
  }

  /** Marks the calls of a plan that is not yet optimized. */
  public void markPlan(LogicalPlan plan) {
    for (LogicalNode node : plan.listNodes()) {
      PlanNode.Builder operator = node.getOperator().toBuilder();
      switch (node.getKind()) {
        case PROJECT -> markProject(operator.getProjectBuilder());
        case JOIN -> {
          if (operator.getJoin().hasResidualCondition()) {
            operator
                .getJoinBuilder()
                .setResidualCondition(markExpression(operator.getJoin().getResidualCondition()));
          }
        }
        case AGGREGATE ->
            operator
                .getAggregateBuilder()
                .getCallsBuilderList()
                .forEach(call -> call.setSqlVersion(sqlVersion));
        case WINDOW ->
            operator
                .getWindowBuilder()
                .getCallsBuilderList()
                .forEach(call -> call.getFunctionBuilder().setSqlVersion(sqlVersion));
        default -> {}
      }
      node.setOperator(operator);
    }
  }

  private void markProject(ProjectNode.Builder project) {
    if (project.hasCondition()) {
      project.setCondition(markExpression(project.getCondition()));
    }
    for (int index = 0; index < project.getProjectionsCount(); index++) {
      project.setProjections(index, markExpression(project.getProjections(index)));
    }
  }

  public Expression markExpression(Expression original) {
    Expression expression = Expressions.mapArguments(original, this::markExpression);
    BuiltInScalar function = BuiltInScalar.getFunction(expression.getCall());
    // Rewrites create such calls too, and compare them with those of the script.
    if (!expression.hasCall()
        || function.hasProperty(FunctionProperty.INFALLIBLE)
        || function.hasProperty(FunctionProperty.CONDITIONAL)) {
      return expression;
    }
    Call.Builder call = expression.getCall().toBuilder().setSqlVersion(sqlVersion);
    if (sqlVersion == SqlVersions.INITIAL
        && function == BuiltInScalar.EXACT_CAST
        && isInitiallyUnchecked(call.getArguments(0).getType(), expression.getType())) {
      call.setFunctionName(BuiltInScalar.CAST.getPlanName());
    }
    return expression.toBuilder().setCall(call).build();
  }

  /**
   * Returns whether the initial version converts text implicitly to {@code target} although that
   * may round it.
   */
  public static boolean isInitiallyUnchecked(TypeDescriptor source, TypeDescriptor target) {
    return source.equals(Expressions.VARCHAR)
        && Set.of(TypeKind.REAL, TypeKind.DOUBLE, TypeKind.TIME, TypeKind.TIMESTAMP_TZ)
            .contains(Expressions.getTypeKind(target));
  }

  /**
   * Returns {@code action} applied to {@code expression}, whose calls meanwhile bind the kernels of
   * {@link PlanningRules#kernelRelease}. Constants are then folded and calls validated as that
   * release did.
   */
  public Expression applyWithKernels(Expression expression, UnaryOperator<Expression> action) {
    return kernelRelease == Release.CURRENT
        ? action.apply(expression)
        : setFormerRelease(
            action.apply(setFormerRelease(expression, kernelRelease.getNumber())), 0);
  }

  private static Expression setFormerRelease(Expression original, int releaseNumber) {
    Expression expression =
        Expressions.mapArgumentsAndBody(original, part -> setFormerRelease(part, releaseNumber));
    return expression.hasCall()
        ? expression.toBuilder()
            .setCall(expression.getCall().toBuilder().setFormerRelease(releaseNumber))
            .build()
        : expression;
  }
}
