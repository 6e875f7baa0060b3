package dev.keelson.connectors.table.format;

/** The addition of a file to a table, or its removal, which is also called a tombstone. */
public interface FileEntry extends TableFile {
  boolean isAdd();

  /** Returns false if the entry's commit only moves rows between files. */
  boolean changesData();

  /** Returns when a tombstone's file was removed, or {@link Long#MAX_VALUE} if that is unknown. */
  long getDeletionMillis();

  /**
   * Returns whether a stream job has replaced a tombstone's file by its own upsert or compaction.
   */
  boolean isSuperseded();
}
