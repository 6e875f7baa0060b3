package dev.keelson.spi.publish;

import com.google.protobuf.ByteString;

/**
 * One atomic change of a table.
 *
 * @param ownerId identifies the sequence of commits: the id of a batch job, or of the stream job
 *     that a chain of resumed jobs started with
 * @param sequenceNumber consecutive from 1 per owner and sink. A batch job has one commit.
 * @param isStream whether the owner claims the table, so that other stream jobs are refused
 * @param pendingWrites what the writers returned, in the same order in every iteration. There may
 *     be millions: each iteration reads them from storage a few at a time, and can fail like any
 *     storage request. A committer that collects them must reserve the memory.
 */
public record SinkCommit(
    String ownerId, long sequenceNumber, boolean isStream, Iterable<ByteString> pendingWrites) {}
