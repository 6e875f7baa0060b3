package dev.keelson.master.commit;

import dev.keelson.protocol.log.JobRecord;
import dev.keelson.storage.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the directories in storage that belong to no job: those of failed submissions, and those
 * that a worker wrote to after their job had left the history.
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
        Stream.of(context.connectorContext().getJobDirectory(""), context.blobs().getDirectory(""))
            .flatMap(
                parentUri ->
                    listDirectoryNames(context.connectorContext().objectStore(), parentUri))
            .distinct()
            .filter(context.jobIds()::isReleasedId)
            .toList();
    Set<String> ownerIds = new HashSet<>();
    for (JobRecord job : context.state().listJobs()) {
      ownerIds.add(job.getJobId());
      ownerIds.addAll(job.getPredecessorJobIdsList());
    }
    return releasedIds.stream()
        .filter(jobId -> !ownerIds.contains(jobId))
        .limit(MAX_ID_COUNT)
        .toList();
  }

  /** {@code parentUri} ends with a slash. */
  private static Stream<String> listDirectoryNames(ObjectStore store, String parentUri) {
    return store.listObjects(parentUri.substring(0, parentUri.length() - 1)).stream()
        .map(object -> object.uri().substring(parentUri.length()))
        .filter(path -> path.contains("/"))
        .map(path -> path.substring(0, path.indexOf('/')));
  }
}
