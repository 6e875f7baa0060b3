package dev.keelson.formats.json;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.text.BatchParser;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.RecordLocation;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the records of a stream, and remembers where each row of the current batch came from.
 * Records of the prevailing shape go through a {@link ShapeDecoder} in groups, and the others
 * through a {@link JsonDecoder}, with the same result. Not thread-safe.
 */
public final class JsonEventDecoder {
  /** Bounds how many groups are decoded record by record before a shape is tried again. */
  private static final int MAX_BACKOFF_GROUP_COUNT = 64;

  private final JsonDecoder decoder;
  private final BatchParser batch;
  private final MalformedRecordHandler handler;

  // By row of the current batch.
  private final String[] rowPartitions = new String[RowBatch.TARGET_ROW_COUNT];
  private final long[] rowOffsets = new long[RowBatch.TARGET_ROW_COUNT];
  private final long[] rowArrivalTimesMillis = new long[RowBatch.TARGET_ROW_COUNT];

  // By record of the current group.
  private final int[] starts = new int[ShapeDecoder.MAX_RECORD_COUNT];
  private final int[] ends = new int[ShapeDecoder.MAX_RECORD_COUNT];
  private final long[] offsets = new long[ShapeDecoder.MAX_RECORD_COUNT];
  private final long[] arrivalTimesMillis = new long[ShapeDecoder.MAX_RECORD_COUNT];

  private @Nullable ShapeDecoder shape;
  private long arrivalTimeMillis = ReaderStatus.UNKNOWN_TIME;
  private int backoffGroupCount;
  private int remainingBackoffGroupCount;

  public JsonEventDecoder(List<Field> columns, MalformedRecordHandler handler) {
    this.handler = handler;
    decoder = new JsonDecoder(columns);
    batch = decoder.getBatch();
  }

  /**
   * Starts to decode records of one partition in {@code bytes}. Full batches go to {@code output}.
   */
  public Chunk startChunk(byte[] bytes, String partition, BatchConsumer output) {
    return new Chunk(bytes, partition, output);
  }

  /** Emits the rows of the finished chunks that no full batch has taken. */
  public void flushRows(BatchConsumer output) {
    batch.flushRows(output);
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

  /**
   * A shape that most records lack only adds to their cost, so it is replaced after a growing
   * delay.
   */
  private void updateShape(int acceptedCount, int recordCount) {
    if (shape != null && 2 * acceptedCount > recordCount) {
      backoffGroupCount /= 2;
    } else if (shape != null) {
      shape = null;
      startBackoff();
    } else if (--remainingBackoffGroupCount <= 0) {
      shape = ShapeDecoder.createIfSupported(decoder.predictMembers(), batch).orElse(null);
      if (shape == null) {
        startBackoff();
      }
    }
  }

  private void startBackoff() {
    backoffGroupCount = Math.min(2 * backoffGroupCount + 1, MAX_BACKOFF_GROUP_COUNT);
    remainingBackoffGroupCount = backoffGroupCount;
  }

  /** Records in one array, which must not change until {@link #decodeRecords} has returned. */
  public final class Chunk {
    private final byte[] bytes;
    private final String partition;
    private final BatchConsumer output;
    private int recordCount;

    private Chunk(byte[] bytes, String partition, BatchConsumer output) {
      this.bytes = bytes;
      this.partition = partition;
      this.output = output;
    }

    /** Adds {@code bytes[start..end)}, which follows the previous record in the array. */
    public void addRecord(int start, int end, long offset) {
      starts[recordCount] = start;
      ends[recordCount] = end;
      offsets[recordCount] = offset;
      arrivalTimesMillis[recordCount] = arrivalTimeMillis;
      if (++recordCount == ShapeDecoder.MAX_RECORD_COUNT) {
        decodeRecords();
      }
    }

    /** Decodes the records that are still pending. It must precede the next chunk. */
    public void decodeRecords() {
      int count = recordCount;
      recordCount = 0;
      int paddedCount = count;
      while (paddedCount > 0 && bytes.length - ends[paddedCount - 1] < BufferPool.PADDING_BYTES) {
        paddedCount--;
      }
      ShapeDecoder parsedShape = paddedCount > 0 ? shape : null;
      if (parsedShape != null) {
        parsedShape.parseRecords(bytes, starts, ends, paddedCount);
      }
      int acceptedCount = 0;
      for (int index = 0; index < count; batch.flushIfFull(output)) {
        int rowCount = parsedShape == null ? 0 : addAcceptedRows(parsedShape, index, paddedCount);
        if (rowCount == 0) {
          decodeRecord(index);
        }
        acceptedCount += rowCount;
        index += Math.max(1, rowCount);
      }
      if (paddedCount > 0) {
        updateShape(acceptedCount, paddedCount);
      }
    }

    /** Returns the count of rows added, which stops at a rejected record or a full batch. */
    private int addAcceptedRows(ShapeDecoder parsedShape, int startIndex, int endIndex) {
      int rowIndex = batch.getRowIndex();
      int count =
          parsedShape.countAcceptedRecords(
              startIndex, Math.min(endIndex, startIndex + RowBatch.TARGET_ROW_COUNT - rowIndex));
      if (count > 0) {
        parsedShape.setRows(bytes, startIndex, count);
        Arrays.fill(rowPartitions, rowIndex, rowIndex + count, partition);
        System.arraycopy(offsets, startIndex, rowOffsets, rowIndex, count);
        System.arraycopy(arrivalTimesMillis, startIndex, rowArrivalTimesMillis, rowIndex, count);
        batch.finishRows(count, ends[startIndex + count - 1] - starts[startIndex]);
      }
      return count;
    }

    private void decodeRecord(int index) {
      rowPartitions[batch.getRowIndex()] = partition;
      rowOffsets[batch.getRowIndex()] = offsets[index];
      rowArrivalTimesMillis[batch.getRowIndex()] = arrivalTimesMillis[index];
      try {
        decoder.decodeRecord(bytes, starts[index], ends[index]);
      } catch (KeelsonException e) {
        handler.handleRecord(
            partition,
            offsets[index],
            Arrays.copyOfRange(bytes, starts[index], ends[index]),
            e.getMessage());
      }
    }
  }
}
