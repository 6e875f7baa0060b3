package dev.keelson.spi;

import dev.keelson.protocol.plan.SinkDefinition.Mode;

/**
 * The properties of sink modes. Each switch is exhaustive, so a new mode must state all of them.
 */
public final class SinkModes {
  private SinkModes() {}

  /** Returns whether the table gets the job's columns and partitioning, whatever it had before. */
  public static boolean definesSchema(Mode mode) {
    return switch (mode) {
      case CREATE, REPLACE -> true;
      case APPEND, OVERWRITE, UPSERT, ROW_CHANGES, COMMAND -> false;
      case UNRECOGNIZED -> throw createUnknownModeError();
    };
  }

  /**
   * Returns whether a commit removes all earlier rows of the table, or of the written partitions.
   */
  public static boolean replacesRows(Mode mode) {
    return switch (mode) {
      case REPLACE, OVERWRITE -> true;
      case APPEND, CREATE, UPSERT, ROW_CHANGES, COMMAND -> false;
      case UNRECOGNIZED -> throw createUnknownModeError();
    };
  }

  /**
   * Returns whether the mode is that of a plain INSERT INTO. Only these modes can commit
   * repeatedly, as a stream job does, and can omit a column of the table without erasing stored
   * values.
   */
  public static boolean isIncremental(Mode mode) {
    return switch (mode) {
      case APPEND, UPSERT -> true;
      case CREATE, REPLACE, OVERWRITE, ROW_CHANGES, COMMAND -> false;
      case UNRECOGNIZED -> throw createUnknownModeError();
    };
  }

  public static IllegalArgumentException createUnknownModeError() {
    return new IllegalArgumentException("The sink has a mode that this release does not know");
  }
}
