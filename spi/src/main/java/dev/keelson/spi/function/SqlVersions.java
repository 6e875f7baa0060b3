package dev.keelson.spi.function;

/**
 * The versions of the rules by which the planner lays out and types stream state. An earlier
 * version only plans a resume whose stored state fits no plan of the current one, or recovers a
 * plan that f316c2a has discarded. The results of functions do not depend on it.
 */
public final class SqlVersions {
  /**
   * {@link #INITIAL} for the successors of a job of f316c2a, whose state has that release's
   * columns.
   */
  public static final int FIRST_RELEASE = -1;

  /** The version of the releases f316c2a and 272d3c3b. */
  public static final int INITIAL = 0;

  public static final int CURRENT = 1;

  private SqlVersions() {}
}
