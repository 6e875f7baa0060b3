package dev.keelson.master.result;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.FastValueWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Writes rows as RFC 4180, with the texts of a {@code ResultPage}. NULL is an empty field, and an
 * empty string is {@code ""}. Not thread-safe.
 */
final class CsvRowWriter {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final CharMatcher SPECIAL_CHARACTER = CharMatcher.anyOf("\",\r\n");

  private final OutputStream output;
  private final ByteWriter buffer = new ByteWriter(1024);
  private final Writer textOutput =
      new OutputStreamWriter(new BufferStream(), StandardCharsets.UTF_8);

  CsvRowWriter(OutputStream output) {
    this.output = output;
  }

  void writeHeader(List<Field> columns) throws IOException {
    List<DataType> types = Collections.nCopies(columns.size(), DataType.VARCHAR);
    writeRow(
        types.toArray(DataType[]::new),
        ColumnValues.createBatch(types, List.of(Lists.transform(columns, Field::name))),
        0);
  }

  void writeRow(DataType[] types, RowBatch batch, int rowIndex) throws IOException {
    for (int index = 0; index < types.length; index++) {
      if (!batch.getColumn(index).isNull(rowIndex)) {
        writeValue(types[index], batch.getColumn(index), rowIndex);
      }
      buffer.writeByte(index + 1 < types.length ? ',' : '\n');
      if (buffer.getSize() >= CHUNK_BYTES) {
        flushBuffer();
      }
    }
  }

  void flushBuffer() throws IOException {
    output.write(buffer.getArray(), 0, buffer.getSize());
    buffer.setSize(0);
  }

  private void writeValue(DataType type, Column column, int rowIndex) throws IOException {
    if (column instanceof LongColumn longs
        && FastValueWriter.tryWriteLong(type, longs.getLong(rowIndex), buffer)) {
      return;
    }
    if (column instanceof BytesColumn strings && type.kind() == TypeKind.VARCHAR) {
      writeText(strings.getData(), strings.getStart(rowIndex), strings.getEnd(rowIndex));
    } else if (column instanceof BytesColumn values && !type.fields().isEmpty()) {
      writeNestedValue(type, values, rowIndex);
    } else {
      byte[] text =
          Objects.requireNonNull(ColumnValues.getText(type, column, rowIndex))
              .getBytes(StandardCharsets.UTF_8);
      writeText(text, 0, text.length);
    }
  }

  private void writeText(byte[] bytes, int start, int end) {
    if (start < end && !hasSpecialCharacter(bytes, start, end)) {
      buffer.writeBytes(bytes, start, end - start);
      return;
    }
    buffer.writeByte('"');
    int runStart = start;
    for (int offset = start; offset < end; offset++) {
      if (bytes[offset] == '"') {
        // The quote ends this run and starts the next.
        buffer.writeBytes(bytes, runStart, offset + 1 - runStart);
        runStart = offset;
      }
    }
    buffer.writeBytes(bytes, runStart, end - runStart);
    buffer.writeByte('"');
  }

  private static boolean hasSpecialCharacter(byte[] bytes, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      byte value = bytes[offset];
      if (value == ',' || value == '"' || value == '\n' || value == '\r') {
        return true;
      }
    }
    return false;
  }

  /** Formats the value twice, because its text can be far larger than the value. */
  private void writeNestedValue(DataType type, BytesColumn values, int rowIndex)
      throws IOException {
    Supplier<ByteReader> value =
        () -> new ByteReader(values.getData(), values.getStart(rowIndex), values.getEnd(rowIndex));
    EscapingWriter probe = new EscapingWriter(Writer.nullWriter());
    NestedValues.writeText(type, value.get(), probe);
    String quote = probe.needsQuotes ? "\"" : "";
    textOutput.write(quote);
    NestedValues.writeText(type, value.get(), new EscapingWriter(textOutput));
    textOutput.write(quote);
    textOutput.flush();
  }

  private final class BufferStream extends OutputStream {
    @Override
    public void write(int value) {
      buffer.writeByte(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      buffer.writeBytes(bytes, offset, length);
      if (buffer.getSize() >= CHUNK_BYTES) {
        flushBuffer();
      }
    }
  }

  private static final class EscapingWriter extends Writer {
    private final Writer output;
    private boolean needsQuotes;

    EscapingWriter(Writer output) {
      this.output = output;
    }

    @Override
    public void write(char[] characters, int offset, int length) throws IOException {
      String text = new String(characters, offset, length);
      needsQuotes |= SPECIAL_CHARACTER.matchesAnyOf(text);
      output.write(text.replace("\"", "\"\""));
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}
