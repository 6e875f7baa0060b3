package dev.keelson.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.formats.io.BufferPool;
import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SnappyDecoderTest {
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
  void neverReturnsStaleBufferContentForCorruptBlock() {
    Random random = new Random(2);
    int failureCount = 0;
    for (int iteration = 0; iteration < 20_000; iteration++) {
      byte[] original = createData(random, 1 + random.nextInt(400));
      byte[] block = compress(original);
      block[random.nextInt(block.length)] = (byte) random.nextInt();
      try {
        assertThat(decompress(block, original.length, 1))
            .isEqualTo(decompress(block, original.length, 2));
      } catch (IllegalArgumentException e) {
        failureCount++;
      }
    }
    assertThat(failureCount).isPositive();
  }

  private static byte[] createData(Random random, int length) {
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

  private static byte[] compress(byte[] data) {
    SnappyJavaCompressor compressor = new SnappyJavaCompressor();
    byte[] block = new byte[compressor.maxCompressedLength(data.length)];
    return Arrays.copyOf(block, compressor.compress(data, 0, data.length, block, 0, block.length));
  }

  private static byte[] decompress(byte[] block, int length) {
    return decompress(block, length, 0);
  }

  private static byte[] decompress(byte[] block, int length, int staleValue) {
    byte[] input = Arrays.copyOf(block, block.length + BufferPool.PADDING_BYTES);
    byte[] output = new byte[length + BufferPool.PADDING_BYTES];
    Arrays.fill(input, block.length, input.length, (byte) staleValue);
    Arrays.fill(output, (byte) staleValue);
    if (SnappyDecoder.decompressBlock(input, 0, block.length, output, length) != length) {
      throw new IllegalArgumentException("The length differs");
    }
    return Arrays.copyOf(output, length);
  }
}
