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
 * header     magic, the fields of this record with the first block of key ranges, CRC32C
 * ranges     the other blocks of key ranges, whose CRC32C is in the header
 * filter     a Bloom filter of filterBlockCount blocks of one cache line
 * directory  bucketCount + 1 longs: the file offset of each bucket
 * checksums  the CRC32C of each page of the filter, and then of the directory
 * buckets    for each bucket that is not empty: length, CRC32C, entries or their packed form
 * </pre>
 *
 * <p>Filter blocks and buckets divide the file's hash range evenly, so a writer produces all
 * sections sequentially, in constant memory. Numbers are little-endian.
 *
 * <p>Version 3 has no {@code ranges}, no {@code checksums} and no form; its header has one CRC32C
 * each for the filter and the directory. Version 2 also has no packed buckets.
 */
record RunLayout(
    int version,
    KeyGroupRange keyGroups,
    KeyRanges keyRanges,
    int filterBlockCount,
    int bucketCount,
    long entryCount,
    EntryForm form) {
  static final int MIN_HEADER_BYTES = 64 + KeyRanges.BLOCK_BYTES;
  static final int MAX_HEADER_BYTES = 64 + KeyRanges.MAX_BLOCK_COUNT * KeyRanges.BLOCK_BYTES;
  static final int FILTER_BLOCK_WORDS = 8;
  static final int FILTER_BLOCK_BYTES = FILTER_BLOCK_WORDS * Long.BYTES;
  static final int BUCKET_HEADER_BYTES = 2 * Integer.BYTES;

  /** Set in the length of a bucket that is a {@link PackedBucket}, and inverted in its checksum. */
  static final int PACKED_FLAG = Integer.MIN_VALUE;

  private static final int MAGIC = 0x5453_534B;
  private static final int VERSION = 4;
  private static final int MIN_READABLE_VERSION = 2;
  private static final int HEADER_CHECKSUM_OFFSET = MIN_HEADER_BYTES - Integer.BYTES;

  /** Where the headers of versions 2 and 3 have the checksums of the filter and the directory. */
  private static final int SECTION_CHECKSUMS_OFFSET = 32 + KeyRanges.BLOCK_BYTES;

  /** Most lookups in a map read a bucket, and seven of eight such buckets are in one disk page. */
  private static final int MAP_BUCKET_BYTES = 512;

  /** Most lookups in a set end at the filter, and larger buckets pack better. */
  private static final int SET_BUCKET_BYTES = 2048;

  private static final int PACKED_BUCKET_WORD_COUNT = 768;
  private static final int MAX_PACKED_BUCKET_KEY_COUNT = 192;
  private static final int MAX_SMALL_ENTRY_BYTES = 256;

  /** The directory then takes at most 3% of a file. */
  private static final int MAX_CHUNK_BUCKET_BYTES = 256 << 10;

  private static final int MAX_CHUNK_BUCKET_COUNT = 1 << 24;
  private static final int PREFIX_BITS_PER_GROUP = Integer.SIZE - KeyGroupRange.KEY_GROUP_BITS;

  /** Sizes the sections for about {@code entryCount} entries of {@code byteCount} bytes. */
  static RunLayout planLayout(
      KeyGroupRange keyGroups,
      KeyRanges keyRanges,
      EntryForm form,
      long entryCount,
      long byteCount) {
    long filterBlockCount =
        entryCount * getFilterBitsPerKey(entryCount) / (FILTER_BLOCK_BYTES * Byte.SIZE) + 1;
    return new RunLayout(
        VERSION,
        keyGroups,
        keyRanges,
        Math.toIntExact(filterBlockCount),
        Math.toIntExact(chooseBucketCount(keyGroups, form, entryCount, byteCount) + 1),
        0,
        form);
  }

  private static long chooseBucketCount(
      KeyGroupRange keyGroups, EntryForm form, long entryCount, long byteCount) {
    if (form.wordCount() > 0) {
      return entryCount
          / Math.min(MAX_PACKED_BUCKET_KEY_COUNT, PACKED_BUCKET_WORD_COUNT / form.wordCount());
    }
    // The chunks of one list are all in one key group, which has only its share of the buckets.
    long chunkBytes = Math.max(0, byteCount - entryCount * MAX_SMALL_ENTRY_BYTES);
    return Math.max(
        Math.min(entryCount, byteCount / (form.isKeySet() ? SET_BUCKET_BYTES : MAP_BUCKET_BYTES)),
        Math.min(
            MAX_CHUNK_BUCKET_COUNT,
            chunkBytes / MAX_CHUNK_BUCKET_BYTES * keyGroups.getGroupCount()));
  }

  /** {@code sizeCombiner} estimates the size of the merge of two runs from their sizes. */
  static RunLayout planMerge(List<SortedRun> runs, LongBinaryOperator sizeCombiner) {
    KeyRanges keyRanges = new KeyRanges();
    runs.forEach(run -> keyRanges.addRanges(run.getKeyRanges()));
    // After a rescaling, the key groups of a run may still have all the chunks of its file.
    return planLayout(
        runs.stream().map(SortedRun::getKeyGroups).reduce(KeyGroupRange::spanRange).orElseThrow(),
        keyRanges,
        runs.stream().map(SortedRun::getForm).reduce(EntryForm::combineForms).orElseThrow(),
        runs.stream().mapToLong(SortedRun::estimateEntryCount).reduce(0, sizeCombiner),
        runs.stream()
            .mapToLong(
                run ->
                    run.estimateByteCount() > run.estimateEntryCount() * MAX_SMALL_ENTRY_BYTES
                        ? run.getByteCount()
                        : run.estimateByteCount())
            .reduce(0, sizeCombiner));
  }

  /**
   * A false positive costs a read in a run of any size, while the largest runs take nearly all the
   * memory. Small runs therefore get much larger filters.
   */
  private static int getFilterBitsPerKey(long entryCount) {
    return entryCount < 1 << 21 ? 28 : entryCount < 1 << 24 ? 20 : 14;
  }

  RunLayout withEntries(long writtenCount, EntryForm writtenForm) {
    return new RunLayout(
        version, keyGroups, keyRanges, filterBlockCount, bucketCount, writtenCount, writtenForm);
  }

  /** {@code bytes} is the start of the file, padded to {@link #MAX_HEADER_BYTES}. */
  static RunLayout decodeHeader(byte[] bytes, String fileName) {
    ByteBuffer header = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    if (header.getInt() != MAGIC
        || header.getInt(HEADER_CHECKSUM_OFFSET)
            != BatchCodec.computeChecksum(bytes, 0, HEADER_CHECKSUM_OFFSET)) {
      throw createCorruptionError(fileName, "header");
    }
    int version = header.getInt();
    if (version < MIN_READABLE_VERSION || version > VERSION) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "State file %s has format version %d; expected %d to %d"
              .formatted(fileName, version, MIN_READABLE_VERSION, VERSION));
    }
    KeyGroupRange keyGroups = new KeyGroupRange(header.getInt(), header.getInt());
    KeyRanges keyRanges = version == VERSION ? new KeyRanges() : KeyRanges.createUnknown();
    keyRanges.decodeBlock(0, header);
    RunLayout layout =
        new RunLayout(
            version,
            keyGroups,
            keyRanges,
            header.getInt(),
            header.getInt(),
            header.getLong(),
            EntryForm.GENERAL);
    if (version < VERSION) {
      return layout;
    }
    EntryForm form = new EntryForm(header.get() != 0, header.get());
    keyRanges.setCoversChunks(header.get() != 0);
    int blockCount = header.get();
    if (header.getInt() != computeRangesChecksum(bytes, blockCount)) {
      throw createCorruptionError(fileName, "header");
    }
    header.position(MIN_HEADER_BYTES);
    for (int blockIndex = 1; blockIndex < blockCount; blockIndex++) {
      keyRanges.decodeBlock(blockIndex, header);
    }
    return layout.withEntries(layout.entryCount, form);
  }

  ByteBuffer encodeHeader() {
    int blockCount = keyRanges.getBlockCount();
    ByteBuffer header = ByteBuffer.allocate(getHeaderBytes()).order(ByteOrder.LITTLE_ENDIAN);
    header.position(MIN_HEADER_BYTES);
    for (int blockIndex = 1; blockIndex < blockCount; blockIndex++) {
      keyRanges.encodeBlock(blockIndex, header);
    }
    header.rewind().putInt(MAGIC).putInt(version).putInt(keyGroups.start()).putInt(keyGroups.end());
    keyRanges.encodeBlock(0, header);
    header.putInt(filterBlockCount).putInt(bucketCount).putLong(entryCount);
    header.put((byte) (form.isKeySet() ? 1 : 0)).put((byte) form.wordCount());
    header.put((byte) (keyRanges.coversChunks() ? 1 : 0)).put((byte) blockCount);
    header.putInt(computeRangesChecksum(header.array(), blockCount));
    return header
        .putInt(
            HEADER_CHECKSUM_OFFSET,
            BatchCodec.computeChecksum(header.array(), 0, HEADER_CHECKSUM_OFFSET))
        .rewind();
  }

  private static int computeRangesChecksum(byte[] header, int blockCount) {
    return BatchCodec.computeChecksum(
        header, MIN_HEADER_BYTES, (blockCount - 1) * KeyRanges.BLOCK_BYTES);
  }

  static KeelsonException createCorruptionError(String fileName, String part) {
    return new KeelsonException(
        ErrorCode.CORRUPT_DATA, "State file %s has a corrupt %s".formatted(fileName, part));
  }

  private int getHeaderBytes() {
    return MIN_HEADER_BYTES
        + (version < VERSION ? 0 : (keyRanges.getBlockCount() - 1) * KeyRanges.BLOCK_BYTES);
  }

  private long getDirectoryOffset() {
    return getHeaderBytes() + (long) filterBlockCount * FILTER_BLOCK_BYTES;
  }

  private long getDirectoryEnd() {
    return getDirectoryOffset() + (bucketCount + 1L) * Long.BYTES;
  }

  Section getFilterSection() {
    return new Section(
        getHeaderBytes(),
        getDirectoryOffset(),
        version == VERSION ? getDirectoryEnd() : SECTION_CHECKSUMS_OFFSET,
        version == VERSION);
  }

  Section getDirectorySection() {
    return new Section(
        getDirectoryOffset(),
        getDirectoryEnd(),
        getFilterSection().getChecksumsEnd(),
        version == VERSION);
  }

  long getBucketsOffset() {
    return version == VERSION ? getDirectorySection().getChecksumsEnd() : getDirectoryEnd();
  }

  HashScale createFilterScale() {
    return createScale(filterBlockCount);
  }

  HashScale createBucketScale() {
    return createScale(bucketCount);
  }

  private HashScale createScale(long count) {
    long prefixCount = (long) keyGroups.getGroupCount() << PREFIX_BITS_PER_GROUP;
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

    /** Returns the smallest prefix whose index is at least {@code index}. */
    long getFirstPrefix(long index) {
      return firstPrefix + Math.ceilDiv(index << Integer.SIZE, multiplier);
    }
  }

  /**
   * The file offsets of the filter or the directory. Its pages are aligned in the file, so the
   * first and the last may be short.
   *
   * @param hasPageChecksums if false, one checksum covers the whole section
   */
  record Section(long start, long end, long checksumsOffset, boolean hasPageChecksums) {
    static final int PAGE_BYTES = 4096;

    int getPageIndex(long position) {
      return (int) (position / PAGE_BYTES - start / PAGE_BYTES);
    }

    int getPageCount() {
      return getPageIndex(end - 1) + 1;
    }

    /** Returns {@code end} for an index beyond the last page. */
    long getPageStart(int pageIndex) {
      return Math.clamp((start / PAGE_BYTES + pageIndex) * PAGE_BYTES, start, end);
    }

    long getChecksumOffset(int pageIndex) {
      return checksumsOffset + (long) pageIndex * Integer.BYTES;
    }

    long getChecksumsEnd() {
      return getChecksumOffset(hasPageChecksums ? getPageCount() : 1);
    }
  }
}
