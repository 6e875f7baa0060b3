package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.Set;

/**
 * The bounds of a row's session: the longest run of rows, in the order of a time that is never
 * NULL, in which each is at most a gap later than its predecessor. A session ends one gap after its
 * last row. The argument is the time, and the offset of the frame's end is the gap. With a second
 * argument and no gap, each row is an interval that ends there.
 */
public final class SessionFunction implements WindowFunction {
  public static final Set<BuiltInAggregate> FUNCTIONS =
      Set.of(BuiltInAggregate.SESSION_START, BuiltInAggregate.SESSION_END);

  private final boolean isStart;
  private final long gapMicros;
  private final RowCursor times;
  private final int endArgumentIndex;
  private int sessionEndIndex;
  private long resultMicros;

  SessionFunction(WindowCall call, WindowRows window) {
    isStart = BuiltInAggregate.getFunction(call.getFunction()) == BuiltInAggregate.SESSION_START;
    gapMicros = call.getFrameEnd().getOffset().getLiteral().getLongValue();
    times =
        new RowCursor(
            window.getRows(),
            ColumnIndexes.toArray(call.getFunction().getArgumentColumnsList()),
            batch -> batch);
    endArgumentIndex = call.getFunction().getArgumentColumnsCount() - 1;
  }

  @Override
  public Column computeChunk(Chunk chunk) {
    long[] values = new long[chunk.getRowCount()];
    for (int index = 0; index < values.length; index++) {
      if (chunk.getOffset() + index == sessionEndIndex) {
        findNextSession(chunk.getPartitionEnds()[index]);
      }
      values[index] = resultMicros;
    }
    return new LongColumn(values.length, values, null);
  }

  private void findNextSession(int partitionEnd) {
    long startMicros = readTime(sessionEndIndex, 0);
    long endMicros = startMicros;
    while (sessionEndIndex < partitionEnd && readTime(sessionEndIndex, 0) <= endMicros) {
      endMicros = Math.max(endMicros, readTime(sessionEndIndex++, endArgumentIndex) + gapMicros);
    }
    resultMicros = isStart ? startMicros : endMicros;
  }

  private long readTime(int rowIndex, int argumentIndex) {
    int batchIndex = times.seekRow(rowIndex);
    return times.getBatch().getLongColumn(argumentIndex).getLong(batchIndex);
  }
}
