package dev.keelson.planner.migration;

import dev.keelson.spi.function.SqlVersions;
import java.util.List;

/**
 * The forms of state that an earlier release chose, and that a plan for its checkpoint must keep.
 * All components are false for a new job.
 *
 * @param storesSessionRows whether a session holds its rows instead of their aggregates; see
 *     journal/stream-operators.md
 * @param buffersProjectedRows whether rows wait to become final after their projection
 * @param hasOperatorDigests whether operator ids contain {@link OperatorDigests}
 */
public record StoredLayout(
    boolean storesSessionRows, boolean buffersProjectedRows, boolean hasOperatorDigests) {
  /** Returns the layout for a plan of {@code sqlVersion} that resumes {@code operatorIds}. */
  public static StoredLayout findLayout(List<String> operatorIds, int sqlVersion) {
    boolean usesInitialRules = sqlVersion <= SqlVersions.INITIAL;
    return new StoredLayout(
        usesInitialRules && hasKind(operatorIds, "window") && !hasKind(operatorIds, "session"),
        hasKind(operatorIds, "finalize"),
        usesInitialRules || operatorIds.stream().anyMatch(OperatorDigests::hasDigest));
  }

  /**
   * Returns whether overlapping windows are aggregated from copies of each row, and each filter of
   * a DISTINCT call has its own store. The releases that did so are those with operator digests.
   */
  public boolean aggregatesRowCopies() {
    return hasOperatorDigests;
  }

  private static boolean hasKind(List<String> operatorIds, String kind) {
    return operatorIds.stream().anyMatch(id -> id.startsWith(kind));
  }
}
