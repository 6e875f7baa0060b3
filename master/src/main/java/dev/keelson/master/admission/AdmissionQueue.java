package dev.keelson.master.admission;

import dev.keelson.spi.option.CommonOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides which live batch jobs may run. A job waits while its group has {@link
 * ResourceGroup#maxRunningJobCount} earlier jobs whose weights have at least as many digits as its
 * own. So a heavy job overtakes light ones, and no later job delays an earlier one.
 *
 * <p>Invariant: a job that may run stays so when other jobs arrive or end. A new leader therefore
 * derives the jobs that its predecessor ran from the order of the log.
 */
public final class AdmissionQueue {
  private static final int MAX_WEIGHT_DIGIT_COUNT = 4;

  private record LiveJob(ResourceGroup group, int weightDigitCount) {}

  private final ResourceGroups groups;
  private final Map<String, LiveJob> jobsById = new LinkedHashMap<>();

  public AdmissionQueue(ResourceGroups groups) {
    this.groups = groups;
  }

  /** Adds a job, or sets the options of an unread job, which keeps its position. */
  public void addJob(String jobId, Map<String, String> options) {
    jobsById.put(
        jobId,
        new LiveJob(
            groups.getGroup(options), CommonOptions.WEIGHT.getValue(options).toString().length()));
  }

  /** Adds a job whose options are not yet read, so that it delays each job that it might. */
  public void addUnreadJob(String jobId, String groupName) {
    jobsById.put(jobId, new LiveJob(groups.getGroup(groupName), MAX_WEIGHT_DIGIT_COUNT));
  }

  public void removeJob(String jobId) {
    jobsById.remove(jobId);
  }

  /** Returns the jobs that may run, in the order of the log. */
  public List<String> listAdmissibleJobIds() {
    List<String> jobIds = new ArrayList<>();
    // By group and digit count: the earlier jobs with at least that many digits.
    Map<String, int[]> jobCounts = new HashMap<>();
    jobsById.forEach(
        (jobId, job) -> {
          int[] counts =
              jobCounts.computeIfAbsent(
                  job.group().name(), _ -> new int[MAX_WEIGHT_DIGIT_COUNT + 1]);
          if (counts[job.weightDigitCount()] < job.group().maxRunningJobCount()) {
            jobIds.add(jobId);
          }
          for (int digitCount = 1; digitCount <= job.weightDigitCount(); digitCount++) {
            counts[digitCount]++;
          }
        });
    return jobIds;
  }
}
