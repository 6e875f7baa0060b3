package dev.keelson.connectors.delta;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.DataFileWriter;
import dev.keelson.connectors.parquet.ParquetFormat;
import dev.keelson.connectors.proto.StagedFile;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** Reads classic and multi-part Parquet checkpoints of a Delta log, and writes classic ones. */
final class DeltaCheckpoints {
  private static final Pattern FILE_NAME =
      Pattern.compile("(\\d{20})\\.checkpoint(?:\\.\\d{10}\\.(\\d{10}))?\\.parquet");
  private static final DataType STRINGS = DeltaSchema.createArrayType(DataType.VARCHAR);
  private static final DataType STRING_MAP =
      DeltaSchema.createMapType(DataType.VARCHAR, DataType.VARCHAR);
  private static final Field ENTRY =
      createRow(
          "entry",
          createRow(
              "protocol",
              new Field("minReaderVersion", DataType.INTEGER),
              new Field("minWriterVersion", DataType.INTEGER),
              new Field("readerFeatures", STRINGS),
              new Field("writerFeatures", STRINGS)),
          createRow(
              "metaData",
              new Field("id", DataType.VARCHAR),
              new Field("name", DataType.VARCHAR),
              new Field("description", DataType.VARCHAR),
              createRow(
                  "format",
                  new Field("provider", DataType.VARCHAR),
                  new Field("options", STRING_MAP)),
              new Field("schemaString", DataType.VARCHAR),
              new Field("partitionColumns", STRINGS),
              new Field("createdTime", DataType.BIGINT),
              new Field("configuration", STRING_MAP)),
          createRow(
              "txn",
              new Field("appId", DataType.VARCHAR),
              new Field("version", DataType.BIGINT),
              new Field("lastUpdated", DataType.BIGINT)),
          createRow(
              "add",
              new Field("path", DataType.VARCHAR),
              new Field("partitionValues", STRING_MAP),
              new Field("size", DataType.BIGINT),
              new Field("modificationTime", DataType.BIGINT),
              new Field("dataChange", DataType.BOOLEAN),
              new Field("stats", DataType.VARCHAR),
              new Field("tags", STRING_MAP)),
          createRow(
              "remove",
              new Field("path", DataType.VARCHAR),
              new Field("deletionTimestamp", DataType.BIGINT),
              new Field("dataChange", DataType.BOOLEAN)));
  private static final List<Field> COLUMNS = ENTRY.type().fields();
  private static final List<DataType> TYPES = COLUMNS.stream().map(Field::type).toList();

  private final ObjectStore store;
  private final ParquetFormat format;
  private final String logUri;

  DeltaCheckpoints(ObjectStore store, ParquetFormat format, String logUri) {
    this.store = store;
    this.format = format;
    this.logUri = logUri;
  }

  /** Applies the classic checkpoint that {@code _last_checkpoint} names, if there is one. */
  boolean readHintedCheckpoint(DeltaSnapshot snapshot) {
    Optional<Long> version =
        store
            .readObject(getHintUri())
            .map(
                hint ->
                    DeltaJson.parseJson(new String(hint, UTF_8), getHintUri())
                        .path("version")
                        .asLong());
    Optional<ObjectMetadata> file = version.map(this::getCheckpointUri).flatMap(store::getMetadata);
    file.ifPresent(found -> readCheckpoint(List.of(found), version.orElseThrow(), snapshot));
    return file.isPresent();
  }

  /** Applies the latest complete checkpoint among {@code logFiles}, if there is one. */
  void readListedCheckpoint(List<ObjectMetadata> logFiles, DeltaSnapshot snapshot) {
    Map<String, List<ObjectMetadata>> partsByCheckpoint = new HashMap<>();
    for (ObjectMetadata file : logFiles.reversed()) {
      Matcher name = FILE_NAME.matcher(file.uri().substring(logUri.length() + 1));
      if (name.matches()) {
        List<ObjectMetadata> parts =
            partsByCheckpoint.computeIfAbsent(
                name.group(1) + name.group(2), _ -> new ArrayList<>());
        parts.add(file);
        if (name.group(2) == null || parts.size() == Long.parseLong(name.group(2))) {
          readCheckpoint(parts, Long.parseLong(name.group(1)), snapshot);
          return;
        }
      }
    }
  }

  void writeCheckpoint(DeltaSnapshot snapshot) {
    StagedFile file;
    try (DataFileWriter writer =
        new DataFileWriter(
            store, format, COLUMNS, getCheckpointUri(snapshot.getVersion()), List.of())) {
      snapshot
          .streamEntries()
          .<List<?>>map(entry -> (List<?>) requireNonNull(DeltaJson.toValue(ENTRY.type(), entry)))
          .gather(Gatherers.windowFixed(RowBatch.TARGET_ROW_COUNT))
          .forEach(rows -> writer.addBatch(ColumnValues.createBatch(TYPES, rows)));
      file = writer.completeFile();
    }
    ObjectNode hint =
        DeltaJson.createObject()
            .put("version", snapshot.getVersion())
            .put("size", file.getRowCount());
    store.writeObject(getHintUri(), hint.toString().getBytes(UTF_8));
  }

  private void readCheckpoint(List<ObjectMetadata> parts, long version, DeltaSnapshot snapshot) {
    for (ObjectMetadata part : parts) {
      format.readFile(
          part,
          COLUMNS,
          batch ->
              ColumnValues.getRows(TYPES, batch)
                  .forEach(row -> snapshot.applyEntry(DeltaJson.toJson(ENTRY.type(), row))));
    }
    snapshot.setVersion(version);
  }

  private String getCheckpointUri(long version) {
    return String.format(Locale.ROOT, "%s/%020d.checkpoint.parquet", logUri, version);
  }

  private String getHintUri() {
    return logUri + "/_last_checkpoint";
  }

  private static Field createRow(String name, Field... fields) {
    return new Field(name, new DataType(TypeKind.ROW, 0, 0, List.of(fields)));
  }
}
