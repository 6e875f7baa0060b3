package dev.keelson.execution.migration;

import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.spi.function.Release;
import java.util.ServiceLoader;

/**
 * Checks a stream job that a leader of the previous release has deployed. The implementation is a
 * service of the planner, which has the changes of meaning and is no dependency of a worker.
 */
public interface DeploymentCheck {
  /**
   * An entry of {@code JobSettings.jar_uris} that this release skips, and at which every task on a
   * worker of e39a200f fails. Unlike a table option, it is no part of the identity of any state.
   */
  String UPGRADE_MARKER_URI = "requires-workers-later-than-e39a200f";

  /** Throws {@code UNACCEPTED_CHANGE} if this release could give the job other results. */
  void checkChanges(StreamDeployment deployment);

  /** Runs the check, unless the leader has done so. */
  static void verifyDeployment(StreamDeployment deployment) {
    if (deployment.getSettings().getReleaseNumber() < Release.CURRENT.getNumber()) {
      ServiceLoader.load(DeploymentCheck.class, DeploymentCheck.class.getClassLoader())
          .forEach(check -> check.checkChanges(deployment));
    }
  }
}
