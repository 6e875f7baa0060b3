package dev.keelson.formats.text;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4HadoopStreams;
import io.airlift.compress.v3.snappy.SnappyHadoopStreams;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import java.util.zip.InflaterInputStream;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;
import org.apache.commons.compress.compressors.snappy.FramedSnappyCompressorInputStream;
import org.tukaani.xz.XZInputStream;

/** The compression of a text file, which its signature gives, or else its name's suffix. */
enum TextCompression {
  GZIP(".gz", ".gzip"),
  ZSTD(".zst", ".zstd"),
  // The codecs of Hadoop, which are only read.
  BZIP2(".bz2", ".bzip2"),
  DEFLATE(".deflate"),
  LZ4(".lz4"),
  SNAPPY(".snappy"),
  // The frame formats of the command-line tools.
  LZ4_FRAMED(".lz4"),
  SNAPPY_FRAMED(".sz"),
  XZ(".xz"),
  // Refused, instead of being read as invalid text.
  ZIP(".zip"),
  NONE("");

  /** The bytes that {@link #detectCompression} needs. */
  static final int SIGNATURE_BYTES = 12;

  /** The largest dictionary of xz's presets is 64 MiB. */
  private static final int MAX_XZ_MEMORY_KIB = 72 << 10;

  private static final int GZIP_BUFFER_BYTES = 64 * 1024;

  private static final int HADOOP_BUFFER_BYTES = 256 * 1024;
  private static final int ZSTD_LEVEL = 1;

  private final String suffix;
  private final String longSuffix;

  TextCompression(String suffix) {
    this(suffix, suffix);
  }

  TextCompression(String suffix, String longSuffix) {
    this.suffix = suffix;
    this.longSuffix = longSuffix;
  }

  static TextCompression ofFile(String uri) {
    String name = uri.toLowerCase(Locale.ROOT);
    return Arrays.stream(values())
        .filter(value -> name.endsWith(value.suffix) || name.endsWith(value.longSuffix))
        .findFirst()
        .orElse(NONE);
  }

  /** Hadoop's codecs have no signature, and those of zlib and bzip2 can be the start of a text. */
  static TextCompression detectCompression(String uri, byte[] signature) {
    try {
      return switch (CompressorStreamFactory.detect(new ByteArrayInputStream(signature))) {
        case CompressorStreamFactory.GZIP -> GZIP;
        case CompressorStreamFactory.ZSTANDARD -> ZSTD;
        case CompressorStreamFactory.BZIP2 -> ofFile(uri) == NONE ? NONE : BZIP2;
        case CompressorStreamFactory.LZ4_FRAMED -> LZ4_FRAMED;
        case CompressorStreamFactory.SNAPPY_FRAMED -> SNAPPY_FRAMED;
        case CompressorStreamFactory.XZ -> XZ;
        case CompressorStreamFactory.DEFLATE -> ofFile(uri) == NONE ? NONE : DEFLATE;
        default -> ofFile(uri);
      };
    } catch (CompressorException _) {
      return ZipArchiveInputStream.matches(signature, signature.length) ? ZIP : ofFile(uri);
    }
  }

  String getSuffix() {
    return suffix;
  }

  InputStream decompress(InputStream input) throws IOException {
    return switch (this) {
      case GZIP -> new ConcatenatedInputStream(input, GzipCompressorInputStream::new);
      case ZSTD -> new ZstdInputStream(input);
      case BZIP2 -> new ConcatenatedInputStream(input, BZip2CompressorInputStream::new);
      case DEFLATE -> new ConcatenatedInflaterInputStream(input);
      case LZ4 ->
          new CheckedInputStream(
              new Lz4HadoopStreams(false, HADOOP_BUFFER_BYTES)
                  .createInputStream(checkHadoopFraming(input)));
      case SNAPPY ->
          new CheckedInputStream(
              new SnappyHadoopStreams(false, HADOOP_BUFFER_BYTES)
                  .createInputStream(checkHadoopFraming(input)));
      case LZ4_FRAMED -> new ConcatenatedInputStream(input, FramedLZ4CompressorInputStream::new);
      case SNAPPY_FRAMED -> new FramedSnappyCompressorInputStream(new BufferedInputStream(input));
      case XZ -> new XZInputStream(new BufferedInputStream(input), MAX_XZ_MEMORY_KIB);
      case ZIP ->
          throw new IOException(
              ".zip is not supported, because it is an archive; extract its files");
      case NONE -> input;
    };
  }

  OutputStream compress(OutputStream output) throws IOException {
    return switch (this) {
      case GZIP -> new FastGzipOutputStream(output);
      case ZSTD -> new ZstdOutputStream(output, ZSTD_LEVEL);
      case NONE -> output;
      default -> throw new IllegalStateException(this + " is not an output compression");
    };
  }

  /** Other framings share the suffix. Their signature would be taken for a huge block length. */
  private InputStream checkHadoopFraming(InputStream input) throws IOException {
    PushbackInputStream framed = new PushbackInputStream(input);
    if (framed.read() != 0) {
      throw new IOException("expected Hadoop's block format in a %s file".formatted(suffix));
    }
    framed.unread(0);
    return framed;
  }

  /** Continues after the end of a zlib stream, where its superclass ignores the remaining input. */
  private static final class ConcatenatedInflaterInputStream extends InflaterInputStream {
    ConcatenatedInflaterInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      int count;
      while ((count = super.read(bytes, offset, length)) < 0) {
        if (inf.needsDictionary()) {
          throw new IOException("the stream needs a preset dictionary");
        }
        int remainingCount = inf.getRemaining();
        while (remainingCount == 0
            || ConcatenatedInputStream.isPadding(buf[len - remainingCount])) {
          if (remainingCount > 0) {
            remainingCount--;
          } else {
            len = in.readNBytes(buf, 0, buf.length);
            remainingCount = len;
            if (len == 0) {
              // A further call must not find the padding as remaining input.
              inf.setInput(buf, 0, 0);
              return -1;
            }
          }
        }
        inf.reset();
        inf.setInput(buf, len - remainingCount, remainingCount);
      }
      return count;
    }
  }

  /** Reports corrupt data as the JDK's decompressors do, with an {@link IOException}. */
  private static final class CheckedInputStream extends FilterInputStream {
    CheckedInputStream(InputStream input) {
      super(input);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      try {
        return super.read(bytes, offset, length);
      } catch (MalformedInputException | IllegalArgumentException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
  }

  /** The default level takes several times as long as encoding the rows; see journal/formats.md. */
  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, GZIP_BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
