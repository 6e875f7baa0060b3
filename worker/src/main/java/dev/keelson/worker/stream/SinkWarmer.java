package dev.keelson.worker.stream;

import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.plan.PlanNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects to a job's sinks on the worker that gets the next publisher, so that it has loaded their
 * drivers when the current one is lost.
 */
final class SinkWarmer {
  private static final Logger logger = LoggerFactory.getLogger(SinkWarmer.class);

  /**
   * The warm-up waits for this many checkpoints of an execution, so that it does not slow a
   * recovery.
   */
  private static final int DELAY_CHECKPOINT_COUNT = 20;

  private SinkWarmer() {}

  static void handleBarrier(ExecutionContext context, Barrier barrier) {
    StreamDeployment deployment = context.deployment();
    // A job's publisher is on the first of its workers, in the order of their ids.
    if (barrier.getCheckpointId() - deployment.getCheckpoint().getCheckpointId()
            == DELAY_CHECKPOINT_COUNT
        && deployment.getPlacement().getSlotsList().stream()
                .map(StreamPlacement.Slot::getWorkerId)
                .distinct()
                .sorted()
                .toList()
                .indexOf(context.services().workerId())
            == 1) {
      context.stateExecutor().execute(() -> connectSinks(context));
    }
  }

  private static void connectSinks(ExecutionContext context) {
    try {
      context.deployment().getPlan().getStagesList().stream()
          .flatMap(stage -> stage.getFragment().getNodesList().stream())
          .filter(PlanNode::hasSink)
          .map(node -> node.getSink().getSink())
          .distinct()
          .forEach(
              sink -> context.services().connectors().createSink(sink).resolveCanonicalIdentity());
    } catch (RuntimeException e) {
      logger.debug(
          "Cannot connect to the sinks of job {} ahead of time", context.id().getJobId(), e);
    }
  }
}
