package dev.keelson.connectors.file.monitor;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.formats.event.EventDecoder;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.ReaderStatus.PartitionState;
import dev.keelson.spi.read.RecordLocation;
import dev.keelson.spi.read.ScanConsumer;
import dev.keelson.spi.read.StreamReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Decodes the lines that a {@link DirectoryScanner} finds. A record's offset is its first byte.
 * Files are not read in the order of their events, so the directory is one partition in event time,
 * whose watermark advances only at the end of a scan.
 */
final class DirectoryReader implements StreamReader {
  private static final String PARTITION_NAME = "directory";

  /** A scan that is this late makes the backlog unknown. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  private final String directoryUri;
  private final List<Field> columns;
  private final Map<String, ByteString> changedPositions = new HashMap<>();
  private final ScannerThread scanner;
  private final MalformedRecordHandler handler;
  private final EventDecoder decoder;

  /** Whether the emitted rows are all those of the last scan. */
  private boolean hasFinishedScan;

  private long completeTimeMillis = ReaderStatus.UNKNOWN_TIME;
  private Optional<String> waitCause = Optional.empty();
  private long decodedByteCount;
  private long decodedRecordCount;

  DirectoryReader(
      String directoryUri,
      List<Field> columns,
      ScannerThread scanner,
      MalformedRecordHandler handler) {
    this.directoryUri = directoryUri;
    this.columns = columns;

    this.scanner = scanner;
    this.handler = handler;
    this.decoder = new EventDecoder(new JsonDecoder(columns), handler);
  }

  @Override
  public int pollRecords(Duration timeout, BatchConsumer output) {
    ScanEvent event = scanner.pollEvent(timeout).orElse(null);
    if (event == null) {
      return 0;
    }
    changedPositions.putAll(event.positionChanges());
    switch (event) {
      case ScanEvent.Lines lines -> {
        hasFinishedScan = false;
        decoder.setArrivalTimeMillis(lines.modificationTimeMillis());
        return decodeChunk(lines, output);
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

  @Override
  public long getArrivalTimeMillis(int rowIndex) {
    return decoder.getRowArrivalTimeMillis(rowIndex);
  }

  @Override
  public String getPartitionName(int rowIndex) {
    return PARTITION_NAME;
  }

  @Override
  public Optional<RecordLocation> locateRow(int rowIndex) {
    return Optional.of(decoder.locateRow(rowIndex));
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
    long unreadBytes = scanner.getUnreadBytes();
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

  private int decodeChunk(ScanEvent.Lines chunk, BatchConsumer output) {
    String name = chunk.position().getName();
    List<PartitionValue> partitionValues = PartitionPaths.parseDirectories(name);
    BatchConsumer rows =
        partitionValues.isEmpty()
            ? output
            : ScanConsumer.createUnfiltered(
                batch -> output.addBatch(setPartitionColumns(batch, partitionValues)),
                ScanConsumer.getUnreadFields(output));
    String uri = directoryUri + "/" + name;
    long chunkOffset = chunk.position().getOffset() - chunk.length();
    int recordCount = 0;
    EventDecoder.Chunk records = decoder.startChunk(chunk.bytes(), uri, rows);
    for (int start = 0, end; start < chunk.length(); start = end + 1) {
      end = ByteSearch.findByte(chunk.bytes(), start, chunk.length(), (byte) '\n');
      if (!ByteSearch.isBlank(chunk.bytes(), start, end)) {
        records.addRecord(start, end, chunkOffset + start);
        recordCount++;
      }
    }
    records.decodeRecords();
    decoder.flushRows(rows);
    decodedByteCount += chunk.length();
    decodedRecordCount += recordCount;
    BufferPool.releaseBuffer(chunk.bytes());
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
