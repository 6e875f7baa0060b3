package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.OperatorContext;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Buffers any number of rows, and returns them in buckets that have all rows of their keys. An
 * operator that processes one bucket at a time keeps its data in the CPU cache.
 */
public final class BucketBuffer implements AutoCloseable {
  /** The rows of a range of key hashes, which can be read once. */
  public interface Bucket {
    long getRowCount();

    /** Passes the rows to {@code consumer}, which must not retain its batches. */
    void readRows(BatchConsumer consumer);

    /**
     * Returns the rows as one batch, if they are adjacent in memory, and there is memory for them
     * and for {@code extraRowBytes} per row.
     */
    default Optional<RowBatch> tryUnpackRows(int extraRowBytes) {
      return Optional.empty();
    }
  }

  private final List<DataType> types;
  private final long maxOpenRunBytes;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final BucketedRows buckets;
  private @Nullable SpilledBuckets spilledBuckets;

  /** An open run of {@code maxOpenRunBytes} is finished, which frees most of its memory. */
  public BucketBuffer(
      String ownerName, List<DataType> types, long maxOpenRunBytes, OperatorContext context) {
    this.types = types;
    this.maxOpenRunBytes = maxOpenRunBytes;
    this.context = context;
    this.reservation = context.createReservation(ownerName);
    this.buckets = new BucketedRows(types);
    reservation.setRevocationHandler(this::spillBuckets);
  }

  /**
   * Copies {@code batch}, the keys of whose rows have the {@link RowHasher} values {@code hashes}.
   */
  public void addBatch(RowBatch batch, long[] hashes) {
    buckets.addBatch(batch, hashes);
    if (buckets.getOpenRunBytes() > maxOpenRunBytes
        || !reservation.tryResize(buckets.getRetainedBytes())) {
      buckets.finishRun();
      // With less room than this for the next run, the runs would become ever smaller.
      long byteCount = buckets.getRetainedBytes();
      if (!reservation.tryResize(byteCount + Math.min(byteCount, maxOpenRunBytes))) {
        spillBuckets();
      }
    }
  }

  /**
   * Passes each bucket that has rows to {@code reader}. Small buckets are combined up to {@code
   * targetRowCount} rows.
   */
  public void drainBuckets(int targetRowCount, Consumer<Bucket> reader) {
    SpilledBuckets file = spilledBuckets;
    if (file != null) {
      spillBuckets();
      for (int bucket = 0; bucket < SpilledBuckets.BUCKET_COUNT; bucket++) {
        if (file.getRowCount(bucket) > 0) {
          reader.accept(new SpilledBucket(file, bucket));
        }
      }
      return;
    }
    buckets.finishRun();
    reservation.resize(Math.min(buckets.getRetainedBytes(), reservation.getReservedBytes()));
    for (int start = 0, end; start < BucketedRows.BUCKET_COUNT; start = end) {
      context.checkCancellation();
      end = start + 1;
      while (end < BucketedRows.BUCKET_COUNT
          && buckets.countRows(start, end + 1) <= targetRowCount) {
        end++;
      }
      if (buckets.countRows(start, end) > 0) {
        reader.accept(new MemoryBucket(start, end));
      }
    }
  }

  private void spillBuckets() {
    if (buckets.isEmpty()) {
      return;
    }
    if (spilledBuckets == null) {
      spilledBuckets = new SpilledBuckets(types, context);
    }
    buckets.finishRun();
    spilledBuckets.addBuckets(buckets);
    buckets.removeRows();
    reservation.resize(0);
  }

  /** Removes all rows. */
  public void clear() {
    buckets.removeRows();
    if (spilledBuckets != null) {
      spilledBuckets.close();
      spilledBuckets = null;
    }
    reservation.tryResize(0);
  }

  @Override
  public void close() {
    clear();
    reservation.close();
  }

  private record SpilledBucket(SpilledBuckets file, int bucket) implements Bucket {
    @Override
    public long getRowCount() {
      return file.getRowCount(bucket);
    }

    @Override
    public void readRows(BatchConsumer consumer) {
      file.readBucket(bucket, consumer);
    }
  }

  private final class MemoryBucket implements Bucket {
    private final int start;
    private final int end;

    MemoryBucket(int start, int end) {
      this.start = start;
      this.end = end;
    }

    @Override
    public long getRowCount() {
      return buckets.countRows(start, end);
    }

    @Override
    public void readRows(BatchConsumer consumer) {
      buckets.readBuckets(start, end, consumer);
    }

    @Override
    public Optional<RowBatch> tryUnpackRows(int extraRowBytes) {
      // The packed words of a row are at most as large as its columns.
      long byteCount =
          buckets.getRetainedBytes()
              + getRowCount() * (2L * buckets.getUnpackedRowBytes() + extraRowBytes);
      boolean canUnpack =
          buckets.getRunCount() == 1
              && (getRowCount() <= RowBatch.TARGET_ROW_COUNT
                  || byteCount <= reservation.getReservedBytes()
                  || reservation.tryResize(byteCount));
      return canUnpack ? Optional.of(buckets.unpackBuckets(start, end)) : Optional.empty();
    }
  }
}
