package dev.keelson.connectors.file.metadata;

import dev.keelson.formats.FileFormat;
import dev.keelson.formats.FileRange;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.protocol.connector.FieldIdMapping;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.spi.Split;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.Optional;

/** A file of a table, with the values of the columns that it does not store. */
public record DataFile(
    ObjectMetadata object,
    List<PartitionValue> partitionValues,
    Optional<DeletionVector> deletionVector,
    ColumnMapping columnMapping,
    Optional<FieldIdMapping> fieldIds) {
  public DataFile(ObjectMetadata object, List<PartitionValue> partitionValues) {
    this(object, partitionValues, Optional.empty(), ColumnMapping.NONE, Optional.empty());
  }

  public static DataFile ofSplit(FileSplit split) {
    return new DataFile(
        new ObjectMetadata(split.getUri(), split.getLength(), split.getVersion()),
        split.getPartitionValuesList(),
        split.hasDeletionVector() ? Optional.of(split.getDeletionVector()) : Optional.empty(),
        new ColumnMapping(split.getStoredNamesMap()),
        split.hasFieldIds() ? Optional.of(split.getFieldIds()) : Optional.empty());
  }

  /** Returns {@code format} as it must read this file. */
  public FileFormat adaptFormat(FileFormat format) {
    return fieldIds.map(format::withFieldIds).orElse(format);
  }

  /** Returns {@code template} with the fields that describe this file. */
  public FileSplit.Builder encodeFile(FileSplit template) {
    FileSplit.Builder split =
        template.toBuilder()
            .setUri(object.uri())
            .setLength(object.length())
            .setVersion(object.version())
            .addAllPartitionValues(partitionValues)
            .putAllStoredNames(columnMapping.storedNamesByPath());

    deletionVector.ifPresent(split::setDeletionVector);
    fieldIds.ifPresent(split::setFieldIds);
    return split;
  }

  public Split createSplit(FileRange range, FileSplit template) {
    FileSplit split = encodeFile(template).setStart(range.start()).setEnd(range.end()).build();
    return new Split(split.toByteString(), range.rowCount(), range.byteCount(), object.uri());
  }
}
