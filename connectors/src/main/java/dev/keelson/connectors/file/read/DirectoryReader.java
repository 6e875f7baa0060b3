package dev.keelson.connectors.file.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.RecordLocation;
import dev.keelson.spi.read.StreamReader;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Decodes the lines that a {@link DirectoryScanner} finds. A record's offset is its first byte. */
public final class DirectoryReader implements StreamReader {
  private final String directoryUri;
  private final List<Field> columns;
  private final Map<String, ByteString> positions;
  private final DirectoryScanner scanner;
  private final MalformedRecordHandler handler;
  private final JsonDecoder decoder;
  private boolean hasFinishedScan;

  public DirectoryReader(
      String directoryUri,
      List<Field> columns,
      Map<String, ByteString> positions,
      DirectoryScanner scanner,
      MalformedRecordHandler handler) {
    this.directoryUri = directoryUri;
    this.columns = columns;
    this.positions = new HashMap<>(positions);
    this.scanner = scanner;
    this.handler = handler;
    this.decoder = new JsonDecoder(columns);
  }

  @Override
  public int pollRecords(Duration timeout, BatchConsumer output) {
    try {
      Optional<DirectoryScanner.Chunk> next = scanner.pollChunk(timeout);
      next.ifPresent(chunk -> hasFinishedScan = chunk.equals(DirectoryScanner.END_OF_SCAN));
      return next.filter(_ -> !hasFinishedScan).map(chunk -> decodeChunk(chunk, output)).orElse(0);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(
          ErrorCode.CANCELLED, "Interrupted while reading " + directoryUri, e);
    }
  }

  @Override
  public Optional<RecordLocation> locateRow(int rowIndex) {
    return Optional.of(decoder.locateEvent(rowIndex));
  }

  @Override
  public Map<String, ByteString> getPositions() {
    Map<String, ByteString> result = Map.copyOf(positions);
    positions.values().removeIf(ByteString::isEmpty);
    return result;
  }

  @Override
  public OptionalLong getBacklog() {
    return hasFinishedScan && !scanner.isStalled() ? OptionalLong.of(0) : OptionalLong.empty();
  }

  @Override
  public void close() {
    scanner.close();
  }

  private int decodeChunk(DirectoryScanner.Chunk chunk, BatchConsumer output) {
    if (chunk.isDeletion()) {
      positions.put(chunk.name(), ByteString.EMPTY);
      return 0;
    }
    List<PartitionValue> partitionValues = PartitionPaths.parseDirectories(chunk.name());
    BatchConsumer rows =
        partitionValues.isEmpty()
            ? output
            : batch -> output.addBatch(setPartitionColumns(batch, partitionValues));
    String uri = directoryUri + "/" + chunk.name();
    long chunkOffset = chunk.position().getOffset() - chunk.length();
    int recordCount = 0;
    for (int start = 0, end; start < chunk.length(); start = end + 1) {
      end = ByteSearch.findByte(chunk.bytes(), start, chunk.length(), (byte) '\n');
      if (!ByteSearch.isBlank(chunk.bytes(), start, end)) {
        decoder.decodeEvent(chunk.bytes(), start, end, uri, chunkOffset + start, handler, rows);
        recordCount++;
      }
    }
    decoder.getBatch().flushRows(rows);
    positions.put(chunk.name(), chunk.position().toByteString());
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
