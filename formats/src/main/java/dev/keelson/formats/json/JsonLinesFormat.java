package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.formats.DeclaredFields;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.FormatWriter;
import dev.keelson.formats.MissingOptionException;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.event.EventDecoder;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.formats.text.TextInput;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.read.ScanConsumer;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.util.Iterator;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Files with one JSON object, or several adjacent ones, per line. Blank lines are skipped. A file
 * that is an array of objects, or has indented objects, is read whole by its first range.
 */
public final class JsonLinesFormat implements FileFormat {
  private static final int MAX_RECORD_BYTES = 16 << 20;

  private static final int HEAD_BYTES = 1024;

  /**
   * An array, or an object whose first line ends before a member or a value, or whose second line
   * continues it.
   */
  private static final Pattern DOCUMENT_START =
      Pattern.compile("\\s*(\\[|\\{[^\\n]*(?<=[,:\\[{])[ \\t\\r]*\\n|\\{[^\\n]*+\\n\\s*[,}])");

  private final TextFiles files;
  private final List<Field> tableColumns;
  private final JsonFormat recordFormat;

  public JsonLinesFormat(ObjectStore store, TableOptions options, List<Field> tableColumns) {
    this.tableColumns = tableColumns;
    files = new TextFiles(store, options, MAX_RECORD_BYTES);
    recordFormat = JsonFormat.parseFileOptions(options, tableColumns);
  }

  public JsonFormat getRecordFormat() {
    return recordFormat;
  }

  public TextFiles getFiles() {
    return files;
  }

  @Override
  public String getFileSuffix() {
    return ".json" + files.getCompressionSuffix();
  }

  @Override
  public List<Field> inferColumns(List<ObjectMetadata> sampledFiles) {
    throw new KeelsonException(
        ErrorCode.INVALID_SQL,
        "The table of JSON file %s needs a column list".formatted(sampledFiles.getFirst().uri()));
  }

  @Override
  public boolean isBlank(ObjectMetadata file) {
    return files.isBlank(file);
  }

  @Override
  public List<FileRange> listRanges(ObjectMetadata file, List<Field> columns, RangeFilter filter) {
    return files.listRanges(file);
  }

  @Override
  public SplitReader openReader(List<FileRead> reads, MemoryReservation memory) {
    Iterator<FileRead> remainingReads = reads.iterator();
    return output -> {
      FileRead read = remainingReads.next();
      JsonDecoder decoder = recordFormat.createDecoder(read.columns());
      decoder.setUnreadFields(ScanConsumer.getUnreadFields(output));
      readRange(read, decoder, output);
      if (read.start() == 0 && decoder.hasOnlyUnmatchedRecords()) {
        refuseEnvelope(read.file(), read.columns());
      }
      decoder.reportUnmatchedColumns();
    };
  }

  private void refuseEnvelope(ObjectMetadata file, List<Field> readColumns) {
    try (TextInput input = files.openFile(file, 0, file.length())) {
      new EnvelopeDetector(tableColumns, readColumns).checkText(input.openRemainingText());
    } catch (KeelsonException e) {
      throw files.addLocation(file, 0, e);
    }
  }

  private void readRange(FileRead read, JsonDecoder decoder, BatchConsumer output) {
    ObjectMetadata file = read.file();
    long start = read.start();
    if (start > 0) {
      try (TextInput head = files.openFile(file, 0, 1)) {
        if (!files.isSplittable(file) || startsDocument(file, head)) {
          return;
        }
      }
    }
    try (TextInput input = files.openFile(file, Math.max(0, start - 1), read.end())) {
      if (start == 0 && startsDocument(file, input)) {
        readDocument(read, input, decoder, output);
        return;
      }
      long end = files.getEndPosition(read);
      try {
        if (start > 0) {
          input.skipLongLine(end);
        }
      } catch (KeelsonException e) {
        throw files.addLocation(file, input.getPosition(), e);
      }
      // A byte order mark belongs to the first line, and so to the first range.
      long limit = start == 0 ? Math.max(end, input.getPosition() + 1) : end;
      EventDecoder lines =
          new EventDecoder(
              decoder,
              (_, position, record, reason) -> {
                try {
                  files.reportRecord(read, position, record, createRecordError(reason));
                } catch (KeelsonException e) {
                  throw files.addLocation(file, position, e);
                }
              });
      boolean isInsideLine = false;
      while (isInsideLine || input.getPosition() < limit) {
        int recordsEnd = bufferRecords(file, input);
        if (recordsEnd < 0) {
          break;
        }
        EventDecoder.Chunk chunk = lines.startChunk(input.getBuffer(), file.uri(), output);
        isInsideLine = recordsEnd < input.getLimit() && input.getBuffer()[recordsEnd] != '\n';
        decodeBufferedLines(input, recordsEnd, limit, chunk);
      }
      lines.flushRows(output);
    }
  }

  /** A declaration that does not fit would make a dead letter of every record of the file. */
  private static KeelsonException createRecordError(String reason) {
    return DeclaredFields.isDeclarationError(reason)
        ? new MissingOptionException(reason)
        : TextValues.createRecordError(reason);
  }

  /** Skips the byte order mark, and returns whether the text cannot have one record per line. */
  private boolean startsDocument(ObjectMetadata file, TextInput input) {
    try {
      input.skipByteOrderMark();
    } catch (KeelsonException e) {
      throw files.addLocation(file, 0, e);
    }
    int length = Math.min(HEAD_BYTES, input.getLimit() - input.getOffset());
    return DOCUMENT_START
        .matcher(new String(input.getBuffer(), input.getOffset(), length, UTF_8))
        .lookingAt();
  }

  private void readDocument(
      FileRead read, TextInput input, JsonDecoder decoder, BatchConsumer output) {
    JsonDocumentReader reader = new JsonDocumentReader(input.openRemainingText(), MAX_RECORD_BYTES);
    files.readRecords(
        read.file(),
        () -> input.getPosition() + reader.getRecordPosition(),
        decoder.getBatch(),
        output,
        () ->
            reader.readRecord(
                record -> {
                  try {
                    decoder.decodeRecord(record, 0, record.length);
                  } catch (KeelsonException e) {
                    read.reportRecord(
                        input.getPosition() + reader.getRecordPosition(),
                        record,
                        createRecordError(e.getMessage()));
                  }
                }));
  }

  @Override
  public void validateWritableColumns(List<Field> columns) {
    files.validateWritable();
  }

  @Override
  public FormatWriter createWriter(List<Field> columns, ObjectUpload output) {
    return files.createWriter(output, new byte[0], new JsonEncoder(columns));
  }

  /**
   * Buffers the next line, or those of its adjacent objects that fit, and returns the index of
   * their end. Returns -1 at the end of the file.
   */
  private int bufferRecords(ObjectMetadata file, TextInput input) {
    try {
      if (!input.hasBytes()) {
        return -1;
      }
      do {
        byte[] bytes = input.getBuffer();
        int lineEnd = ByteSearch.findByte(bytes, input.getOffset(), input.getLimit(), (byte) '\n');
        int end =
            lineEnd < input.getLimit()
                ? lineEnd
                : AdjacentObjects.findLastStart(bytes, input.getOffset(), lineEnd);
        if (lineEnd < input.getLimit() || end > input.getOffset()) {
          return end;
        }
      } while (input.fillBuffer());
      return input.getLimit();
    } catch (KeelsonException e) {
      throw files.addLocation(file, input.getPosition(), e);
    }
  }

  /** Decodes the text of {@link #bufferRecords}, and the whole lines that start before a limit. */
  private static void decodeBufferedLines(
      TextInput input, int recordsEnd, long limit, EventDecoder.Chunk chunk) {
    byte[] bytes = input.getBuffer();
    int end = recordsEnd;
    do {
      if (!ByteSearch.isBlank(bytes, input.getOffset(), end)) {
        chunk.addRecord(input.getOffset(), end, input.getPosition());
      }
      input.setOffset(end < input.getLimit() && bytes[end] == '\n' ? end + 1 : end);
      end = ByteSearch.findByte(bytes, input.getOffset(), input.getLimit(), (byte) '\n');
    } while (end < input.getLimit() && input.getPosition() < limit);
    chunk.decodeRecords();
  }
}
