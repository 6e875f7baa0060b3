package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.function.Consumer;

/** Reads a classic or multi-part Parquet checkpoint of a Delta log. */
public record DeltaCheckpoint(ParquetFormat format, List<ObjectMetadata> parts)
    implements LogEntries {
  /** The parsed actions of a larger checkpoint do not fit the cache of {@link DeltaFileIndex}. */
  private static final long MAX_SMALL_BYTES = 1 << 20;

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
              "domainMetadata",
              new Field("domain", DataType.VARCHAR),
              new Field("configuration", DataType.VARCHAR),
              new Field("removed", DataType.BOOLEAN)),
          createRow(
              "add",
              new Field("path", DataType.VARCHAR),
              new Field("partitionValues", STRING_MAP),
              new Field("size", DataType.BIGINT),
              new Field("modificationTime", DataType.BIGINT),
              new Field("dataChange", DataType.BOOLEAN),
              new Field("stats", DataType.VARCHAR),
              new Field("clusteringProvider", DataType.VARCHAR),
              new Field("tags", STRING_MAP),
              DELETION_VECTOR),
          createRow(
              "remove",
              new Field("path", DataType.VARCHAR),
              new Field("deletionTimestamp", DataType.BIGINT),
              new Field("tags", STRING_MAP),
              new Field("dataChange", DataType.BOOLEAN),
              DELETION_VECTOR));

  /** The type of a checkpoint's rows. */
  public static final DataType ENTRY_TYPE = ENTRY.type();

  boolean isLarge() {
    return parts.stream().mapToLong(ObjectMetadata::length).sum() > MAX_SMALL_BYTES;
  }

  @Override
  public void forEachEntry(Consumer<JsonNode> output) {
    readColumns(ENTRY_TYPE.fields(), output);
  }

  /**
   * Emits the {@code protocol}, {@code metaData}, {@code txn} and {@code domainMetadata} entries.
   */
  void forEachNonFileEntry(Consumer<JsonNode> output) {
    readColumns(ENTRY_TYPE.fields().subList(0, 4), output);
  }

  private void readColumns(List<Field> columns, Consumer<JsonNode> output) {
    for (ObjectMetadata part : parts) {
      format.readFile(part, columns, batch -> emitEntries(columns, batch, output));
    }
  }

  private static void emitEntries(List<Field> columns, RowBatch batch, Consumer<JsonNode> output) {
    Cancellation.checkInterrupt();
    for (int rowIndex = 0; rowIndex < batch.getRowCount(); rowIndex++) {
      for (int index = 0; index < columns.size(); index++) {
        Field column = columns.get(index);
        Object action = ColumnValues.getObject(column.type(), batch.getColumn(index), rowIndex);
        if (action != null) {
          output.accept(
              DeltaJson.createEntry(column.name(), DeltaJson.toJson(column.type(), action)));
        }
      }
    }
  }

  private static Field createRow(String name, Field... fields) {
    return new Field(name, new DataType(TypeKind.ROW, 0, 0, List.of(fields)));
  }
}
