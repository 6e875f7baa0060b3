package dev.keelson.storage.spool;

import dev.keelson.columnar.BackgroundThreads;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Buffers the files that a worker's tasks write to a remote store, and transfers them in the order
 * of their creation, so that a slow store delays no computation. Content is kept in memory, then on
 * the local disk; beyond both limits a writer waits for the store. See journal/early-uploads.md.
 * Thread-safe.
 */
public final class UploadSpool {
  /** Small enough that a block is never a humongous allocation in the G1 collector. */
  static final int BLOCK_BYTES = 128 * 1024;

  private static final long MAX_DISK_BYTES_PER_SLOT = 2L << 30;

  /** The task outputs need the rest of the free space. */
  private static final int FREE_SPACE_DIVISOR = 8;

  /** Each such file may keep a task's thread waiting, and a file descriptor open. */
  private static final int MAX_COMPLETED_FILES_PER_SLOT = 64;

  final Path directory;
  final Executor transfers;
  final Semaphore memoryBlocks;

  /** A permit for each file that is complete, but not yet durable. */
  final Semaphore completedFiles;

  final AtomicLong diskBytes = new AtomicLong();
  final AtomicLong transferredBlockCount = new AtomicLong();
  private final long maxDiskBytes;

  public UploadSpool(Path directory, int slotCount, long memoryBytes) {
    this(directory, slotCount, memoryBytes, slotCount * MAX_DISK_BYTES_PER_SLOT);
  }

  UploadSpool(Path directory, int slotCount, long memoryBytes, long maxDiskBytes) {
    this.directory = directory;
    this.maxDiskBytes = maxDiskBytes;
    // The open file of each running task occupies a transfer while it waits for content.
    transfers = BackgroundThreads.createExecutor("upload", 2 * slotCount + 2);
    memoryBlocks = new Semaphore(Math.toIntExact(memoryBytes / BLOCK_BYTES));
    completedFiles = new Semaphore(slotCount * MAX_COMPLETED_FILES_PER_SLOT);
  }

  /** Returns the uploads of one task. They use only memory unless {@code mayUseDisk}. */
  public DeferredUploads createUploads(boolean mayUseDisk) {
    return new DeferredUploads(this, mayUseDisk);
  }

  public long getDiskBytes() {
    return diskBytes.get();
  }

  /** Returns a count that increases while any transfer advances. */
  public long getProgressCount() {
    return transferredBlockCount.get();
  }

  long computeDiskLimit() {
    return Math.min(
        maxDiskBytes, (directory.toFile().getUsableSpace() + getDiskBytes()) / FREE_SPACE_DIVISOR);
  }
}
