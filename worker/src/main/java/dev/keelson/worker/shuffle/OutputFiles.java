package dev.keelson.worker.shuffle;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.protocol.shuffle.OutputFooter;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The format of an output file: its segments, an {@link OutputFooter}, and a trailer with the
 * footer's length and CRC32C, the format version and a magic number. Files are never synced, since
 * a torn file fails its checksums and is recomputed.
 */
final class OutputFiles {
  private static final int MAGIC = 0x534C454B;
  private static final int VERSION = 3;
  private static final int TRAILER_BYTES = 4 * Integer.BYTES;

  private OutputFiles() {}

  /** Returns the bytes that follow the segments. */
  static byte[] encodeFooter(OutputFooter footer) {
    byte[] bytes = footer.toByteArray();
    ByteWriter output = new ByteWriter(bytes.length + TRAILER_BYTES);
    output.writeBytes(bytes, 0, bytes.length);
    output.writeInt(bytes.length);
    output.writeInt(BatchCodec.computeChecksum(bytes, 0, bytes.length));
    output.writeInt(VERSION);
    output.writeInt(MAGIC);
    return output.toByteArray();
  }

  /** Returns the footer, or throws {@link InvalidInputException}. */
  static OutputFooter readFooter(Chunk.InFile content) {
    try {
      long footerEnd = content.length() - TRAILER_BYTES;
      ByteReader trailer = new ByteReader(readRange(content, footerEnd, TRAILER_BYTES));
      int length = trailer.readInt();
      int checksum = trailer.readInt();
      int version = trailer.readInt();
      if (trailer.readInt() != MAGIC) {
        throw new IOException("the magic number is wrong");
      }
      if (version != VERSION) {
        throw new IOException("the format version is %d; expected %d".formatted(version, VERSION));
      }
      byte[] footer = readRange(content, footerEnd - length, length);
      if (BatchCodec.computeChecksum(footer, 0, length) != checksum) {
        throw new IOException("the CRC32C of the footer is wrong");
      }
      return OutputFooter.parseFrom(footer);
    } catch (IOException e) {
      throw new InvalidInputException(
          "cannot read %s: %s".formatted(content.file().getPath(), e), e);
    }
  }

  private static byte[] readRange(Chunk.InFile content, long position, int length)
      throws IOException {
    if (position < 0 || length < 0) {
      throw new IOException("the file is truncated");
    }
    byte[] bytes = new byte[length];
    content.file().readFully(content.position() + position, ByteBuffer.wrap(bytes));
    return bytes;
  }
}
