package dev.keelson.storage.spool;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes an object's blocks from its writer to a transfer on another thread.
 *
 * <p>Invariant: the writer waits only for its own transfer, and starts that itself if it is still
 * queued. Otherwise a task's open files could occupy all transfers while it waits for one.
 */
final class SpooledUpload extends ObjectUpload {
  /** {@code permits} gets one back when the block has been read or discarded. */
  private record Block(Supplier<byte[]> content, int length, @Nullable Semaphore permits) {
    void releasePermit() {
      if (permits != null) {
        permits.release();
      }
    }
  }

  private static final byte[] NO_BYTES = {};

  private final UploadSpool spool;
  private final ObjectStore store;
  private final String uri;
  private final SpoolFile file;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private final AtomicBoolean hasTransferStarted = new AtomicBoolean();

  // Only the writer's thread accesses these.
  private byte[] buffer = NO_BYTES;
  private int bufferedByteCount;
  private long objectLength;
  private boolean isTransferQueued;

  // This object's monitor guards these.
  private final Deque<Block> blocks = new ArrayDeque<>();
  private boolean isComplete;
  private @Nullable Thread transferThread;

  SpooledUpload(UploadSpool spool, ObjectStore store, String uri, long diskLimitBytes) {
    this.spool = spool;
    this.store = store;
    this.uri = uri;
    file = new SpoolFile(spool, diskLimitBytes);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int copiedCount = 0; copiedCount < length; ) {
      if (buffer.length == 0) {
        buffer = new byte[UploadSpool.BLOCK_BYTES];
      }
      int count = Math.min(length - copiedCount, buffer.length - bufferedByteCount);
      System.arraycopy(bytes, offset + copiedCount, buffer, bufferedByteCount, count);
      copiedCount += count;
      bufferedByteCount += count;
      if (bufferedByteCount == buffer.length) {
        flushBuffer();
      }
    }
    objectLength += length;
  }

  private void flushBuffer() {
    byte[] content = buffer;
    int length = bufferedByteCount;
    bufferedByteCount = 0;
    if (!isTransferQueued) {
      isTransferQueued = true;
      spool.transfers.execute(this::runTransfer);
    }
    if (spool.memoryBlocks.tryAcquire()) {
      buffer = NO_BYTES;
      addBlock(new Block(() -> content, length, spool.memoryBlocks));
    } else if (file.tryAppendBlock(content, length).orElse(null)
        instanceof Supplier<byte[]> reader) {
      addBlock(new Block(reader, length, null));
    } else {
      buffer = NO_BYTES;
      addBlock(new Block(() -> content, length, null));
      startTransfer();
      awaitEmptyQueue();
    }
    var _ = isDurable();
  }

  private synchronized void addBlock(Block block) {
    if (result.isDone()) {
      block.releasePermit();
    } else {
      blocks.add(block);
      notifyAll();
    }
  }

  /** Returns when the transfer has taken the last block, which has no permit. */
  private synchronized void awaitEmptyQueue() {
    while (!blocks.isEmpty()) {
      awaitChange();
    }
  }

  /** The object is durable only after {@link #awaitTransfer}, and the result has no version. */
  @Override
  public ObjectMetadata complete() {
    flushBuffer();
    buffer = NO_BYTES;
    synchronized (this) {
      isComplete = true;
      notifyAll();
    }
    if (spool.completedFiles.tryAcquire()) {
      var _ = result.whenComplete((_, _) -> spool.completedFiles.release());
    } else {
      startTransfer();
      awaitTransfer();
    }
    return new ObjectMetadata(uri, objectLength, "");
  }

  @Override
  public boolean completeIfAbsent() {
    throw new UnsupportedOperationException("A deferred upload has no condition: " + uri);
  }

  /** Returns whether the transfer has succeeded, and throws its failure. */
  boolean isDurable() {
    if (!result.isDone()) {
      return false;
    }
    awaitTransfer();
    return true;
  }

  void awaitTransfer() {
    BackgroundThreads.getResult(result);
  }

  private void startTransfer() {
    if (!hasTransferStarted.get()) {
      BackgroundThreads.startTask("upload", this::runTransfer);
    }
  }

  private void runTransfer() {
    if (hasTransferStarted.getAndSet(true) || !tryRegisterThread()) {
      return;
    }
    Throwable failure = null;
    try (ObjectUpload upload = store.createUpload(uri)) {
      for (Block block; (block = takeBlock()) != null; ) {
        block.releasePermit();
        upload.write(block.content().get(), 0, block.length());
        spool.transferredBlockCount.incrementAndGet();
      }
      file.close();
      var _ = upload.completeUniqueName();
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    synchronized (this) {
      transferThread = null;
      // A cancellation must not interrupt the thread's next task.
      var _ = Thread.interrupted();
    }
    endTransfer(failure);
  }

  private synchronized boolean tryRegisterThread() {
    transferThread = result.isDone() ? null : Thread.currentThread();
    return transferThread != null;
  }

  /** Returns null after the last block of a complete object. */
  private synchronized @Nullable Block takeBlock() {
    while (blocks.isEmpty() && !isComplete && !result.isDone()) {
      awaitChange();
    }
    // A cancellation discards the blocks, so the object must then never be completed.
    var _ = isDurable();
    notifyAll();
    return blocks.poll();
  }

  private synchronized void awaitChange() {
    try {
      wait();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw createCancellation();
    }
  }

  void cancelTransfer() {
    endTransfer(createCancellation());
  }

  private void endTransfer(@Nullable Throwable failure) {
    synchronized (this) {
      var _ = failure == null ? result.complete(null) : result.completeExceptionally(failure);
      blocks.forEach(Block::releasePermit);
      blocks.clear();
      if (transferThread != null) {
        transferThread.interrupt();
      }
      notifyAll();
    }
    file.close();
  }

  private KeelsonException createCancellation() {
    return new KeelsonException(ErrorCode.CANCELLED, "The upload of " + uri + " was cancelled");
  }

  @Override
  public void close() {
    synchronized (this) {
      if (isComplete) {
        return;
      }
    }
    cancelTransfer();
  }
}
