package dev.keelson.execution.hash;

/** A set of keys with consecutive group indexes, which threads can search once it is complete. */
public sealed interface KeyLookup permits GroupTable, DenseKeySet {
  int getGroupCount();

  /** Returns a finder with its own scratch space, valid while the keys do not change. */
  GroupFinder createFinder();

  long getRetainedBytes();
}
