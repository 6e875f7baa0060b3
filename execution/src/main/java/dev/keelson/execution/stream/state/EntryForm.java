package dev.keelson.execution.stream.state;

/**
 * What all entries of a run have in common.
 *
 * @param isKeySet whether all were added to a set, and so have no values and are no tombstones
 * @param wordCount if positive, all are {@link WordKeys} of this many words
 */
record EntryForm(boolean isKeySet, int wordCount) {
  static final EntryForm GENERAL = new EntryForm(false, 0);

  /** Returns the form of the entries of both forms together. */
  EntryForm combineForms(EntryForm other) {
    return equals(other) ? this : new EntryForm(isKeySet && other.isKeySet, 0);
  }
}
