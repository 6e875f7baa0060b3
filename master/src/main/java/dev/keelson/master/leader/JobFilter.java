package dev.keelson.master.leader;

import dev.keelson.api.client.JobState;
import dev.keelson.master.access.Caller;
import dev.keelson.master.state.JobRecords;
import dev.keelson.protocol.log.JobRecord;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Selects jobs of the history.
 *
 * @param page if present, the order is unfinished jobs first and then newest first; otherwise
 *     oldest first
 */
public record JobFilter(
    Caller caller, String searchText, Optional<JobState> state, Optional<Page> page) {
  public record Page(long offset, long limit) {}

  boolean matchesJob(JobRecord job, JobState jobState) {
    if (state.orElse(jobState) != jobState || !caller.canViewJob(job)) {
      return false;
    }
    return searchText.isEmpty()
        || Stream.concat(
                Stream.of(
                    job.getJobId(),
                    JobRecords.getName(job),
                    job.getSubmission().getGroupName(),
                    JobRecords.getUserName(job),
                    String.join("\n", job.getSubmission().getChangeDescriptionsList()),
                    job.getFailure().getCode(),
                    job.getFailure().getMessage()),
                job.getSubmission().getSinksList().stream().map(sink -> sink.getTable().getName()))
            .anyMatch(
                text ->
                    text.toLowerCase(Locale.ROOT).contains(searchText.toLowerCase(Locale.ROOT)));
  }

  Stream<JobRecord> selectPage(List<JobRecord> matches) {
    return page.map(
            range ->
                matches.reversed().stream()
                    .sorted(Comparator.comparing(JobRecords::isFinished))
                    .skip(range.offset())
                    .limit(range.limit()))
        .orElseGet(matches::stream);
  }
}
