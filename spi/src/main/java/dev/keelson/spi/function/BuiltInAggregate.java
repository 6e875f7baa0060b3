package dev.keelson.spi.function;

import static dev.keelson.spi.function.FunctionDeclaration.declareCall;
import static dev.keelson.spi.function.FunctionDeclaration.declareInternal;
import static dev.keelson.spi.function.FunctionDeclaration.declareStandard;
import static dev.keelson.spi.function.FunctionProperty.FRAMELESS;
import static dev.keelson.spi.function.FunctionProperty.IDEMPOTENT;
import static dev.keelson.spi.function.FunctionProperty.NAVIGATION;
import static dev.keelson.spi.function.FunctionProperty.ORDERED;
import static dev.keelson.spi.function.FunctionProperty.RANKING;
import static dev.keelson.spi.function.ParameterType.ANY;
import static dev.keelson.spi.function.ParameterType.BOOLEAN;
import static dev.keelson.spi.function.ParameterType.NUMBER;

import dev.keelson.protocol.plan.AggregateCall;

/** The registry of aggregate and window functions. SQL reaches none that is absent here. */
@SuppressWarnings("ImmutableEnumChecker") // A declaration does not change after initialization.
public enum BuiltInAggregate implements BuiltInFunction {
  /** A user-defined or unknown function. */
  NONE(declareInternal()),

  // Aggregates with a mergeable state
  COUNT(declareStandard().setAliases("approx_count_distinct")),
  COUNT_IF(declareCall(ResultType.BIGINT, BOOLEAN)),
  SUM(declareStandard()),
  AVG(declareStandard()),
  MIN(declareStandard().setProperties(IDEMPOTENT)),
  MAX(declareStandard().setProperties(IDEMPOTENT)),
  ANY_VALUE(declareStandard().setProperties(IDEMPOTENT)),
  BOOL_AND(declareStandard().setAliases("every").setProperties(IDEMPOTENT)),
  BOOL_OR(declareStandard().setAliases("some").setProperties(IDEMPOTENT)),
  BIT_AND(declareStandard().setProperties(IDEMPOTENT)),
  BIT_OR(declareStandard().setProperties(IDEMPOTENT)),
  BIT_XOR(declareStandard()),
  VAR_SAMP(declareCall(ResultType.DOUBLE, NUMBER).setAliases("variance")),
  VAR_POP(declareCall(ResultType.DOUBLE, NUMBER)),
  STDDEV_SAMP(declareCall(ResultType.DOUBLE, NUMBER).setAliases("stddev", "std")),
  STDDEV_POP(declareCall(ResultType.DOUBLE, NUMBER)),
  COVAR_SAMP(declareCall(ResultType.DOUBLE, NUMBER, NUMBER)),
  COVAR_POP(declareCall(ResultType.DOUBLE, NUMBER, NUMBER)),
  CORR(declareCall(ResultType.DOUBLE, NUMBER, NUMBER)),
  REGR_SLOPE(declareCall(ResultType.DOUBLE, NUMBER, NUMBER)),
  REGR_INTERCEPT(declareCall(ResultType.DOUBLE, NUMBER, NUMBER)),
  REGR_R2(declareCall(ResultType.DOUBLE, NUMBER, NUMBER)),

  /** MAX_BY and MIN_BY of two 64-bit arguments, of which the one that ranks the rows is first. */
  MAX_BY_LONG(declareInternal()),
  MIN_BY_LONG(declareInternal()),

  // Aggregates that sort their rows
  STRING_AGG(declareStandard().setAliases("listagg").setProperties(ORDERED)),
  ARRAY_AGG(declareStandard().setProperties(ORDERED)),
  MEDIAN(declareCall(ResultType.DOUBLE, NUMBER).setProperties(ORDERED)),
  PERCENTILE_CONT(declareStandard().setProperties(ORDERED)),
  PERCENTILE_DISC(declareStandard().setProperties(ORDERED)),
  MODE(declareStandard().setProperties(ORDERED)),
  MAX_BY(
      declareCall(ResultType.FIRST_ARGUMENT, ANY, ANY)
          .setAliases("arg_max")
          .setProperties(ORDERED, IDEMPOTENT)),
  MIN_BY(
      declareCall(ResultType.FIRST_ARGUMENT, ANY, ANY)
          .setAliases("arg_min")
          .setProperties(ORDERED, IDEMPOTENT)),
  /** The planner computes it from the index of the grouping set. */
  GROUPING(declareStandard().setAliases("grouping_id")),

  // Window functions
  ROW_NUMBER(declareStandard().setProperties(RANKING, FRAMELESS)),
  RANK(declareStandard().setProperties(RANKING, FRAMELESS)),
  DENSE_RANK(declareStandard().setProperties(RANKING, FRAMELESS)),
  PERCENT_RANK(declareStandard().setProperties(RANKING, FRAMELESS)),
  CUME_DIST(declareStandard().setProperties(RANKING, FRAMELESS)),
  NTILE(declareStandard().setProperties(RANKING, FRAMELESS)),
  LAG(declareStandard().setProperties(NAVIGATION, FRAMELESS)),
  LEAD(declareStandard().setProperties(NAVIGATION, FRAMELESS)),
  FIRST_VALUE(declareStandard().setProperties(NAVIGATION)),
  LAST_VALUE(declareStandard().setProperties(NAVIGATION)),
  NTH_VALUE(declareStandard().setProperties(NAVIGATION)),
  SESSION_START(declareInternal()),
  SESSION_END(declareInternal()),
  /**
   * Takes a flag for {@code ChangeOrder} and the columns of a {@code Changelog}, and is false for a
   * repeated or outdated change.
   */
  APPLIES_CHANGE(declareInternal()),
  /** Takes a value and those columns, and replaces {@code Changelog.UNCHANGED_VALUE}. */
  RESOLVE_UNCHANGED(declareInternal());

  private static final FunctionIndex<BuiltInAggregate> INDEX = new FunctionIndex<>(values(), NONE);

  private final FunctionDeclaration declaration;

  BuiltInAggregate(FunctionDeclaration declaration) {
    this.declaration = declaration;
  }

  public static BuiltInAggregate getFunction(AggregateCall call) {
    return INDEX.getByPlanName(call.getFunctionName(), call.getClassName());
  }

  /** Returns the function with this name or alias in any case, or {@link #NONE}. */
  public static BuiltInAggregate getBySqlName(String name) {
    return INDEX.getBySqlName(name);
  }

  @Override
  public FunctionDeclaration getDeclaration() {
    return declaration;
  }
}
