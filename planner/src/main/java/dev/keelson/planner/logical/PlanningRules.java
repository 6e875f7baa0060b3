package dev.keelson.planner.logical;

import dev.keelson.spi.function.Release;
import dev.keelson.spi.function.SqlVersions;

/**
 * How a script is planned. Only a resume whose state needs them has earlier rules.
 *
 * @param sqlVersion one of {@link SqlVersions}
 * @param kernelRelease the release whose kernels fold constants and validate calls
 */
public record PlanningRules(int sqlVersion, Release kernelRelease) {
  public static final PlanningRules CURRENT = createForVersion(SqlVersions.CURRENT);

  /** Returns the rules of the last release that had {@code sqlVersion}. */
  public static PlanningRules createForVersion(int sqlVersion) {
    return new PlanningRules(
        sqlVersion, sqlVersion > SqlVersions.INITIAL ? Release.CURRENT : Release.SECOND);
  }
}
