package dev.keelson.worker.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.Assignment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the pool on simulated time with tasks that never finish, unless a test ends them. */
class SlotPoolTest {
  private static final int SLOT_COUNT = 2;
  private static final long TICK_NANOS = SlotPool.TIME_SLICE.toNanos() / 2;

  private static final class FakeRun implements RunHandle {
    boolean isSuspended;
    int tickCount;

    @Override
    public void cancelRun() {
      throw new AssertionError("The pool cancelled a task");
    }

    @Override
    public void setSuspended(boolean shouldSuspend) {
      isSuspended = shouldSuspend;
    }
  }

  private final List<Attempt> queue = new ArrayList<>();
  private final Map<Attempt, FakeRun> runs = new HashMap<>();
  private final SlotPool pool = new SlotPool(SLOT_COUNT, this::startRun);
  private long nowNanos;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10})
  void sharesTimeInProportionToWeight(int weight) {
    List<Attempt> firstJob = addTasks("first", 1, 4);
    advanceTicks(1_000);
    List<Attempt> secondJob = addTasks("second", weight, 4);
    runs.values().forEach(run -> run.tickCount = 0);
    advanceTicks(2_000);

    assertThat((double) countTicks(secondJob) / countTicks(firstJob))
        .isBetween(0.95 * weight, 1.05 * weight);
    assertThat(countTicks(queue)).isEqualTo(2_000 * SLOT_COUNT);
    assertThat(runs).hasSizeLessThanOrEqualTo(2 * SLOT_COUNT);
  }

  @Test
  void givesAJobOfShortTasksItsShareBesideLongTasks() {
    List<Attempt> longTasks = addTasks("long", 1, 2);
    advanceTicks(10);
    List<Attempt> shortTasks = addTasks("short", 1, 500);
    for (int tick = 0; tick < 400; tick++) {
      advanceTicks(1);
      shortTasks.stream().filter(task -> task.run != null).forEach(this::finishTask);
    }

    assertThat(countTicks(shortTasks)).isBetween(380, 420);
    assertThat(countTicks(longTasks)).isBetween(400, 440);
  }

  @Test
  void runsEveryStartedTaskOfALightJobAndOfMoreJobsThanSlots() {
    List<Attempt> lightJob = addTasks("light", 1, 2);
    advanceTicks(10);
    for (int index = 0; index < 5; index++) {
      addTasks("heavy" + index, 1_000, 1);
    }
    advanceTicks(100);
    runs.values().forEach(run -> run.tickCount = 0);
    advanceTicks(120);

    assertThat(queue).allMatch(task -> runs.get(task).tickCount > 0);
    assertThat(countTicks(lightJob)).isLessThan(10);
  }

  @ParameterizedTest
  @CsvSource({"'', 1000, 0.85, 0.99", "night, 1, 0.45, 0.55"})
  void givesAJobOfShortTasksItsShareWhileManyOtherJobsComeAndGo(
      String groupName, int weight, double minShare, double maxShare) {
    List<Attempt> otherTasks = new ArrayList<>();
    for (int index = 0; index < 150; index++) {
      otherTasks.addAll(addTasks("other" + index, 1, 1));
    }
    advanceTicks(100);
    Assignment.Builder assignment =
        Assignment.newBuilder().setJobWeight(weight).setGroupName(groupName);
    List<Attempt> tasks = new ArrayList<>();
    runs.values().forEach(run -> run.tickCount = 0);

    for (int tick = 0; tick < 1_000; tick++) {
      while (queue.size() - 150 < 2 * SLOT_COUNT) {
        tasks.add(addTask(assignment));
      }
      advanceTicks(1);
      for (Attempt task : List.copyOf(queue)) {
        if (task.run instanceof FakeRun run
            && run.tickCount >= (otherTasks.contains(task) ? 10 : 3)) {
          finishTask(task);
          if (otherTasks.contains(task)) {
            otherTasks.addAll(addTasks("other" + otherTasks.size(), 1, 1));
          }
        }
      }
      assertThat(pool.getSuspendedTaskCount()).isLessThanOrEqualTo(2 * SLOT_COUNT + 16);
    }

    assertThat((double) countTicks(tasks) / (1_000 * SLOT_COUNT)).isBetween(minShare, maxShare);
    assertThat(countTicks(tasks) + countTicks(otherTasks)).isEqualTo(1_000 * SLOT_COUNT);
    assertThat(pool.getMemoryWeights()).containsEntry("", 1.0).containsEntry("other149", 0.25);
  }

  @Test
  void suspendsNothingForTheQueueOfASingleJob() {
    addTasks("job", 1, 4);
    advanceTicks(100);

    assertThat(runs.keySet()).containsExactlyInAnyOrderElementsOf(queue.subList(0, SLOT_COUNT));
    assertThat(pool.isContended()).isFalse();
  }

  @Test
  void startsAnIsolatedTaskOnlyAfterTheSuspendedTasksHaveFinished() {
    addTasks("first", 1, 2);
    advanceTicks(10);
    addTasks("second", 1, 1);
    advanceTicks(10);
    Attempt isolatedTask = addTask(Assignment.newBuilder().setIsIsolated(true));
    for (int count = 0; count < 3; count++) {
      advanceTicks(10);
      assertThat(isolatedTask.run).isNull();
      finishTask(queue.getFirst());
    }
    advanceTicks(1);

    assertThat(isolatedTask.run).isNotNull();
  }

  @Test
  void givesTheSlotsOfABoundedNumberOfUploadingTasksToTheNextTasks() {
    addTasks("job", 1, 20);
    for (int round = 0; round < 10; round++) {
      advanceTicks(1);
      runs.keySet().forEach(task -> task.awaitsStorage = true);
    }
    assertThat(runs).hasSize(4 * SLOT_COUNT);

    finishTask(queue.getFirst());
    advanceTicks(1);

    assertThat(runs).hasSize(4 * SLOT_COUNT + 1);
    assertThat(pool.getRunningTaskCount()).isEqualTo(SLOT_COUNT);
  }

  @Test
  void startsNoTaskBesideAnUploadingIsolatedTask() {
    Attempt isolatedTask = addTask(Assignment.newBuilder().setIsIsolated(true));
    addTasks("job", 1, 2);
    advanceTicks(1);
    isolatedTask.awaitsStorage = true;
    advanceTicks(10);

    assertThat(runs.keySet()).containsExactly(isolatedTask);
  }

  @Test
  void startsTheNextScanOfEachSlotWithoutRunningIt() {
    addTasks("job", 1, 6).forEach(task -> task.benefitsFromReadAhead = true);
    List<Attempt> nextTasks = List.copyOf(queue.subList(SLOT_COUNT, 2 * SLOT_COUNT));
    advanceTicks(200);
    assertThat(runs).hasSize(2 * SLOT_COUNT);
    assertThat(countTicks(nextTasks)).isZero();
    assertThat(pool.getSuspendedTaskCount()).isZero();

    finishTask(queue.getFirst());
    advanceTicks(1);

    assertThat(runs).hasSize(2 * SLOT_COUNT + 1);
    assertThat(countTicks(nextTasks.subList(0, 1))).isOne();
    assertThat(pool.getRunningTaskCount()).isEqualTo(SLOT_COUNT);
  }

  /** The running tasks may wait for a join table that such a scan has claimed. */
  @Test
  void runsAScanThatStartedAheadIfNoTaskEnds() {
    addTasks("job", 1, 3).forEach(task -> task.benefitsFromReadAhead = true);
    advanceTicks(500);

    assertThat(countTicks(queue.subList(2, 3))).isPositive();
  }

  @Test
  void startsAnIsolatedTaskOnlyAfterTheScansThatStartedAhead() {
    addTasks("job", 1, 3).forEach(task -> task.benefitsFromReadAhead = true);
    advanceTicks(1);
    Assignment.Builder assignment = queue.getFirst().assignment.toBuilder();
    Attempt isolatedTask = addTask(assignment.setIsIsolated(true));
    addTasks("job", 1, 1).forEach(task -> task.benefitsFromReadAhead = true);
    for (int count = 0; count < 3; count++) {
      advanceTicks(1);
      assertThat(isolatedTask.run).isNull();
      finishTask(queue.getFirst());
    }
    advanceTicks(2);

    assertThat(queue).filteredOn(task -> task.run != null).containsExactly(isolatedTask);
  }

  private RunHandle startRun(Attempt attempt) {
    assertThat(runs.put(attempt, new FakeRun())).as("previous run").isNull();
    return runs.get(attempt);
  }

  private List<Attempt> addTasks(String jobId, int weight, int taskCount) {
    Assignment.Builder assignment = Assignment.newBuilder().setJobWeight(weight);
    assignment.getAttemptBuilder().getStageBuilder().setJobId(jobId);
    return Stream.generate(() -> addTask(assignment)).limit(taskCount).toList();
  }

  private Attempt addTask(Assignment.Builder assignment) {
    Attempt attempt = new Attempt(assignment.build(), null);
    attempt.hasOpenedInputs = true;
    queue.add(attempt);
    return attempt;
  }

  private void finishTask(Attempt task) {
    pool.releaseSlot(task, nowNanos);
    queue.remove(task);
  }

  private void advanceTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      pool.assignSlots(queue, nowNanos);
      nowNanos += TICK_NANOS;
      for (Attempt task : queue) {
        if (task.run instanceof FakeRun run && !run.isSuspended) {
          run.tickCount++;
        }
      }
    }
  }

  private int countTicks(List<Attempt> tasks) {
    return tasks.stream()
        .filter(runs::containsKey)
        .mapToInt(task -> runs.get(task).tickCount)
        .sum();
  }
}
