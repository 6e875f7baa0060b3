package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.OutputFooter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The offsets of consecutive entries of a segment. An entry holds one partition or, in a grouped
 * segment, a range of partitions. Each array has one element per entry, and one for the end.
 *
 * <p>On disk the index is a sequence of pages. A page has these arrays for {@link
 * #PAGE_ENTRY_COUNT} entries and a CRC32C, so a reader loads and verifies only the pages that it
 * needs.
 */
final class SegmentIndex {
  static final int PAGE_ENTRY_COUNT = 256;

  private final int firstPartition;
  private final int @Nullable [] partitionStarts;
  private final int[] byteOffsets;
  private final int[] rowOffsets;

  /** Creates the index of a whole segment. {@code partitionStarts} is null unless it is grouped. */
  SegmentIndex(int @Nullable [] partitionStarts, int[] byteOffsets, int[] rowOffsets) {
    this(0, partitionStarts, byteOffsets, rowOffsets);
  }

  private SegmentIndex(
      int firstPartition, int @Nullable [] partitionStarts, int[] byteOffsets, int[] rowOffsets) {
    this.firstPartition = firstPartition;
    this.partitionStarts = partitionStarts;
    this.byteOffsets = byteOffsets;
    this.rowOffsets = rowOffsets;
  }

  /** Returns the size on disk of the first {@code entryCount} entries. */
  static int computeEncodedBytes(int entryCount, boolean isGrouped) {
    int pageCount = Math.ceilDiv(entryCount, PAGE_ENTRY_COUNT);
    return Integer.BYTES * ((isGrouped ? 3 : 2) * (entryCount + pageCount) + pageCount);
  }

  /** Decodes the pages with the entries {@code [firstEntry, firstEntry + entryCount)}. */
  static SegmentIndex decodePages(byte[] bytes, int firstEntry, int entryCount, boolean isGrouped)
      throws IOException {
    SegmentIndex index =
        new SegmentIndex(
            firstEntry,
            isGrouped ? new int[entryCount + 1] : null,
            new int[entryCount + 1],
            new int[entryCount + 1]);
    IntBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    for (int entry = 0; entry < entryCount; entry += PAGE_ENTRY_COUNT) {
      int pageStart = words.position();
      for (int[] array : index.listArrays()) {
        words.get(array, entry, Math.min(PAGE_ENTRY_COUNT, entryCount - entry) + 1);
      }
      if (computeChecksum(bytes, pageStart, words.position()) != words.get()) {
        throw new IOException(
            "the CRC32C of the index page at entry %d is wrong".formatted(firstEntry + entry));
      }
    }
    return index;
  }

  byte[] encodePages() {
    byte[] bytes = new byte[computeEncodedBytes(getEntryCount(), partitionStarts != null)];
    IntBuffer words = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
    for (int entry = 0; entry < getEntryCount(); entry += PAGE_ENTRY_COUNT) {
      int pageStart = words.position();
      for (int[] array : listArrays()) {
        words.put(array, entry, Math.min(PAGE_ENTRY_COUNT, getEntryCount() - entry) + 1);
      }
      words.put(computeChecksum(bytes, pageStart, words.position()));
    }
    return bytes;
  }

  private static int computeChecksum(byte[] bytes, int startWord, int endWord) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES * startWord, Integer.BYTES * (endWord - startWord));
    return (int) checksum.getValue();
  }

  private List<int[]> listArrays() {
    return partitionStarts == null
        ? List.of(byteOffsets, rowOffsets)
        : List.of(byteOffsets, rowOffsets, partitionStarts);
  }

  /** Returns the footer's description of the segment, which this index must cover whole. */
  OutputFooter.Segment.Builder describeSegment(int nodeIndex) {
    int entryCount = getEntryCount();
    OutputFooter.Segment.Builder segment =
        OutputFooter.Segment.newBuilder()
            .setNodeIndex(nodeIndex)
            .setPartitionCount(getPartitionStart(entryCount))
            .setEntryCount(entryCount)
            .setByteCount(byteOffsets[entryCount])
            .setRowCount(rowOffsets[entryCount]);
    for (int entry = 0; partitionStarts != null && entry < entryCount; entry += PAGE_ENTRY_COUNT) {
      segment.addPagePartitionStarts(partitionStarts[entry]);
    }
    return segment;
  }

  int getRetainedBytes() {
    return computeEncodedBytes(getEntryCount(), partitionStarts != null);
  }

  private int getEntryCount() {
    return byteOffsets.length - 1;
  }

  boolean coversPartitions(int start, int end) {
    return getPartitionStart(0) <= start && end <= getPartitionStart(getEntryCount());
  }

  /** Returns the entry that holds {@code partition}, or the entry count for a later partition. */
  int findEntry(int partition) {
    if (partitionStarts == null) {
      return Math.min(partition - firstPartition, getEntryCount());
    }
    int index = Arrays.binarySearch(partitionStarts, partition);
    return index >= 0 ? index : -index - 2;
  }

  /** Returns the first partition of {@code entry}, or the end partition for the entry count. */
  int getPartitionStart(int entry) {
    return partitionStarts == null ? firstPartition + entry : partitionStarts[entry];
  }

  int getByteOffset(int entry) {
    return byteOffsets[entry];
  }

  int getRowOffset(int entry) {
    return rowOffsets[entry];
  }
}
