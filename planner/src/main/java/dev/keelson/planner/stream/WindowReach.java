package dev.keelson.planner.stream;

import dev.keelson.planner.logical.TimeShift;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionProperty;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;

/** Tells which other rows the result of a window call depends on, along the window's order. */
final class WindowReach {
  private static final Set<BuiltInAggregate> BACKWARD_RANKS =
      Set.of(BuiltInAggregate.ROW_NUMBER, BuiltInAggregate.RANK, BuiltInAggregate.DENSE_RANK);

  private WindowReach() {}

  /** Returns whether a row's result is independent of the rows after its peers. */
  static boolean looksOnlyBackward(WindowCall call) {
    AggregateCall function = call.getFunction();
    if (!usesFrame(call)) {
      // An explicit offset of LAG may be negative.
      return BACKWARD_RANKS.contains(BuiltInAggregate.getFunction(function))
          || (BuiltInAggregate.getFunction(function) == BuiltInAggregate.LAG
              && function.getArgumentColumnsCount() == 1);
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
    return !BuiltInAggregate.getFunction(call.getFunction())
        .hasProperty(FunctionProperty.FRAMELESS);
  }
}
