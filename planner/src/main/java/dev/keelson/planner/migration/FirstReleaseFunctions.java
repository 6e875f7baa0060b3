package dev.keelson.planner.migration;

import dev.keelson.execution.expression.function.FirstReleaseKernels;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.state.PlanRewriter;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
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

  private FirstReleaseFunctions() {}

  /**
   * {@code plan} may come from any release. Calls whose results have not changed stay as they are.
   */
  public static StreamPlan rewritePlan(StreamPlan plan) {
    return rewriteCalls(plan, FirstReleaseFunctions::rewriteCall);
  }

  /**
   * Makes {@code plan} use the {@link FirstReleaseKernels}. The result is never stored, so those
   * calls do not prevent an edit of the script.
   */
  public static StreamPlan selectKernels(StreamPlan plan) {
    return rewriteCalls(plan, FirstReleaseFunctions::selectKernel);
  }

  private static StreamPlan rewriteCalls(StreamPlan plan, UnaryOperator<Expression> callRewriter) {
    return PlanRewriter.createForCalls(
            call -> call.getCall().getClassName().isEmpty() ? callRewriter.apply(call) : call,
            UnaryOperator.identity())
        .rewritePlan(plan);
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
