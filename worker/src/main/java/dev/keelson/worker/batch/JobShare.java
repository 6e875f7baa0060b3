package dev.keelson.worker.batch;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.protocol.control.Assignment;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.function.ObjDoubleConsumer;

/** One job's tasks on this worker, and its claim to the time of the slots. */
final class JobShare {
  /** The eligible jobs by their virtual deadlines, and then the others by their debts. */
  static final Comparator<JobShare> CLAIM_ORDER =
      Comparator.comparing((JobShare job) -> !job.isEligible())
          .thenComparingDouble(
              job -> job.isEligible() ? job.getVirtualDeadline() : job.getRelativeDebt())
          .thenComparingDouble(job -> job.startedTaskCount / job.share);

  // A job cannot save up a claim for long, and hardly at all while it has no waiting task.
  private static final double MAX_CREDIT_NANOS = 2.0 * SlotPool.TIME_SLICE.toNanos();
  private static final double MAX_UNUSED_CREDIT_NANOS = MAX_CREDIT_NANOS / 20;

  // The suspended tasks, and then the ready ones in the order of their priority.
  final Deque<Attempt> waitingTasks = new ArrayDeque<>();
  int startedTaskCount;
  // The job's fraction of the slots among all jobs, and among those that can run at present.
  double nominalShare = 1;
  double share = 1;

  private final int weight;
  private final String groupName;
  private final int groupPercent;
  // The slot time that the job was due, minus the time that it has used.
  private double creditNanos;

  JobShare(Assignment assignment) {
    weight = Math.max(1, assignment.getJobWeight());
    groupName = assignment.getGroupName();
    groupPercent = Math.max(1, assignment.getGroupPercent());
  }

  /** Divides 1 among the groups of {@code jobs} by percentage, and within a group by weight. */
  static void divideShares(Collection<JobShare> jobs, ObjDoubleConsumer<JobShare> consumer) {
    Multiset<String> groupWeights = HashMultiset.create();
    int totalPercent = 0;
    for (JobShare job : jobs) {
      totalPercent += groupWeights.add(job.groupName, job.weight) == 0 ? job.groupPercent : 0;
    }
    for (JobShare job : jobs) {
      consumer.accept(
          job,
          (double) job.groupPercent
              / totalPercent
              * job.weight
              / groupWeights.count(job.groupName));
    }
  }

  void addCredit(double nanos) {
    creditNanos =
        Math.min(
            creditNanos + nanos,
            waitingTasks.isEmpty() ? MAX_UNUSED_CREDIT_NANOS : MAX_CREDIT_NANOS);
  }

  /** Reduces {@link #getRelativeDebt} by {@code relativeNanos}, but not below 0. */
  void forgiveDebt(double relativeNanos) {
    if (creditNanos < 0) {
      creditNanos = getRelativeDebt() <= relativeNanos ? 0 : creditNanos + relativeNanos * share;
    }
  }

  /** Returns whether the job has used no more than its share. */
  boolean isEligible() {
    return creditNanos >= 0;
  }

  /**
   * Returns the slot time that must pass until the job is eligible. It is negative for a credit.
   */
  double getRelativeDebt() {
    return -creditNanos / share;
  }

  private double getVirtualDeadline() {
    return (2 * MAX_CREDIT_NANOS - creditNanos) / share;
  }
}
