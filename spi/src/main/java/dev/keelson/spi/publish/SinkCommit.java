package dev.keelson.spi.publish;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * One atomic change of a table.
 *
 * @param ownerId identifies the sequence of commits: the id of a batch job, or of the stream job
 *     that a chain of resumed jobs started with
 * @param sequenceNumber consecutive from 1 per owner and sink. A batch job has one commit.
 * @param isStream whether the owner claims the table, so that other stream jobs are refused
 */
public record SinkCommit(
    String ownerId, long sequenceNumber, boolean isStream, List<ByteString> pendingWrites) {}
