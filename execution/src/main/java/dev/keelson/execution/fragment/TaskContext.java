package dev.keelson.execution.fragment;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.memory.LocalSpillFile;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.execution.memory.MemoryManager.TaskKind;
import dev.keelson.execution.memory.TaskMemory;
import dev.keelson.protocol.plan.JobSettings;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OperatorContext} of one task attempt. Only the task's thread calls it, except for
 * {@link #cancel} and {@link #setSuspended}. Closing it releases the task's memory and deletes its
 * spill files.
 */
public final class TaskContext implements OperatorContext, AutoCloseable {
  /** How often a suspended task looks for a cancellation or a revocation. */
  private static final long SUSPENSION_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final JobSettings jobSettings;
  private final ClassLoader userClassLoader;
  private final TaskMemory memory;
  private final Path spillDirectory;
  private final Set<LocalSpillFile> openSpillFiles = new HashSet<>();
  private long deletedSpillBytes;
  private final AtomicLong progressCount = new AtomicLong();
  private volatile boolean isCancelled;
  private volatile boolean isSuspended;
  private volatile @Nullable Thread suspendedThread;

  /**
   * Takes ownership of {@code memory}.
   *
   * @param spillDirectory is created at the first spill, and may be shared with other tasks
   */
  public TaskContext(
      JobSettings jobSettings,
      ClassLoader userClassLoader,
      TaskMemory memory,
      Path spillDirectory) {
    this.jobSettings = jobSettings;
    this.userClassLoader = userClassLoader;
    this.memory = memory;
    this.spillDirectory = spillDirectory;
    memory.setWaitAction(this::checkCancellation);
  }

  /**
   * Creates a context outside a worker, with default settings. Its operators spill beyond {@code
   * spillLimitBytes} and never run out of memory.
   */
  public static TaskContext createStandalone(long spillLimitBytes, Path spillDirectory) {
    return new TaskContext(
        JobSettings.getDefaultInstance(),
        TaskContext.class.getClassLoader(),
        new MemoryManager(Long.MAX_VALUE, spillLimitBytes, 1).createTaskMemory(TaskKind.BATCH),
        spillDirectory);
  }

  @Override
  public JobSettings getJobSettings() {
    return jobSettings;
  }

  @Override
  public ClassLoader getUserClassLoader() {
    return userClassLoader;
  }

  @Override
  public MemoryReservation createReservation(String ownerName) {
    return memory.createReservation(ownerName);
  }

  @Override
  public long getMemoryShareBytes() {
    return memory.getShareBytes();
  }

  @Override
  public long getUnreservedLimitBytes() {
    return memory.getUnreservedLimitBytes();
  }

  @Override
  public void revokeIdleMemory(long maxBytes) {
    memory.requestRevocation(maxBytes);
    memory.revokeRequestedMemory();
  }

  @Override
  public OperatorContext createOperatorContext(BooleanSupplier isIdle) {
    return new NodeContext(isIdle);
  }

  @Override
  public SpillFile createSpillFile(List<DataType> types) {
    LocalSpillFile file = new LocalSpillFile(spillDirectory, this::recordDeletion);
    openSpillFiles.add(file);
    return file;
  }

  private void recordDeletion(LocalSpillFile file) {
    if (openSpillFiles.remove(file)) {
      deletedSpillBytes += file.getByteCount();
    }
  }

  @Override
  public void checkCancellation() {
    handleRequests();
    while (isSuspended) {
      suspendedThread = Thread.currentThread();
      LockSupport.parkNanos(SUSPENSION_POLL_NANOS);
      handleRequests();
    }
  }

  private void handleRequests() {
    progressCount.setOpaque(progressCount.getPlain() + 1);
    if (isCancelled) {
      throw new KeelsonException(ErrorCode.CANCELLED, "The task was cancelled");
    }
    memory.revokeRequestedMemory();
  }

  /**
   * Makes the task wait in its next {@link #checkCancellation}, or continue. Any thread may call
   * it.
   */
  public void setSuspended(boolean shouldSuspend) {
    isSuspended = shouldSuspend;
    LockSupport.unpark(suspendedThread);
  }

  /** Lets other tasks have the share of memory that this one has not reserved yet. */
  public void yieldMemoryShare() {
    memory.yieldShare();
  }

  /** Makes the task's next {@link #checkCancellation} throw. Any thread may call it. */
  public void cancel() {
    isCancelled = true;
  }

  /** Returns the number of {@link #checkCancellation} calls. Any thread may call it. */
  public long getProgressCount() {
    return progressCount.getOpaque();
  }

  public long getSpilledBytes() {
    long byteCount = deletedSpillBytes;
    for (LocalSpillFile file : openSpillFiles) {
      byteCount += file.getByteCount();
    }
    return byteCount;
  }

  public long getPeakMemoryBytes() {
    return memory.getPeakBytes();
  }

  @Override
  public void close() {
    try (memory) {
      List.copyOf(openSpillFiles).forEach(LocalSpillFile::close);
    }
  }

  /** The context of one operator, whose reservations are revocable. */
  private final class NodeContext implements OperatorContext {
    private final BooleanSupplier isIdle;

    NodeContext(BooleanSupplier isIdle) {
      this.isIdle = isIdle;
    }

    @Override
    public MemoryReservation createReservation(String ownerName) {
      return memory.createReservation(ownerName, isIdle);
    }

    @Override
    public long getMemoryShareBytes() {
      return memory.getShareBytes();
    }

    @Override
    public long getUnreservedLimitBytes() {
      return memory.getUnreservedLimitBytes();
    }

    @Override
    public JobSettings getJobSettings() {
      return jobSettings;
    }

    @Override
    public ClassLoader getUserClassLoader() {
      return userClassLoader;
    }

    @Override
    public SpillFile createSpillFile(List<DataType> types) {
      return TaskContext.this.createSpillFile(types);
    }

    @Override
    public void checkCancellation() {
      TaskContext.this.checkCancellation();
    }
  }
}
