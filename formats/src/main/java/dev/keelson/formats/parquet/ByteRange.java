package dev.keelson.formats.parquet;

/** The bytes {@code [start, end)} of a file. */
record ByteRange(long start, long end) {
  long getLength() {
    return end - start;
  }
}
