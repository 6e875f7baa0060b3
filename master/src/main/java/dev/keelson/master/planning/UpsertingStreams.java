package dev.keelson.master.planning;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.CommitContent;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.commit.SinkProfiles;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.TableIdentities;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Keeps a correction from a table that a stream job upserts, whose next event would undo it. */
public final class UpsertingStreams {
  private UpsertingStreams() {}

  /**
   * Throws if a running stream job upserts a table that {@code submission} corrects. Returns {@code
   * sinks} with the resumable jobs that do. Only the table knows whether it still holds their
   * results, so its committer refuses those.
   */
  public static List<SinkDefinition> checkCorrections(
      List<SinkDefinition> sinks, Submission submission, LeaderContext context) {
    List<SinkDefinition> checkedSinks = new ArrayList<>();
    for (SinkDefinition sink : sinks) {
      SinkDefinition.Builder checked = sink.toBuilder();
      if (sink.getMode() == SinkDefinition.Mode.ROW_CHANGES) {
        Set<String> identities = SinkProfiles.listIdentities(submission, checkedSinks.size());
        context.state().getJobs().listJobs().stream()
            .filter(job -> upsertsTable(job.getSubmission(), identities))
            .forEach(job -> addJob(job, checked, context.blobs()));
      }
      checkedSinks.add(checked.build());
    }
    return checkedSinks;
  }

  private static void addJob(JobRecord job, SinkDefinition.Builder sink, BlobStore blobs) {
    if (!JobRecords.isFinished(job)) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "Cannot correct table %s: the running stream job %s upserts it, and its next event for a key would undo the correction. Correct the job's input instead"
              .formatted(sink.getTable().getName(), job.getJobId()));
    }
    if (JobRecords.isResumable(job) && job.hasLastCommit()) {
      String ownerId =
          CommitContent.readCommit(blobs, job.getJobId(), job.getSubmission(), job.getLastCommit())
              .ownerId();
      sink.putResumableUpsertJobIds(ownerId, job.getJobId());
    }
  }

  private static boolean upsertsTable(Submission job, Set<String> identities) {
    return job.getIsStream()
        && IntStream.range(0, job.getSinksCount())
            .anyMatch(
                index ->
                    job.getSinks(index).getMode() == SinkDefinition.Mode.UPSERT
                        && TableIdentities.haveOverlap(
                            SinkProfiles.listIdentities(job, index), identities));
  }
}
