package dev.keelson.formats.event;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.RecordGroup;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.RecordLocation;
import dev.keelson.spi.read.ScanConsumer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Passes records to a {@link RecordDecoder} in groups, emits full batches, reports malformed
 * records, and remembers where each row of the current batch came from. Not thread-safe.
 */
public final class EventDecoder {
  private final RecordDecoder decoder;
  private final MalformedRecordHandler handler;
  private final RecordGroup records = new RecordGroup();

  // By row of the current batch. The entries of the pending records follow those of the rows.
  private final String[] rowPartitions = new String[RowBatch.TARGET_ROW_COUNT];
  private final long[] rowOffsets = new long[RowBatch.TARGET_ROW_COUNT];
  private final long[] rowArrivalTimesMillis = new long[RowBatch.TARGET_ROW_COUNT];

  private int rowCount;
  private long batchInputBytes;
  private long arrivalTimeMillis = ReaderStatus.UNKNOWN_TIME;

  public EventDecoder(RecordDecoder decoder, MalformedRecordHandler handler) {
    this.decoder = decoder;
    this.handler = handler;
  }

  /**
   * Starts to decode records of one partition in {@code bytes}. Full batches go to {@code output}.
   */
  public Chunk startChunk(byte[] bytes, String partition, BatchConsumer output) {
    decoder.setUnreadFields(ScanConsumer.getUnreadFields(output));
    records.resetRecords(bytes);
    return new Chunk(bytes, partition, output, true);
  }

  /** Emits the rows of the finished chunks that no full batch has taken. */
  public void flushRows(BatchConsumer output) {
    rowCount = 0;
    batchInputBytes = 0;
    decoder.flushRows(output);
  }

  /** Returns the partition of {@link #locateRow}, without an allocation. */
  public String getRowPartition(int rowIndex) {
    return rowPartitions[rowIndex];
  }

  /** Sets the arrival time of the records that are added from now on. */
  public void setArrivalTimeMillis(long arrivalTimeMillis) {
    this.arrivalTimeMillis = arrivalTimeMillis;
  }

  /** Returns the arrival time of a row of the batch that is being emitted. */
  public long getRowArrivalTimeMillis(int rowIndex) {
    return rowArrivalTimesMillis[rowIndex];
  }

  /** Locates a row of the batch that is being emitted. */
  public RecordLocation locateRow(int rowIndex) {
    return new RecordLocation(rowPartitions[rowIndex], rowOffsets[rowIndex]);
  }

  /** Returns the offsets of the first {@code count} rows of the batch that is being emitted. */
  public long[] copyRowOffsets(int count) {
    return Arrays.copyOf(rowOffsets, count);
  }

  /** Records in one array, which must not change until {@link #decodeRecords} has returned. */
  public final class Chunk {
    private final byte[] bytes;
    private final String partition;
    private final BatchConsumer output;

    /** False if the records are the results of {@link #splitLines}. */
    private final boolean hasLines;

    private Chunk(byte[] bytes, String partition, BatchConsumer output, boolean hasLines) {
      this.hasLines = hasLines;
      this.bytes = bytes;
      this.partition = partition;
      this.output = output;
    }

    /** Adds {@code bytes[start..end)}, which follows the previous record in the array. */
    public void addRecord(int start, int end, long offset) {
      int rowIndex = rowCount + records.getRecordCount();
      rowOffsets[rowIndex] = offset;
      rowArrivalTimesMillis[rowIndex] = arrivalTimeMillis;
      records.addRecord(start, end);
      if (records.isFull() || rowIndex + 1 == RowBatch.TARGET_ROW_COUNT) {
        decodeRecords();
      }
    }

    /** Decodes the records that are still pending. It must precede the next chunk. */
    public void decodeRecords() {
      if (records.getRecordCount() == 0) {
        return;
      }
      if (!hasLines) {
        decoder.decodeRecords(records);
      } else if (!decoder.tryDecodeLines(records)) {
        splitLines();
        return;
      }
      int firstEntryIndex = rowCount;
      for (int index = 0; index < records.getRecordCount(); ) {
        int malformedIndex = records.findMalformedRecord(index);
        addRows(firstEntryIndex + index, malformedIndex - index);
        if (malformedIndex < records.getRecordCount()) {
          reportRecord(malformedIndex, rowOffsets[firstEntryIndex + malformedIndex]);
        }
        index = malformedIndex + 1;
      }
      batchInputBytes += records.getByteCount();
      records.resetRecords(bytes);
      if (rowCount == RowBatch.TARGET_ROW_COUNT || batchInputBytes >= RowBatch.TARGET_BYTE_COUNT) {
        flushRows(output);
      }
    }

    /** Decodes the pending records, each of which is a line that may have several. */
    private void splitLines() {
      int count = records.getRecordCount();
      int[] starts = IntStream.range(0, count).map(records::getStart).toArray();
      int[] ends = IntStream.range(0, count).map(records::getEnd).toArray();
      long[] offsets = Arrays.copyOfRange(rowOffsets, rowCount, rowCount + count);
      Chunk parts = new Chunk(records.getBytes(), partition, output, false);
      records.resetRecords(parts.bytes);
      for (int index = 0; index < count; index++) {
        for (int start = starts[index]; start < ends[index]; ) {
          int end = decoder.findRecordEnd(parts.bytes, start, ends[index]);
          parts.addRecord(start, end, offsets[index] + start - starts[index]);
          start = end;
        }
      }
      parts.decodeRecords();
      records.resetRecords(bytes);
    }

    private void addRows(int entryIndex, int count) {
      if (entryIndex != rowCount) {
        System.arraycopy(rowOffsets, entryIndex, rowOffsets, rowCount, count);
        System.arraycopy(rowArrivalTimesMillis, entryIndex, rowArrivalTimesMillis, rowCount, count);
      }
      Arrays.fill(rowPartitions, rowCount, rowCount + count, partition);
      rowCount += count;
    }

    private void reportRecord(int recordIndex, long offset) {
      byte[] record =
          Arrays.copyOfRange(
              records.getBytes(), records.getStart(recordIndex), records.getEnd(recordIndex));
      handler.handleRecord(partition, offset, record, records.getError(recordIndex));
    }
  }
}
