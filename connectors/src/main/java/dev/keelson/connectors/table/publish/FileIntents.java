package dev.keelson.connectors.table.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Orders the deletion of removed files against a RESTORE, which makes such files live again. No
 * deletion can be conditional on the log, and either writer can pause for any time.
 *
 * <p>Invariant: each side stores its intent before it lists those of the other side, so at least
 * one of them sees the conflict and gives up. An intent is removed only once its outcome is
 * visible: the files no longer exist, or the log has the version that the RESTORE would create.
 */
record FileIntents(TableTarget target) {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String DELETION_PREFIX = "delete-";
  private static final Pattern RESTORE_NAME = Pattern.compile("restore-(\\d{1,18})-.*");

  /** Returns the URI of the new intent. */
  String recordDeletion(List<String> uris) {
    ObjectNode content = MAPPER.createObjectNode();
    ArrayNode paths = content.putArray("paths");
    uris.forEach(uri -> paths.add(uri.substring(target.getTableUri().length())));
    return writeIntent(DELETION_PREFIX, content);
  }

  /** Returns the URI of the new intent of a RESTORE. {@code version} is that of its base plus 1. */
  String recordRestore(long version) {
    return writeIntent("restore-" + version + "-", MAPPER.createObjectNode());
  }

  /** Returns the version that each RESTORE has recorded, by the URI of its intent. */
  Map<String, Long> listRestores() {
    Map<String, Long> versionsByUri = new HashMap<>();
    for (String uri : listIntents()) {
      Matcher name = RESTORE_NAME.matcher(ObjectUris.getFileName(uri));
      if (name.matches()) {
        versionsByUri.put(uri, Long.parseLong(name.group(1)));
      }
    }
    return versionsByUri;
  }

  /** Emits the URI of each unfinished deletion's intent, and those of its files. */
  void forEachDeletion(BiConsumer<String, List<String>> output) {
    for (String uri : listIntents()) {
      if (ObjectUris.getFileName(uri).startsWith(DELETION_PREFIX)) {
        target
            .getStore()
            .readObject(uri)
            .ifPresent(content -> output.accept(uri, parseUris(uri, content)));
      }
    }
  }

  /** Removes the intents of failed or paused deletions of which no file is left. */
  void removeFinishedDeletions() {
    ObjectStore store = target.getStore();
    forEachDeletion(
        (intentUri, uris) -> {
          if (ParallelRequests.mapInParallel(uris, store::getMetadata).stream()
              .allMatch(Optional::isEmpty)) {
            store.deleteObject(intentUri);
          }
        });
  }

  private List<String> parseUris(String intentUri, byte[] content) {
    try {
      return MAPPER
          .readTree(content)
          .path("paths")
          .valueStream()
          .map(path -> target.getTableUri() + path.asText())
          .toList();
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "%s has invalid JSON: %s".formatted(intentUri, e.getMessage()),
          e);
    }
  }

  private String writeIntent(String namePrefix, JsonNode content) {
    String uri = getDirectoryUri() + "/" + namePrefix + UUID.randomUUID();
    target.getStore().writeObject(uri, content.toString().getBytes(UTF_8));
    return uri;
  }

  private List<String> listIntents() {
    return Lists.transform(target.getStore().listObjects(getDirectoryUri()), ObjectMetadata::uri);
  }

  private String getDirectoryUri() {
    return target.format().getMetadataDirectoryUri() + "/_keelson_intents";
  }
}
