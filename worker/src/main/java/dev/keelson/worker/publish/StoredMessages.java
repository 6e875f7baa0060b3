package dev.keelson.worker.publish;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.storage.ObjectStore;
import java.util.Optional;

/** Reads the messages that publishers leave in a job's directory for their successors. */
final class StoredMessages {
  private StoredMessages() {}

  /** Returns the message with the greatest name below {@code directoryUri}. */
  static <M> Optional<M> readLastMessage(ObjectStore store, String directoryUri, Parser<M> parser) {
    return store.listObjects(directoryUri).reversed().stream()
        .findFirst()
        .map(object -> readMessage(store, object.uri(), parser));
  }

  static <M> M readMessage(ObjectStore store, String uri, Parser<M> parser) {
    byte[] content =
        store
            .readObject(uri)
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.CORRUPT_DATA, "The file %s is missing".formatted(uri)));
    return Messages.parseMessage(parser, ByteString.copyFrom(content));
  }
}
