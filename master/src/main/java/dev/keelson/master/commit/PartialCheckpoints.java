package dev.keelson.master.commit;

import dev.keelson.master.state.JobRecords;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.spi.TableIdentities;
import java.util.List;

/** Finds the finished stream jobs that have published a checkpoint to only some of their tables. */
public final class PartialCheckpoints {
  private PartialCheckpoints() {}

  /**
   * Omits a job that the operator has resolved, or whose tables a new stream job has taken over.
   */
  public static List<JobRecord> listJobs(ReplicatedState state) {
    List<JobRecord> jobs = state.getJobs().listWritingJobs();
    return jobs.stream()
        .filter(
            job ->
                job.getUnpublishedCommitsCount() > 0
                    && job.getPublicationProgress().getPublishedSinkIndexesCount() > 0)
        .filter(
            job ->
                !PublishRequests.isPublished(
                    state, job, job.getPublicationProgress().getCheckpointId()))
        .filter(job -> !isResolved(state, job))
        .filter(job -> jobs.stream().noneMatch(other -> replacesJob(other, job)))
        .toList();
  }

  private static boolean isResolved(ReplicatedState state, JobRecord job) {
    return job.getIsPublicationResolved()
        || state
            .getJobs()
            .findJob(job.getSuccessorJobId())
            .filter(successor -> isResolved(state, successor))
            .isPresent();
  }

  private static boolean replacesJob(JobRecord other, JobRecord job) {
    return JobRecords.isStream(other)
        && other.getSubmission().getResumedJobId().isEmpty()
        && other.getSubmitTimeMillis() > job.getEndTimeMillis()
        && TableIdentities.haveOverlap(
            JobRecords.listTableIdentities(other.getSubmission()),
            JobRecords.listTableIdentities(job.getSubmission()));
  }
}
