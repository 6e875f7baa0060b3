package dev.keelson.spi.read;

/** Where a record of an unbounded table is, as {@link MalformedRecordHandler} names it. */
public record RecordLocation(String partition, long offset) {}
