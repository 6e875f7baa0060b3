package dev.keelson.connectors.file.monitor;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.formats.RecordFormat;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.spi.read.FieldPath;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.ReaderStatus.PartitionState;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.spi.read.RecordLocation;
import dev.keelson.spi.read.ScanConsumer;
import dev.keelson.spi.read.StreamReader;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Future;

/**
 * Decodes the lines that a {@link DirectoryScanner} finds. A record's offset is its first byte.
 * Files are not read in the order of their events, so the directory is one partition in event time,
 * whose watermark advances only at the end of a scan.
 */
final class DirectoryReader implements StreamReader {
  private static final String PARTITION_NAME = "directory";

  /** A scan that is this late makes the backlog unknown. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  /** An event whose lines, if it has any, another thread may be decoding. */
  private record PendingEvent(ScanEvent event, Optional<Future<LineDecoder.Result>> decoding) {}

  private final String directoryUri;
  private final List<PartitionValue> ancestorValues;
  private final RecordFormat format;
  private final List<Field> columns;
  private final Map<String, ByteString> changedPositions = new HashMap<>();
  private final ScannerThread scanner;
  private final MalformedRecordHandler handler;
  private final Deque<PendingEvent> pendingEvents = new ArrayDeque<>();

  /** The only mutable field that the decoding threads access. */
  private final Deque<LineDecoder> freeDecoders = new ConcurrentLinkedDeque<>();

  // These describe the batch that is being emitted.
  private String fileUri = "";
  private long arrivalTimeMillis = ReaderStatus.UNKNOWN_TIME;
  private long[] rowOffsets = {};

  /** Whether the emitted rows are all those of the last scan. */
  private boolean hasFinishedScan;

  private long completeTimeMillis = ReaderStatus.UNKNOWN_TIME;
  private Optional<String> waitCause = Optional.empty();
  private long decodedByteCount;
  private long decodedRecordCount;

  DirectoryReader(
      String directoryUri,
      List<PartitionValue> ancestorValues,
      RecordFormat format,
      List<Field> columns,
      ScannerThread scanner,
      MalformedRecordHandler handler) {
    this.directoryUri = directoryUri;
    this.ancestorValues = ancestorValues;
    this.format = format;
    this.columns = columns;
    this.scanner = scanner;
    this.handler = handler;
  }

  @Override
  public int pollRecords(Duration timeout, BatchConsumer output) {
    receiveEvents(timeout, ScanConsumer.getUnreadFields(output));
    PendingEvent pending = pendingEvents.poll();
    if (pending == null) {
      return 0;
    }
    ScanEvent event = pending.event();
    changedPositions.putAll(event.positionChanges());
    switch (event) {
      case ScanEvent.Lines lines -> {
        hasFinishedScan = false;
        return emitLines(lines, pending.decoding(), output);
      }
      case ScanEvent.LostInput(FilePosition position, String reason, _) ->
          handler.handleLostInput(
              directoryUri + "/" + position.getName(), position.getOffset(), reason);
      case ScanEvent.ScanEnd end -> {
        waitCause = end.waitCause();
        hasFinishedScan = end.isComplete();
        if (hasFinishedScan) {
          completeTimeMillis = end.startTimeMillis();
        }
      }
    }
    return 0;
  }

  /** Takes events from the scanner, and starts to decode all but the next one in the background. */
  private void receiveEvents(Duration timeout, Set<FieldPath> unreadFields) {
    if (pendingEvents.isEmpty()) {
      scanner
          .pollEvent(timeout)
          .ifPresent(event -> pendingEvents.add(new PendingEvent(event, Optional.empty())));
    }
    while (pendingEvents.size() <= ChunkQueue.BACKGROUND_CHUNK_COUNT && scanner.hasEvents()) {
      ScanEvent event = scanner.pollEvent(Duration.ZERO).orElseThrow();
      pendingEvents.add(
          new PendingEvent(
              event,
              event instanceof ScanEvent.Lines lines
                  ? Optional.of(
                      ParallelRequests.startRequest(() -> decodeLines(lines, 0, unreadFields)))
                  : Optional.empty()));
    }
  }

  private LineDecoder.Result decodeLines(
      ScanEvent.Lines lines, int startIndex, Set<FieldPath> unreadFields) {
    LineDecoder decoder =
        Objects.requireNonNullElseGet(
            freeDecoders.pollLast(), () -> new LineDecoder(format.createDecoder(columns)));
    LineDecoder.Result result = decoder.decodeLines(lines, startIndex, unreadFields);
    freeDecoders.add(decoder);
    return result;
  }

  @Override
  public long getArrivalTimeMillis(int rowIndex) {
    return arrivalTimeMillis;
  }

  @Override
  public String getPartitionName(int rowIndex) {
    return PARTITION_NAME;
  }

  @Override
  public Optional<RecordLocation> locateRow(int rowIndex) {
    return Optional.of(new RecordLocation(fileUri, rowOffsets[rowIndex]));
  }

  @Override
  public Map<String, ByteString> getPositions() {
    Map<String, ByteString> result = Map.copyOf(changedPositions);
    changedPositions.clear();
    return result;
  }

  @Override
  public ReaderStatus pollStatus() {
    Optional<String> outageCause = scanner.findOutageCause();
    OptionalLong backlog = outageCause.isPresent() ? OptionalLong.empty() : estimateBacklog();
    PartitionState state = PartitionState.BEHIND_UNORDERED;
    if (hasFinishedScan) {
      state = backlog.equals(OptionalLong.of(0)) ? PartitionState.CAUGHT_UP : PartitionState.BEHIND;
    }
    return new ReaderStatus(
        Map.of(PARTITION_NAME, state),
        1,
        Long.MAX_VALUE,
        completeTimeMillis,
        backlog,
        outageCause.isEmpty(),
        outageCause.or(() -> waitCause));
  }

  private OptionalLong estimateBacklog() {
    long unreadBytes =
        scanner.getUnreadBytes()
            + pendingEvents.stream().mapToLong(pending -> pending.event().getTextBytes()).sum();
    if (unreadBytes > 0 && decodedRecordCount > 0) {
      return OptionalLong.of(
          (long) Math.ceil((double) unreadBytes * decodedRecordCount / decodedByteCount));
    }
    return unreadBytes == 0 && hasFinishedScan && !scanner.isStalled(STALL_TIMEOUT)
        ? OptionalLong.of(0)
        : OptionalLong.empty();
  }

  @Override
  public void close() {
    scanner.close();
  }

  private int emitLines(
      ScanEvent.Lines chunk, Optional<Future<LineDecoder.Result>> decoding, BatchConsumer output) {
    String name = chunk.position().getName();
    List<PartitionValue> partitionValues = PartitionPaths.parseFileValues(name, ancestorValues);
    BatchConsumer rows =
        partitionValues.isEmpty()
            ? output
            : batch -> output.addBatch(setPartitionColumns(batch, partitionValues));
    fileUri = directoryUri + "/" + name;
    arrivalTimeMillis = chunk.modificationTimeMillis();
    int recordCount = 0;
    for (int startIndex = 0; startIndex < chunk.lineEnds().length; ) {
      LineDecoder.Result result =
          startIndex == 0 && decoding.isPresent()
              ? ParallelRequests.getResult(decoding.get())
              : decodeLines(chunk, startIndex, ScanConsumer.getUnreadFields(output));
      recordCount += emitItems(result, rows);
      startIndex = result.endIndex();
    }
    decodedByteCount += chunk.length();
    decodedRecordCount += recordCount;
    BufferPool.releaseBuffer(chunk.bytes());
    return recordCount;
  }

  /** Returns the count of records. */
  private int emitItems(LineDecoder.Result result, BatchConsumer output) {
    result.warnings().forEach(ReaderWarnings::reportWarning);
    int recordCount = 0;
    for (LineDecoder.Item item : result.items()) {
      switch (item) {
        case LineDecoder.Rows(RowBatch batch, long[] offsets) -> {
          rowOffsets = offsets;
          output.addBatch(batch);
          recordCount += batch.getRowCount();
        }
        case LineDecoder.MalformedRecord(long offset, byte[] text, String reason) -> {
          handler.handleRecord(fileUri, offset, text, reason);
          recordCount++;
        }
      }
    }
    return recordCount;
  }

  private RowBatch setPartitionColumns(RowBatch batch, List<PartitionValue> partitionValues) {
    Column[] result = new Column[columns.size()];
    Arrays.setAll(
        result,
        index ->
            PartitionPaths.findConstant(partitionValues, columns.get(index))
                .map(value -> RowBatches.repeatRow(value, 0, batch.getRowCount()))
                .orElse(batch.getColumn(index)));
    return new RowBatch(batch.getRowCount(), result);
  }
}
