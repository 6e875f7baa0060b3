package dev.keelson.connectors.kafka.write;

import dev.keelson.columnar.ByteReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * A Kafka record batch without its header. The producer id, the sequence number and the timestamp
 * are only in the header, so any attempt to publish the batch can send these bytes unchanged.
 *
 * @param records compressed; nothing changes its position
 * @param firstChecksum that of the first record's value
 */
public record EncodedBatch(
    ByteBuffer records,
    CompressionType compression,
    int uncompressedBytes,
    int recordCount,
    int firstChecksum) {
  /** Decodes what {@link RecordBuffer} has written. */
  public void readRecords(Consumer<SinkRecord> output) {
    ByteReader input = new ByteReader(decompressRecords());
    for (int index = 0; index < recordCount; index++) {
      input.readVarint();
      input.skipBytes(RecordBuffer.ZERO_FIELD_COUNT);
      input.readVarint();
      int keyLength = readLength(input);
      int keyStart = input.skipBytes(Math.max(0, keyLength));
      int valueLength = readLength(input);
      int valueStart = input.skipBytes(Math.max(0, valueLength));
      input.readVarint();
      output.accept(new SinkRecord(input.getArray(), keyStart, keyLength, valueStart, valueLength));
    }
  }

  private static int readLength(ByteReader input) {
    int zigzag = (int) input.readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private byte[] decompressRecords() {
    try (InputStream input =
        Compression.of(compression)
            .build()
            .wrapForInput(records.slice(), RecordBatch.MAGIC_VALUE_V2, BufferSupplier.NO_CACHING)) {
      return input.readNBytes(uncompressedBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
