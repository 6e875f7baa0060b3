package dev.keelson.worker.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.storage.ObjectStore;
import java.util.List;

/**
 * Stops the publishers that precede a {@code job resolve} from creating a table. A table that does
 * not exist cannot store a fencing token, so the cluster's storage does.
 */
record ResolutionFence(ObjectStore store, String uri, FencingToken token) {
  static ResolutionFence locateFence(
      ConnectorContext context, PublishRequest request, FencingToken token) {
    String ownerId = request.getOwnerId().isEmpty() ? request.getJobId() : request.getOwnerId();
    return new ResolutionFence(context.objectStore(), context.getResolutionUri(ownerId), token);
  }

  void writeToken() {
    store.writeObject(uri, (token.epoch() + " " + token.attempt()).getBytes(UTF_8));
  }

  void checkToken() {
    store
        .readObject(uri)
        .ifPresent(
            content -> {
              List<String> fields = Splitter.on(' ').splitToList(new String(content, UTF_8));
              FencingChecks.checkToken(
                  token, Long.parseLong(fields.getFirst()), Long.parseLong(fields.getLast()), uri);
            });
  }
}
