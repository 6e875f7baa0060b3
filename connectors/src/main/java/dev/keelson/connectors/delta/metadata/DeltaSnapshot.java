package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The state of a Delta table after replaying its log up to a version. Not thread-safe. */
public final class DeltaSnapshot {
  private static final Pattern ABSOLUTE_URI = Pattern.compile("[a-z][a-z0-9]*:/.*");

  private final String tableUri;
  private final DeltaFileIndex files;
  private final Map<String, JsonNode> transactions = new TreeMap<>();
  private JsonNode protocol = DeltaJson.createObject();
  private JsonNode metadata = DeltaJson.createObject();
  private JsonNode schema = DeltaJson.createObject();
  private long version = -1;

  DeltaSnapshot(String tableUri, Supplier<MemoryReservation> reservations) {
    files = new DeltaFileIndex(tableUri, reservations);
    this.tableUri = tableUri;
  }

  /** Starts an empty snapshot from a checkpoint. */
  void applyCheckpoint(long checkpointVersion, DeltaCheckpoint checkpoint) {
    if (checkpoint.isLarge()) {
      files.addStoredCheckpoint(checkpoint);
      checkpoint.forEachNonFileEntry(entry -> applyEntry(entry, true));
    } else {
      files.addLogFile(checkpoint, true);
      checkpoint.forEachEntry(entry -> applyEntry(entry, true));
    }
    version = checkpointVersion;
  }

  void applyCommit(CommitFile commit) {
    files.addLogFile(commit.withoutHead(), false);
    commit.forEachEntry(entry -> applyEntry(entry, false));
    version++;
  }

  /** Ignores unknown actions. */
  private void applyEntry(JsonNode entry, boolean isCheckpoint) {
    FileAction.parseEntry(tableUri, entry)
        .ifPresent(action -> files.addAction(action, isCheckpoint));
    if (entry.hasNonNull("protocol")) {
      protocol = entry.get("protocol");
    }
    if (entry.hasNonNull("metaData")) {
      metadata = entry.get("metaData");
      schema =
          DeltaJson.parseJson(metadata.path("schemaString").asText(), "The schema of " + tableUri);
    }
    if (entry.hasNonNull("txn")) {
      transactions.put(entry.at("/txn/appId").asText(), entry.get("txn"));
    }
  }

  public DeltaFileIndex getFiles() {
    return files;
  }

  /** Returns a hash of the table's id, schema and partitioning. */
  public long getSchemaFingerprint() {
    return FingerprintMap.hashText(
            List.of(
                    metadata.path("id"),
                    DeltaSchema.encodeColumns(DeltaSchema.decodeColumns(schema)),
                    getPartitionColumnNames())
                .toString())
        .asLong();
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

  public Map<String, String> getProperties() {
    return metadata
        .path("configuration")
        .propertyStream()
        .filter(property -> property.getValue().isTextual())
        .collect(Collectors.toMap(Map.Entry::getKey, property -> property.getValue().asText()));
  }

  public Optional<String> getProperty(String key) {
    return Optional.ofNullable(metadata.path("configuration").path(key).textValue());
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

  static boolean isAbsolutePath(String path) {
    return path.startsWith("/") || ABSOLUTE_URI.matcher(path).matches();
  }

  /** Returns the storage URI of a percent-encoded {@code path} in the log. */
  public static String resolvePath(String tableUri, String path) {
    if (path.startsWith("/")) {
      String schemeAndAuthority = tableUri.replaceFirst("(?s)(//[^/]*).*", "$1");
      return schemeAndAuthority + PartitionPaths.decodePath(path);
    }
    if (isAbsolutePath(path)) {
      return PartitionPaths.decodePath(path)
          .replaceFirst("^file:/+", "file:///")
          .replaceFirst("^s3[an]:", "s3:");
    }
    return tableUri + "/" + PartitionPaths.decodePath(path);
  }
}
