package dev.keelson.spi.function;

/**
 * The versions of the types and results of SQL expressions. A stream job keeps the version with
 * which its chain of jobs started, because it must retract the values that it added, and its state
 * and sinks have their types.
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
