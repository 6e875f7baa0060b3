package dev.keelson.connectors.kafka.write;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.record.internal.CompressionType;

/**
 * A batch in a pending write. The write has a magic number, each batch's fields as varints followed
 * by its records, and the CRC32C of all that.
 *
 * @param partitionCount the count among which the task has chosen {@code partitionIndex} by the
 *     records' keys, or {@link #WITHOUT_KEYS} or {@link #REJECTED}
 */
public record StagedBatch(int partitionCount, int partitionIndex, EncodedBatch batch) {
  public static final int WITHOUT_KEYS = 0;

  /** Each record's value is a row that violates a constraint, and its key is the reason. */
  public static final int REJECTED = -1;

  private static final int MAGIC = 0x3142_4B4B;

  /** Returns false for the rows that 6661d097 and earlier releases staged. */
  public static boolean hasBatches(byte[] content) {
    return content.length >= 2 * Integer.BYTES && LittleEndian.getInt(content, 0) == MAGIC;
  }

  public static void readBatches(byte[] content, Consumer<StagedBatch> output) {
    int end = content.length - Integer.BYTES;
    if (LittleEndian.getInt(content, end) != BatchCodec.computeChecksum(content, 0, end)) {
      throw ByteReader.createCorruptionError("the checksum of staged Kafka records is wrong");
    }
    ByteReader input = new ByteReader(content, Integer.BYTES, end);
    while (input.hasRemaining()) {
      int partitionCount = (int) input.readVarint();
      int partitionIndex = (int) input.readVarint();
      CompressionType compression = CompressionType.forId((int) input.readVarint());
      int uncompressedBytes = (int) input.readVarint();
      int recordCount = (int) input.readVarint();
      int firstChecksum = (int) input.readVarint();
      int length = (int) input.readVarint();
      ByteBuffer records = ByteBuffer.wrap(content, input.skipBytes(length), length);
      output.accept(
          new StagedBatch(
              partitionCount,
              partitionIndex,
              new EncodedBatch(
                  records, compression, uncompressedBytes, recordCount, firstChecksum)));
    }
  }

  /** Writes the content of one pending write. */
  static final class Writer {
    private final ByteString.Output output;
    private final ByteWriter header = new ByteWriter(64);
    private final CRC32C checksum = new CRC32C();

    Writer(ByteString.Output output) {
      this.output = output;
      header.writeInt(MAGIC);
    }

    void addBatch(StagedBatch staged) {
      EncodedBatch batch = staged.batch();
      ByteBuffer records = batch.records();
      int[] fields = {
        staged.partitionCount(),
        staged.partitionIndex(),
        batch.compression().id,
        batch.uncompressedBytes(),
        batch.recordCount(),
        batch.firstChecksum(),
        records.remaining()
      };
      for (int field : fields) {
        header.writeVarint(Integer.toUnsignedLong(field));
      }
      flushHeader();
      writeBytes(records.array(), records.arrayOffset() + records.position(), records.remaining());
    }

    /** Follows at least one batch. */
    void finishContent() {
      header.writeInt((int) checksum.getValue());
      flushHeader();
    }

    private void flushHeader() {
      writeBytes(header.getArray(), 0, header.getSize());
      header.setSize(0);
    }

    private void writeBytes(byte[] data, int start, int length) {
      checksum.update(data, start, length);
      output.write(data, start, length);
    }
  }
}
