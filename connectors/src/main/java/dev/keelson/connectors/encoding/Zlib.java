package dev.keelson.connectors.encoding;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** Fast compression with a checksum, for lists of files. */
public final class Zlib {
  private static final int BUFFER_BYTES = 16 << 10;

  private Zlib() {}

  public static byte[] compressBytes(byte[] content) {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        OutputStream output = new DeflaterOutputStream(compressed, deflater, BUFFER_BYTES)) {
      output.write(content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  /** {@code description} names the content in an error. */
  public static byte[] decompressBytes(byte[] compressed, String description) {
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(compressed))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA, "%s is corrupt: %s".formatted(description, e.getMessage()), e);
    }
  }
}
