package dev.keelson.protocol;

import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.control.StreamTaskId;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.ArrayList;
import java.util.List;

/** The tasks of a stream execution and their workers, which leader and workers derive alike. */
public record StreamTopology(StreamPlan plan, StreamPlacement placement) {
  public static StreamTaskId createTaskId(int stageId, int taskIndex) {
    return StreamTaskId.newBuilder().setStageId(stageId).setTaskIndex(taskIndex).build();
  }

  public int getTaskCount(int stageId) {
    return Math.min(placement.getSlotsCount(), plan.getSettings().getMaxStageParallelisms(stageId));
  }

  /** Returns all tasks, producers before their consumers. */
  public List<StreamTaskId> listTasks() {
    List<StreamTaskId> tasks = new ArrayList<>();
    for (int stageId = 0; stageId < plan.getStagesCount(); stageId++) {
      for (int taskIndex = 0; taskIndex < getTaskCount(stageId); taskIndex++) {
        tasks.add(createTaskId(stageId, taskIndex));
      }
    }
    return tasks;
  }

  public StreamPlacement.Slot getSlot(StreamTaskId task) {
    return placement.getSlots(task.getTaskIndex());
  }

  public String describeTask(StreamTaskId task) {
    return "task %d of stage %d on worker %s"
        .formatted(task.getTaskIndex(), task.getStageId(), getSlot(task).getWorkerId());
  }
}
