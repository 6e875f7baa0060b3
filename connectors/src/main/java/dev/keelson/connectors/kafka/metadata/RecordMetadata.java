package dev.keelson.connectors.kafka.metadata;

import com.google.common.collect.ImmutableMap;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import java.util.List;

/**
 * What a record has besides its key and its value. The lower-case name is the key of METADATA FROM.
 */
public enum RecordMetadata {
  TOPIC,
  PARTITION,
  OFFSET,
  TIMESTAMP,
  HEADERS,
  /** The topic and the partition, which only a changelog's own column has. */
  PARTITION_NAME;

  public static final DataType HEADERS_TYPE =
      new DataType(
          TypeKind.MAP,
          0,
          0,
          List.of(new Field("key", DataType.VARCHAR), new Field("value", DataType.VARBINARY)));

  static final ImmutableMap<String, DataType> TYPES_BY_KEY =
      ImmutableMap.of(
          "topic",
          DataType.VARCHAR,
          "partition",
          DataType.INTEGER,
          "offset",
          DataType.BIGINT,
          "timestamp",
          DataType.TIMESTAMP_TZ,
          "headers",
          HEADERS_TYPE);
}
