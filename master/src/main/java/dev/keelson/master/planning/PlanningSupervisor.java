package dev.keelson.master.planning;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.stage.StagePlanner;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.PlanStep;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs planners within a time and memory budget. The calling thread samples its planner's counters
 * and interrupts it at a limit; planners poll the interrupt. See journal/planning-budget.md.
 *
 * <p>Every planner starts with a start permit, which it holds only briefly, so a small script never
 * waits for a slow one to end. A planner that proves expensive needs one of a few further permits.
 * If none is free, it is stopped, which frees its memory, and runs again when it has one. A planner
 * that exceeds the memory limit beside others runs again with all of these permits. Thread-safe.
 *
 * <p>The planners without a further permit share an allowance of allocated bytes. Beyond it, the
 * larger ones need an allocation permit in the same way, so their sum is bounded too.
 */
public final class PlanningSupervisor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration MAX_START_PERMIT_TIME = Duration.ofMillis(100);
  private static final Duration MIN_EXPENSIVE_CPU_TIME = Duration.ofSeconds(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);
  private static final int START_PERMIT_COUNT = 4;
  private static final int EXPENSIVE_PERMIT_COUNT = 2;
  private static final int ALLOCATION_PERMIT_COUNT = 4;
  private static final int HEAP_BYTES_PER_SHARED_BYTE = 4;
  private static final long MIN_PLANNING_MILLIS = 1;
  private static final long MAX_BATCHING_DELAY_MILLIS = 25;

  /** The client on whose behalf a planner runs. One thread at a time calls each method. */
  public interface Requester {
    /** The leader itself. */
    Requester LEADER = new Requester() {};

    /**
     * Returns the queue for start permits. Each resource group has one, and so do the running jobs.
     */
    default String getQueueName() {
      return "";
    }

    /** Returns whether nobody waits for the result any more. It is polled frequently. */
    default boolean isDisconnected() {
      return false;
    }

    /** Called when the planner first appears to hold a quarter of the heap. It must not block. */
    default void handleLargeHeapUse() {}
  }

  /** The successive attempts of a planner, by the permits with which they start. */
  private enum Tier {
    FIRST,
    ALLOCATING,
    EXPENSIVE,
    EXCLUSIVE
  }

  private final PlanningLimits limits;
  private final HeapGauge heap;
  private final Monitor monitor;
  private final Map<String, Semaphore> startPermitsByQueue = new ConcurrentHashMap<>();
  private final Semaphore expensivePermits = new Semaphore(EXPENSIVE_PERMIT_COUNT, true);
  private final Semaphore allocationPermits = new Semaphore(ALLOCATION_PERMIT_COUNT, true);
  // Of the attempts that have neither an allocation permit nor an expensive one.
  private final AtomicLong sharedAllocationBytes = new AtomicLong();
  private final Set<PlanningAttempt<?>> attempts = ConcurrentHashMap.newKeySet();
  private final AtomicInteger queuedPlannerCount = new AtomicInteger();

  /** Detects that a planner hangs. */
  public interface Monitor {
    /** Returns the task to run. {@code abandonment} ends the wait for it with an error. */
    Runnable prepareTask(Runnable planner, Consumer<RuntimeException> abandonment);
  }

  public PlanningSupervisor(PlanningLimits limits, Monitor monitor) {
    this(limits, HeapGauge.createForProcess(), monitor);
  }

  PlanningSupervisor(PlanningLimits limits, HeapGauge heap) {
    this(limits, heap, (planner, _) -> planner);
  }

  private PlanningSupervisor(PlanningLimits limits, HeapGauge heap, Monitor monitor) {
    this.monitor = monitor;
    this.limits = limits;
    this.heap = heap;
  }

  /**
   * Returns the result of {@code planner}, which may be called up to four times. Blocks.
   *
   * @throws KeelsonException if the planner exceeds a limit or the requester disconnects
   */
  public <T> T runPlanner(Supplier<T> planner, Requester requester) throws InterruptedException {
    Tier tier = Tier.FIRST;
    while (true) {
      Supervision<T> supervision = new Supervision<>(planner, requester, tier);
      Optional<T> result = supervision.runAttempt();
      if (result.isPresent()) {
        return result.get();
      }
      tier = supervision.getNextTier();
    }
  }

  /** Runs {@link StagePlanner#planNextStep}, and refuses a step that is too large to send. */
  public Optional<PlanStep> planNextStep(
      ByteString plannerState,
      Collection<ExchangeStatistics> statistics,
      ClusterShape cluster,
      Requester requester)
      throws InterruptedException {
    return runPlanner(() -> planCheckedStep(plannerState, statistics, cluster), requester);
  }

  /** Like {@link #planNextStep}, for a planner that is already supervised. */
  static Optional<PlanStep> planCheckedStep(
      ByteString plannerState, Collection<ExchangeStatistics> statistics, ClusterShape cluster) {
    Optional<PlanStep> step = StagePlanner.planNextStep(plannerState, statistics, cluster);
    step.ifPresent(planned -> PlanSizes.checkStep(planned, cluster.workerCount()));
    return step;
  }

  /**
   * Returns how long a client's request may wait to share a log batch with others. It is zero
   * unless planners wait for start permits, and ends about when the last of them starts, so the
   * leader does not become idle. See journal/query-batching.md.
   */
  public Duration getBatchingDelay() {
    return Duration.ofMillis(
        Math.min(MAX_BATCHING_DELAY_MILLIS, queuedPlannerCount.get() * MIN_PLANNING_MILLIS));
  }

  private long getMaxSharedBytes() {
    return heap.maxBytes() / HEAP_BYTES_PER_SHARED_BYTE;
  }

  /** Watches one attempt, and owns the permits that it holds. */
  private final class Supervision<T> {
    private final Requester requester;
    private final PlanningAttempt<T> attempt;
    private final Semaphore startPermits;
    private final Set<Semaphore> heldPermits = new HashSet<>();
    private final Tier tier;
    private boolean hasSharedHeap;
    private boolean hasReportedHeapUse;
    private boolean hasExceededHeapLimit;
    private boolean lacksAllocationPermit;
    private long sharedBytes;

    /** Blocks until it has the permits of {@code tier}. */
    Supervision(Supplier<T> planner, Requester requester, Tier tier) throws InterruptedException {
      this.requester = requester;
      this.tier = tier;
      startPermits =
          startPermitsByQueue.computeIfAbsent(
              requester.getQueueName(), _ -> new Semaphore(START_PERMIT_COUNT, true));
      Semaphore permits =
          switch (tier) {
            case FIRST -> startPermits;
            case ALLOCATING -> allocationPermits;
            case EXPENSIVE, EXCLUSIVE -> expensivePermits;
          };
      int queuedCount = tier == Tier.FIRST ? 1 : 0;
      queuedPlannerCount.addAndGet(queuedCount);
      try {
        while (!permits.tryAcquire(getPermitCount(), 1, TimeUnit.SECONDS)) {
          checkConnection();
        }
      } finally {
        queuedPlannerCount.addAndGet(-queuedCount);
      }
      heldPermits.add(permits);
      attempt = new PlanningAttempt<>(planner, heap.usedBytes().getAsLong(), heap.maxBytes() / 32);
    }

    private int getPermitCount() {
      return tier == Tier.EXCLUSIVE ? EXPENSIVE_PERMIT_COUNT : 1;
    }

    Tier getNextTier() {
      return switch (tier) {
        case FIRST, ALLOCATING -> lacksAllocationPermit ? Tier.ALLOCATING : Tier.EXPENSIVE;
        case EXPENSIVE -> Tier.EXCLUSIVE;
        case EXCLUSIVE ->
            throw new IllegalStateException("An exclusive planner was stopped without an error");
      };
    }

    /** Returns nothing if the planner must run again in the next tier. */
    Optional<T> runAttempt() throws InterruptedException {
      attempts.add(attempt);
      boolean hasEnded = false;
      try {
        attempt.startThread(monitor);
        while (!attempt.waitForEnd(POLL_INTERVAL)) {
          attempt.checkAbandonment();
          checkConnection();
          checkTime(
              "CPU time", attempt.getCpuTime(), limits.maxCpuTime(), "planning.max-cpu-millis");
          checkTime("time", attempt.getElapsedTime(), limits.timeout(), "planning.timeout-millis");
          long allocatedBytes = attempt.getAllocatedBytes();
          checkHeap();
          if (hasExceededHeapLimit) {
            return Optional.empty();
          }
          attempt.recordHeapCheck(allocatedBytes);
          if (!updatePermits() || !updateAllocationPermit(allocatedBytes)) {
            return Optional.empty();
          }
        }
        hasEnded = true;
        return Optional.of(attempt.getResult());
      } finally {
        if (hasEnded) {
          endAttempt();
        } else {
          // A planner in an uninterruptible call must not delay the response.
          var _ =
              Thread.ofPlatform()
                  .name("planner-stop")
                  .daemon()
                  .start(this::endAttempt)
                  .join(STOP_TIMEOUT);
        }
      }
    }

    private void endAttempt() {
      // No further planner replaces one that is stopped for its memory, until that is free.
      if (!lacksAllocationPermit) {
        releasePermit(startPermits);
      }
      attempt.stopThread();
      attempts.remove(attempt);
      setSharedBytes(0);
      releasePermit(startPermits);
      releasePermit(allocationPermits);
      releasePermit(expensivePermits);
      if (hasExceededHeapLimit) {
        // The planner's garbage would count against the next one. Masters collect concurrently.
        System.gc();
      }
    }

    private void releasePermit(Semaphore permits) {
      if (heldPermits.remove(permits)) {
        permits.release(getPermitCount());
      }
    }

    /** Returns whether the attempt may continue. */
    private boolean updatePermits() throws InterruptedException {
      if (attempt.getElapsedTime().compareTo(MAX_START_PERMIT_TIME) > 0
          && sharedAllocationBytes.get() <= getMaxSharedBytes()) {
        releasePermit(startPermits);
      }
      if (heldPermits.contains(expensivePermits)
          || attempt.getCpuTime().compareTo(MIN_EXPENSIVE_CPU_TIME) < 0) {
        return true;
      }
      // Unlike the method without a timeout, this one does not overtake waiting planners.
      return expensivePermits.tryAcquire(0, TimeUnit.SECONDS) && heldPermits.add(expensivePermits);
    }

    /** Returns whether the attempt may continue. */
    private boolean updateAllocationPermit(long allocatedBytes) throws InterruptedException {
      if (heldPermits.contains(expensivePermits)) {
        releasePermit(allocationPermits);
      } else if (!heldPermits.contains(allocationPermits)) {
        long totalBytes = setSharedBytes(allocatedBytes);
        if (totalBytes <= getMaxSharedBytes() || allocatedBytes < totalBytes / attempts.size()) {
          return true;
        }
        lacksAllocationPermit =
            !(allocationPermits.tryAcquire(0, TimeUnit.SECONDS)
                && heldPermits.add(allocationPermits));
      }
      if (lacksAllocationPermit) {
        attempt.interruptThread();
        return false;
      }
      setSharedBytes(0);
      return true;
    }

    /** Returns the total of all attempts. */
    private long setSharedBytes(long byteCount) {
      long addedBytes = byteCount - sharedBytes;
      sharedBytes = byteCount;
      return sharedAllocationBytes.addAndGet(addedBytes);
    }

    private void checkConnection() {
      if (requester.isDisconnected()) {
        throw new KeelsonException(
            ErrorCode.CANCELLED, "Planning was cancelled because the client disconnected");
      }
    }

    /** When the heap is nearly full, the planners that have allocated most are stopped. */
    private void checkHeap() {
      hasSharedHeap |=
          attempts.stream()
              .anyMatch(
                  other ->
                      !other.equals(attempt) && other.getAllocatedBytes() > heap.maxBytes() / 32);
      long usedBytes = heap.usedBytes().getAsLong();
      // A planner that started beside garbage can replace it without making the heap grow. Close to
      // exhaustion, all that it has allocated therefore counts.
      long retainedBytes =
          usedBytes > heap.maxBytes() / 8 * 7
              ? Math.min(attempt.getAllocatedBytes(), usedBytes)
              : attempt.estimateRetainedBytes(usedBytes);
      if (retainedBytes > heap.maxBytes() / 4) {
        reportHeapUse();
      }
      // The exclusive planner lets the others stop first.
      boolean awaitsOthers = tier == Tier.EXCLUSIVE && attempts.size() > 1;
      if (usedBytes > heap.maxBytes() / 8 * (awaitsOthers ? 7 : 6)
          && retainedBytes > heap.maxBytes() / 8
          && attempts.stream()
              .allMatch(
                  other ->
                      other.getAllocatedBytes() / 4 <= attempt.getAllocatedBytes()
                          || usedBytes > heap.maxBytes() / 8 * 7)) {
        // Creating the error takes long in a full heap, and the planner must not fill it meanwhile.
        attempt.interruptThread();
        hasExceededHeapLimit = true;
        if (hasSharedHeap && tier != Tier.EXCLUSIVE) {
          return;
        }
        // Beside garbage, a planner fills the heap before it holds a quarter of it.
        reportHeapUse();
        throw new KeelsonException(
            ErrorCode.LIMIT_EXCEEDED,
            "Planning exceeded its memory limit: it holds about %d MiB of the leader's heap of %d MiB. Simplify the script, read fewer files, or give the masters more --memory"
                .formatted(retainedBytes >> 20, heap.maxBytes() >> 20));
      }
    }

    private void reportHeapUse() {
      if (!hasReportedHeapUse) {
        hasReportedHeapUse = true;
        requester.handleLargeHeapUse();
      }
    }
  }

  private static void checkTime(String resource, Duration used, Duration limit, String optionName) {
    if (used.compareTo(limit) > 0) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "Planning exceeded its %s limit of %d ms (master option %s)"
              .formatted(resource, limit.toMillis(), optionName));
    }
  }
}
