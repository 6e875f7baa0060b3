package dev.keelson.planner.migration;

import com.google.common.collect.Maps;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.state.PlanRewriter;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Keeps the century of {@code yy} in {@code parse_datetime} along a chain of stream jobs.
 *
 * <p>The first year of the century is an optional argument between a call's zone and its pattern.
 * It follows the year of the submission, and the plans of e39a200f omit it.
 */
public final class TwoDigitYears {
  private static final int FIRST_YEAR_INDEX = 2;

  /** All patterns that are not literals have the default {@code pattern}. */
  private record PatternKey(Expression pattern, Expression syntax) {
    static PatternKey createForCall(Expression call) {
      List<Expression> arguments = Expressions.getArguments(call);
      Expression pattern = arguments.get(arguments.size() - 2);
      return new PatternKey(
          pattern.hasLiteral() ? pattern : Expression.getDefaultInstance(), arguments.getLast());
    }
  }

  private TwoDigitYears() {}

  /**
   * Returns {@code job} with the centuries of {@code previous}, if the state of that plan depends
   * on them.
   */
  public static JobPlan keepCenturies(JobPlan job, StreamPlan previous) {
    Map<PatternKey, List<Expression>> newYears = indexFirstYears(job.getStream());
    if (newYears.values().stream().allMatch(List::isEmpty)) {
      return job;
    }
    Map<PatternKey, List<Expression>> formerYears = indexFirstYears(previous);
    if (Maps.difference(newYears, formerYears).entriesDiffering().isEmpty()
        || describeState(previous).equals(describeState(replaceFirstYears(previous, newYears)))) {
      return job;
    }
    StreamPlan plan = replaceFirstYears(job.getStream(), formerYears);
    // The new century may have pruned the splits of a bounded table.
    if (!listScanFilters(plan).equals(listScanFilters(job.getStream()))) {
      return job;
    }
    return job.toBuilder()
        .setStream(plan)
        .addWarnings(
            "The job's state depends on the century of yy in parse_datetime, so the job keeps that of the job that it resumes")
        .build();
  }

  /** Returns a view of the zero or one elements of {@code arguments} that give the first year. */
  private static List<Expression> getFirstYear(List<Expression> arguments) {
    return arguments.subList(FIRST_YEAR_INDEX, arguments.size() - 2);
  }

  private static Map<PatternKey, List<Expression>> indexFirstYears(StreamPlan plan) {
    Map<PatternKey, List<Expression>> yearsByPattern = new HashMap<>();
    var _ =
        rewriteParserCalls(
            plan,
            call -> {
              // The body of TRY or of a lambda has the year unfolded. Only outside such a body does
              // a state description equate both forms.
              yearsByPattern.merge(
                  PatternKey.createForCall(call),
                  getFirstYear(Expressions.getArguments(call)),
                  (year, other) -> year.stream().anyMatch(Expression::hasCall) ? year : other);
              return call;
            });
    return yearsByPattern;
  }

  private static StreamPlan replaceFirstYears(
      StreamPlan plan, Map<PatternKey, List<Expression>> yearsByPattern) {
    return rewriteParserCalls(
        plan,
        call -> {
          List<Expression> firstYear = yearsByPattern.get(PatternKey.createForCall(call));
          if (firstYear == null) {
            return call;
          }
          List<Expression> arguments = new ArrayList<>(Expressions.getArguments(call));
          getFirstYear(arguments).clear();
          arguments.addAll(FIRST_YEAR_INDEX, firstYear);
          return call.toBuilder()
              .setCall(call.getCall().toBuilder().clearArguments().addAllArguments(arguments))
              .build();
        });
  }

  private static StreamPlan rewriteParserCalls(
      StreamPlan plan, UnaryOperator<Expression> rewriter) {
    return PlanRewriter.createForCalls(
            call ->
                Expressions.isCall(call, BuiltInScalar.PATTERN_PARSE)
                        && Expressions.findColumns(getFirstYear(Expressions.getArguments(call)))
                            .isEmpty()
                    ? rewriter.apply(call)
                    : call,
            UnaryOperator.identity())
        .rewritePlan(plan);
  }

  /** Omits the outputs and the filters that an edit can change. */
  private static StateDescription describeState(StreamPlan plan) {
    StateDescription.Builder description =
        StateDescriber.describePlan(plan).toBuilder().clearSinkDigests().clearScans();
    description
        .getOperatorsBuilderList()
        .forEach(operator -> operator.clearOrigins().clearFilters().clearKeyFilters());
    return description.build();
  }

  private static List<String> listScanFilters(StreamPlan plan) {
    return StateDescriber.describePlan(plan).getScansList().stream()
        .map(StateDescription.Scan::getFilterDigest)
        .toList();
  }
}
