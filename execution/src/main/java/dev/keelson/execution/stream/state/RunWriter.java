package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.execution.stream.state.RunLayout.HashScale;
import dev.keelson.execution.stream.state.RunLayout.Section;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/** Writes one file in the format of {@link RunLayout}. */
final class RunWriter {
  private static final int BUFFER_BYTES = 128 << 10;

  /** The keys of this many buckets are read at a time, and stay in the second-level cache. */
  private static final int SLICE_BUCKET_COUNT = 16;

  /** Calls one of the methods that write a whole file. */
  interface Content {
    void writeTo(RunWriter writer) throws IOException;
  }

  private final FileChannel channel;
  private final RunLayout layout;
  private final IntConsumer pacer;
  private final HashScale filterScale;
  private final HashScale bucketScale;
  private final IndexOutput filter;
  private final IndexOutput directory;
  private final Output buckets;
  private final PackedBucket packer = new PackedBucket();

  private int filterBlockIndex;
  private final long[] filterBlock = new long[RunLayout.FILTER_BLOCK_WORDS];

  /** The count of directory entries written. The last of them is the open bucket, if any. */
  private int startedBucketCount;

  /** The offset of the open bucket's content in the buffer of {@code buckets}. */
  private int contentStart;

  private long entryCount;
  private boolean areAllBucketsPacked = true;

  RunWriter(FileChannel channel, RunLayout layout, IntConsumer pacer) {
    this.channel = channel;
    this.layout = layout;
    this.pacer = pacer;
    this.filterScale = layout.createFilterScale();
    this.bucketScale = layout.createBucketScale();
    this.filter = new IndexOutput(layout.getFilterSection());
    this.directory = new IndexOutput(layout.getDirectorySection());
    this.buckets = new Output(layout.getBucketsOffset());
  }

  /** Writes the whole file. The keys of {@code entries} are distinct and in the layout's range. */
  void writeEntries(EntryCursor entries) throws IOException {
    boolean hasEntry = entries.advance();
    while (hasEntry) {
      checkKeyGroup(entries.getEntry().hash);
      int bucketIndex = bucketScale.getIndex(entries.getEntry().hash);
      startBucket(bucketIndex);
      hasEntry = appendEntries(entries, bucketIndex);
      finishBucket(packer.tryPackEntries(buckets.buffer, contentStart));
    }
    finishFile();
  }

  /** Appends the entries of one bucket, and returns whether another entry follows them. */
  private boolean appendEntries(EntryCursor entries, int bucketIndex) throws IOException {
    do {
      Entry entry = entries.getEntry();
      checkKeyGroup(entry.hash);
      if (bucketScale.getIndex(entry.hash) != bucketIndex) {
        return true;
      }
      addToFilter(entry.hash);
      buckets.buffer.writeBytes(entry.data, entry.start, entry.end - entry.start);
      entryCount++;
    } while (entries.advance());
    return false;
  }

  /** As {@link #writeEntries}, for keys of the layout's word count. */
  void writeKeys(WordKeySource source) throws IOException {
    WordKeys keys = new WordKeys();
    for (long bucketIndex = 0; bucketIndex < layout.bucketCount(); ) {
      bucketIndex += SLICE_BUCKET_COUNT;
      keys.resetKeys(layout.form().wordCount());
      source.readKeys(
          bucketIndex < layout.bucketCount()
              ? bucketScale.getFirstPrefix(bucketIndex)
              : Entry.getPrefix(layout.keyGroups().getLastHash()) + 1,
          keys);
      writeSlice(keys);
    }
    // A key beyond the layout's range must cause an error instead of being omitted.
    keys.resetKeys(layout.form().wordCount());
    source.readKeys(1L << Integer.SIZE, keys);
    writeSlice(keys);
    finishFile();
  }

  private void writeSlice(WordKeys keys) throws IOException {
    long[] hashes = keys.hashes;
    for (int startIndex = 0, endIndex = 0; startIndex < keys.keyCount; startIndex = endIndex) {
      checkKeyGroup(hashes[startIndex]);
      int bucketIndex = bucketScale.getIndex(hashes[startIndex]);
      long endPrefix = bucketScale.getFirstPrefix(bucketIndex + 1L);
      while (endIndex < keys.keyCount && Entry.getPrefix(hashes[endIndex]) < endPrefix) {
        addToFilter(hashes[endIndex++]);
      }
      startBucket(bucketIndex);
      writeBucket(keys, startIndex, endIndex);
    }
    entryCount += keys.keyCount;
  }

  private void writeBucket(WordKeys keys, int startIndex, int endIndex) throws IOException {
    boolean isPacked =
        (long) (endIndex - startIndex) * keys.columns.length <= PackedBucket.MAX_VALUE_COUNT;
    if (isPacked) {
      packer.packKeys(keys, startIndex, endIndex - startIndex, buckets.buffer);
    } else {
      Entry entry = new Entry();
      for (int index = startIndex; index < endIndex; index++) {
        keys.encodeEntry(index, entry);
        buckets.buffer.writeBytes(entry.data, entry.start, entry.end - entry.start);
      }
    }
    finishBucket(isPacked);
  }

  private void checkKeyGroup(long hash) {
    if (!layout.keyGroups().containsHash(hash)) {
      throw new IllegalStateException(
          "A key of group %d is in the state of %s"
              .formatted(KeyGroupRange.getKeyGroup(hash), layout.keyGroups()));
    }
  }

  private void addToFilter(long hash) throws IOException {
    int blockIndex = filterScale.getIndex(hash);
    if (blockIndex > filterBlockIndex) {
      finishFilterBlocks(blockIndex);
    }
    long filterFields = RunLayout.getFilterFields(hash);
    for (int wordIndex = 0; wordIndex < RunLayout.FILTER_BLOCK_WORDS; wordIndex++) {
      filterBlock[wordIndex] |= RunLayout.getFilterBit(filterFields, wordIndex);
    }
  }

  private void finishFilterBlocks(int endIndex) throws IOException {
    for (; filterBlockIndex < endIndex; filterBlockIndex++) {
      byte[] data = filter.buffer.reserve(RunLayout.FILTER_BLOCK_BYTES);
      int offset = filter.buffer.getSize();
      for (int wordIndex = 0; wordIndex < RunLayout.FILTER_BLOCK_WORDS; wordIndex++) {
        LittleEndian.setLong(data, offset + wordIndex * Long.BYTES, filterBlock[wordIndex]);
      }
      filter.buffer.setSize(offset + RunLayout.FILTER_BLOCK_BYTES);
      filter.flushIfFull();
      Arrays.fill(filterBlock, 0);
    }
  }

  private void startBucket(int bucketIndex) throws IOException {
    extendDirectory(bucketIndex);
    buckets.buffer.writeLong(0); // The length and the checksum, once they are known.
    contentStart = buckets.buffer.getSize();
  }

  private void extendDirectory(int lastBucketIndex) throws IOException {
    for (; startedBucketCount <= lastBucketIndex; startedBucketCount++) {
      directory.buffer.writeLong(buckets.filePosition + buckets.buffer.getSize());
      directory.flushIfFull();
    }
  }

  private void finishBucket(boolean isPacked) throws IOException {
    areAllBucketsPacked &= isPacked;
    int flags = isPacked ? RunLayout.PACKED_FLAG : 0;
    byte[] data = buckets.buffer.getArray();
    int length = buckets.buffer.getSize() - contentStart;
    LittleEndian.setInt(data, contentStart - RunLayout.BUCKET_HEADER_BYTES, length | flags);
    LittleEndian.setInt(
        data,
        contentStart - Integer.BYTES,
        BatchCodec.computeChecksum(data, contentStart, length) ^ flags);
    buckets.flushIfFull();
  }

  private void finishFile() throws IOException {
    finishFilterBlocks(layout.filterBlockCount());
    extendDirectory(layout.bucketCount());
    filter.finishSection();
    directory.finishSection();
    buckets.flushBuffer();
    EntryForm form =
        areAllBucketsPacked ? layout.form() : new EntryForm(layout.form().isKeySet(), 0);
    writeFully(layout.withEntries(entryCount, form).encodeHeader(), 0);
  }

  private void writeFully(ByteBuffer source, long position) throws IOException {
    while (source.hasRemaining()) {
      channel.write(source, position + source.position());
    }
  }

  /** A buffered part of the file. */
  private class Output {
    final ByteWriter buffer = new ByteWriter(4096);
    long filePosition;

    Output(long filePosition) {
      this.filePosition = filePosition;
    }

    void flushIfFull() throws IOException {
      if (buffer.getSize() >= BUFFER_BYTES) {
        flushBuffer();
      }
    }

    void flushBuffer() throws IOException {
      pacer.accept(buffer.getSize());
      writeFully(ByteBuffer.wrap(buffer.getArray(), 0, buffer.getSize()), filePosition);
      filePosition += buffer.getSize();
      buffer.setSize(0);
    }
  }

  /** A part of the file with a checksum per page. */
  private final class IndexOutput extends Output {
    private final Output checksums;
    private final CRC32C pageChecksum = new CRC32C();

    IndexOutput(Section section) {
      super(section.start());
      this.checksums = new Output(section.checksumsOffset());
    }

    @Override
    void flushBuffer() throws IOException {
      for (int offset = 0; offset < buffer.getSize(); ) {
        int freeBytes = Section.PAGE_BYTES - (int) ((filePosition + offset) % Section.PAGE_BYTES);
        int length = Math.min(freeBytes, buffer.getSize() - offset);
        pageChecksum.update(buffer.getArray(), offset, length);
        offset += length;
        if (length == freeBytes) {
          finishPage();
        }
      }
      super.flushBuffer();
    }

    private void finishPage() throws IOException {
      checksums.buffer.writeInt((int) pageChecksum.getValue());
      checksums.flushIfFull();
      pageChecksum.reset();
    }

    void finishSection() throws IOException {
      flushBuffer();
      if (filePosition % Section.PAGE_BYTES != 0) {
        finishPage();
      }
      checksums.flushBuffer();
    }
  }
}
