package dev.keelson.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.keelson.columnar.LittleEndian;
import dev.keelson.formats.io.BufferPool;
import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class SnappyDecoderTest {
  @Parameter private boolean usesVectors;

  @Test
  void restoresRepetitiveAndRandomData() {
    Random random = new Random(1);
    for (int iteration = 0; iteration < 2000; iteration++) {
      byte[] original = createData(random, random.nextInt(1 << random.nextInt(19)));

      assertThat(Arrays.equals(decompress(compress(original), original.length), original)).isTrue();
    }
  }

  @Test
  void decodesCopyWithFourByteOffset() {
    byte[] block = {7, 1 << 2, 'a', 'b', 4 << 2 | 3, 2, 0, 0, 0};

    assertThat(decompress(block, 7)).asString().isEqualTo("abababa");
  }

  @Test
  void restoresPlainEncodedIntegers() {
    Random random = new Random(3);
    for (int bitCount = 1; bitCount <= Long.SIZE; bitCount++) {
      byte[] original = createIntegers(random, 5000, bitCount);

      assertThat(decompress(compress(original), original.length)).isEqualTo(original);
    }
  }

  @Test
  void restoresSortedIntegersWithRepetitions() {
    Random random = new Random(4);
    for (int repetitionCount = 1; repetitionCount <= 20; repetitionCount++) {
      byte[] original = new byte[20_000 * Long.BYTES];
      long value = random.nextLong();
      for (int offset = 0; offset < original.length; offset += Long.BYTES) {
        value += random.nextInt(repetitionCount) == 0 ? 1 + random.nextInt(repetitionCount) : 0;
        LittleEndian.setLong(
            original, offset, random.nextInt(100) == 0 ? random.nextLong() : value);
      }
      assertThat(decompress(compress(original), original.length)).isEqualTo(original);
    }
  }

  /**
   * A pooled buffer may hold, after a block's last literal, a copy that would complete a number.
   */
  @ParameterizedTest
  @CsvSource({"1, 000d08", "1, 000d10", "2, 040908", "3, 080508", "4, 0c0108"})
  void ignoresTheBytesAfterAFinalLiteral(int literalLength, String tagAndCopy) {
    String literal = tagAndCopy.substring(0, 2) + "61".repeat(literalLength);
    String copy = tagAndCopy.substring(2);
    for (int pairCount = 1100; pairCount < 1140; pairCount++) {
      int length = 16 + Long.BYTES * pairCount + literalLength;
      String block =
          "%02x%02x3c".formatted((length & 0x7F) | 0x80, length >> 7)
              + "61".repeat(16)
              + (literal + copy).repeat(pairCount)
              + literal;
      byte[] input = HexFormat.of().parseHex(block + copy + "00".repeat(BufferPool.PADDING_BYTES));
      byte[] output = new byte[length + SnappyDecoder.SCRATCH_BYTES + BufferPool.PADDING_BYTES];

      assertThat(
              SnappyDecoder.decompressBlock(
                  input, 0, block.length() / 2, output, length, usesVectors))
          .isEqualTo(length);
      assertThat(Arrays.copyOf(output, length)).asString().isEqualTo("a".repeat(length));
    }
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, 5})
  void rejectsCopyFromOutsideTheOutput(byte distance) {
    byte[] block = {8, 3 << 2, 'a', 'b', 'c', 'd', 1, distance};

    assertThatIllegalArgumentException().isThrownBy(() -> decompress(block, 8));
  }

  @Test
  void rejectsCorruptBlockOrAgreesWithReferenceDecoder() {
    Random random = new Random(2);
    int failureCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] original =
          iteration % 2 == 0
              ? createData(random, 1 + random.nextInt(1 << random.nextInt(16)))
              : createIntegers(random, 1 + random.nextInt(1500), 1 + random.nextInt(40));
      byte[] block = compress(original);
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        block[random.nextInt(block.length)] = (byte) random.nextInt();
      }
      if (random.nextInt(10) == 0) {
        block = Arrays.copyOf(block, random.nextInt(block.length + 20));
      }
      byte[] actual;
      try {
        actual = decompress(block, original.length, random.nextInt());
      } catch (IllegalArgumentException e) {
        failureCount++;
        continue;
      }
      byte[] expected = new byte[original.length];
      new SnappyJavaDecompressor().decompress(block, 0, block.length, expected, 0, expected.length);
      assertThat(Arrays.mismatch(actual, expected)).as("iteration %d", iteration).isEqualTo(-1);
    }
    assertThat(failureCount).isBetween(1000, 19_000);
  }

  private static byte[] createIntegers(Random random, int count, int bitCount) {
    byte[] data = new byte[count * Long.BYTES];
    for (int offset = 0; offset < data.length; offset += Long.BYTES) {
      LittleEndian.setLong(data, offset, random.nextLong() >>> (Long.SIZE - bitCount));
    }
    return data;
  }

  static byte[] createData(Random random, int length) {
    byte[] data = new byte[length];
    for (int offset = 0; offset < length; ) {
      int distance =
          random.nextBoolean() ? 0 : Math.min(offset, 1 + random.nextInt(1 << random.nextInt(14)));
      for (int end = Math.min(length, offset + 1 + random.nextInt(1 << random.nextInt(10)));
          offset < end;
          offset++) {
        data[offset] = distance == 0 ? (byte) random.nextInt() : data[offset - distance];
      }
    }
    return data;
  }

  static byte[] compress(byte[] data) {
    SnappyJavaCompressor compressor = new SnappyJavaCompressor();
    byte[] block = new byte[compressor.maxCompressedLength(data.length)];
    return Arrays.copyOf(block, compressor.compress(data, 0, data.length, block, 0, block.length));
  }

  private byte[] decompress(byte[] block, int length) {
    return decompress(block, length, 0);
  }

  private byte[] decompress(byte[] block, int length, int staleValue) {
    byte[] input = Arrays.copyOf(block, block.length + BufferPool.PADDING_BYTES);
    byte[] output = new byte[length + SnappyDecoder.SCRATCH_BYTES + BufferPool.PADDING_BYTES];
    Arrays.fill(input, block.length, input.length, (byte) staleValue);
    Arrays.fill(output, (byte) staleValue);
    if (SnappyDecoder.decompressBlock(input, 0, block.length, output, length, usesVectors)
        != length) {
      throw new IllegalArgumentException("The length differs");
    }
    return Arrays.copyOf(output, length);
  }
}
