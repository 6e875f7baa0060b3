package dev.keelson.protocol;

import dev.keelson.protocol.control.StageKey;

/** Names the objects of lineage checkpoints, which workers write and the leader deletes. */
public final class LineageCheckpointUris {
  private LineageCheckpointUris() {}

  public static String getDirectory(String jobDirectory, StageKey stage) {
    return "%s/stage-%d-%d"
        .formatted(
            getPlanDirectory(jobDirectory, stage.getPlanningEpoch()),
            stage.getStageId(),
            stage.getGeneration());
  }

  /**
   * Returns the directory for the stages with {@code planningEpoch}, such as those of one backfill.
   */
  public static String getPlanDirectory(String jobDirectory, long planningEpoch) {
    return jobDirectory + "/lineage" + (planningEpoch == 0 ? "" : "-" + planningEpoch);
  }

  /** Returns the object of the upload attempt with {@code epoch} and {@code sequenceNumber}. */
  public static String getObjectUri(
      String jobDirectory, StageKey stage, long epoch, long sequenceNumber) {
    return "%s/e%d-a%d.outputs".formatted(getDirectory(jobDirectory, stage), epoch, sequenceNumber);
  }
}
