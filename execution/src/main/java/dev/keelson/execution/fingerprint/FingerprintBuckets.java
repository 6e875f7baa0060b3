package dev.keelson.execution.fingerprint;

import dev.keelson.columnar.ArrayPool;
import dev.keelson.columnar.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Buffers fingerprints by their leading bits, so that each bucket sorts in the cache. A bucket is a
 * list of pooled chunks, because allocating and copying growing arrays took as long as the sort.
 */
final class FingerprintBuckets {
  private static final int BUCKET_BIT_COUNT = 8;
  static final int BUCKET_COUNT = 1 << BUCKET_BIT_COUNT;

  private static final int MIN_CHUNK_LENGTH = 256;
  private static final long[] EMPTY_CHUNK = {};

  private final int shift;
  private final List<List<long[]>> fullChunks =
      Stream.<List<long[]>>generate(ArrayList::new).limit(BUCKET_COUNT).toList();
  private final long[][] lastChunks = new long[BUCKET_COUNT][];
  private final int[] lastSizes = new int[BUCKET_COUNT];
  private long retainedBytes;

  FingerprintBuckets(int fingerprintBitCount) {
    this.shift = Math.max(0, fingerprintBitCount - BUCKET_BIT_COUNT);
    Arrays.fill(lastChunks, EMPTY_CHUNK);
  }

  /** Returns the number of low bits in which the fingerprints of a bucket differ. */
  int getShift() {
    return shift;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  void addValues(long[] values, int count) {
    for (int index = 0; index < count; index++) {
      long value = values[index];
      int bucket = (int) (value >>> shift) & (BUCKET_COUNT - 1);
      if (lastSizes[bucket] == lastChunks[bucket].length) {
        addChunk(bucket);
      }
      lastChunks[bucket][lastSizes[bucket]++] = value;
    }
  }

  private void addChunk(int bucket) {
    long[] chunk = lastChunks[bucket];
    fullChunks.get(bucket).add(chunk);
    lastChunks[bucket] =
        ArrayPool.LONGS.acquireArray(
            Math.clamp(4L * chunk.length, MIN_CHUNK_LENGTH, RowBatch.TARGET_ROW_COUNT));
    lastSizes[bucket] = 0;
    retainedBytes += (long) Long.BYTES * lastChunks[bucket].length;
  }

  int getSize(int bucket) {
    return lastSizes[bucket]
        + fullChunks.get(bucket).stream().mapToInt(chunk -> chunk.length).sum();
  }

  /** Moves the fingerprints of {@code bucket} to the start of {@code target}. */
  void removeValues(int bucket, long[] target) {
    int offset = 0;
    for (long[] chunk : fullChunks.get(bucket)) {
      System.arraycopy(chunk, 0, target, offset, chunk.length);
      offset += chunk.length;
      releaseChunk(chunk);
    }
    System.arraycopy(lastChunks[bucket], 0, target, offset, lastSizes[bucket]);
    releaseChunk(lastChunks[bucket]);
    fullChunks.get(bucket).clear();
    lastChunks[bucket] = EMPTY_CHUNK;
    lastSizes[bucket] = 0;
  }

  private void releaseChunk(long[] chunk) {
    retainedBytes -= (long) Long.BYTES * chunk.length;
    ArrayPool.LONGS.releaseArray(chunk);
  }
}
