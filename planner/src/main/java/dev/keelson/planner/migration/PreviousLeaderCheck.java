package dev.keelson.planner.migration;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.execution.migration.DeploymentCheck;
import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.option.ResumeOptions;
import java.util.List;
import java.util.stream.Collectors;

/** Stops a job on an upgraded worker before it writes, as the upgraded leader will later. */
public final class PreviousLeaderCheck implements DeploymentCheck {
  @Override
  public void checkChanges(StreamDeployment deployment) {
    // That leader has checked the changes of its own and earlier releases.
    List<MeaningChange> changes =
        MixedReleases.listChanges(
            ResumeMarker.removeMarker(
                JobPlan.newBuilder()
                    .setSettings(deployment.getSettings())
                    .setStream(deployment.getPlan())
                    .build()),
            deployment.getCheckpoint());
    if (!changes.isEmpty()) {
      throw new KeelsonException(
          ErrorCode.UNACCEPTED_CHANGE,
          """
          A worker has been upgraded from %s, which can change the results of this job:
          - %s
          Upgrade the masters. Then resume the job, or for a materialized view run REFRESH MATERIALIZED VIEW, with -D %s=%s. See docs/upgrading.md"""
              .formatted(
                  MixedReleases.PREVIOUS_RELEASE.getDisplayName(),
                  changes.stream()
                      .map(change -> change.id() + ": " + change.description())
                      .collect(Collectors.joining("\n- ")),
                  ResumeOptions.ACCEPT_CHANGES,
                  changes.stream().map(MeaningChange::id).collect(Collectors.joining(","))));
    }
  }
}
