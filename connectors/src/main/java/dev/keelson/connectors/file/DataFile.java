package dev.keelson.connectors.file;

import dev.keelson.connectors.proto.DeletionVector;
import dev.keelson.connectors.proto.PartitionValue;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.Optional;

/** A file of a table, with the values of the columns that it does not store. */
public record DataFile(
    ObjectMetadata object,
    List<PartitionValue> partitionValues,
    Optional<DeletionVector> deletionVector) {
  public DataFile(ObjectMetadata object, List<PartitionValue> partitionValues) {
    this(object, partitionValues, Optional.empty());
  }
}
