package dev.keelson.master.planning;

import com.google.protobuf.MessageLite;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.transport.Transport;

/** Refuses a plan whose parts could not be sent to a worker. */
public final class PlanSizes {
  /** A command holds a stage, one of its tasks and what other jobs have queued for the worker. */
  public static final int MAX_PART_BYTES = Transport.MAX_FRAME_BYTES / 4;

  private PlanSizes() {}

  public static void checkPlan(JobPlan plan) {
    checkSize("the job's options", plan.getSettings());
    checkSize("the stream job", plan.getStream());
  }

  public static void checkStep(PlanStep step) {
    for (Stage stage : step.getStagesList()) {
      String description = "stage %d (%s)".formatted(stage.getStageId(), stage.getName());
      checkSize(description, stage.getFragment());
      stage.getTasksList().forEach(task -> checkSize(description, task));
    }
  }

  private static void checkSize(String description, MessageLite part) {
    if (part.getSerializedSize() > MAX_PART_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "The plan of %s has %d bytes; expected at most %d. Move large constants into a table, or read fewer files per task"
              .formatted(description, part.getSerializedSize(), MAX_PART_BYTES));
    }
  }
}
