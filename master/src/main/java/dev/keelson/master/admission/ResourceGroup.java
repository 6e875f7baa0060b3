package dev.keelson.master.admission;

/**
 * Jobs that share a part of the cluster and have their own queues.
 *
 * @param guaranteedPercent the share of the slots that its batch jobs get while all groups have
 *     tasks
 * @param maxPercent the share of the slots that they never exceed
 * @param maxRunningJobCount further batch jobs are queued; see {@link AdmissionQueue}
 * @param maxUnfinishedJobCount further submissions are refused
 */
public record ResourceGroup(
    String name,
    int guaranteedPercent,
    int maxPercent,
    int maxRunningJobCount,
    int maxUnfinishedJobCount) {
  public static final String DEFAULT_NAME = "default";

  /** Returns the key of the master option that sets this group's limit {@code suffix}. */
  public String getOptionKey(String suffix) {
    return name.equals(DEFAULT_NAME) ? "jobs." + suffix : "groups.%s.%s".formatted(name, suffix);
  }
}
