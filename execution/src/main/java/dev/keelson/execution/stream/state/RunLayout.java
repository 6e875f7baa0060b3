package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The format of a state file, which holds one sorted run: entries with distinct keys in ascending
 * order of their hash prefixes, so that every range of key groups is contiguous.
 *
 * <pre>
 * header     magic, version, the fields of this record, CRC32C
 * filter     a Bloom filter of filterBlockCount blocks of two longs
 * directory  bucketCount + 1 longs: the file offset of each bucket
 * buckets    for each bucket that is not empty: length, CRC32C, entries
 * </pre>
 *
 * <p>Filter blocks and buckets divide the file's hash range evenly, so a writer produces all three
 * sections sequentially, in constant memory. Numbers are little-endian.
 */
record RunLayout(
    KeyGroupRange keyGroups,
    int filterBlockCount,
    int bucketCount,
    long entryCount,
    int filterChecksum,
    int directoryChecksum) {
  static final int HEADER_BYTES = 48;
  static final int FILTER_BLOCK_BYTES = 2 * Long.BYTES;
  static final int BUCKET_HEADER_BYTES = 2 * Integer.BYTES;

  private static final int MAGIC = 0x5453_534B;
  private static final int VERSION = 1;
  private static final int FILTER_BITS_PER_KEY = 14;
  private static final int TARGET_BUCKET_BYTES = 2048;
  private static final int PREFIX_BITS_PER_GROUP = Integer.SIZE - KeyGroupRange.KEY_GROUP_BITS;

  /** Sizes the sections for at most {@code entryCount} entries of {@code byteCount} bytes. */
  static RunLayout planLayout(KeyGroupRange keyGroups, long entryCount, long byteCount) {
    long filterBlockCount = entryCount * FILTER_BITS_PER_KEY / (FILTER_BLOCK_BYTES * Byte.SIZE) + 1;
    long bucketCount = Math.min(entryCount, byteCount / TARGET_BUCKET_BYTES) + 1;
    return new RunLayout(
        keyGroups, Math.toIntExact(filterBlockCount), Math.toIntExact(bucketCount), 0, 0, 0);
  }

  static RunLayout decodeHeader(ByteBuffer header, String fileName) {
    header.order(ByteOrder.LITTLE_ENDIAN);
    int checksumOffset = HEADER_BYTES - Integer.BYTES;
    if (header.getInt() != MAGIC
        || header.getInt(checksumOffset)
            != BatchCodec.computeChecksum(header.array(), 0, checksumOffset)) {
      throw createCorruptionError(fileName, "header");
    }
    int version = header.getInt();
    if (version != VERSION) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "State file %s has format version %d; expected %d".formatted(fileName, version, VERSION));
    }
    return new RunLayout(
        new KeyGroupRange(header.getInt(), header.getInt()),
        header.getInt(),
        header.getInt(),
        header.getLong(),
        header.getInt(),
        header.getInt());
  }

  ByteBuffer encodeHeader() {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    header.putInt(MAGIC).putInt(VERSION).putInt(keyGroups.start()).putInt(keyGroups.end());
    header.putInt(filterBlockCount).putInt(bucketCount).putLong(entryCount);
    header.putInt(filterChecksum).putInt(directoryChecksum).putInt(0);
    return header.putInt(BatchCodec.computeChecksum(header.array(), 0, header.position())).flip();
  }

  static KeelsonException createCorruptionError(String fileName, String part) {
    return new KeelsonException(
        ErrorCode.CORRUPT_DATA, "State file %s has a corrupt %s".formatted(fileName, part));
  }

  long getDirectoryOffset() {
    return HEADER_BYTES + (long) filterBlockCount * FILTER_BLOCK_BYTES;
  }

  long getBucketsOffset() {
    return getDirectoryOffset() + (bucketCount + 1L) * Long.BYTES;
  }

  HashScale createFilterScale() {
    return createScale(filterBlockCount);
  }

  HashScale createBucketScale() {
    return createScale(bucketCount);
  }

  private HashScale createScale(long count) {
    long prefixCount = (long) (keyGroups.end() - keyGroups.start()) << PREFIX_BITS_PER_GROUP;
    return new HashScale(
        Entry.getPrefix(keyGroups.getFirstHash()), (count << Integer.SIZE) / prefixCount);
  }

  /** Returns the four bits that {@code hash} sets in word 0 or 1 of its filter block. */
  static long getFilterBits(long hash, int wordIndex) {
    long bits = (hash * 0x9E37_79B9_7F4A_7C15L) >>> (16 + 24 * wordIndex);
    return 1L << bits | 1L << (bits >>> 6) | 1L << (bits >>> 12) | 1L << (bits >>> 18);
  }

  /** A monotonic map from the hashes of the file's key groups to filter blocks or to buckets. */
  record HashScale(long firstPrefix, long multiplier) {
    int getIndex(long hash) {
      return (int) (((Entry.getPrefix(hash) - firstPrefix) * multiplier) >>> Integer.SIZE);
    }
  }
}
