package dev.keelson.master.stream.resume;

import dev.keelson.protocol.control.StreamCheckpoint;
import java.util.Map;

/**
 * The state that an edited script takes over.
 *
 * @param checkpoint that of the predecessor, with the new plan's sinks and the conversions of its
 *     stores, but still with the predecessor's operator ids
 * @param newIdsByOldId the new plan's id of each operator whose state it keeps
 */
public record StateTransfer(StreamCheckpoint checkpoint, Map<String, String> newIdsByOldId) {}
