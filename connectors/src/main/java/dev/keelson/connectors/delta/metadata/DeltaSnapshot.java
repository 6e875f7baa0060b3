package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The state of a Delta table after replaying its log up to a version. Not thread-safe. */
public final class DeltaSnapshot {
  private static final Pattern ABSOLUTE_URI = Pattern.compile("[a-z][a-z0-9]*:/.*");

  private final String tableUri;
  private final Map<String, AddedFile> files = new LinkedHashMap<>();
  private final Map<String, JsonNode> tombstones = new LinkedHashMap<>();
  private final Map<String, JsonNode> transactions = new TreeMap<>();
  private JsonNode protocol = DeltaJson.createObject();
  private JsonNode metadata = DeltaJson.createObject();
  private JsonNode schema = DeltaJson.createObject();
  private long version = -1;

  public DeltaSnapshot(String tableUri) {
    this.tableUri = tableUri;
  }

  /** Applies one line of a commit file or one row of a checkpoint. Ignores unknown actions. */
  public void applyEntry(JsonNode entry) {
    for (Map.Entry<String, JsonNode> member : entry.properties()) {
      JsonNode action = member.getValue();
      switch (member.getKey()) {
        case "protocol" -> protocol = action;
        case "metaData" -> {
          metadata = action;
          schema =
              DeltaJson.parseJson(
                  action.path("schemaString").asText(), "The schema of " + tableUri);
        }
        case "txn" -> transactions.put(action.path("appId").asText(), action);
        case "add" -> {
          String uri = resolveUri(action);
          files.put(uri, new AddedFile(uri, action));
          tombstones.remove(uri);
        }
        case "remove" -> {
          String uri = resolveUri(action);
          AddedFile file = files.get(uri);
          // A commit that deletes rows adds the file with a new vector, maybe before it removes the
          // old.
          if (file == null
              || DeltaDeletionVectors.getUniqueId(file.action())
                  .equals(DeltaDeletionVectors.getUniqueId(action))) {
            files.remove(uri);
            tombstones.put(uri, action);
          }
        }
        default -> {}
      }
    }
  }

  /** Returns entries whose replay gives this state. */
  public Stream<ObjectNode> streamEntries() {
    return Stream.of(
            Stream.of(
                DeltaJson.createEntry("protocol", protocol),
                DeltaJson.createEntry("metaData", metadata)),
            transactions.values().stream().map(action -> DeltaJson.createEntry("txn", action)),
            files.values().stream().map(AddedFile::createAddEntry),
            tombstones.values().stream().map(action -> DeltaJson.createEntry("remove", action)))
        .flatMap(Function.identity());
  }

  public String getTableUri() {
    return tableUri;
  }

  public boolean exists() {
    return version >= 0;
  }

  public long getVersion() {
    return version;
  }

  public void setVersion(long version) {
    this.version = version;
  }

  public JsonNode getProtocol() {
    return protocol;
  }

  public JsonNode getMetadata() {
    return metadata;
  }

  public JsonNode getSchema() {
    return schema;
  }

  public List<String> getPartitionColumnNames() {
    return DeltaJson.getStrings(metadata.path("partitionColumns"));
  }

  public Optional<String> getProperty(String key) {
    return Optional.ofNullable(metadata.path("configuration").path(key).textValue());
  }

  public List<AddedFile> getFiles() {
    return List.copyOf(files.values());
  }

  public boolean containsFile(AddedFile file) {
    return files.containsKey(file.uri());
  }

  /** Returns the URIs of the live files, and of the removed ones that are not deleted yet. */
  public Set<String> getReferencedUris() {
    Set<String> uris = new HashSet<>(files.keySet());
    uris.addAll(tombstones.keySet());
    return uris;
  }

  /** Returns the {@code remove} actions by file URI, oldest first. Callers may remove entries. */
  public Map<String, JsonNode> getTombstones() {
    return tombstones;
  }

  /** Returns the {@code txn} actions by application id. Callers may remove entries. */
  public Map<String, JsonNode> getTransactions() {
    return transactions;
  }

  /** Returns the version of an application's last {@code txn} action, or 0 if it has none. */
  public long getTransactionVersion(String applicationId) {
    JsonNode action = transactions.get(applicationId);
    return action == null ? 0 : action.path("version").asLong();
  }

  private String resolveUri(JsonNode action) {
    return resolvePath(tableUri, action.path("path").asText());
  }

  /** Returns the storage URI of a percent-encoded {@code path} in the log. */
  public static String resolvePath(String tableUri, String path) {
    if (ABSOLUTE_URI.matcher(path).matches()) {
      return PartitionPaths.decodePath(path)
          .replaceFirst("^file:/+", "file:///")
          .replaceFirst("^s3[an]:", "s3:");
    }
    return tableUri + "/" + PartitionPaths.decodePath(path);
  }
}
