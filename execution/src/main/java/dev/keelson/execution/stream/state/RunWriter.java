package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.execution.stream.state.RunLayout.HashScale;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;

/** Writes one file in the format of {@link RunLayout}. */
final class RunWriter {
  private static final int BUFFER_BYTES = 128 << 10;

  private final FileChannel channel;
  private final RunLayout layout;
  private final IntConsumer pacer;
  private final HashScale filterScale;
  private final HashScale bucketScale;
  private final Section filter;
  private final Section directory;
  private final Section buckets;
  private final PackedBucket packer = new PackedBucket();

  private int filterBlockIndex;
  private final long[] filterBlock = new long[RunLayout.FILTER_BLOCK_WORDS];

  /** The count of directory entries written. The last of them is the open bucket, if any. */
  private int startedBucketCount;

  /** The offset of the open bucket in the buffer of {@code buckets}, or -1. */
  private int bucketStart = -1;

  RunWriter(FileChannel channel, RunLayout layout, IntConsumer pacer) {
    this.channel = channel;
    this.layout = layout;
    this.pacer = pacer;
    this.filterScale = layout.createFilterScale();
    this.bucketScale = layout.createBucketScale();
    this.filter = new Section(RunLayout.HEADER_BYTES);
    this.directory = new Section(layout.getDirectoryOffset());
    this.buckets = new Section(layout.getBucketsOffset());
  }

  /** Writes the whole file. The keys of {@code entries} are distinct and in the layout's range. */
  void writeEntries(EntryCursor entries) throws IOException {
    long entryCount = 0;
    while (entries.advance()) {
      Entry entry = entries.getEntry();
      if (!layout.keyGroups().containsHash(entry.hash)) {
        throw new IllegalStateException(
            "A key of group %d is in the state of %s"
                .formatted(KeyGroupRange.getKeyGroup(entry.hash), layout.keyGroups()));
      }
      finishFilterBlocks(filterScale.getIndex(entry.hash));
      long filterFields = RunLayout.getFilterFields(entry.hash);
      for (int wordIndex = 0; wordIndex < RunLayout.FILTER_BLOCK_WORDS; wordIndex++) {
        filterBlock[wordIndex] |= RunLayout.getFilterBit(filterFields, wordIndex);
      }
      int bucketIndex = bucketScale.getIndex(entry.hash);
      if (bucketIndex >= startedBucketCount) {
        startBucket(bucketIndex);
        bucketStart = buckets.buffer.getSize();
        buckets.buffer.writeLong(0); // The length and the checksum, once they are known.
      }
      buckets.buffer.writeBytes(entry.data, entry.start, entry.end - entry.start);
      entryCount++;
    }
    finishFilterBlocks(layout.filterBlockCount());
    startBucket(layout.bucketCount());
    filter.flushBuffer();
    directory.flushBuffer();
    buckets.flushBuffer();
    RunLayout finalLayout =
        new RunLayout(
            layout.keyGroups(),
            layout.keyRanges(),
            layout.filterBlockCount(),
            layout.bucketCount(),
            entryCount,
            (int) filter.checksum.getValue(),
            (int) directory.checksum.getValue());
    writeFully(finalLayout.encodeHeader(), 0);
  }

  private void finishFilterBlocks(int endIndex) throws IOException {
    for (; filterBlockIndex < endIndex; filterBlockIndex++) {
      for (long word : filterBlock) {
        filter.buffer.writeLong(word);
      }
      filter.flushIfFull();
      Arrays.fill(filterBlock, 0);
    }
  }

  private void startBucket(int bucketIndex) throws IOException {
    if (bucketStart >= 0) {
      int entriesStart = bucketStart + RunLayout.BUCKET_HEADER_BYTES;
      int flags = packer.tryPackEntries(buckets.buffer, entriesStart) ? RunLayout.PACKED_FLAG : 0;
      byte[] data = buckets.buffer.getArray();
      int length = buckets.buffer.getSize() - entriesStart;
      LittleEndian.setInt(data, bucketStart, length | flags);
      LittleEndian.setInt(
          data,
          bucketStart + Integer.BYTES,
          BatchCodec.computeChecksum(data, entriesStart, length) ^ flags);
      buckets.flushIfFull();
    }
    for (; startedBucketCount <= bucketIndex; startedBucketCount++) {
      directory.buffer.writeLong(buckets.filePosition + buckets.buffer.getSize());
      directory.flushIfFull();
    }
  }

  private void writeFully(ByteBuffer source, long position) throws IOException {
    while (source.hasRemaining()) {
      channel.write(source, position + source.position());
    }
  }

  /** A buffered part of the file. */
  private final class Section {
    final ByteWriter buffer = new ByteWriter(4096);
    final CRC32C checksum = new CRC32C();
    long filePosition;

    Section(long filePosition) {
      this.filePosition = filePosition;
    }

    void flushIfFull() throws IOException {
      if (buffer.getSize() >= BUFFER_BYTES) {
        flushBuffer();
      }
    }

    void flushBuffer() throws IOException {
      pacer.accept(buffer.getSize());
      checksum.update(buffer.getArray(), 0, buffer.getSize());
      writeFully(ByteBuffer.wrap(buffer.getArray(), 0, buffer.getSize()), filePosition);
      filePosition += buffer.getSize();
      buffer.setSize(0);
    }
  }
}
