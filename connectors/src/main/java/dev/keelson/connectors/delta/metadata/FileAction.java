package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.hash.HashCode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.statistics.FileStatistics;
import dev.keelson.connectors.delta.statistics.StatisticsEncoder;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.table.format.FileEntry;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectUris;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;

/** An {@code add} action, or a {@code remove} action, which is also called a tombstone. */
public record FileAction(String tableUri, String uri, JsonNode action, boolean isAdd)
    implements FileEntry {
  /** Marks a file that a stream job has replaced by its own upsert or compaction. */
  private static final String SUPERSEDED_TAG = "keelson.superseded";

  /** Returns the file action of a log entry, if it has one. */
  public static Optional<FileAction> parseEntry(String tableUri, JsonNode entry) {
    boolean isAdd = entry.hasNonNull("add");
    JsonNode action = entry.path(isAdd ? "add" : "remove");
    return action.isObject()
        ? Optional.of(
            new FileAction(
                tableUri,
                DeltaSnapshot.resolvePath(tableUri, action.path("path").asText()),
                action,
                isAdd))
        : Optional.empty();
  }

  /** A variable in the table's path may have had another spelling when the file was staged. */
  private static String relativizeStagedUri(String tableUri, String uri) {
    if (uri.startsWith(tableUri + "/")) {
      return uri.substring(tableUri.length() + 1);
    }
    String prefix = ObjectUris.resolveCanonicalUri(tableUri) + "/";
    String canonicalUri = ObjectUris.resolveCanonicalUri(uri);
    if (!canonicalUri.startsWith(prefix)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The staged file %s is not below the table's path %s; restore the 'path' that the job has written to"
              .formatted(uri, tableUri));
    }
    return canonicalUri.substring(prefix.length());
  }

  /**
   * {@code file} has the stored names of its partition columns. The action has no column
   * statistics.
   */
  public static FileAction ofStagedFile(String tableUri, StagedFile file, boolean isDataChange) {
    String relativePath = relativizeStagedUri(tableUri, file.getUri());
    String path =
        Splitter.on('/')
            .splitToStream(relativePath)
            .map(segment -> PartitionPaths.encodeSegment(segment).replace("%3D", "="))
            .collect(Collectors.joining("/"));
    ObjectNode action = DeltaJson.createObject().put("path", path);
    ObjectNode partitionValues = action.putObject("partitionValues");
    file.getPartitionValuesList()
        .forEach(
            value ->
                partitionValues.put(value.getColumn(), value.hasText() ? value.getText() : null));
    action
        .put("size", file.getLength())
        .put("modificationTime", System.currentTimeMillis())
        .put("dataChange", isDataChange)
        .put("stats", DeltaJson.createObject().put("numRecords", file.getRowCount()).toString());
    return new FileAction(tableUri, tableUri + "/" + relativePath, action, true);
  }

  /**
   * Of the actions with one key, the last one counts. As in other engines, a file's absolute and
   * relative paths are different keys.
   */
  @Override
  public HashCode getKey() {
    return FingerprintMap.hashText(
        DeltaSnapshot.isAbsolutePath(getRecordedPath())
            + uri
            + DeltaDeletionVectors.getUniqueId(action));
  }

  @Override
  public boolean hasCanonicalPath() {
    String path = getRecordedPath();
    return !DeltaSnapshot.isAbsolutePath(path)
        && TableFile.isNormalized(PartitionPaths.decodePath(path));
  }

  @Override
  public String getUri() {
    return uri;
  }

  @Override
  public String getRecordedPath() {
    return action.path("path").asText();
  }

  @Override
  public long getCreationOrder() {
    return action.path("modificationTime").asLong();
  }

  @Override
  public boolean changesData() {
    return action.path("dataChange").asBoolean(true);
  }

  @Override
  public OptionalLong findRowCount() {
    return parseStatistics().findRowCount();
  }

  @Override
  public Optional<DeletionVector> findDeletionVector() {
    return DeltaDeletionVectors.findVector(tableUri, action);
  }

  @Override
  public List<String> listUris() {
    return findDeletionVector()
        .filter(vector -> !vector.getUri().isEmpty())
        .map(vector -> List.of(uri, vector.getUri()))
        .orElse(List.of(uri));
  }

  @Override
  public long getDeletedRowCount() {
    return action.path("deletionVector").path("cardinality").asLong();
  }

  @Override
  public long getDeletionMillis() {
    return action.path("deletionTimestamp").asLong(Long.MAX_VALUE);
  }

  public FileStatistics parseStatistics() {
    return FileStatistics.parseJson(action.path("stats").asText());
  }

  /**
   * Returns the action that adds this file again. A tombstone must have its size and partition
   * values.
   */
  public FileAction createAddAction(boolean isDataChange) {
    if (isAdd && action.path("dataChange").equals(BooleanNode.valueOf(isDataChange))) {
      return this;
    }
    ObjectNode addition = action.<ObjectNode>deepCopy().put("dataChange", isDataChange);
    if (!isAdd) {
      addition
          .retain("path", "partitionValues", "size", "dataChange", "deletionVector")
          .put("modificationTime", System.currentTimeMillis());
    }
    return new FileAction(tableUri, uri, addition, true);
  }

  @Override
  public FileAction withDeletionVector(DeletionVector vector, long rowCount) {
    ObjectNode addition = createAddAction(changesData()).action.deepCopy();
    addition
        .put("stats", StatisticsEncoder.markWideBounds(addition.path("stats").asText(), rowCount))
        .set(
            "deletionVector",
            DeltaDeletionVectors.createDescriptor(
                relativizeStagedUri(tableUri, vector.getUri()), vector));
    return new FileAction(tableUri, uri, addition, true);
  }

  @Override
  public FileAction withRowCount(long rowCount) {
    ObjectNode addition = createAddAction(changesData()).action.deepCopy();
    addition.put(
        "stats",
        getDeletedRowCount() > 0
            ? StatisticsEncoder.markWideBounds("", rowCount)
            : new StatisticsEncoder(rowCount, 0).formatJson());
    return new FileAction(tableUri, uri, addition, true);
  }

  @Override
  public FileAction withoutStatistics() {
    return new FileAction(
        tableUri,
        uri,
        action.<ObjectNode>deepCopy().retain("path", "size", "partitionValues", "deletionVector"),
        isAdd);
  }

  /** A {@code remove} action may omit them. */
  public boolean hasPartitionValues() {
    return action.path("partitionValues").isObject();
  }

  @Override
  public boolean isSuperseded() {
    return action.path("tags").has(SUPERSEDED_TAG);
  }

  @Override
  public long getSize() {
    return action.path("size").asLong();
  }

  /**
   * Returns the partition values, ordered by their stored names. In a Delta log, an empty string is
   * NULL.
   */
  @Override
  public List<PartitionValue> getPartitionValues() {
    return action
        .path("partitionValues")
        .propertyStream()
        .sorted(Map.Entry.comparingByKey())
        .map(
            entry ->
                PartitionPaths.createValue(
                    entry.getKey(), Strings.emptyToNull(entry.getValue().textValue())))
        .toList();
  }

  public ObjectNode createEntry() {
    return DeltaJson.createEntry(isAdd ? "add" : "remove", action);
  }

  public ObjectNode createRemoveEntry(boolean isDataChange, boolean isSuperseded) {
    ObjectNode removal =
        DeltaJson.createObject()
            .put("path", getRecordedPath())
            .put("deletionTimestamp", System.currentTimeMillis())
            .put("dataChange", isDataChange)
            .put("extendedFileMetadata", true)
            .put("size", getSize());
    removal.set(
        "partitionValues",
        hasPartitionValues() ? action.get("partitionValues") : DeltaJson.createObject());
    // The vector is part of the key, so without it the file would stay live.
    if (action.hasNonNull("deletionVector")) {
      removal.set("deletionVector", action.get("deletionVector"));
    }
    if (isSuperseded) {
      removal.putObject("tags").put(SUPERSEDED_TAG, "true");
    }
    return DeltaJson.createEntry("remove", removal);
  }

  /** Returns the {@code cdc} entry of a file of the change data feed. */
  public ObjectNode createChangeEntry() {
    return DeltaJson.createEntry(
        "cdc",
        action
            .<ObjectNode>deepCopy()
            .retain("path", "partitionValues", "size")
            .put("dataChange", false));
  }

  /** Returns the file of a {@code cdc} entry as a removed one. */
  public static Optional<FileAction> parseChangeFile(String tableUri, JsonNode entry) {
    return entry.hasNonNull("cdc")
        ? parseEntry(tableUri, DeltaJson.createEntry("remove", entry.get("cdc")))
        : Optional.empty();
  }
}
