package dev.keelson.master.migration.log;

import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.SinkProfile;
import dev.keelson.protocol.log.StateSnapshot;
import dev.keelson.protocol.log.Submission;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Converts the records and snapshots of earlier log formats before the replicated state applies
 * them. The next snapshot stores the result.
 *
 * <p>Invariant: a job has the same state whether it was converted as records or as part of a
 * snapshot, because the masters of one group take their snapshots at different log indexes.
 */
public final class LogMigration {
  private static final int LAST_CONVERTED_VERSION = 4;

  private LogMigration() {}

  public static LogRecord convertRecord(LogRecord record) {
    return record.getFormatVersion() <= LAST_CONVERTED_VERSION && record.hasSubmission()
        ? record.toBuilder().setSubmission(convertSubmission(record.getSubmission())).build()
        : record;
  }

  public static StateSnapshot convertSnapshot(StateSnapshot snapshot) {
    if (snapshot.getFormatVersion() > LAST_CONVERTED_VERSION) {
      return snapshot;
    }
    StateSnapshot.Builder converted = snapshot.toBuilder();
    for (JobRecord.Builder job : converted.getJobsBuilderList()) {
      job.setSubmission(convertSubmission(job.getSubmission()));
      // The commits have no decision time, for which that of the submission is a lower bound.
      if (job.hasLastCommit() && job.getSubmission().getResumedJobId().isEmpty()) {
        Stream.of(
                List.of(job.getLastCommitBuilder()),
                job.getPendingCommitsBuilderList(),
                job.getUnpublishedCommitsBuilderList())
            .flatMap(List::stream)
            .forEach(commit -> commit.setTimeMillis(job.getSubmitTimeMillis()));
      }
      // A resolved job was FAILED, although it could have output.
      if (job.getIsResolved()) {
        job.setOutcome(JobOutcome.ABANDONED);
      }
    }
    return converted.build();
  }

  private static Submission convertSubmission(Submission submission) {
    Submission.Builder converted = submission.toBuilder().setLacksWriteIntents(true);
    // f316c2a logged no canonical identities.
    if (submission.getCanonicalTableIdentitiesCount() == 0) {
      converted.addAllCanonicalTableIdentities(submission.getTableIdentitiesList());
    }
    // f316c2a and 272d3c3b logged no profiles, and published the sinks one by one in script order.
    if (submission.getSinkProfilesCount() == 0 && submission.getSinksCount() > 0) {
      converted
          .addAllSinkProfiles(
              Collections.nCopies(submission.getSinksCount(), SinkProfile.getDefaultInstance()))
          .setNeedsAllPins(true)
          .setStartsUnsuspended(true);
    }
    return converted.build();
  }
}
