package dev.keelson.api.connector;

/** Where a record of an unbounded table is, as {@link MalformedRecordHandler} names it. */
public record RecordLocation(String partition, long offset) {}
