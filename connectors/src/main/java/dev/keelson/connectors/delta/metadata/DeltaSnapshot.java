package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The state of a Delta table after replaying its log up to a version. Not thread-safe. */
public final class DeltaSnapshot {
  private static final Pattern ABSOLUTE_URI = Pattern.compile("[a-z][a-z0-9]*:/.*");

  private final String tableUri;
  private final DeltaFileIndex files;
  private final Map<String, JsonNode> transactions = new TreeMap<>();
  private JsonNode protocol = DeltaJson.createObject();
  private final Map<String, JsonNode> domains = new TreeMap<>();
  private DeltaMetadata metadata = DeltaMetadata.NONE;
  private @Nullable FileActionCodec codec;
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
      JsonNode action = entry.get("metaData");
      metadata =
          new DeltaMetadata(
              action,
              DeltaJson.parseJson(
                  action.path("schemaString").asText(), "The schema of " + tableUri));
      codec = null;
    }
    if (entry.hasNonNull("domainMetadata")) {
      JsonNode action = entry.get("domainMetadata");
      domains.compute(
          action.path("domain").asText(),
          (_, _) -> action.path("removed").asBoolean() ? null : action);
    }
    if (entry.hasNonNull("txn")) {
      transactions.put(entry.at("/txn/appId").asText(), entry.get("txn"));
    }
  }

  public DeltaFileIndex getFiles() {
    return files;
  }

  /** Returns the codec of the current metadata. */
  public FileActionCodec getCodec() {
    if (codec == null) {
      codec = new FileActionCodec(tableUri, metadata);
    }
    return codec;
  }

  /** Returns a hash of the table's id, schema, column mapping and partitioning. */
  public long getSchemaFingerprint() {
    List<Object> parts =
        new ArrayList<>(
            List.of(
                getMetadata().path("id"),
                DeltaSchema.encodeColumns(metadata.getColumns()),
                getPartitionColumnNames()));
    parts.addAll(getCodec().getColumnMapping().storedNamesByPath().entrySet());
    return FingerprintMap.hashText(parts.toString()).asLong();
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
    return metadata.action();
  }

  public DeltaMetadata getTableMetadata() {
    return metadata;
  }

  public JsonNode getSchema() {
    return metadata.schema();
  }

  public List<String> getPartitionColumnNames() {
    return metadata.getPartitionColumnNames();
  }

  public Map<String, String> getProperties() {
    return metadata.getProperties();
  }

  public Optional<String> getProperty(String key) {
    return metadata.getProperty(key);
  }

  /** Returns the {@code domainMetadata} actions by domain. */
  public Map<String, JsonNode> getDomains() {
    return domains;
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
      return ObjectUris.replaceHadoopScheme(PartitionPaths.decodePath(path))
          .replaceFirst("^file:/+", "file:///");
    }
    return tableUri + "/" + PartitionPaths.decodePath(path);
  }
}
