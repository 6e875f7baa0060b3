package dev.keelson.master.state;

import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.PublicationProgress;
import dev.keelson.protocol.log.TableOutcome;
import java.util.List;
import java.util.stream.IntStream;

/** What the log knows about the tables of an {@code ABANDONED} job. */
public final class TableOutcomes {
  private TableOutcomes() {}

  /** Returns one outcome per sink, or none if the job is neither abandoned nor being probed. */
  public static List<TableOutcome> listOutcomes(JobRecord job) {
    if (job.getOutcome() != JobOutcome.ABANDONED && !JobRecords.isProbingLostCommit(job)) {
      return List.of();
    }
    return IntStream.range(0, job.getSubmission().getSinksCount())
        .mapToObj(
            index ->
                job.getTableOutcomesOrDefault(
                    index,
                    TableOutcome.newBuilder()
                        .setSinkIndex(index)
                        .setState(getInitialState(job, index))
                        .build()))
        .toList();
  }

  public static List<Integer> listSinkIndexes(JobRecord job, TableOutcome.State state) {
    return listOutcomes(job).stream()
        .filter(outcome -> outcome.getState() == state)
        .map(TableOutcome::getSinkIndex)
        .toList();
  }

  public static boolean hasUnknownTable(JobRecord job) {
    return !listSinkIndexes(job, TableOutcome.State.UNKNOWN).isEmpty();
  }

  private static TableOutcome.State getInitialState(JobRecord job, int sinkIndex) {
    PublicationProgress progress = job.getPublicationProgress();
    if (progress.getPublishedSinkIndexesList().contains(sinkIndex)) {
      return TableOutcome.State.PUBLISHED;
    }
    // A suspended checkpoint may have been sent by the job that this one has resumed, and a
    // suspended batch commit by the leader of a newer log.
    return progress.getIsSuspended() && !JobRecords.isStream(job) && !job.getMayHaveLostCommit()
        ? TableOutcome.State.UNPUBLISHED
        : TableOutcome.State.UNKNOWN;
  }
}
