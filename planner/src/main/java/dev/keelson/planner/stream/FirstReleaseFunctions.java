package dev.keelson.planner.stream;

import dev.keelson.execution.expression.function.FirstReleaseKernels;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Gives the calls of a stream plan the results that they had in f316c2a. A job whose state that
 * release has built must keep computing the same keys, and retract the values that it added.
 */
public final class FirstReleaseFunctions {
  private static final Pattern CHANGED_OUTPUT_TOKEN =
      Pattern.compile("MON|DAY|DY|mon|day|dy|[ap]m|(?i:SSSS)");
  private static final Pattern TWO_DIGIT_YEAR = Pattern.compile("(?i)(?<!Y)YY(?!Y)");
  private static final Pattern POSIX_CLASS = Pattern.compile("\\[:[a-z]+:]");

  private final UnaryOperator<Expression> callRewriter;

  private FirstReleaseFunctions(UnaryOperator<Expression> callRewriter) {
    this.callRewriter = callRewriter;
  }

  /**
   * {@code plan} may come from any release. Calls whose results have not changed stay as they are.
   */
  public static StreamPlan rewritePlan(StreamPlan plan) {
    return new FirstReleaseFunctions(FirstReleaseFunctions::rewriteCall).rewriteStages(plan);
  }

  /**
   * Makes {@code plan} use the {@link FirstReleaseKernels}. The result is never stored, so those
   * calls do not prevent an edit of the script.
   */
  public static StreamPlan selectKernels(StreamPlan plan) {
    return new FirstReleaseFunctions(FirstReleaseFunctions::selectKernel).rewriteStages(plan);
  }

  private StreamPlan rewriteStages(StreamPlan plan) {
    StreamPlan.Builder result = plan.toBuilder();
    result
        .getStagesBuilderList()
        .forEach(stage -> stage.setFragment(rewriteFragment(stage.getFragment())));
    return result.build();
  }

  private Fragment rewriteFragment(Fragment fragment) {
    Fragment.Builder result = fragment.toBuilder();
    for (PlanNode.Builder node : result.getNodesBuilderList()) {
      if (node.hasProject()) {
        rewriteProjection(node.getProjectBuilder());
      } else if (node.hasExpand()) {
        node.getExpandBuilder().getProjectionsBuilderList().forEach(this::rewriteProjection);
      } else if (node.getJoin().hasResidualCondition()) {
        node.getJoinBuilder()
            .setResidualCondition(rewriteExpression(node.getJoin().getResidualCondition()));
      } else if (node.getStream().hasIncremental()) {
        IncrementalNode.Builder incremental = node.getStreamBuilder().getIncrementalBuilder();
        incremental.setBody(
            rewriteFragment(Bodies.decodeBody(incremental.getBody())).toByteString());
        if (node.getStream().hasKeyConditions()) {
          node.getStreamBuilder()
              .getKeyConditionsBuilder()
              .getConjunctsBuilderList()
              .forEach(
                  conjunct -> {
                    Expression rewritten = rewriteExpression(conjunct.build());
                    conjunct.clear().mergeFrom(rewritten);
                  });
        }
      }
    }
    return result.build();
  }

  private void rewriteProjection(ProjectNode.Builder project) {
    if (project.hasCondition()) {
      project.setCondition(rewriteExpression(project.getCondition()));
    }
    for (int index = 0; index < project.getProjectionsCount(); index++) {
      project.setProjections(index, rewriteExpression(project.getProjections(index)));
    }
  }

  private Expression rewriteExpression(Expression expression) {
    if (!expression.hasCall()) {
      return expression;
    }
    Expression call = Expressions.mapArguments(expression, this::rewriteExpression);
    return call.getCall().getClassName().isEmpty() ? callRewriter.apply(call) : call;
  }

  private static Expression selectKernel(Expression call) {
    return FirstReleaseKernels.hasKernel(BuiltInScalar.getFunction(call.getCall()))
        ? call.toBuilder()
            .setCall(call.getCall().toBuilder().setSqlVersion(SqlVersions.FIRST_RELEASE))
            .build()
        : call;
  }

  private static Expression rewriteCall(Expression call) {
    // A plan name without a version suffix is the function's first definition.
    String name = call.getCall().getFunctionName().replaceFirst("_v[2-9]$", "");
    List<Expression> arguments = new ArrayList<>(Expressions.getArguments(call));
    if (name.equals("round") && mayRoundFloatToInteger(arguments)) {
      return Expressions.createCall(BuiltInScalar.ROUND_V0, call.getType(), arguments);
    } else if (name.equals("to_char") && mayHaveToken(arguments, CHANGED_OUTPUT_TOKEN)) {
      return Expressions.createCall(BuiltInScalar.TO_CHAR_V0, call.getType(), arguments);
    } else if (Set.of("to_date", "to_timestamp").contains(name)
        && mayHaveToken(arguments, TWO_DIGIT_YEAR)) {
      return Expressions.createCall(BuiltInScalar.TO_TIMESTAMP_V0, call.getType(), arguments);
    } else if (name.equals("width_bucket")) {
      arguments
          .subList(0, 3)
          .replaceAll(value -> Expressions.createCast(value, Expressions.DOUBLE));
    } else if (name.matches("regexp.*|rlike|similar to") && mayHaveToken(arguments, POSIX_CLASS)) {
      // With an escaped or doubled colon, a class such as [:digit:] is again the set of its
      // characters.
      arguments.set(
          1,
          Expressions.createCall(
              BuiltInScalar.REPLACE,
              Expressions.VARCHAR,
              arguments.get(1),
              Expressions.createString("[:"),
              Expressions.createString(name.equals("similar to") ? "[::" : "[\\:")));
    }
    return call.toBuilder()
        .setCall(
            call.getCall().toBuilder()
                .setFunctionName(name)
                .clearArguments()
                .addAllArguments(arguments))
        .build();
  }

  private static boolean mayRoundFloatToInteger(List<Expression> arguments) {
    return arguments.size() == 2
        && TypeCodec.decodeType(arguments.getFirst().getType()).isFloatingPoint()
        && arguments.getLast().getLiteral().getLongValue() == 0;
  }

  /** The pattern is the second argument. */
  private static boolean mayHaveToken(List<Expression> arguments, Pattern token) {
    return arguments.size() > 1
        && (!arguments.get(1).hasLiteral()
            || token.matcher(arguments.get(1).getLiteral().getBytesValue().toStringUtf8()).find());
  }
}
