package dev.keelson.execution.stream;

import com.google.common.math.LongMath;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.control.StateTimes;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.StreamNode;
import dev.keelson.protocol.plan.TimeBound;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Maintains the {@link StateTimes} of one operator in one task. */
public final class StateTimeTracker {
  /** Shorter gaps between the rows of one batch count as covered. */
  private static final long MIN_GAP_MICROS = 60_000_000;

  /** So do gaps below this fraction of the batch's extent, which bounds the work per batch. */
  private static final int MAX_GAPS_PER_BATCH = 16;

  /** Added to the offset of a bound from a release that recorded no span: one day. */
  private static final long ASSUMED_SPAN_MICROS = 86_400_000_000L;

  private final StreamNode node;
  private final TimeRanges expiredTimes = new TimeRanges();
  private final TimeRanges liveTimes = new TimeRanges();

  StateTimeTracker(StreamNode node, StateTimes restored) {
    this.node = node;
    expiredTimes.addRanges(restored.getExpiredRangesList());
    liveTimes.addRanges(restored.getLiveRangesList());
  }

  /** Returns the bounds by which the state of {@code node} expires, on the columns of one input. */
  public static List<TimeBound> listBounds(StreamNode node, int inputIndex) {
    List<TimeBound> bounds = new ArrayList<>();
    if (node.hasKeyExpiry()) {
      TimeBound bound = node.getKeyExpiry();
      bounds.add(
          node.hasIncremental()
              ? bound.toBuilder()
                  .setColumnIndex(
                      node.getIncremental()
                          .getInputs(inputIndex)
                          .getKeyColumns(bound.getColumnIndex()))
                  .build()
              : bound);
    }
    if (node.getIncremental().hasListExpiry()) {
      bounds.add(node.getIncremental().getListExpiry());
    }
    return bounds;
  }

  /**
   * Returns the times for a store of {@code checkpoint} that has recorded none. They cover all
   * events up to {@code clockMicros}, and those at the effective watermark.
   */
  public static StateTimes estimateTimes(
      StreamNode node, StreamCheckpoint checkpoint, long clockMicros) {
    long spanMicros =
        listBounds(node, 0).stream().mapToLong(StateTimeTracker::getSpanMicros).max().orElseThrow();
    StateTimeTracker tracker = new StateTimeTracker(node, StateTimes.getDefaultInstance());
    tracker.liveTimes.addRange(Long.MIN_VALUE, LongMath.saturatedAdd(clockMicros, spanMicros));
    if (!checkpoint.hasEffectiveWatermarkMicros()) {
      return tracker.takeSnapshot(Long.MIN_VALUE);
    }
    long watermarkMicros = checkpoint.getEffectiveWatermarkMicros();
    tracker.liveTimes.addRange(
        LongMath.saturatedSubtract(watermarkMicros, spanMicros),
        LongMath.saturatedAdd(watermarkMicros, spanMicros));
    return tracker.takeSnapshot(watermarkMicros).toBuilder()
        .setUnverifiedWatermarkMicros(watermarkMicros)
        .build();
  }

  private static long getSpanMicros(TimeBound bound) {
    return bound.getSpanMicros() > 0
        ? bound.getSpanMicros()
        : Math.max(0, bound.getOffsetMicros()) + ASSUMED_SPAN_MICROS;
  }

  void addRows(int inputIndex, RowBatch batch) {
    for (TimeBound bound : listBounds(node, inputIndex)) {
      long[] values = batch.getLongColumn(bound.getColumnIndex()).getValues();
      long minValue = values[0];
      long maxValue = values[0];
      for (int rowIndex = 1; rowIndex < batch.getRowCount(); rowIndex++) {
        minValue = Math.min(minValue, values[rowIndex]);
        maxValue = Math.max(maxValue, values[rowIndex]);
      }
      long extent = LongMath.saturatedSubtract(maxValue, minValue);
      if (extent <= MIN_GAP_MICROS / bound.getUnitMicros()) {
        addValues(bound, minValue, maxValue);
      } else {
        addBuckets(
            bound,
            Arrays.copyOf(values, batch.getRowCount()),
            minValue,
            extent / MAX_GAPS_PER_BATCH + 1);
      }
    }
    liveTimes.compactRanges(Long.MAX_VALUE);
  }

  private void addBuckets(TimeBound bound, long[] values, long minValue, long bucketWidth) {
    LongSummaryStatistics[] buckets = new LongSummaryStatistics[MAX_GAPS_PER_BATCH];
    Arrays.setAll(buckets, _ -> new LongSummaryStatistics());
    for (long value : values) {
      buckets[(int) (LongMath.saturatedSubtract(value, minValue) / bucketWidth)].accept(value);
    }
    for (LongSummaryStatistics bucket : buckets) {
      if (bucket.getCount() > 0) {
        addValues(bound, bucket.getMin(), bucket.getMax());
      }
    }
  }

  private void addValues(TimeBound bound, long minValue, long maxValue) {
    liveTimes.addRange(
        LongMath.saturatedSubtract(
            OperatorState.computeExpiryMicros(bound, minValue), getSpanMicros(bound)),
        OperatorState.computeExpiryMicros(bound, maxValue));
  }

  StateTimes takeSnapshot(long effectiveWatermarkMicros) {
    expiredTimes.addRanges(liveTimes.removeTimesBefore(effectiveWatermarkMicros));
    // After a reset, the gaps beyond the watermark are the times that the sources accept.
    expiredTimes.compactRanges(effectiveWatermarkMicros);
    return StateTimes.newBuilder()
        .addAllExpiredRanges(expiredTimes.encodeRanges())
        .addAllLiveRanges(liveTimes.encodeRanges())
        .build();
  }
}
