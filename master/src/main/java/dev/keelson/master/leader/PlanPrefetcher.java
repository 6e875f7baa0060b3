package dev.keelson.master.leader;

import com.google.protobuf.Parser;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanStep;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the plans of live jobs read, decrypted and parsed on a follower. A new leader cannot
 * continue a job until it has them, and would otherwise run all of that code for the first time.
 */
final class PlanPrefetcher {
  private static final Logger logger = LoggerFactory.getLogger(PlanPrefetcher.class);
  private static final Duration INTERVAL = Duration.ofMillis(500);

  private final ReplicatedState state;
  private final BlobStore blobs;

  PlanPrefetcher(ReplicatedState state, BlobStore blobs) {
    this.state = state;
    this.blobs = blobs;
  }

  /** Blocks until the thread is interrupted. */
  void prefetchUntilInterrupted(BooleanSupplier isFollower) {
    try {
      while (true) {
        Thread.sleep(INTERVAL);
        prefetchPlans(isFollower);
      }
    } catch (InterruptedException _) {
      // The master is closing.
    }
  }

  void prefetchPlans(BooleanSupplier isFollower) {
    Map<Blob, Parser<?>> parsersByBlob = new LinkedHashMap<>();
    for (JobRecord job : state.getJobs().listUnfinishedJobs()) {
      if (JobRecords.isLive(job)) {
        parsersByBlob.put(job.getSubmission().getPlan(), JobPlan.parser());
        job.getPlanStepsList().forEach(step -> parsersByBlob.put(step, PlanStep.parser()));
      }
    }
    blobs.retainPrefetchedBlobs(parsersByBlob.keySet());
    parsersByBlob.forEach(
        (blob, parser) -> {
          try {
            if (isFollower.getAsBoolean()) {
              blobs.prefetchBlob(blob, parser);
            }
          } catch (RuntimeException e) {
            logger.debug("Cannot prefetch a plan: {}", e.toString());
          }
        });
  }
}
