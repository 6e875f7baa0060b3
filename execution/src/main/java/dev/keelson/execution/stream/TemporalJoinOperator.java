package dev.keelson.execution.stream;

import com.google.common.math.LongMath;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.ValueText;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.changelog.ChangeRows;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowCodec;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.protocol.plan.TemporalJoinNode;
import dev.keelson.spi.Changelog;
import dev.keelson.spi.option.ResumeOptions;
import dev.keelson.spi.option.StreamOptions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Joins each event with the version of its key and time; see {@code TemporalJoinNode} in {@code
 * changelog.proto}. An event waits only for the watermark of the versions, not for that of the
 * events.
 *
 * <p>Invariant: no accepted version would have changed an emitted row. One that might fails the
 * job, unless the user has accepted it.
 */
final class TemporalJoinOperator implements Operator {
  private static final int MAX_BUFFERED_ROW_COUNT = 16 * RowBatch.TARGET_ROW_COUNT;
  private static final long MAX_BUFFERED_BYTES = 8 << 20;

  private final TemporalJoinNode node;
  private final StreamSettings settings;
  private final int timeColumn;
  private final List<DataType> versionTypes;
  private final List<DataType> keyTypes;
  private final List<DataType> valueTypes;
  private final BytesColumn encodedNulls;
  private final OperatorState state;
  private final KeyedStateStore versionStore;
  private final VersionPages pages;
  private final PendingEvents pendingEvents;
  private final DeadLetterWriter deadLetters;
  private final Supplier<Barrier> lastBarrier;
  private final BatchConsumer output;
  private final MemoryReservation reservation;
  private final RowBatchBuilder bufferedEvents;
  private final VersionList versions = new VersionList();

  /** All versions before this time have arrived. */
  private long versionWatermarkMicros = Long.MIN_VALUE;

  /** No event that is pending or yet to arrive is earlier. */
  private long minEventTimeMicros = Long.MIN_VALUE;

  TemporalJoinOperator(
      OperatorSpecification specification,
      OperatorState state,
      StreamSettings settings,
      DeadLetterWriter deadLetters,
      Supplier<Barrier> lastBarrier) {
    this.state = state;
    this.settings = settings;
    this.deadLetters = deadLetters;
    this.lastBarrier = lastBarrier;
    node = specification.node().getStream().getTemporalJoin();
    timeColumn = node.getKeyCount();
    versionTypes = specification.inputTypes().getLast();
    keyTypes = versionTypes.subList(0, timeColumn);
    valueTypes =
        versionTypes.subList(timeColumn + 1, versionTypes.size() - Changelog.COLUMNS.size());
    encodedNulls =
        RowCodec.encodeRows(
            new RowBatch(
                1,
                valueTypes.stream()
                    .map(type -> RowBatches.createNullColumn(type.getLayout(), 1))
                    .toArray(Column[]::new)));
    versionStore = state.restoreStore(StoreNames.VERSIONS, keyTypes, valueTypes, List.of());
    pendingEvents = new PendingEvents(specification.inputTypes().getFirst(), timeColumn, state);
    pages = new VersionPages(state, keyTypes, valueTypes);
    bufferedEvents = RowBatchBuilder.forTypes(specification.inputTypes().getFirst(), 0);
    output = specification.output();
    reservation =
        specification.context().createReservation("The buffered events of a temporal join");
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (inputIndex == 0) {
      bufferEvents(batch);
    } else {
      KeyedBatch.readStoredValues(batch, keyTypes, versionStore, this::addVersions);
    }
  }

  @Override
  public void flushOutput() {
    Barrier barrier = lastBarrier.get();
    long effectiveMicros =
        barrier.hasEffectiveWatermarkMicros()
            ? barrier.getEffectiveWatermarkMicros()
            : Long.MIN_VALUE;
    versionWatermarkMicros =
        Math.max(
            effectiveMicros,
            barrier.getVersionWatermarksOrDefault(node.getTableName(), Long.MIN_VALUE));
    pendingEvents.takeRows(versionWatermarkMicros, this::bufferEvents);
    drainEvents();
    minEventTimeMicros = LongMath.saturatedSubtract(effectiveMicros, node.getMaxEventAgeMicros());
    long expiryMicros = minEventTimeMicros;
    state.setValueExpiry(
        versionStore,
        (data, _, start, end) ->
            new VersionList().setBytes(data, start, end).isDeletedFrom(expiryMicros));
  }

  private void bufferEvents(RowBatch events) {
    bufferedEvents.appendBatch(events);
    long byteCount = bufferedEvents.getRetainedBytes();
    // Draining makes up to three copies.
    if (bufferedEvents.getRowCount() >= MAX_BUFFERED_ROW_COUNT
        || byteCount >= MAX_BUFFERED_BYTES
        || !reservation.tryResize(3 * byteCount)) {
      drainEvents();
    }
  }

  private void drainEvents() {
    PendingEvents.splitByTime(
        bufferedEvents.build(),
        timeColumn,
        versionWatermarkMicros,
        events -> KeyedBatch.readStoredValues(events, keyTypes, versionStore, this::joinEvents),
        events -> pendingEvents.addRows(events, versionWatermarkMicros));
    reservation.resize(0);
  }

  private void joinEvents(KeyedBatch events) {
    long[] times = events.rows().getLongColumn(timeColumn).getValues();
    int[] matchIndexes = new int[events.rows().getRowCount()];
    BytesColumnBuilder matches = new BytesColumnBuilder(events.keys().getKeyCount() + 1);
    matches.appendBytes(encodedNulls.getBytes(0));
    long maxTimeMicros = Long.MIN_VALUE;
    for (int keyIndex = 0; keyIndex < events.keys().getKeyCount(); keyIndex++) {
      versions.setValue(events.storedValues(), keyIndex);
      // The list that has the last event's version, and the index of its reference if it is a page.
      VersionList list = versions;
      int pageIndex = VersionList.NO_VERSION;
      int lastMatch = VersionList.NO_VERSION;
      for (int position = events.rowsByKey().getStart(keyIndex);
          position < events.rowsByKey().getEnd(keyIndex);
          position++) {
        int rowIndex = events.getRowIndex(position);
        maxTimeMicros = Math.max(maxTimeMicros, times[rowIndex]);
        int version = versions.findVersion(times[rowIndex]);
        int nextPageIndex = versions.isPage(version) ? version : VersionList.NO_VERSION;
        if (nextPageIndex != pageIndex) {
          pageIndex = nextPageIndex;
          list =
              pageIndex == VersionList.NO_VERSION
                  ? versions
                  : pages.readPage(
                      new VersionPages.Key(events.rows(), rowIndex), versions.getTime(pageIndex));
          lastMatch = VersionList.NO_VERSION;
        }
        if (pageIndex != VersionList.NO_VERSION) {
          version = list.findVersion(times[rowIndex]);
        }
        if (list.hasRow(version)) {
          if (version != lastMatch) {
            list.appendValues(version, matches);
            lastMatch = version;
          }
          matchIndexes[rowIndex] = matches.getRowCount() - 1;
        }
      }
    }
    state.recordJoinedTime(maxTimeMicros);
    RowBatch values =
        RowCodec.decodeRows(valueTypes, matches.build())
            .gather(matchIndexes, 0, matchIndexes.length);
    RowBatch rows =
        RowBatches.appendColumns(events.rows(), values.getColumns().toArray(Column[]::new));
    for (int offset = 0, count; offset < rows.getRowCount(); offset += count) {
      count =
          RowBatches.countRowsWithinTargetBytes(
              rows, offset, Math.min(RowBatch.TARGET_ROW_COUNT, rows.getRowCount() - offset));
      output.addBatch(rows.slice(offset, count));
    }
  }

  private void addVersions(KeyedBatch batch) {
    ChangeRows changes = ChangeRows.selectColumns(batch.rows());
    BytesColumn values =
        RowCodec.encodeRows(
            batch
                .rows()
                .selectColumns(GroupTable.createSequence(timeColumn + 1, valueTypes.size())));
    ByteWriter lists = new ByteWriter(0);
    int[] offsets = new int[batch.keys().getKeyCount() + 1];
    for (int keyIndex = 0; keyIndex < batch.keys().getKeyCount(); keyIndex++) {
      VersionEditor editor =
          new VersionEditor(
              pages,
              new VersionPages.Key(
                  batch.rows(), batch.getRowIndex(batch.rowsByKey().getStart(keyIndex))),
              versions.setValue(batch.storedValues(), keyIndex),
              minEventTimeMicros);
      for (int rowIndex : orderVersions(batch, changes, keyIndex)) {
        ByteString content =
            changes.isDeletion(rowIndex)
                ? ByteString.EMPTY
                : VersionList.createContent(values, rowIndex);
        addVersion(editor, content, batch.rows(), changes, rowIndex);
      }
      editor.encodeVersions(lists);
      offsets[keyIndex + 1] = lists.getSize();
    }
    versionStore.writeValues(
        batch.keys(), new BytesColumn(offsets.length - 1, lists.getArray(), offsets, null));
  }

  /**
   * Returns the row indexes of a key, with each run of new rows sorted by time, so that the editor
   * rewrites a page once per run. Only the order of a deletion, of a possibly late version, and of
   * equal times affects the result.
   */
  private List<Integer> orderVersions(KeyedBatch batch, ChangeRows changes, int keyIndex) {
    LongColumn times = batch.rows().getLongColumn(timeColumn);
    Comparator<Integer> timeOrder = Comparator.comparingLong(times::getLong);
    List<Integer> rowIndexes = new ArrayList<>();
    int runStart = 0;
    for (int position = batch.rowsByKey().getStart(keyIndex);
        position < batch.rowsByKey().getEnd(keyIndex);
        position++) {
      int rowIndex = batch.getRowIndex(position);
      if (changes.isDeletion(rowIndex)
          || times.isNull(rowIndex)
          || times.getLong(rowIndex) <= state.getJoinedTimeMicros()) {
        rowIndexes.subList(runStart, rowIndexes.size()).sort(timeOrder);
        runStart = rowIndexes.size() + 1;
      }
      rowIndexes.add(rowIndex);
    }
    rowIndexes.subList(runStart, rowIndexes.size()).sort(timeOrder);
    return rowIndexes;
  }

  private void addVersion(
      VersionEditor editor, ByteString content, RowBatch rows, ChangeRows changes, int rowIndex) {
    boolean isDeletion = changes.isDeletion(rowIndex);
    // A deletion without an event time takes effect when it was made.
    LongColumn times =
        isDeletion && rows.getColumn(timeColumn).isNull(rowIndex)
            ? changes.times()
            : rows.getLongColumn(timeColumn);
    if (times.isNull(rowIndex)) {
      deadLetters.addChange(
          node.getTableName(),
          "malformed",
          versionTypes,
          rows,
          rowIndex,
          "the time of the version is NULL");
      return;
    }
    long timeMicros = times.getLong(rowIndex);
    boolean isAccepted =
        settings.hasMaxLateVersionTimeMicros()
            && timeMicros <= settings.getMaxLateVersionTimeMicros();
    if (timeMicros <= state.getJoinedTimeMicros()
        && !isAccepted
        && editor.changesVersionsUntil(timeMicros, content, state.getJoinedTimeMicros())) {
      throw createLateVersionError(rows, rowIndex, timeMicros);
    }
    editor.addVersion(timeMicros, content);
  }

  private KeelsonException createLateVersionError(RowBatch rows, int rowIndex, long timeMicros) {
    String key =
        IntStream.range(0, timeColumn)
            .mapToObj(
                index ->
                    String.valueOf(
                        ColumnValues.getText(keyTypes.get(index), rows.getColumn(index), rowIndex)))
            .collect(Collectors.joining(", "));
    // Other tasks may have joined later events, but none beyond the watermark.
    long maxJoinedMicros = Math.max(state.getJoinedTimeMicros(), versionWatermarkMicros);
    return ChangeRows.selectColumns(rows)
        .createRowError(
            rowIndex,
            ("this version of key (%s) of table %s is late, so the events of that key from %s to %s may have been joined with an outdated version."
                    + " To keep their rows and continue, resume with -D '%s=%s'. To wait longer for versions, raise the WATERMARK delay or '%s'")
                .formatted(
                    key,
                    node.getTableName(),
                    formatTime(timeMicros),
                    formatTime(state.getJoinedTimeMicros()),
                    ResumeOptions.ACCEPT_LATE_VERSIONS_UNTIL,
                    formatTime(maxJoinedMicros),
                    StreamOptions.MAX_VERSION_DELAY));
  }

  private String formatTime(long micros) {
    return ValueText.formatValue(ColumnValues.decodeLong(versionTypes.get(timeColumn), micros));
  }

  @Override
  public void close() {
    reservation.close();
  }
}
