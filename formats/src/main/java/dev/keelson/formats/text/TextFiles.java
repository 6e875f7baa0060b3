package dev.keelson.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.FormatWriter;
import dev.keelson.formats.MissingOptionException;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.formats.io.ReadAheadInput;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ReaderInputStream;

/** Opens, splits and creates the files of a text format. Positions count bytes of UTF-8 text. */
public final class TextFiles {
  private static final long SPLIT_BYTES = 16 << 20;
  private static final int LOCAL_READ_AHEAD_BYTES = 256 * 1024;

  private static final int ESTIMATED_RECORD_BYTES = 100;
  private static final int ESTIMATED_COMPRESSION_RATIO = 5;

  private static final int MAX_CACHED_FILE_COUNT = 4096;

  private record FileKey(String uri, long length) {}

  /** A read from the start of a file refreshes its entry, and needs no request of its own. */
  private final Cache<FileKey, TextCompression> compressions =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_FILE_COUNT).build();

  private final ObjectStore store;
  private final Charset charset;
  private final boolean hasEncodingOption;
  private final TextCompression outputCompression;
  private final int maxRecordBytes;

  /** Reads the options {@code encoding} and {@code compression}. */
  public TextFiles(ObjectStore store, TableOptions options, int maxRecordBytes) {
    this.store = store;
    this.maxRecordBytes = maxRecordBytes;
    outputCompression =
        TextCompression.valueOf(
            options.getChoice("compression", "none", "gzip", "zstd").toUpperCase(Locale.ROOT));
    try {
      charset = options.findString("encoding").map(Charset::forName).orElse(UTF_8);
      hasEncodingOption = options.findString("encoding").isPresent();
    } catch (IllegalArgumentException e) {
      throw options.createValueError(
          "encoding", "a character set such as UTF-8, UTF-16 or windows-1252");
    }
  }

  public String getCompressionSuffix() {
    return outputCompression.getSuffix();
  }

  /** Returns {@code name} without the suffix that makes a reader decompress the file. */
  public static String removeCompressionSuffix(String name) {
    return TextCompression.ofFile(name) == TextCompression.NONE
        ? name
        : name.substring(0, name.lastIndexOf('.'));
  }

  public static boolean haveSameCompression(String name, String otherName) {
    return TextCompression.ofFile(name) == TextCompression.ofFile(otherName);
  }

  /**
   * Returns byte ranges, without I/O. A range has the records that start in it, but the first has
   * all if a reader finds that the file is not {@linkplain #isSplittable splittable}.
   */
  public List<FileRange> listRanges(ObjectMetadata file) {
    if (file.length() > 0 && !mayBeSplittable(file)) {
      long byteCount = ESTIMATED_COMPRESSION_RATIO * file.length();
      return List.of(
          new FileRange(
              0, Long.MAX_VALUE, Math.ceilDiv(byteCount, ESTIMATED_RECORD_BYTES), byteCount));
    }
    List<FileRange> ranges = new ArrayList<>();
    for (long start = 0; start < file.length(); start += SPLIT_BYTES) {
      long length = Math.min(SPLIT_BYTES, file.length() - start);
      ranges.add(
          new FileRange(
              start, start + length, Math.ceilDiv(length, ESTIMATED_RECORD_BYTES), length));
    }
    return ranges;
  }

  private boolean mayBeSplittable(ObjectMetadata file) {
    return TextCompression.ofFile(file.uri()) == TextCompression.NONE && charset.equals(UTF_8);
  }

  /** Returns whether the stored bytes are the text. It may read the file's signature. */
  public boolean isSplittable(ObjectMetadata file) {
    if (!mayBeSplittable(file)) {
      return false;
    }
    TextCompression compression = compressions.getIfPresent(new FileKey(file.uri(), file.length()));
    if (compression == null) {
      byte[] signature = new byte[(int) Math.min(file.length(), TextCompression.SIGNATURE_BYTES)];
      store.readRange(file, 0, ByteBuffer.wrap(signature));
      compression = detectCompression(file, signature);
    }
    return compression == TextCompression.NONE;
  }

  private TextCompression detectCompression(ObjectMetadata file, byte[] signature) {
    TextCompression compression = TextCompression.detectCompression(file.uri(), signature);
    compressions.put(new FileKey(file.uri(), file.length()), compression);
    return compression;
  }

  /**
   * Opens the text from {@code position}. The caller expects to read it up to {@code expectedEnd}.
   */
  public TextInput openFile(ObjectMetadata file, long position, long expectedEnd) {
    if (position > 0 && isSplittable(file)) {
      return new TextInput(openBytes(file, position, expectedEnd), position, maxRecordBytes);
    }
    PushbackInputStream bytes =
        new PushbackInputStream(openBytes(file, 0, expectedEnd), TextCompression.SIGNATURE_BYTES);
    try {
      byte[] signature = bytes.readNBytes(TextCompression.SIGNATURE_BYTES);
      bytes.unread(signature);
      InputStream text = detectCompression(file, signature).decompress(bytes);
      if (!charset.equals(UTF_8)) {
        BOMInputStream marked =
            BOMInputStream.builder().setInputStream(text).setInclude(true).get();
        text =
            marked.hasBOM()
                ? marked
                : ReaderInputStream.builder()
                    .setReader(new InputStreamReader(marked, charset.newDecoder()))
                    .setCharset(UTF_8)
                    .get();
      }
      text.skipNBytes(position);
      return new TextInput(text, position, maxRecordBytes);
    } catch (IOException e) {
      IOUtils.closeQuietly(bytes);
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT, "Cannot decompress %s: %s".formatted(file.uri(), e), e);
    }
  }

  /**
   * Returns the position in the text before which the records of {@code read} start, or 0 if it has
   * none because its file is compressed.
   */
  public long getEndPosition(FileRead read) {
    return isSplittable(read.file()) ? read.end() : read.start() == 0 ? Long.MAX_VALUE : 0;
  }

  /** Returns whether the text has nothing but a byte order mark and whitespace. */
  public boolean isBlank(ObjectMetadata file) {
    try (TextInput input = openFile(file, 0, file.length())) {
      input.skipByteOrderMark();
      for (; input.hasBytes(); input.setOffset(input.getLimit())) {
        for (int offset = input.getOffset(); offset < input.getLimit(); offset++) {
          if (!Character.isWhitespace(input.getBuffer()[offset])) {
            return false;
          }
        }
      }
      return true;
    } catch (KeelsonException e) {
      throw addLocation(file, 0, e);
    }
  }

  /** Emits the rows that {@code recordParser} adds to {@code batch}, until it returns false. */
  public void readRecords(
      ObjectMetadata file,
      LongSupplier recordPosition,
      BatchParser batch,
      BatchConsumer output,
      BooleanSupplier recordParser) {
    for (boolean hasRecord = true; hasRecord; batch.flushIfFull(output)) {
      try {
        hasRecord = recordParser.getAsBoolean();
      } catch (KeelsonException e) {
        throw addLocation(file, recordPosition.getAsLong(), e);
      }
    }
    batch.flushRows(output);
  }

  /** Adds the file and the line at {@code position} to an error about the text. */
  public KeelsonException addLocation(
      ObjectMetadata file, long position, KeelsonException failure) {
    if (failure.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
      return failure;
    }
    return new KeelsonException(
        ErrorCode.MALFORMED_INPUT,
        "Cannot read %s, line %d: %s"
            .formatted(file.uri(), findLineNumber(file, position), failure.getMessage()),
        failure);
  }

  public void validateWritable() {
    if (!charset.equals(UTF_8)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Option 'encoding' is %s; files are written only in UTF-8".formatted(charset));
    }
  }

  /** Creates a writer of {@code header} and then one line per row. */
  public FormatWriter createWriter(ObjectUpload output, byte[] header, RowEncoder encoder) {
    return new TextWriter(output, outputCompression, header, encoder);
  }

  private InputStream openBytes(ObjectMetadata file, long start, long expectedEnd) {
    return ObjectUris.isFileUri(file.uri())
        ? new RangeInput(store, file, start, file.length(), LOCAL_READ_AHEAD_BYTES)
        : new ReadAheadInput(store, file, start, expectedEnd);
  }

  /** Reads the file again, because a split does not know how many lines precede it. */
  private long findLineNumber(ObjectMetadata file, long position) {
    long lineNumber = 1;
    byte previous = 0;
    try (TextInput input = openFile(file, 0, position)) {
      while (input.getPosition() < position && input.hasBytes()) {
        int end =
            (int) Math.min(input.getLimit(), input.getOffset() + position - input.getPosition());
        for (int offset = input.getOffset(); offset < end; offset++) {
          byte value = input.getBuffer()[offset];
          lineNumber += value == '\r' || (value == '\n' && previous != '\r') ? 1 : 0;
          previous = value;
        }
        input.setOffset(end);
      }
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
        throw e;
      }
      // Corrupt compressed data follows within one buffer, so the count is a lower bound.
    }
    return lineNumber;
  }

  /**
   * Passes a malformed record to the handler of {@code read}, or throws. Text that is not UTF-8 may
   * show the encoding of the whole file, so it is no dead letter unless {@code encoding} is set.
   */
  public void reportRecord(FileRead read, long offset, byte[] record, KeelsonException failure) {
    if (read.malformedRecordHandler().isPresent()
        && !hasEncodingOption
        && !Utf8.isWellFormed(record)) {
      throw new MissingOptionException(
          "the text is not valid UTF-8; set 'encoding', such as 'windows-1252', or to 'UTF-8' if the record is malformed");
    }
    read.reportRecord(offset, record, failure);
  }
}
