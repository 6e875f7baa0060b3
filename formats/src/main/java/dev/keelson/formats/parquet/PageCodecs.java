package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.parquet.encoding.PageInput;
import io.airlift.compress.v3.Compressor;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.lz4.Lz4Decompressor;
import io.airlift.compress.v3.snappy.SnappyCompressor;
import io.airlift.compress.v3.zstd.ZstdCompressor;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.airlift.compress.v3.zstd.ZstdNativeCompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.format.CompressionCodec;
import org.brotli.dec.BrotliInputStream;

/** Compresses and decompresses pages, with native libraries where the platform has them. */
final class PageCodecs {
  private static final int ZSTD_LEVEL = 1;

  private PageCodecs() {}

  /** Returns the size of the output buffer for a page of {@code length} uncompressed bytes. */
  static int getOutputCapacity(CompressionCodec codec, int length) {
    return codec == CompressionCodec.SNAPPY ? length + SnappyDecoder.SCRATCH_BYTES : length;
  }

  /** Writes {@code length} bytes to the start of {@code output}; see {@link #getOutputCapacity}. */
  static void decompressPage(CompressionCodec codec, PageInput input, byte[] output, int length) {
    byte[] bytes = input.getArray();
    int size = input.getRemainingBytes();
    int start = input.consumeBytes(size);
    int actualLength;
    try {
      actualLength =
          switch (codec) {
            case SNAPPY -> SnappyDecoder.decompressBlock(bytes, start, size, output, length);
            case ZSTD ->
                ZstdDecompressor.create().decompress(bytes, start, size, output, 0, length);
            case LZ4_RAW ->
                Lz4Decompressor.create().decompress(bytes, start, size, output, 0, length);
            case LZ4 -> decompressHadoopLz4(bytes, start, size, output, length);
            case GZIP ->
                readPage(
                    new GZIPInputStream(new ByteArrayInputStream(bytes, start, size), 8192),
                    output,
                    length);
            case BROTLI ->
                readPage(
                    new BrotliInputStream(new ByteArrayInputStream(bytes, start, size)),
                    output,
                    length);
            default ->
                throw new KeelsonException(
                    ErrorCode.UNSUPPORTED,
                    "compression codec %s is not supported".formatted(codec));
          };
    } catch (IOException | MalformedInputException | IllegalArgumentException e) {
      throw PageInput.createFormatError("invalid %s page: %s".formatted(codec, e.getMessage()));
    }
    if (actualLength != length) {
      throw PageInput.createFormatError(
          "a page has %d bytes after decompression; expected %d".formatted(actualLength, length));
    }
  }

  /** Appends the compressed content of {@code page} to {@code output}. */
  static void compressPage(CompressionCodec codec, ByteWriter page, ByteWriter output) {
    if (codec == CompressionCodec.UNCOMPRESSED) {
      output.writeBytes(page.getArray(), 0, page.getSize());
      return;
    }
    Compressor compressor =
        codec == CompressionCodec.ZSTD ? createZstdCompressor() : SnappyCompressor.create();
    int maxLength = compressor.maxCompressedLength(page.getSize());
    byte[] destination = output.reserve(maxLength);
    int length =
        compressor.compress(
            page.getArray(), 0, page.getSize(), destination, output.getSize(), maxLength);
    output.setSize(output.getSize() + length);
  }

  /** The Java implementation has only its default level. */
  private static Compressor createZstdCompressor() {
    return ZstdNativeCompressor.isEnabled()
        ? ZstdCompressor.create(ZSTD_LEVEL)
        : ZstdCompressor.create();
  }

  private static int readPage(InputStream input, byte[] output, int length) throws IOException {
    try (input) {
      return input.readNBytes(output, 0, length);
    }
  }

  /** The deprecated LZ4 codec means Hadoop's framing to some writers and a raw block to others. */
  private static int decompressHadoopLz4(
      byte[] bytes, int start, int size, byte[] output, int length) {
    Lz4Decompressor decompressor = Lz4Decompressor.create();
    ByteBuffer frames = ByteBuffer.wrap(bytes, start, size);
    int outputOffset = 0;
    // A block has its uncompressed length, and then chunks that each have their compressed size.
    for (int blockEnd = 0; frames.remaining() >= Integer.BYTES; ) {
      int count = frames.getInt();
      boolean startsBlock = outputOffset == blockEnd;
      if (Integer.compareUnsigned(count, startsBlock ? length - outputOffset : frames.remaining())
          > 0) {
        break;
      }
      if (startsBlock) {
        blockEnd += count;
      } else {
        outputOffset +=
            decompressor.decompress(
                bytes, frames.position(), count, output, outputOffset, blockEnd - outputOffset);
        frames.position(frames.position() + count);
      }
    }
    return outputOffset > 0
        ? outputOffset
        : decompressor.decompress(bytes, start, size, output, 0, length);
  }
}
