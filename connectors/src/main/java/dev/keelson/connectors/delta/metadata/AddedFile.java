package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.RowKeys;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A live data file and the {@code add} action that it came from. */
public record AddedFile(String uri, JsonNode action) {
  public static AddedFile ofStagedFile(String tableUri, StagedFile file, boolean isDataChange) {
    String path =
        Splitter.on('/')
            .splitToStream(file.getUri().substring(tableUri.length() + 1))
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
    return new AddedFile(file.getUri(), action);
  }

  public long getSize() {
    return action.path("size").asLong();
  }

  /** Returns the partition values, ordered by column. In a Delta log, an empty string is NULL. */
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

  /**
   * Returns the values of {@code partitionColumns} in a form that does not depend on the writer.
   */
  public ByteString getPartitionKey(List<Field> partitionColumns) {
    Column[] values =
        partitionColumns.stream()
            .map(column -> PartitionPaths.findConstant(getPartitionValues(), column).orElseThrow())
            .toArray(Column[]::new);
    return new RowKeys(IntStream.range(0, values.length).toArray())
        .encodeKey(new RowBatch(1, values), 0);
  }

  public ObjectNode createAddEntry() {
    return DeltaJson.createEntry("add", action);
  }

  public ObjectNode createRemoveEntry(boolean isDataChange) {
    ObjectNode removal =
        DeltaJson.createObject()
            .put("path", action.path("path").asText())
            .put("deletionTimestamp", System.currentTimeMillis())
            .put("dataChange", isDataChange);
    return DeltaJson.createEntry("remove", removal);
  }
}
