package dev.keelson.connectors.kafka.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStore;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;

/**
 * A copy, in the cluster's storage, of the marker of a stream job that has ended. Nothing renews
 * that job's marker, so the broker deletes it. A recreated topic has another {@code uri}.
 */
record MarkerCopy(ObjectStore store, String uri) {
  static MarkerCopy ofTopic(ConnectorContext context, String topic, Uuid topicId) {
    return new MarkerCopy(
        context.objectStore(),
        "%s/kafka-markers-v1/%s-%s".formatted(context.storageUri(), topic, topicId));
  }

  Optional<OffsetAndMetadata> readMarker() {
    return store
        .readObject(uri)
        .map(content -> new String(content, UTF_8).split(" ", 2))
        .map(parts -> new OffsetAndMetadata(Long.parseLong(parts[0]), parts[1]));
  }

  void writeMarker(OffsetAndMetadata marker) {
    store.writeObject(uri, (marker.offset() + " " + marker.metadata()).getBytes(UTF_8));
  }

  void deleteMarker() {
    store.deleteObject(uri);
  }
}
