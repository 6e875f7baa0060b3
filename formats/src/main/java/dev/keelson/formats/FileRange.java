package dev.keelson.formats;

/**
 * The rows that a format assigns to the bytes {@code [start, end)} of a file. The counts are
 * estimates.
 */
public record FileRange(long start, long end, long rowCount, long byteCount) {}
