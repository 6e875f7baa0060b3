package dev.keelson.execution.stream.migration;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowCodec;
import dev.keelson.execution.stream.state.StateKeys;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.protocol.plan.TimeBound;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows in a buffer of 272d3c3b or earlier that a sink already has.
 *
 * @param getFinalTimeMicros returns the effective watermark at which a row of a batch is final
 */
public record FinalRowRepair(
    KeyedStateStore store,
    List<DataType> types,
    TimeBound bound,
    ToLongBiFunction<RowBatch, Integer> getFinalTimeMicros) {
  /** A last final time this long before that of a row states that no sink has the row. */
  private static final long ABSENCE_OFFSET_MICROS = 1000;

  /**
   * Passes the keys of those rows to {@code output}. The checkpoint's {@code watermarkMicros} was
   * yet to take effect, so only the sink shows whether a row that is final at that time has been
   * emitted.
   */
  public void findEmittedRows(
      long watermarkMicros, StreamSettings settings, Consumer<StateKeys> output) {
    LongSummaryStatistics finalTimes = new LongSummaryStatistics();
    NavigableMap<Long, Long> undecidedTimesByFinalTime = new TreeMap<>();
    long maxMicros =
        settings.hasLastFinalTimeMicros()
            ? Math.min(watermarkMicros, settings.getLastFinalTimeMicros())
            : watermarkMicros;
    store.scanUncoveredKeys(
        types,
        bound.getColumnIndex(),
        keys -> {
          RowBatch rows = RowCodec.decodeRows(types, keys);
          int[] rowIndexes =
              IntStream.range(0, rows.getRowCount())
                  .filter(row -> getFinalTimeMicros.applyAsLong(rows, row) <= maxMicros)
                  .toArray();
          for (int row = 0; row < rows.getRowCount(); row++) {
            long finalMicros = getFinalTimeMicros.applyAsLong(rows, row);
            long timeMicros = finalMicros - bound.getOffsetMicros();
            if (timeMicros <= maxMicros
                && maxMicros < finalMicros
                && finalMicros <= watermarkMicros) {
              undecidedTimesByFinalTime.put(finalMicros, timeMicros);
            }
          }
          IntStream.of(rowIndexes)
              .forEach(row -> finalTimes.accept(getFinalTimeMicros.applyAsLong(rows, row)));
          output.accept(StateKeys.encodeKeys(rows.gather(rowIndexes, 0, rowIndexes.length)));
        });
    if (finalTimes.getCount() > 0 && !settings.hasLastFinalTimeMicros()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          ("An earlier release wrote the checkpoint, and may already have appended some of its rows that are final from %s on."
                  + " Resume the job with 'stream.resume.last-final-time' set to the end of the latest window in its sinks; see docs/upgrading.md")
              .formatted(formatTime(finalTimes.getMin())));
    }
    // A row can become final after the end of its window, because a bound gives every month 31
    // days.
    Map.Entry<Long, Long> undecided = undecidedTimesByFinalTime.firstEntry();
    if (undecided != null
        && (maxMicros < undecided.getKey() - ABSENCE_OFFSET_MICROS
            || bound.getOffsetMicros() < ABSENCE_OFFSET_MICROS)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "'stream.resume.last-final-time' is %s, but the rows whose window or event time is %s became final later. If the sinks have those rows, resume with the value %s, and otherwise with %s"
              .formatted(
                  formatTime(maxMicros),
                  formatTime(undecided.getValue()),
                  formatTime(undecided.getKey()),
                  formatTime(undecided.getKey() - ABSENCE_OFFSET_MICROS)));
    }
  }

  private static @Nullable String formatTime(long micros) {
    return ColumnValues.getText(
        DataType.TIMESTAMP, new LongColumn(1, new long[] {micros}, null), 0);
  }
}
