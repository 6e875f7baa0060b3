package dev.keelson.worker.shuffle.push;

import dev.keelson.worker.runtime.LocalDisk;
import dev.keelson.worker.shuffle.Chunk;
import dev.keelson.worker.shuffle.SharedFile;
import dev.keelson.worker.shuffle.SliceData;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The rows of one partition at its owner. Each sub-partition has a <em>run</em>: a file of blocks,
 * which a task reads from start to end. Thread-safe.
 *
 * <p>Its creator owns the first reference; releasing the last one deletes the files.
 */
final class PartitionRuns {
  /** The JDK copies each write through a per-thread native buffer of the write's size. */
  static final int MAX_WRITE_BYTES = 256 << 10;

  private final SharedFile[] files;
  // The indexes of the files to which this object has a reference.
  private final BitSet heldRuns;
  private final Executor deletionExecutor;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  // Guarded by this object's monitor.
  private final long[] byteCounts;
  private final long[] rowCounts;

  PartitionRuns(Path pathPrefix, int subPartitionCount, Executor deletionExecutor) {
    this.files = new SharedFile[subPartitionCount];
    this.byteCounts = new long[subPartitionCount];
    this.rowCounts = new long[subPartitionCount];
    this.deletionExecutor = deletionExecutor;
    Arrays.setAll(files, index -> new SharedFile(Path.of(pathPrefix + "-" + index)));
    this.heldRuns = new BitSet();
    heldRuns.set(0, subPartitionCount);
  }

  private PartitionRuns(PartitionRuns original, BitSet heldRuns) {
    this.files = original.files;
    this.byteCounts = original.byteCounts;
    this.rowCounts = original.rowCounts;
    this.deletionExecutor = original.deletionExecutor;
    this.heldRuns = heldRuns;
  }

  /** Returns the complete runs {@code indexes}, which outlive this object. It must be retained. */
  synchronized PartitionRuns selectRuns(BitSet indexes) {
    BitSet selectedRuns = (BitSet) indexes.clone();
    selectedRuns.and(heldRuns);
    selectedRuns.stream().forEach(index -> files[index].tryRetain());
    return new PartitionRuns(this, selectedRuns);
  }

  boolean hasRuns(int start, int end) {
    return heldRuns.nextClearBit(start) >= end;
  }

  int getSubPartitionCount() {
    return files.length;
  }

  synchronized long getFileBytes() {
    return heldRuns.stream().mapToLong(index -> byteCounts[index]).sum();
  }

  /** Extends the run {@code index} by whole blocks, and returns where the caller writes them. */
  synchronized long reserveBytes(int index, long byteCount) {
    byteCounts[index] += byteCount;
    return byteCounts[index] - byteCount;
  }

  synchronized void addRows(int index, long rowCount) {
    rowCounts[index] += rowCount;
  }

  /** Writes {@code bytes[start..end)} to reserved space of the run {@code index}. */
  void writeBytes(int index, long position, byte[] bytes, int start, int end) {
    Path path = files[index].getPath();
    try (FileChannel channel =
        LocalDisk.openFile(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      for (int offset = start; offset < end; ) {
        ByteBuffer piece = ByteBuffer.wrap(bytes, offset, Math.min(end - offset, MAX_WRITE_BYTES));
        offset += channel.write(piece, position + offset - start);
      }
    } catch (IOException e) {
      throw LocalDisk.createFailure("write", path, e);
    }
  }

  /** Appends the runs {@code [start, end)} to {@code target}. All writes must have ended. */
  synchronized void appendRuns(int start, int end, SliceData target) {
    for (int index = start; index < end; index++) {
      target.addChunk(new Chunk.InFile(files[index], 0, byteCounts[index]));
      target.addRows(rowCounts[index]);
    }
  }

  /** Adds a reference, unless the last one has been released. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void releaseRuns() {
    if (referenceCount.decrementAndGet() == 0) {
      deletionExecutor.execute(
          () -> heldRuns.stream().forEach(index -> files[index].releaseFile()));
    }
  }
}
