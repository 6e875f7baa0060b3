package dev.keelson.formats.text;

import java.io.BufferedInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Decompresses all streams of a file. Padding may follow each of them; any other byte must start
 * another stream.
 */
final class ConcatenatedInputStream extends InputStream {
  private static final int BUFFER_BYTES = 64 * 1024;

  /** Decompresses one stream, and leaves its input, which supports marks, at the stream's end. */
  interface Decompressor {
    InputStream openStream(InputStream input) throws IOException;
  }

  private final InputStream input;
  private final Decompressor decompressor;
  private InputStream stream;

  ConcatenatedInputStream(InputStream input, Decompressor decompressor) throws IOException {
    this.input = new BufferedInputStream(input, BUFFER_BYTES);
    this.decompressor = decompressor;
    stream = openStream();
  }

  /** Block devices and archivers append zeros, and scripts a line break. */
  static boolean isPadding(int value) {
    return value == 0 || value == '\n' || value == '\r';
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return read(bytes, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    int count;
    while ((count = stream.read(bytes, offset, length)) < 0 && skipPadding()) {
      stream.close();
      stream = openStream();
    }
    return count;
  }

  @Override
  public void close() throws IOException {
    try (input) {
      stream.close();
    }
  }

  private InputStream openStream() throws IOException {
    return decompressor.openStream(
        new FilterInputStream(input) {
          @Override
          public void close() {
            // The next stream continues in the same input.
          }
        });
  }

  /** Returns false at the end of the input. */
  private boolean skipPadding() throws IOException {
    int value;
    do {
      input.mark(1);
      value = input.read();
    } while (isPadding(value));
    input.reset();
    return value >= 0;
  }
}
