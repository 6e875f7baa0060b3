package dev.keelson.planner.logical;

import dev.keelson.spi.function.Release;
import dev.keelson.spi.function.SqlVersions;

/**
 * How a script is planned. Only a resume whose state needs them, and a batch job during a rolling
 * upgrade, have earlier rules.
 *
 * @param sqlVersion one of {@link SqlVersions}
 * @param kernelRelease the release whose kernels fold constants and validate calls
 * @param marksKernels whether the plan's calls name {@code kernelRelease}, so that every later
 *     evaluation uses its kernels too
 */
public record PlanningRules(int sqlVersion, Release kernelRelease, boolean marksKernels) {
  public static final PlanningRules CURRENT = createForVersion(SqlVersions.CURRENT);

  /** The rules of a batch job that workers of e39a200f may run. */
  public static final PlanningRules PREVIOUS_KERNELS =
      new PlanningRules(SqlVersions.CURRENT, Release.FOURTH, true);

  public PlanningRules(int sqlVersion, Release kernelRelease) {
    this(sqlVersion, kernelRelease, false);
  }

  /** Returns the rules of the last release that had {@code sqlVersion}. */
  public static PlanningRules createForVersion(int sqlVersion) {
    return new PlanningRules(
        sqlVersion, sqlVersion > SqlVersions.INITIAL ? Release.CURRENT : Release.SECOND);
  }
}
