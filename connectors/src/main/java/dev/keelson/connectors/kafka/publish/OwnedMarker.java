package dev.keelson.connectors.kafka.publish;

import dev.keelson.connectors.publish.CommitMarker;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A marker in the form of a consumer group's offset: the sequence number is the offset, and the
 * metadata is the digest and the owner id.
 */
record OwnedMarker(CommitMarker marker, String ownerId) {
  static Optional<OwnedMarker> decodeState(OffsetAndMetadata state) {
    if (state.metadata().isEmpty()) {
      return Optional.empty();
    }
    String[] parts = state.metadata().split(" ", 2);
    return Optional.of(
        new OwnedMarker(new CommitMarker(state.offset(), Long.parseLong(parts[0])), parts[1]));
  }

  OffsetAndMetadata encodeState() {
    return new OffsetAndMetadata(marker.sequenceNumber(), marker.digest() + " " + ownerId);
  }
}
