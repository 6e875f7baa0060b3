package dev.keelson.execution.stream.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a state file: a local copy, whose missing parts are fetched from storage when they
 * are read. Any thread may read it, but only one at a time may use its mapping.
 */
final class RunFile implements AutoCloseable {
  private static final int CHUNK_BYTES = 256 << 10;

  /** The disk reads that {@link #readRanges} keeps in flight. */
  private static final int PREFETCH_RANGE_COUNT = 256;

  /** Receives the bytes {@code [start, end)} of the file at the start of {@code data}. */
  interface RangeConsumer {
    void acceptRange(byte[] data, long start, long end);
  }

  private final String uri;
  private final Path path;
  private final FileChannel channel;
  private final long byteCount;
  private final @Nullable StateDownload download;
  private @Nullable Arena arena;
  private MemorySegment mapping = MemorySegment.NULL;

  /** Takes ownership of {@code channel}, which {@code download} fills unless it is null. */
  RunFile(
      String uri,
      Path path,
      FileChannel channel,
      long byteCount,
      @Nullable StateDownload download) {
    this.uri = uri;
    this.path = path;
    this.channel = channel;
    this.byteCount = byteCount;
    this.download = download;
  }

  String getUri() {
    return uri;
  }

  Path getPath() {
    return download == null ? path : download.findCompletePath().orElse(path);
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns whether a read may have to wait for storage. */
  boolean isRemote() {
    return download != null && !download.isComplete();
  }

  /** See {@link StateDownload#startIfDue}. */
  void startDownloadIfDue(
      long requiredBytes, StateDownload.RangeLister requiredRanges, Path copyPath) {
    if (download != null) {
      download.startIfDue(requiredBytes, requiredRanges, copyPath);
    }
  }

  /** Throws if the download of the local copy has failed. */
  void checkDownload() {
    if (download != null) {
      download.checkFailure();
    }
  }

  /** Makes the local copy have the bytes {@code [start, end)}. */
  void fetchRange(long start, long end) {
    if (download != null) {
      download.fetchRanges(ByteRanges.ofRange(start, end));
    }
  }

  /** Makes the local copy have the {@code ranges} of a lookup. */
  void fetchForLookup(ByteRanges ranges) {
    if (download != null) {
      download.fetchForLookup(ranges);
    }
  }

  void readFully(long position, byte[] target, int length) {
    fetchRange(position, position + length);
    readLocalBytes(position, target, length);
  }

  /** Passes the bytes {@code [start, end)} to {@code chunks}, with their lengths. */
  void readRange(long start, long end, ObjIntConsumer<byte[]> chunks) {
    fetchRange(start, end);
    byte[] data = new byte[(int) Math.min(CHUNK_BYTES, end - start)];
    for (long position = start; position < end; position += data.length) {
      int length = (int) Math.min(data.length, end - position);
      readLocalBytes(position, data, length);
      chunks.accept(data, length);
    }
  }

  /** Reads {@code ranges} concurrently, and passes them to {@code consumer} in order. */
  void readRanges(ByteRanges ranges, ByteWriter buffer, RangeConsumer consumer) {
    fetchForLookup(ranges);
    int rangeCount = ranges.getRangeCount();
    MemorySegment content = mapContent();
    for (int index = 0, prefetchIndex = 1; index < rangeCount; index++) {
      for (; prefetchIndex < Math.min(rangeCount, index + PREFETCH_RANGE_COUNT); prefetchIndex++) {
        PageCache.prefetchRange(
            content, ranges.getStart(prefetchIndex), ranges.getEnd(prefetchIndex));
      }
      byte[] data = buffer.reserve(ranges.getLength(index));
      readLocalBytes(ranges.getStart(index), data, ranges.getLength(index));
      consumer.acceptRange(data, ranges.getStart(index), ranges.getEnd(index));
    }
  }

  private void readLocalBytes(long position, byte[] target, int length) {
    ByteBuffer buffer = ByteBuffer.wrap(target, 0, length);
    try {
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, position + buffer.position()) < 0) {
          throw discardCorruptCopy("length");
        }
      }
    } catch (IOException e) {
      throw StateFiles.createDiskError(path, e);
    }
  }

  /** Returns a mapping of the local copy. Only the pages that are read through it take memory. */
  @SuppressWarnings("MustBeClosedChecker") // unmapContent closes the arena.
  synchronized MemorySegment mapContent() {
    if (arena == null) {
      // Other threads look up keys only in a downloaded file. A shared arena is slow to close.
      arena = download != null ? Arena.ofShared() : Arena.ofConfined();
      try {
        mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, arena);
      } catch (IOException e) {
        unmapContent();
        throw StateFiles.createDiskError(path, e);
      }
    }
    return mapping;
  }

  synchronized void unmapContent() {
    if (arena != null) {
      arena.close();
      arena = null;
    }
  }

  /** Deletes the local copies, and returns the error for a corrupt {@code part} of this one. */
  KeelsonException discardCorruptCopy(String part) {
    discardPartialCopy();
    StateFiles.deleteLocalCopies(requireNonNull(path.getParent()));
    return RunLayout.createCorruptionError(uri, part);
  }

  private void discardPartialCopy() {
    if (download != null) {
      download.discardPartialCopy();
    }
  }

  @Override
  public synchronized void close() {
    try (channel) {
      discardPartialCopy();
      unmapContent();
    } catch (IOException e) {
      throw StateFiles.createDiskError(path, e);
    }
  }
}
