package dev.keelson.formats.csv;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.formats.text.RowEncoder;
import dev.keelson.formats.text.ValueWriter;
import java.util.Arrays;
import java.util.List;

/** Writes rows as CSV, quoting a field only where it would otherwise read back differently. */
final class CsvEncoder implements RowEncoder {
  private final CsvDialect dialect;
  private final List<DataType> types;
  private final byte[] nullLiteral;

  /** Whether no number, date or time can need quotes, as with every usual dialect. */
  private final boolean hasPlainScalars;

  private final ByteWriter text = new ByteWriter(0);

  CsvEncoder(CsvDialect dialect, List<DataType> types) {
    this.dialect = dialect;
    this.types = types;
    this.nullLiteral = dialect.nullLiteral().toByteArray();
    hasPlainScalars =
        nullLiteral.length == 0
            && ",;\t|".indexOf(dialect.delimiter()) >= 0
            && (dialect.quote() == '"' || dialect.quote() == CsvDialect.NO_QUOTE);
  }

  @Override
  public void encodeRow(RowBatch batch, int rowIndex, ByteWriter output) {
    for (int index = 0; index < types.size(); index++) {
      if (index > 0) {
        output.writeByte(dialect.delimiter());
      }
      Column column = batch.getColumn(index);
      if (column.isNull(rowIndex)
          && types.size() == 1
          && nullLiteral.length == 0
          && column.getLayout() != ColumnLayout.BYTES
          && dialect.quote() != CsvDialect.NO_QUOTE) {
        // A blank line could be taken for padding. Only in a string column are these quotes a
        // value.
        writeField(nullLiteral, 0, 0, output);
      } else if (column.isNull(rowIndex)) {
        output.writeBytes(nullLiteral, 0, nullLiteral.length);
      } else if (types.get(index).kind() == TypeKind.VARCHAR
          && column instanceof BytesColumn strings) {
        writeField(strings.getData(), strings.getStart(rowIndex), strings.getEnd(rowIndex), output);
      } else if (hasPlainScalars && column.getLayout() != ColumnLayout.BYTES) {
        ValueWriter.writeValue(types.get(index), column, rowIndex, output);
      } else {
        text.setSize(0);
        ValueWriter.writeValue(types.get(index), column, rowIndex, text);
        writeField(text.getArray(), 0, text.getSize(), output);
      }
    }
  }

  private void writeField(byte[] bytes, int start, int end, ByteWriter output) {
    if (!needsQuotes(bytes, start, end)) {
      output.writeBytes(bytes, start, end - start);
      return;
    }
    if (dialect.quote() == CsvDialect.NO_QUOTE) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "Value '%s' needs quotes, but 'csv.disable-quote-character' is set"
              .formatted(Excerpts.getExcerpt(new String(bytes, start, end - start, UTF_8))));
    }
    output.writeByte(dialect.quote());
    for (int offset = start; offset < end; offset++) {
      if (bytes[offset] == dialect.quote()) {
        output.writeByte(dialect.quote());
      }
      output.writeByte(bytes[offset]);
    }
    output.writeByte(dialect.quote());
  }

  private boolean needsQuotes(byte[] bytes, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      byte value = bytes[offset];
      if (value == dialect.delimiter()
          || value == dialect.quote()
          || CsvDialect.isLineBreak(value)) {
        return true;
      }
    }
    boolean resemblesPadding =
        (types.size() == 1 && ByteSearch.isBlank(bytes, start, end))
            || (end - start >= 3
                && bytes[start] == (byte) 0xEF
                && bytes[start + 1] == (byte) 0xBB
                && bytes[start + 2] == (byte) 0xBF);
    // A reader skips a blank line, and a byte order mark at the start of a file.
    return (resemblesPadding && dialect.quote() != CsvDialect.NO_QUOTE)
        || (start < end && dialect.isSkippedSpace(bytes[start]))
        || Arrays.equals(bytes, start, end, nullLiteral, 0, nullLiteral.length);
  }
}
