package dev.keelson.planner.stream;

import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.WindowCall;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Tells which other rows the result of a window call depends on, along the window's order. */
final class WindowReach {
  private static final Set<String> BACKWARD_RANKS = Set.of("row_number", "rank", "dense_rank");
  private static final Set<String> FRAMELESS_FUNCTIONS =
      Set.of(
          "row_number", "rank", "dense_rank", "percent_rank", "cume_dist", "ntile", "lag", "lead");

  private WindowReach() {}

  /** Returns whether a row's result is independent of the rows after its peers. */
  static boolean looksOnlyBackward(WindowCall call) {
    AggregateCall function = call.getFunction();
    if (!usesFrame(call)) {
      // An explicit offset of LAG may be negative.
      return BACKWARD_RANKS.contains(function.getFunctionName())
          || (function.getFunctionName().equals("lag") && function.getArgumentColumnsCount() == 1);
    }
    FrameBound.Kind end = call.getFrameEnd().getKind();
    return end == FrameBound.Kind.CURRENT_ROW || end == FrameBound.Kind.PRECEDING;
  }

  /** Returns how far back in time the calls look, if all have a frame of limited duration. */
  static OptionalLong findLookbackMicros(List<WindowCall> calls) {
    boolean isLimited =
        calls.stream()
            .allMatch(
                call ->
                    usesFrame(call)
                        && looksOnlyBackward(call)
                        && call.getFrameUnit() == WindowCall.FrameUnit.RANGE
                        && call.getFrameStart().getKind() == FrameBound.Kind.PRECEDING
                        && TimeShift.isConstantInterval(call.getFrameStart().getOffset()));
    return calls.stream()
        .filter(_ -> isLimited)
        .mapToLong(call -> call.getFrameStart().getOffset().getLiteral().getLongValue())
        .max();
  }

  private static boolean usesFrame(WindowCall call) {
    return !FRAMELESS_FUNCTIONS.contains(call.getFunction().getFunctionName());
  }
}
