package dev.keelson.execution.expression.function.comparison;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.spi.function.Release;

/**
 * Tests two periods, each given by its two ends in any order. A period excludes its later end
 * unless it is an instant. A period with one NULL end is only known to contain the other end.
 */
final class OverlapsKernel implements Kernel {
  /** In the release 272d3c3b, the one known end of a period is always its start. */
  private final boolean isKnownEndStart;

  OverlapsKernel(CallSignature call) {
    this.isKnownEndStart = call.isBefore(Release.THIRD);
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount) {
    LongColumnBuilder output = new LongColumnBuilder(rowCount);
    Period first = new Period((LongColumn) arguments[0], (LongColumn) arguments[1]);
    Period second = new Period((LongColumn) arguments[2], (LongColumn) arguments[3]);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long firstStart = first.getStart(rowIndex);
      long secondStart = second.getStart(rowIndex);
      Period earlier = firstStart < secondStart ? first : second;
      if (first.countNullEnds(rowIndex) == 2
          || second.countNullEnds(rowIndex) == 2
          || (firstStart <= secondStart && first.countNullEnds(rowIndex) == 1)
          || (secondStart <= firstStart && second.countNullEnds(rowIndex) == 1)) {
        output.appendNull();
      } else if (firstStart == secondStart
          || Math.max(firstStart, secondStart) < earlier.getEnd(rowIndex)) {
        output.appendLong(1);
      } else if (isKnownEndStart
          || first.countNullEnds(rowIndex) + second.countNullEnds(rowIndex) == 0) {
        output.appendLong(0);
      } else {
        output.appendNull();
      }
    }
    return output.build();
  }

  private record Period(LongColumn left, LongColumn right) {
    int countNullEnds(int rowIndex) {
      return (left.isNull(rowIndex) ? 1 : 0) + (right.isNull(rowIndex) ? 1 : 0);
    }

    long getStart(int rowIndex) {
      return Math.min(
          left.isNull(rowIndex) ? Long.MAX_VALUE : left.getLong(rowIndex),
          right.isNull(rowIndex) ? Long.MAX_VALUE : right.getLong(rowIndex));
    }

    long getEnd(int rowIndex) {
      return Math.max(left.getLong(rowIndex), right.getLong(rowIndex));
    }
  }
}
