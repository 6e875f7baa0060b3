package dev.keelson.connectors.delta.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.write.DataFileWriter;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** Reads classic and multi-part Parquet checkpoints of a Delta log, and writes classic ones. */
public final class DeltaCheckpoints {

  private static final DataType STRINGS = DeltaSchema.createArrayType(DataType.VARCHAR);
  private static final DataType STRING_MAP =
      DeltaSchema.createMapType(DataType.VARCHAR, DataType.VARCHAR);
  private static final Field DELETION_VECTOR =
      createRow(
          "deletionVector",
          new Field("storageType", DataType.VARCHAR),
          new Field("pathOrInlineDv", DataType.VARCHAR),
          new Field("offset", DataType.INTEGER),
          new Field("sizeInBytes", DataType.INTEGER),
          new Field("cardinality", DataType.BIGINT));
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
              new Field("tags", STRING_MAP),
              DELETION_VECTOR),
          createRow(
              "remove",
              new Field("path", DataType.VARCHAR),
              new Field("deletionTimestamp", DataType.BIGINT),
              new Field("dataChange", DataType.BOOLEAN),
              DELETION_VECTOR));
  private static final List<Field> COLUMNS = ENTRY.type().fields();
  private static final List<DataType> TYPES = COLUMNS.stream().map(Field::type).toList();

  private final DeltaLogFiles files;
  private final ParquetFormat format;

  public DeltaCheckpoints(DeltaLogFiles files, ParquetFormat format) {
    this.files = files;
    this.format = format;
  }

  /**
   * Returns the version in {@code _last_checkpoint}, or 0. It may be outdated, and other engines do
   * not write that file atomically.
   */
  public long readHintedVersion() {
    Optional<byte[]> hint = files.store().readObject(files.getHintUri());
    try {
      return hint.map(
              content ->
                  DeltaJson.parseJson(new String(content, UTF_8), files.getHintUri())
                      .path("version")
                      .asLong())
          .orElse(0L);
    } catch (KeelsonException e) {
      return 0;
    }
  }

  public void writeCheckpoint(DeltaSnapshot snapshot) {
    StagedFile file;
    try (DataFileWriter writer =
        new DataFileWriter(
            files.store(),
            format,
            COLUMNS,
            files.getCheckpointUri(snapshot.getVersion()),
            List.of())) {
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
    files.store().writeObject(files.getHintUri(), hint.toString().getBytes(UTF_8));
  }

  public void readCheckpoint(DeltaLogFiles.Checkpoint checkpoint, DeltaSnapshot snapshot) {
    for (ObjectMetadata part : checkpoint.parts()) {
      format.readFile(
          part,
          COLUMNS,
          batch ->
              ColumnValues.getRows(TYPES, batch)
                  .forEach(row -> snapshot.applyEntry(DeltaJson.toJson(ENTRY.type(), row))));
    }
    snapshot.setVersion(checkpoint.version());
  }

  private static Field createRow(String name, Field... fields) {
    return new Field(name, new DataType(TypeKind.ROW, 0, 0, List.of(fields)));
  }
}
