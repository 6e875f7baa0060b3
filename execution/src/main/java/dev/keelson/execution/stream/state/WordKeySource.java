package dev.keelson.execution.stream.state;

/** Yields distinct {@link WordKeys} in ascending order of their hash prefixes. */
interface WordKeySource {
  /** Appends the unread keys whose prefixes are below {@code endPrefix} to {@code target}. */
  void readKeys(long endPrefix, WordKeys target);
}
