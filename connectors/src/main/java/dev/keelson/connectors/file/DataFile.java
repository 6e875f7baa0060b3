package dev.keelson.connectors.file;

import dev.keelson.connectors.proto.PartitionValue;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;

/** A file of a table, with the values of the columns that it does not store. */
public record DataFile(ObjectMetadata object, List<PartitionValue> partitionValues) {}
