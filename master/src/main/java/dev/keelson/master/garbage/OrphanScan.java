package dev.keelson.master.garbage;

import dev.keelson.master.commit.LeaderContext;
import dev.keelson.protocol.log.JobRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the directories in storage that belong to no job: those of failed submissions, and those
 * that a worker wrote to after their job had left the history or had succeeded without any file.
 *
 * <p>Invariant: the result is logged before anything is deleted. That append fails if a later
 * leader existed during the scan, so the scan cannot name a job of a later epoch.
 */
final class OrphanScan {
  private static final int MAX_ID_COUNT = 1000;

  private OrphanScan() {}

  static List<String> listOrphanedJobIds(LeaderContext context) {
    // An id is released after its submission is applied, so checking in this order misses no job.
    List<String> releasedIds =
        context
            .jobIds()
            .listReleasedIds(
                context.connectorContext().objectStore(),
                List.of(
                    context.connectorContext().getJobDirectory(""),
                    context.blobs().getDirectory("")));
    Set<String> ownerIds = new HashSet<>();
    for (JobRecord job : context.state().getJobs().listJobs()) {
      if (!job.getHasNoFiles()) {
        ownerIds.add(job.getJobId());
      }
      ownerIds.addAll(job.getPredecessorJobIdsList());
    }
    return releasedIds.stream()
        .filter(jobId -> !ownerIds.contains(jobId))
        .limit(MAX_ID_COUNT)
        .toList();
  }
}
