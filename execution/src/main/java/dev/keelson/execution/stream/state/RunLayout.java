package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.LongBinaryOperator;

/**
 * The format of a state file, which holds one sorted run: entries with distinct keys in ascending
 * order of their hash prefixes, so that every range of key groups is contiguous.
 *
 * <pre>
 * header     magic, version, the fields of this record, CRC32C
 * filter     a Bloom filter of filterBlockCount blocks of one cache line
 * directory  bucketCount + 1 longs: the file offset of each bucket
 * buckets    for each bucket that is not empty: length, CRC32C, entries or their packed form
 * </pre>
 *
 * <p>Filter blocks and buckets divide the file's hash range evenly, so a writer produces all three
 * sections sequentially, in constant memory. Numbers are little-endian.
 */
record RunLayout(
    KeyGroupRange keyGroups,
    KeyRanges keyRanges,
    int filterBlockCount,
    int bucketCount,
    long entryCount,
    int filterChecksum,
    int directoryChecksum) {
  static final int HEADER_BYTES = 64 + KeyRanges.ENCODED_BYTES;
  static final int FILTER_BLOCK_WORDS = 8;
  static final int FILTER_BLOCK_BYTES = FILTER_BLOCK_WORDS * Long.BYTES;
  static final int BUCKET_HEADER_BYTES = 2 * Integer.BYTES;

  /** Set in the length of a bucket that is a {@link PackedBucket}, and inverted in its checksum. */
  static final int PACKED_FLAG = Integer.MIN_VALUE;

  private static final int MAGIC = 0x5453_534B;
  private static final int VERSION = 3;

  /** Version 2 differs only in having no packed buckets. */
  private static final int MIN_READABLE_VERSION = 2;

  private static final int TARGET_BUCKET_BYTES = 2048;
  private static final int MAX_SMALL_ENTRY_BYTES = 256;

  /** The directory then takes at most 3% of a file. */
  private static final int MAX_CHUNK_BUCKET_BYTES = 256 << 10;

  private static final int MAX_CHUNK_BUCKET_COUNT = 1 << 24;
  private static final int PREFIX_BITS_PER_GROUP = Integer.SIZE - KeyGroupRange.KEY_GROUP_BITS;

  /** Sizes the sections for at most {@code entryCount} entries of {@code byteCount} bytes. */
  static RunLayout planLayout(
      KeyGroupRange keyGroups, KeyRanges keyRanges, long entryCount, long byteCount) {
    long filterBlockCount =
        entryCount * getFilterBitsPerKey(entryCount) / (FILTER_BLOCK_BYTES * Byte.SIZE) + 1;
    // The chunks of one list are all in one key group, which has only its share of the buckets.
    long chunkBytes = Math.max(0, byteCount - entryCount * MAX_SMALL_ENTRY_BYTES);
    long bucketCount =
        Math.max(
                Math.min(entryCount, byteCount / TARGET_BUCKET_BYTES),
                Math.min(
                    MAX_CHUNK_BUCKET_COUNT,
                    chunkBytes / MAX_CHUNK_BUCKET_BYTES * (keyGroups.end() - keyGroups.start())))
            + 1;
    return new RunLayout(
        keyGroups,
        keyRanges,
        Math.toIntExact(filterBlockCount),
        Math.toIntExact(bucketCount),
        0,
        0,
        0);
  }

  /** {@code sizeCombiner} estimates the size of the merge of two runs from their sizes. */
  static RunLayout planMerge(
      KeyGroupRange keyGroups, List<SortedRun> runs, LongBinaryOperator sizeCombiner) {
    KeyRanges keyRanges = new KeyRanges();
    runs.forEach(run -> keyRanges.addRanges(run.getKeyRanges()));
    return planLayout(
        keyGroups,
        keyRanges,
        runs.stream().mapToLong(SortedRun::getEntryCount).reduce(0, sizeCombiner),
        runs.stream().mapToLong(SortedRun::getByteCount).reduce(0, sizeCombiner));
  }

  /**
   * A false positive costs a read in a run of any size, while the largest runs take nearly all the
   * memory. Small runs therefore get much larger filters.
   */
  private static int getFilterBitsPerKey(long entryCount) {
    return entryCount < 1 << 21 ? 28 : entryCount < 1 << 24 ? 20 : 14;
  }

  static RunLayout decodeHeader(byte[] bytes, String fileName) {
    ByteBuffer header = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int checksumOffset = HEADER_BYTES - Integer.BYTES;
    if (header.getInt() != MAGIC
        || header.getInt(checksumOffset) != BatchCodec.computeChecksum(bytes, 0, checksumOffset)) {
      throw createCorruptionError(fileName, "header");
    }
    int version = header.getInt();
    if (version < MIN_READABLE_VERSION || version > VERSION) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "State file %s has format version %d; expected %d to %d"
              .formatted(fileName, version, MIN_READABLE_VERSION, VERSION));
    }
    return new RunLayout(
        new KeyGroupRange(header.getInt(), header.getInt()),
        KeyRanges.decodeRanges(header),
        header.getInt(),
        header.getInt(),
        header.getLong(),
        header.getInt(),
        header.getInt());
  }

  ByteBuffer encodeHeader() {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    header.putInt(MAGIC).putInt(VERSION).putInt(keyGroups.start()).putInt(keyGroups.end());
    keyRanges.encodeRanges(header);
    header.putInt(filterBlockCount).putInt(bucketCount).putLong(entryCount);
    header.putInt(filterChecksum).putInt(directoryChecksum).position(HEADER_BYTES - Integer.BYTES);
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

  /** Returns the six-bit fields that select the bit of {@code hash} in each word of its block. */
  static long getFilterFields(long hash) {
    return (hash * 0x9E37_79B9_7F4A_7C15L) >>> 16;
  }

  static long getFilterBit(long fields, int wordIndex) {
    return 1L << (fields >>> (6 * wordIndex));
  }

  /** A monotonic map from the hashes of the file's key groups to filter blocks or to buckets. */
  record HashScale(long firstPrefix, long multiplier) {
    int getIndex(long hash) {
      return (int) (((Entry.getPrefix(hash) - firstPrefix) * multiplier) >>> Integer.SIZE);
    }
  }
}
