package dev.keelson.planner.migration;

import com.google.common.collect.ImmutableBiMap;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.state.PlanRewriter;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Converts between the current calls and those that give the results of f316c2a. */
public final class FirstReleaseFunctions {
  static final String POSIX_CLASS = "\\[:[a-z]+:]";

  /** The functions whose second argument is a regular expression. */
  static final Predicate<Expression> IS_REGEX_CALL =
      call -> BuiltInScalar.getFunction(call.getCall()).name().matches("REGEXP_.*|SIMILAR_TO");

  private static final ImmutableBiMap<BuiltInScalar, BuiltInScalar> FORMER_FUNCTIONS =
      ImmutableBiMap.<BuiltInScalar, BuiltInScalar>builder()
          .put(BuiltInScalar.ROUND, BuiltInScalar.ROUND_V0)
          .put(BuiltInScalar.TO_CHAR, BuiltInScalar.TO_CHAR_V0)
          .put(BuiltInScalar.TO_TIMESTAMP, BuiltInScalar.TO_TIMESTAMP_V0)
          .put(BuiltInScalar.DAYNAME, BuiltInScalar.DAYNAME_V1)
          .put(BuiltInScalar.MONTHNAME, BuiltInScalar.MONTHNAME_V1)
          .put(BuiltInScalar.ARRAY_POSITION, BuiltInScalar.ARRAY_POSITION_V1)
          .put(BuiltInScalar.ARRAY_REMOVE, BuiltInScalar.ARRAY_REMOVE_V1)
          .put(BuiltInScalar.STRING_TO_ARRAY, BuiltInScalar.STRING_TO_ARRAY_V1)
          .put(BuiltInScalar.SEQUENCE, BuiltInScalar.SEQUENCE_V1)
          .put(BuiltInScalar.TO_UTC_TIMESTAMP, BuiltInScalar.TO_UTC_TIMESTAMP_V1)
          .put(BuiltInScalar.CONVERT_TIMEZONE, BuiltInScalar.CONVERT_TIMEZONE_V1)
          .buildOrThrow();

  private FirstReleaseFunctions() {}

  /** Returns {@code plan} with the current definition of each function. */
  public static StreamPlan convertPlan(StreamPlan plan) {
    return PlanRewriter.createForCalls(FirstReleaseFunctions::convertCall, UnaryOperator.identity())
        .rewritePlan(plan);
  }

  static Expression convertCall(Expression call) {
    BuiltInScalar function =
        FORMER_FUNCTIONS.inverse().get(BuiltInScalar.getFunction(call.getCall()));
    if (function == BuiltInScalar.TO_TIMESTAMP
        && Expressions.getTypeKind(call.getType()) == TypeKind.DATE) {
      return setFunction(call, BuiltInScalar.TO_DATE);
    }
    return function == null ? call : setFunction(call, function);
  }

  /** Returns {@code call} with the function and the arguments that it had in f316c2a. */
  static Expression restoreCall(Expression call) {
    BuiltInScalar function = BuiltInScalar.getFunction(call.getCall());
    List<Expression> arguments = new ArrayList<>(Expressions.getArguments(call));
    if (function == BuiltInScalar.WIDTH_BUCKET) {
      arguments
          .subList(0, 3)
          .replaceAll(value -> Expressions.createCast(value, Expressions.DOUBLE));
    } else if (IS_REGEX_CALL.test(call)) {
      // With an escaped or doubled colon, a class such as [:digit:] is again a set of characters.
      arguments.set(
          1,
          Expressions.createCall(
              BuiltInScalar.REPLACE,
              Expressions.VARCHAR,
              arguments.get(1),
              Expressions.createString("[:"),
              Expressions.createString(function == BuiltInScalar.SIMILAR_TO ? "[::" : "[\\:")));
    }
    BuiltInScalar formerFunction =
        FORMER_FUNCTIONS.get(
            function == BuiltInScalar.TO_DATE ? BuiltInScalar.TO_TIMESTAMP : function);
    return Expressions.createCall(
        formerFunction == null ? function : formerFunction, call.getType(), arguments);
  }

  private static Expression setFunction(Expression call, BuiltInScalar function) {
    return call.toBuilder()
        .setCall(call.getCall().toBuilder().setFunctionName(function.getPlanName()))
        .build();
  }
}
