package dev.keelson.connectors.kafka.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.storage.ObjectStore;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * A copy, in the cluster's storage, of a marker that nothing renews, so that the broker deletes it.
 * The topic may have got later commits of the same owner. A recreated topic has another {@code
 * uri}.
 */
record MarkerCopy(ObjectStore store, String uri) {
  Optional<OffsetAndMetadata> readMarker() {
    return store
        .readObject(uri)
        .map(content -> new String(content, UTF_8).split(" ", 2))
        .map(parts -> new OffsetAndMetadata(Long.parseLong(parts[0]), parts[1]));
  }

  void deleteMarker() {
    store.deleteObject(uri);
  }

  void writeMarker(OffsetAndMetadata marker) {
    store.writeObject(uri, (marker.offset() + " " + marker.metadata()).getBytes(UTF_8));
  }
}
