package dev.keelson.formats;

import dev.keelson.columnar.BatchConsumer;

/** Encodes rows into one file, whose upload the caller completes. */
public interface FormatWriter extends BatchConsumer {
  /** Returns the approximate size that the file would have if it ended now. */
  long getWrittenBytes();

  void finishFile();
}
