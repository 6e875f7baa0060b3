package dev.keelson.connectors.kafka.metadata;

import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;

/**
 * How a sink groups its records into batches.
 *
 * @param usesFastLz4 whether the compression is LZ4, and no property sets its level
 * @param maxBatchBytes bounds the uncompressed records of a batch that has several
 * @param maxRecordBytes bounds the key and the value of one record together
 */
public record BatchSettings(
    Compression compression, boolean usesFastLz4, int maxBatchBytes, int maxRecordBytes) {
  /** Covers the headers of a batch and of a record. */
  private static final int RECORD_OVERHEAD_BYTES = 128;

  /** Compression adds at most one byte to this many incompressible ones. */
  private static final int BYTES_PER_FRAMING_BYTE = 2048;

  static BatchSettings parseSettings(ProducerConfig configuration, int maxRequestBytes) {
    int maxRecordBytes =
        maxRequestBytes - RECORD_OVERHEAD_BYTES - maxRequestBytes / BYTES_PER_FRAMING_BYTE;
    Compression compression = parseCompression(configuration).build();
    return new BatchSettings(
        compression,
        compression.type() == CompressionType.LZ4
            && !configuration.originals().containsKey(ProducerConfig.COMPRESSION_LZ4_LEVEL_CONFIG),
        Math.min(maxRecordBytes, configuration.getInt(ProducerConfig.BATCH_SIZE_CONFIG)),
        maxRecordBytes);
  }

  private static Compression.Builder<?> parseCompression(ProducerConfig configuration) {
    CompressionType type =
        CompressionType.forName(configuration.getString(ProducerConfig.COMPRESSION_TYPE_CONFIG));
    return switch (type) {
      case GZIP ->
          Compression.gzip()
              .level(configuration.getInt(ProducerConfig.COMPRESSION_GZIP_LEVEL_CONFIG));
      case LZ4 ->
          Compression.lz4()
              .level(configuration.getInt(ProducerConfig.COMPRESSION_LZ4_LEVEL_CONFIG));
      case ZSTD ->
          Compression.zstd()
              .level(configuration.getInt(ProducerConfig.COMPRESSION_ZSTD_LEVEL_CONFIG));
      case NONE, SNAPPY -> Compression.of(type);
    };
  }
}
