package dev.keelson.formats.text;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The compression of a text file, which its name's suffix gives. */
enum TextCompression {
  GZIP(".gz"),
  ZSTD(".zst"),
  NONE("");

  private static final int GZIP_BUFFER_BYTES = 64 * 1024;

  private static final int ZSTD_LEVEL = 1;

  private final String suffix;

  TextCompression(String suffix) {
    this.suffix = suffix;
  }

  static TextCompression ofFile(String uri) {
    return Arrays.stream(values())
        .filter(value -> uri.toLowerCase(Locale.ROOT).endsWith(value.suffix))
        .findFirst()
        .orElse(NONE);
  }

  String getSuffix() {
    return suffix;
  }

  InputStream decompress(InputStream input) throws IOException {
    return switch (this) {
      case GZIP -> new GZIPInputStream(input, GZIP_BUFFER_BYTES);
      case ZSTD -> new ZstdInputStream(input);
      case NONE -> input;
    };
  }

  OutputStream compress(OutputStream output) throws IOException {
    return switch (this) {
      case GZIP -> new FastGzipOutputStream(output);
      case ZSTD -> new ZstdOutputStream(output, ZSTD_LEVEL);
      case NONE -> output;
    };
  }

  /** The default level takes several times as long as encoding the rows; see journal/formats.md. */
  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, GZIP_BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
