package dev.keelson.execution.stream.state;

/** Iterates over entries in ascending order of their hash prefixes. */
interface EntryCursor {
  /** Moves to the next entry, or returns false at the end. */
  boolean advance();

  /** Returns the current entry, which is valid until the next {@link #advance}. */
  Entry getEntry();
}
