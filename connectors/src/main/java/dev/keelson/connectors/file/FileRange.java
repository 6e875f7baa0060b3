package dev.keelson.connectors.file;

/** A part of a file. The format defines the unit of the bounds. The counts are estimates. */
public record FileRange(long start, long end, long rowCount, long byteCount) {}
