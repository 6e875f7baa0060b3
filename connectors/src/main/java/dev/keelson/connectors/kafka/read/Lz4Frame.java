package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.ByteWriter;
import java.nio.ByteBuffer;
import java.util.HexFormat;

/**
 * The LZ4 frame that Kafka's Java client writes: a header, independent blocks that each follow
 * their size, and the size 0. It has no checksums.
 */
public final class Lz4Frame {
  /** Bounds a block before and after its compression. */
  public static final int BLOCK_BYTES = 64 << 10;

  /** Set in the size of a block that is stored without compression. */
  public static final int UNCOMPRESSED_FLAG = Integer.MIN_VALUE;

  private static final byte[] HEADER = HexFormat.of().parseHex("04224d18604082");

  private Lz4Frame() {}

  public static void writeHeader(ByteWriter output) {
    output.writeBytes(HEADER, 0, HEADER.length);
  }

  /** Returns false if {@code input} starts with a frame that has other options. */
  static boolean trySkipHeader(ByteBuffer input) {
    boolean hasHeader =
        input.remaining() >= HEADER.length
            && input.slice(input.position(), HEADER.length).equals(ByteBuffer.wrap(HEADER));
    if (hasHeader) {
      input.position(input.position() + HEADER.length);
    }
    return hasHeader;
  }
}
