package dev.keelson.columnar;

import static dev.keelson.columnar.RandomBatches.createBatch;
import static dev.keelson.columnar.RandomBatches.getRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class BatchCodecTest {
  @Property(tries = 300, seed = "1")
  void mergesBlocksIntoEqualRows(@ForAll long seed) {
    Random random = new Random(seed);
    BatchEncoder encoder = new BatchEncoder();
    ByteWriter output = new ByteWriter(0);
    List<RowBatch> expected = new ArrayList<>();
    for (int block = 0; block < 6; block++) {
      RowBatch batch = createBatch(random);
      int offset = random.nextInt(batch.getRowCount() + 1);
      int count = random.nextInt(batch.getRowCount() - offset + 1);
      encoder.writeBlock(batch, offset, count, output);
      expected.add(batch.slice(offset, count));
    }

    List<RowBatch> actual = new ArrayList<>();
    BatchDecoder decoder = new BatchDecoder(RowBatch.TARGET_ROW_COUNT);
    decoder.readBlocks(new ByteReader(output.toByteArray()), actual::add);
    decoder.flush(actual::add);

    assertThat(getRows(actual)).isEqualTo(getRows(expected));
    // Equal hashes show that NULL rows hold zero or an empty string.
    assertThat(hashAllColumns(actual)).isEqualTo(hashAllColumns(expected));
  }

  @Property(tries = 300, seed = "2")
  void detectsAnyFlippedBit(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] bytes = BatchCodec.encode(createBatch(random));
    bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));

    assertCorrupt(() -> BatchCodec.decode(bytes));
  }

  @Property(tries = 2000, seed = "3")
  void staysInBoundsOnMalformedPayloadWithValidChecksum(@ForAll long seed) {
    Random random = new Random(seed);
    RowBatch batch = createBatch(random);
    byte[] bytes = BatchCodec.encode(batch.slice(0, Math.min(10, batch.getRowCount())));
    int payloadLength = bytes.length - BatchCodec.FRAMING_BYTES;
    bytes[Integer.BYTES + random.nextInt(payloadLength)] = (byte) random.nextInt();
    int checksum = BatchCodec.computeChecksum(bytes, Integer.BYTES, payloadLength);
    LittleEndian.setInt(bytes, bytes.length - Integer.BYTES, checksum);

    Throwable failure = catchThrowable(() -> BatchCodec.decode(bytes).getColumns());

    assertThat(failure)
        .satisfiesAnyOf(
            actual -> assertThat(actual).isNull(),
            actual -> assertThat(actual).isInstanceOf(KeelsonException.class));
  }

  @Example
  void packsNarrowValuesAndKeepsDictionaries() {
    List<DataType> types = List.of(DataType.BIGINT, DataType.VARCHAR);
    RowBatch batch =
        ColumnValues.createBatch(
            types,
            IntStream.range(0, 4096)
                .mapToObj(row -> Arrays.<Object>asList((1L << 50) + row, "value " + row % 4))
                .toList());

    byte[] bytes = BatchCodec.encode(batch);

    assertThat(bytes.length).isLessThan(4096 * (12 + 2) / Byte.SIZE + 100);
    assertThat(BatchCodec.decode(bytes).getBytesColumn(1).getEntryCount()).isEqualTo(4);
  }

  @Example
  void keepsRowCountWithoutColumns() {
    assertThat(BatchCodec.decode(BatchCodec.encode(new RowBatch(7))).getRowCount()).isEqualTo(7);
  }

  @Property(tries = 100, seed = "4")
  void readsResultFileAndDetectsTruncation(@ForAll long seed) {
    Random random = new Random(seed);
    List<RowBatch> batches = List.of(createBatch(random), createBatch(random));
    byte[] bytes = ResultFile.encode(batches);

    assertThat(getRows(ResultFile.decode(bytes))).isEqualTo(getRows(batches));
    assertCorrupt(() -> ResultFile.decode(Arrays.copyOf(bytes, random.nextInt(bytes.length))));
  }

  @Example
  void refusesResultFileOfAnotherVersion() {
    byte[] bytes = ResultFile.encode(List.of());
    LittleEndian.setInt(bytes, Integer.BYTES, 99);

    assertThatThrownBy(() -> ResultFile.decode(bytes)).hasMessageContaining("format version 99");
  }

  private static long[] hashAllColumns(List<RowBatch> batches) {
    int[] columns = IntStream.range(0, RandomBatches.TYPES.size()).toArray();
    return batches.stream()
        .flatMapToLong(batch -> Arrays.stream(RowHasher.hashRows(batch, columns)))
        .toArray();
  }

  private static void assertCorrupt(Runnable decoding) {
    assertThatThrownBy(decoding::run)
        .isInstanceOfSatisfying(
            KeelsonException.class,
            failure -> assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.CORRUPT_DATA));
  }
}
