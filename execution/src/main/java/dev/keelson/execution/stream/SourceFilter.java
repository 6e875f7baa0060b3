package dev.keelson.execution.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.expression.Projection;
import dev.keelson.execution.fragment.UnreadFields;
import dev.keelson.execution.stream.watermark.WatermarkTracker;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.read.FieldPath;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.RecordLocation;
import dev.keelson.spi.read.RowOrigins;
import dev.keelson.spi.read.ScanConsumer;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes a reader's rows to a fragment, and tracks their event time. A record that is malformed or
 * earlier than the effective watermark goes to the dead-letter table; without one, it fails the
 * job.
 */
public final class SourceFilter implements MalformedRecordHandler {
  private static final int NO_NODE = -1;
  private static final long NO_TIME = Long.MIN_VALUE;

  private final SourceNode source;
  private final List<Field> columns;
  private final StreamFragment fragment;
  private final int sourceIndex;
  private final Optional<Projection> timeExpression;
  private final DataType timeType;
  private final Set<FieldPath> unreadFields;
  private final DeadLetterWriter deadLetters;

  private final WatermarkTracker watermarks;
  private final TimeRanges expiredTimes;
  private final boolean hasExpiredTimes;

  private final Optional<InputChecksum> checksum;
  private long effectiveWatermarkMicros = NO_TIME;

  private SourceFilter(Fragment plan, StreamFragment fragment, int sourceIndex) {
    this.source = plan.getNodes(sourceIndex).getStream().getSource();
    this.columns =
        TypeCodec.decodeFields(
            source.getColumnsList().stream().map(source.getTable()::getColumns).toList());
    this.fragment = fragment;
    this.checksum =
        fragment.isPlanStateful()
                && Connectors.hasCapability(source.getTable(), TableCapability.REPLAYS_RECORDS)
            ? Optional.of(new InputChecksum(columns.size()))
            : Optional.empty();
    this.expiredTimes = fragment.findExpiredTimes();
    this.hasExpiredTimes = !expiredTimes.isEmpty();
    this.watermarks = new WatermarkTracker(source, InstantSource.system(), System::nanoTime);
    this.sourceIndex = sourceIndex;
    this.deadLetters = fragment.getDeadLetters();
    this.timeExpression =
        source.hasTimeExpression()
            ? Optional.of(fragment.compileExpression(source.getTimeExpression()))
            : Optional.empty();
    this.timeType = findTimeType();
    // The dead letter of a late event has all its fields.
    this.unreadFields =
        source.hasTimeExpression() || (source.hasTimeColumn() && deadLetters.hasTable())
            ? Set.of()
            : UnreadFields.findFields(
                plan, sourceIndex, source.getTable(), source.getColumnsList());
  }

  private DataType findTimeType() {
    if (!source.hasTimeColumn() || source.getIsTimeInDays()) {
      return DataType.TIMESTAMP;
    }
    return source.hasTimeExpression()
        ? TypeCodec.decodeType(source.getTimeExpression().getType())
        : columns.get(source.getTimeColumn()).type();
  }

  /** Returns the filter for the source node of {@code plan}, if it has one. */
  public static Optional<SourceFilter> createIfSource(Fragment plan, StreamFragment fragment) {
    int sourceIndex = NO_NODE;

    for (int nodeIndex = 0; nodeIndex < plan.getNodesCount(); nodeIndex++) {
      if (plan.getNodes(nodeIndex).getStream().hasSource()) {
        sourceIndex = nodeIndex;
      }
    }
    return sourceIndex == NO_NODE
        ? Optional.empty()
        : Optional.of(new SourceFilter(plan, fragment, sourceIndex));
  }

  public SourceNode getSource() {
    return source;
  }

  public void setEffectiveWatermark(long effectiveWatermarkMicros) {
    this.effectiveWatermarkMicros = effectiveWatermarkMicros;
    watermarks.recordEffectiveWatermark(effectiveWatermarkMicros);
  }

  public WatermarkTracker getWatermarkTracker() {
    return watermarks;
  }

  /** Returns the consumer of a reader's rows. */
  public ScanConsumer createConsumer(RowOrigins origins) {
    return ScanConsumer.createUnfiltered(batch -> addBatch(batch, origins), unreadFields);
  }

  public void addBatch(RowBatch batch, RowOrigins origins) {
    RowBatch rows = batch;
    if (source.hasTimeColumn()) {
      LongColumn times = getEventTimes(batch);
      watermarks.addEventTimes(times, origins);
      rows = source.getHasVersions() ? batch : removeLateRows(batch, times, origins);
    }
    if (checksum.isPresent()) {
      checksum.get().addRows(rows);
    }
    fragment.addBatch(sourceIndex, rows);
  }

  /** Returns microseconds. The event time of a DATE is its midnight. */
  private LongColumn getEventTimes(RowBatch batch) {
    LongColumn times =
        timeExpression.isPresent()
            ? timeExpression.get().projectRows(batch).getLongColumn(0)
            : batch.getLongColumn(source.getTimeColumn());
    if (!source.getIsTimeInDays()) {
      return times;
    }
    long[] micros = new long[batch.getRowCount()];
    Arrays.setAll(micros, rowIndex -> TimeUnit.DAYS.toMicros(times.getLong(rowIndex)));
    return new LongColumn(micros.length, micros, times.getNulls());
  }

  private RowBatch removeLateRows(RowBatch batch, LongColumn times, RowOrigins origins) {
    int firstLateIndex = 0;
    while (firstLateIndex < batch.getRowCount() && !isLate(times, firstLateIndex)) {
      firstLateIndex++;
    }
    if (firstLateIndex == batch.getRowCount()) {
      return batch;
    }
    int[] rowIndexes = new int[batch.getRowCount()];
    int rowCount = 0;
    for (int rowIndex = 0; rowIndex < rowIndexes.length; rowIndex++) {
      if (isLate(times, rowIndex)) {
        rejectLateRow(batch, times, rowIndex, origins);
      } else {
        rowIndexes[rowCount++] = rowIndex;
      }
    }
    return batch.gather(rowIndexes, 0, rowCount);
  }

  private boolean isLate(LongColumn times, int rowIndex) {
    return times.isNull(rowIndex)
        || times.getLong(rowIndex) < effectiveWatermarkMicros
        || (hasExpiredTimes && expiredTimes.findRangeEnd(times.getLong(rowIndex)).isPresent());
  }

  private Optional<String> describeExpiredRange(long micros) {
    return expiredTimes
        .findRangeEnd(micros)
        .map(
            end ->
                "events before %s are late, because their state expired before the watermark was reset"
                    .formatted(formatTime(end)));
  }

  /** Returns why event time cannot advance although the source is readable. */
  public Optional<String> findWaitCause() {
    return source.hasTimeColumn()
        ? describeFutureWatermark()
            .or(() -> describeExpiredRange(effectiveWatermarkMicros))
            .or(watermarks::findWaitCause)
        : Optional.empty();
  }

  private Optional<String> describeFutureWatermark() {
    return effectiveWatermarkMicros <= watermarks.getClockMicros()
        ? Optional.empty()
        : Optional.of(
            "the effective watermark %s is in the future; resume the job with 'stream.watermark.reset-to'"
                .formatted(formatTime(effectiveWatermarkMicros)));
  }

  private @Nullable String formatTime(long micros) {
    return ColumnValues.getText(timeType, new LongColumn(1, new long[] {micros}, null), 0);
  }

  private void rejectLateRow(RowBatch batch, LongColumn times, int rowIndex, RowOrigins origins) {
    String timeColumnName = TableColumns.formatWatermarkPath(source.getTable());
    String reason =
        times.isNull(rowIndex)
            ? "the event time %s is NULL%s"
                .formatted(
                    timeColumnName, source.hasTimeExpression() ? ", or cannot be computed" : "")
            : "the event time %s is %s; expected at least %s (%s)"
                .formatted(
                    timeColumnName,
                    formatTime(times.getLong(rowIndex)),
                    formatTime(
                        Math.max(
                            effectiveWatermarkMicros,
                            expiredTimes.findRangeEnd(times.getLong(rowIndex)).orElse(NO_TIME))),
                    describeFutureWatermark()
                        .or(() -> describeExpiredRange(times.getLong(rowIndex)))
                        .orElseGet(
                            () ->
                                watermarks.describeCause(
                                    origins.getPartitionName(rowIndex),
                                    times.getLong(rowIndex),
                                    micros -> String.valueOf(formatTime(micros)))));
    StringJoiner record = new StringJoiner(", ");
    for (int index = 0; index < columns.size(); index++) {
      Field column = columns.get(index);
      record.add(
          column.name()
              + "="
              + ColumnValues.getText(column.type(), batch.getColumn(index), rowIndex));
    }
    addDeadLetter(
        "late",
        origins.locateRow(rowIndex).orElse(null),
        record.toString().getBytes(UTF_8),
        reason);
  }

  @Override
  public void handleRecord(String partition, long offset, byte[] record, String reason) {
    addDeadLetter("malformed", new RecordLocation(partition, offset), record, reason);
  }

  @Override
  public void handleLostInput(String partition, long offset, String reason) {
    addDeadLetter("lost", new RecordLocation(partition, offset), new byte[0], reason);
  }

  private void addDeadLetter(
      String kind, @Nullable RecordLocation location, byte[] record, String reason) {
    deadLetters.addRecord(source.getTable().getName(), kind, location, record, reason);
  }

  /** Takes over the effective watermark of {@code barrier}. */
  public void handleBarrier(Barrier barrier) {
    if (barrier.hasEffectiveWatermarkMicros()) {
      setEffectiveWatermark(barrier.getEffectiveWatermarkMicros());
    }
  }

  /** Adds the figures since the previous snapshot. */
  public void addToSnapshot(TaskSnapshot.Builder snapshot) {
    checksum.ifPresent(sum -> snapshot.setInputChecksum(sum.takeValue()));

    if (source.hasTimeColumn()) {
      snapshot.setEventTime(watermarks.getProgress());
    }
  }
}
