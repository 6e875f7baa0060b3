package dev.keelson.connectors.kafka.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the parsing of record batches with that of Kafka's own classes. */
final class FetchedBatchesTest {
  private record Content(
      long offset, long timestampMillis, @Nullable ByteString key, @Nullable ByteString value) {}

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void readsRecordsThatSpanBlocks(String compression) {
    for (int seed = 0; seed < 8; seed++) {
      Random random = new Random(seed);
      ByteBuffer batch = createBatch(random, compression, 2 + 2 * seed + seed / 2, 300_000);
      List<Content> expected = new ArrayList<>();
      for (Record record : MemoryRecords.readableRecords(batch.duplicate()).records()) {
        expected.add(
            new Content(
                record.offset(),
                record.timestamp(),
                record.hasKey() ? ByteString.copyFrom(record.key()) : null,
                record.hasValue() ? ByteString.copyFrom(record.value()) : null));
      }
      if (seed % 2 == 0) {
        batch = ByteBuffer.allocateDirect(batch.remaining()).put(batch).flip();
      }

      assertThat(readContents(batch).equals(expected)).as("seed %d", seed).isTrue();
    }
  }

  @Test
  void recognizesFrameOfKafkaProducer() {
    ByteBuffer batch = createBatch(new Random(0), "lz4", 6, 1000);

    assertThat(Lz4Frame.trySkipHeader(batch.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "lz4"})
  void readsAllRecordsOfDamagedBatchOrFailsWithErrorCode(String compression) {
    int failureCount = 0;
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      ByteBuffer batch = createBatch(random, compression, 4, 200);
      int recordCount = readContents(batch).size();
      batch.put(
          random.nextInt(DefaultRecordBatch.RECORD_BATCH_OVERHEAD, batch.limit()),
          (byte) random.nextInt());
      CRC32C checksum = new CRC32C();
      checksum.update(batch.duplicate().position(DefaultRecordBatch.CRC_OFFSET + Integer.BYTES));
      batch.putInt(DefaultRecordBatch.CRC_OFFSET, (int) checksum.getValue());
      try {
        assertThat(readContents(batch)).hasSize(recordCount);
      } catch (KeelsonException e) {
        assertThat(e.getErrorCode()).isIn(ErrorCode.MALFORMED_INPUT, ErrorCode.CORRUPT_DATA);
        failureCount++;
      }
    }

    assertThat(failureCount).isGreaterThan(30);
  }

  @Test
  void keepsResponseUntilItsBatchesAreRead() {
    int byteCount = 1 << 20;
    FetchedBatches batches = wrapBatch(ByteBuffer.allocate(0));
    try (FetchBuffers buffers = new FetchBuffers()) {
      ByteBuffer retained = buffers.allocateBuffer("1", byteCount).putInt(0, 1);
      buffers.retainResponse("1", batches);
      ByteBuffer unfinished = buffers.allocateBuffer("2", byteCount).putInt(0, 2);
      buffers.releaseResponses(List.of(batches));
      buffers.allocateBuffer("1", byteCount).putInt(0, 3);
      buffers.allocateBuffer("1", byteCount).putInt(0, 4);
      assertThat(retained.getInt(0)).isEqualTo(1);

      buffers.releaseResponses(List.of());
      buffers.allocateBuffer("3", byteCount).putInt(0, 5);

      assertThat(retained.getInt(0)).isEqualTo(5);
      assertThat(unfinished.getInt(0)).isEqualTo(2);
    }
  }

  private static FetchedBatches wrapBatch(ByteBuffer batch) {
    return new FetchedBatches(
        new TopicPartition("topic", 0),
        0,
        new FetchResponseData.PartitionData()
            .setRecords(MemoryRecords.readableRecords(batch.duplicate())));
  }

  private static List<Content> readContents(ByteBuffer batch) {
    List<Content> contents = new ArrayList<>();
    try (BatchDecompressor decompressor = new BatchDecompressor()) {
      wrapBatch(batch)
          .readBatch(
              decompressor,
              record ->
                  contents.add(
                      new Content(
                          record.offset,
                          record.timestampMillis,
                          record.hasKey() ? record.copyKey() : null,
                          record.hasValue() ? ByteString.copyFrom(record.copyValue()) : null)));
    }
    return contents;
  }

  private static ByteBuffer createBatch(
      Random random, String compression, int maxLengthBits, int minBytes) {
    try (MemoryRecordsBuilder records =
        MemoryRecords.builder(
            ByteBuffer.allocate(minBytes),
            Compression.of(compression).build(),
            TimestampType.CREATE_TIME,
            7)) {
      while (records.uncompressedBytesWritten() < minBytes) {
        records.append(
            random.nextLong() >>> random.nextInt(1, Long.SIZE),
            createField(random, 5),
            createField(random, maxLengthBits),
            new Header[] {new RecordHeader("h", createField(random, 3))});
      }
      return records.build().buffer();
    }
  }

  private static byte @Nullable [] createField(Random random, int maxLengthBits) {
    byte[] bytes = new byte[random.nextInt(1 << maxLengthBits)];
    if (random.nextBoolean()) {
      random.nextBytes(bytes);
    }
    return random.nextInt(5) == 0 ? null : bytes;
  }
}
