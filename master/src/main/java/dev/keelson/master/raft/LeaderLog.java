package dev.keelson.master.raft;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.raft.RecordBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * The right to append during one epoch. Thread-safe.
 *
 * <p>Invariant: the applied records of an epoch are a prefix of its appends, in call order. One
 * batch is in flight at a time, and the first failure ends the epoch.
 */
public final class LeaderLog {
  /** The limit on one record. Larger items go to durable storage and are logged by reference. */
  public static final int MAX_RECORD_BYTES = 2 << 20;

  private record PendingRecord(ByteString content, CompletableFuture<Void> applied) {}

  private final long epoch;
  private final Function<RecordBatch, CompletableFuture<Boolean>> replicator;
  private final Queue<PendingRecord> queuedRecords = new ArrayDeque<>();
  private List<PendingRecord> recordsInFlight = List.of();
  private long batchStartNanos;

  /** The earliest deadline of the {@code queuedRecords}. */
  private long nextBatchNanos;

  private boolean closed;
  private volatile boolean hasOwnFault;

  /** {@code replicator} completes with whether the batch was committed and applied. */
  LeaderLog(long epoch, Function<RecordBatch, CompletableFuture<Boolean>> replicator) {
    this.epoch = epoch;
    this.replicator = replicator;
  }

  public long getEpoch() {
    return epoch;
  }

  /**
   * Appends {@code record}. The futures complete in call order, each once a quorum has its record
   * on disk and this member has applied it, or fail with {@link LeadershipLostException}.
   */
  public CompletableFuture<Void> append(ByteString record) {
    return append(record, Duration.ZERO);
  }

  /**
   * Like {@link #append(ByteString)}, but {@code record} starts no batch before {@code maxDelay}
   * has elapsed. It joins any earlier batch, so it never delays another record.
   */
  public CompletableFuture<Void> append(ByteString record, Duration maxDelay) {
    if (record.size() > MAX_RECORD_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "A record of the master log has %d bytes; expected at most %d"
              .formatted(record.size(), MAX_RECORD_BYTES));
    }
    PendingRecord pending = new PendingRecord(record, new CompletableFuture<>());
    long deadlineNanos = System.nanoTime() + maxDelay.toNanos();
    boolean hasEarliestDeadline;
    synchronized (this) {
      if (closed) {
        return CompletableFuture.failedFuture(new LeadershipLostException(epoch));
      }
      hasEarliestDeadline = queuedRecords.isEmpty() || deadlineNanos - nextBatchNanos < 0;
      if (hasEarliestDeadline) {
        nextBatchNanos = deadlineNanos;
      }
      queuedRecords.add(pending);
    }
    if (maxDelay.isZero()) {
      sendNextBatch();
    } else if (hasEarliestDeadline) {
      CompletableFuture.delayedExecutor(maxDelay.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
          .execute(this::sendNextBatch);
    }
    return pending.applied();
  }

  /** Completes once a quorum has confirmed that no later epoch began before this call. */
  public CompletableFuture<Void> confirmLeadership() {
    return append(ByteString.EMPTY);
  }

  private void sendNextBatch() {
    RecordBatch.Builder batch = RecordBatch.newBuilder().setEpoch(epoch);
    List<PendingRecord> records = new ArrayList<>();
    synchronized (this) {
      if (!recordsInFlight.isEmpty()
          || queuedRecords.isEmpty()
          || System.nanoTime() - nextBatchNanos < 0) {
        return;
      }
      for (int batchBytes = 0; batchBytes < MAX_RECORD_BYTES && !queuedRecords.isEmpty(); ) {
        PendingRecord record = queuedRecords.remove();
        records.add(record);
        batchBytes += record.content().size();
        if (!record.content().isEmpty()) {
          batch.addRecords(record.content());
        }
      }
      recordsInFlight = records;
      batchStartNanos = System.nanoTime();
    }
    var _ =
        replicator
            .apply(batch.build())
            .whenComplete((isApplied, error) -> finishBatch(records, error == null && isApplied));
  }

  private void finishBatch(List<PendingRecord> records, boolean isApplied) {
    if (!isApplied) {
      close();
      return;
    }
    records.forEach(record -> record.applied().complete(null));
    synchronized (this) {
      recordsInFlight = List.of();
    }
    sendNextBatch();
  }

  /** Returns for how long the current batch has been in flight, or 0. */
  synchronized long getBatchAgeMillis() {
    return recordsInFlight.isEmpty()
        ? 0
        : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - batchStartNanos);
  }

  synchronized boolean isClosed() {
    return closed;
  }

  /** Like {@link #close}, and lets another member win the next election. */
  public void handOverLeadership() {
    hasOwnFault = true;
    close();
  }

  boolean hasOwnFault() {
    return hasOwnFault;
  }

  /** Ends the epoch on this member and fails the unfinished appends. */
  public void close() {
    List<PendingRecord> unfinished;
    synchronized (this) {
      closed = true;
      unfinished = new ArrayList<>(recordsInFlight);
      unfinished.addAll(queuedRecords);
      queuedRecords.clear();
    }
    unfinished.forEach(
        record -> record.applied().completeExceptionally(new LeadershipLostException(epoch)));
  }
}
