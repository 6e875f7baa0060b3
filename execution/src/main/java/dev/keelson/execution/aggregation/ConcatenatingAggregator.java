package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.RowBatch;
import dev.keelson.spi.function.BuiltInAggregate;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * {@code array_agg}, which keeps NULL, and {@code string_agg}, which skips it. A row's separator, a
 * comma by default, precedes its value.
 */
final class ConcatenatingAggregator implements RowAggregator {
  private static final int MAX_RESULT_BYTES = 256 << 20;

  /**
   * A large result is collected in chunks, because a doubling buffer needs up to three times its
   * size.
   */
  private static final int CHUNK_BYTES = 256 << 10;

  private final BuiltInAggregate function;
  private final boolean isArray;
  private final ByteWriter result = new ByteWriter(64);

  // The bytes of the current group that precede those in `result`.
  private final Queue<byte[]> chunks = new ArrayDeque<>();
  private int chunkedBytes;
  private boolean hasValue;

  ConcatenatingAggregator(BuiltInAggregate function) {
    this.function = function;
    this.isArray = function == BuiltInAggregate.ARRAY_AGG;
  }

  @Override
  public void addRow(RowBatch arguments, int rowIndex) {
    if (isArray) {
      NestedValues.writeComponent(arguments.getColumn(0), rowIndex, result);
    } else if (arguments.getColumn(0).isNull(rowIndex)) {
      return;
    } else {
      if (hasValue && arguments.getColumnCount() > 1) {
        appendValue(arguments.getBytesColumn(1), rowIndex);
      } else if (hasValue) {
        result.writeByte(',');
      }
      appendValue(arguments.getBytesColumn(0), rowIndex);
    }
    hasValue = true;
    if (getResultBytes() > MAX_RESULT_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The result of %s exceeds the limit of %d bytes"
              .formatted(function.getPlanName(), MAX_RESULT_BYTES));
    }
    if (result.getSize() >= CHUNK_BYTES) {
      finishChunk();
    }
  }

  private long getResultBytes() {
    return (long) chunkedBytes + result.getSize();
  }

  private void finishChunk() {
    chunks.add(result.toByteArray());
    chunkedBytes += result.getSize();
    result.setSize(0);
  }

  private byte[] joinChunks() {
    finishChunk();
    byte[] bytes = new byte[chunkedBytes];
    ByteBuffer target = ByteBuffer.wrap(bytes);
    while (!chunks.isEmpty()) {
      target.put(chunks.remove());
    }
    chunkedBytes = 0;
    return bytes;
  }

  private void appendValue(BytesColumn column, int rowIndex) {
    result.writeBytes(column.getData(), column.getStart(rowIndex), column.getLength(rowIndex));
  }

  @Override
  public void finishGroup(ColumnBuilder results) {
    if (!chunks.isEmpty()) {
      ((BytesColumnBuilder) results).appendBytes(joinChunks());
    } else if (hasValue) {
      ((BytesColumnBuilder) results).appendBytes(result.getArray(), 0, result.getSize());
    } else {
      results.appendNull();
    }
    result.setSize(0);
    hasValue = false;
  }

  @Override
  public long getRetainedBytes() {
    // The result exists twice while finishGroup copies it.
    return result.getArray().length + 2L * chunkedBytes;
  }
}
