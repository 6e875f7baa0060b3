package dev.keelson.execution.stream.state;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.execution.stream.state.RunLayout.HashScale;
import dev.keelson.protocol.control.StateFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The local copy of a state file, restricted to a range of key groups. Any thread may open a cursor
 * or upload it; only the task's thread looks up keys and closes it.
 */
final class SortedRun implements AutoCloseable {
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final int READ_BUFFER_BYTES = 64 << 10;

  /** All runs of a store share one instance, because a backlog can create thousands of runs. */
  static final class LookupBuffers {
    private final Entry entry = new Entry();
    private final ByteWriter bucket = new ByteWriter(0);
    private final PackedBucket packedBucket = new PackedBucket();
    private long[] filterWords = new long[0];
  }

  private final String uri;
  private final Path path;
  private final FileChannel channel;
  private final @Nullable StateDownload download;
  private final long byteCount;
  private final KeyGroupRange keyGroups;
  private volatile boolean isDirectoryVerified;
  private final RunLayout layout;
  private final HashScale filterScale;
  private final HashScale bucketScale;

  // The filter and the directory are mapped at the first lookup. They are page cache, not heap.
  private @Nullable Arena arena;
  private MemorySegment index = MemorySegment.NULL;

  /**
   * Takes ownership of {@code channel}. {@code download} fills it, unless it is already complete.
   */
  SortedRun(
      String uri,
      Path path,
      FileChannel channel,
      KeyGroupRange keyGroups,
      @Nullable StateDownload download)
      throws IOException {
    this.uri = uri;
    this.path = path;
    this.channel = channel;
    this.keyGroups = keyGroups;
    this.download = download;
    try {
      byteCount = download == null ? channel.size() : download.getByteCount();
      layout = readHeader();
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
    filterScale = layout.createFilterScale();
    bucketScale = layout.createBucketScale();
  }

  Path getPath() {
    return path;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns an upper bound on the count of entries. */
  long getEntryCount() {
    return layout.entryCount();
  }

  KeyRanges getKeyRanges() {
    return layout.keyRanges();
  }

  ByteString readContent() {
    byte[] content = new byte[Math.toIntExact(byteCount)];
    readFully(0, content, 0, content.length);
    verifyChecksums();
    return ByteString.copyFrom(content);
  }

  /**
   * Reads the whole file. A copy of it must not reach a checkpoint unless this passes afterwards.
   */
  void verifyChecksums() {
    var _ = readHeader();
    verifySection(RunLayout.HEADER_BYTES, layout.getDirectoryOffset(), layout.filterChecksum());
    verifyDirectory();
    Cursor cursor = new Cursor(layout.getBucketsOffset(), keyGroups);
    while (cursor.readBucket()) {
      cursor.offset = cursor.bucketEnd;
    }
  }

  private RunLayout readHeader() {
    byte[] header = new byte[RunLayout.HEADER_BYTES];
    readFully(0, header, 0, header.length);
    return RunLayout.decodeHeader(header, uri);
  }

  StateFile describeFile() {
    return StateFile.newBuilder()
        .setUri(uri)
        .setByteCount(byteCount)
        .setKeyGroupStart(keyGroups.start())
        .setKeyGroupEnd(keyGroups.end())
        .build();
  }

  /**
   * Looks up the keys {@code keyIndexes[0..keyCount)}, and passes each entry found to {@code
   * matches} with its key's index. Overwrites {@code keyIndexes}.
   */
  void findKeys(
      StateKeys keys,
      int[] keyIndexes,
      int keyCount,
      LookupBuffers buffers,
      ObjIntConsumer<Entry> matches) {
    int rangeCount = layout.keyRanges().selectKeys(keys, keyIndexes, keyCount);
    if (rangeCount == 0) {
      return;
    }
    MemorySegment segment = mapIndex();
    // Each pass is a short loop without unpredictable branches, so that its cache misses overlap.
    int candidateCount = 0;
    for (int position = 0; position < rangeCount; position++) {
      int keyIndex = keyIndexes[position];
      keyIndexes[candidateCount] = keyIndex;
      candidateCount += keyGroups.containsHash(keys.getHash(keyIndex)) ? 1 : 0;
    }
    for (int wordIndex = 0; wordIndex < RunLayout.FILTER_BLOCK_WORDS; wordIndex++) {
      candidateCount = applyFilter(segment, wordIndex, keys, keyIndexes, candidateCount, buffers);
    }
    for (int position = 0; position < candidateCount; position++) {
      if (findKey(keys, keyIndexes[position], buffers)) {
        matches.accept(buffers.entry, keyIndexes[position]);
      }
    }
  }

  /** Keeps the keys whose bit is set in one word of their filter block, and returns their count. */
  private int applyFilter(
      MemorySegment segment,
      int wordIndex,
      StateKeys keys,
      int[] keyIndexes,
      int keyCount,
      LookupBuffers buffers) {
    if (buffers.filterWords.length < keyCount) {
      buffers.filterWords = new long[keyCount];
    }
    long[] words = buffers.filterWords;
    long wordOffset = RunLayout.HEADER_BYTES + (long) wordIndex * Long.BYTES;
    for (int position = 0; position < keyCount; position++) {
      long blockIndex = filterScale.getIndex(keys.getHash(keyIndexes[position]));
      words[position] = segment.get(LONG, wordOffset + blockIndex * RunLayout.FILTER_BLOCK_BYTES);
    }
    int passedCount = 0;
    for (int position = 0; position < keyCount; position++) {
      int keyIndex = keyIndexes[position];
      long bit =
          RunLayout.getFilterBit(RunLayout.getFilterFields(keys.getHash(keyIndex)), wordIndex);
      keyIndexes[passedCount] = keyIndex;
      passedCount += Long.bitCount(words[position] & bit);
    }
    return passedCount;
  }

  private boolean findKey(StateKeys keys, int keyIndex, LookupBuffers buffers) {
    Entry entry = buffers.entry;
    long directoryOffset = getDirectoryOffset(keys.getHash(keyIndex));
    long start = index.get(LONG, directoryOffset);
    int length = Math.toIntExact(index.get(LONG, directoryOffset + Long.BYTES) - start);
    if (length == 0) {
      return false;
    }
    byte[] data = buffers.bucket.reserve(length);
    readFully(start, data, 0, length);
    verifyBucket(data, 0, length - RunLayout.BUCKET_HEADER_BYTES);
    if (getBucketFlags(data, 0) != 0) {
      buffers.packedBucket.loadBucket(
          data, RunLayout.BUCKET_HEADER_BYTES, length - RunLayout.BUCKET_HEADER_BYTES);
      return buffers.packedBucket.findKey(keys, keyIndex, entry);
    }
    for (int offset = RunLayout.BUCKET_HEADER_BYTES; offset < length; offset = entry.end) {
      entry.moveTo(data, offset);
      if (entry.hasKey(keys, keyIndex)) {
        return true;
      }
    }
    return false;
  }

  private long getDirectoryOffset(long hash) {
    return layout.getDirectoryOffset() + (long) bucketScale.getIndex(hash) * Long.BYTES;
  }

  @SuppressWarnings("MustBeClosedChecker") // The arena is closed with this run.
  private MemorySegment mapIndex() {
    if (arena == null) {
      if (download != null) {
        download.fetchRange(0, layout.getBucketsOffset());
      }
      verifySection(RunLayout.HEADER_BYTES, layout.getDirectoryOffset(), layout.filterChecksum());
      verifyDirectory();
      arena = Arena.ofConfined();
      try {
        index = channel.map(FileChannel.MapMode.READ_ONLY, 0, layout.getBucketsOffset(), arena);
      } catch (IOException e) {
        throw StateFiles.createDiskError(path, e);
      }
    }
    return index;
  }

  private void verifyDirectory() {
    verifySection(
        layout.getDirectoryOffset(), layout.getBucketsOffset(), layout.directoryChecksum());
  }

  private void verifySection(long start, long end, int expectedChecksum) {
    CRC32C checksum = new CRC32C();
    readRange(start, end, (data, length) -> checksum.update(data, 0, length));
    if ((int) checksum.getValue() != expectedChecksum) {
      throw discardCorruptCopy("index");
    }
  }

  /** Passes the bytes {@code [start, end)} of the file to {@code chunks}, with their lengths. */
  void readRange(long start, long end, ObjIntConsumer<byte[]> chunks) {
    byte[] data = new byte[(int) Math.min(4 * READ_BUFFER_BYTES, end - start)];
    for (long position = start; position < end; position += data.length) {
      int length = (int) Math.min(data.length, end - position);
      readFully(position, data, 0, length);
      chunks.accept(data, length);
    }
  }

  private static int getBucketFlags(byte[] data, int offset) {
    return LittleEndian.getInt(data, offset) & RunLayout.PACKED_FLAG;
  }

  private void verifyBucket(byte[] data, int offset, int length) {
    int checksum = BatchCodec.computeChecksum(data, offset + RunLayout.BUCKET_HEADER_BYTES, length);
    if (LittleEndian.getInt(data, offset + Integer.BYTES)
        != (checksum ^ getBucketFlags(data, offset))) {
      throw discardCorruptCopy("bucket");
    }
  }

  private void readFully(long position, byte[] target, int offset, int length) {
    ByteBuffer buffer = ByteBuffer.wrap(target, offset, length);
    if (download != null && download.readMissingRange(position, buffer.slice())) {
      return;
    }
    try {
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, position + buffer.position() - offset) < 0) {
          throw discardCorruptCopy("length");
        }
      }
    } catch (IOException e) {
      throw StateFiles.createDiskError(path, e);
    }
  }

  private KeelsonException discardCorruptCopy(String part) {
    discardPartialCopy();
    StateFiles.deleteLocalCopies(requireNonNull(path.getParent()));
    return RunLayout.createCorruptionError(uri, part);
  }

  private void discardPartialCopy() {
    if (download != null) {
      download.discardPartialCopy();
    }
  }

  /** Throws if the download of the local copy has failed. */
  void checkDownload() {
    if (download != null) {
      download.checkFailure();
    }
  }

  KeyGroupRange getKeyGroups() {
    return keyGroups;
  }

  EntryCursor openCursor() {
    return openCursor(keyGroups);
  }

  /** {@code range} is within the key groups of this run. */
  EntryCursor openCursor(KeyGroupRange range) {
    if (!isDirectoryVerified || range.equals(keyGroups)) {
      verifyDirectory();
      isDirectoryVerified = true;
    }
    byte[] offset = new byte[Long.BYTES];
    readFully(getDirectoryOffset(range.getFirstHash()), offset, 0, offset.length);
    return new Cursor(LittleEndian.getLong(offset, 0), range);
  }

  @Override
  public void close() {
    try (channel) {
      discardPartialCopy();
      if (arena != null) {
        arena.close();
      }
    } catch (IOException e) {
      throw StateFiles.createDiskError(path, e);
    }
  }

  private final class Cursor implements EntryCursor {
    private final KeyGroupRange range;
    private final Entry current = new Entry();
    private byte[] buffer = new byte[(int) Math.min(READ_BUFFER_BYTES, byteCount)];

    /** The file position of {@code buffer[0]}. */
    private long bufferPosition;

    private int bufferLength;
    private int offset;
    private int bucketEnd;
    private boolean isBucketPacked;
    private final PackedBucket packedEntries = new PackedBucket();

    Cursor(long position, KeyGroupRange range) {
      this.range = range;
      bufferPosition = position;
    }

    @Override
    public boolean advance() {
      while (readEntry()) {
        int keyGroup = KeyGroupRange.getKeyGroup(current.hash);
        if (keyGroup >= range.start()) {
          return keyGroup < range.end();
        }
      }
      return false;
    }

    @Override
    public Entry getEntry() {
      return current;
    }

    private boolean readEntry() {
      if (!packedEntries.hasUnreadEntry()) {
        if (offset == bucketEnd && !readBucket()) {
          return false;
        }
        if (!isBucketPacked) {
          current.moveTo(buffer, offset);
          offset = current.end;
          return true;
        }
        packedEntries.loadBucket(buffer, offset, bucketEnd - offset);

        offset = bucketEnd;
      }
      packedEntries.readEntry(current);
      return true;
    }

    private boolean readBucket() {
      if (bufferPosition + offset == byteCount) {
        return false;
      }
      fillBuffer(RunLayout.BUCKET_HEADER_BYTES);
      isBucketPacked = getBucketFlags(buffer, offset) != 0;
      int length = LittleEndian.getInt(buffer, offset) & ~RunLayout.PACKED_FLAG;
      fillBuffer(RunLayout.BUCKET_HEADER_BYTES + Integer.toUnsignedLong(length));
      verifyBucket(buffer, offset, length);
      offset += RunLayout.BUCKET_HEADER_BYTES;
      bucketEnd = offset + length;
      return length > 0;
    }

    /** Makes {@code requiredBytes} available from {@code offset}. */
    private void fillBuffer(long requiredBytes) {
      if (requiredBytes <= bufferLength - offset) {
        return;
      }
      bufferPosition += offset;
      offset = 0;
      if (requiredBytes > byteCount - bufferPosition) {
        throw discardCorruptCopy("bucket");
      }
      if (requiredBytes > buffer.length) {
        buffer = new byte[Math.toIntExact(requiredBytes)];
      }
      bufferLength = (int) Math.min(buffer.length, byteCount - bufferPosition);
      readFully(bufferPosition, buffer, 0, bufferLength);
    }
  }
}
