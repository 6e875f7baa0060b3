package dev.keelson.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.columnar.text.Utf8Validator;
import dev.keelson.formats.io.BufferPool;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Parses text into the rows of one column. Unlike a {@link ColumnBuilder}, it allows the current
 * row to be set again, so a repeated field or a record that turns out malformed needs no rollback.
 */
public final class ColumnParser {
  private static final long[] NO_LONGS = {};

  private final Field column;
  private final DataType type;
  private final ColumnLayout layout;
  private final ValueParser parser;
  private final boolean[] nulls = new boolean[RowBatch.TARGET_ROW_COUNT];
  private final long[] lowWords;
  private final long[] highWords;
  private final int[] offsets;
  private final ByteWriter data = new ByteWriter(0);
  private boolean mayHaveNulls;

  ColumnParser(Field column) {
    this.column = column;
    type = column.type();
    layout = type.getLayout();
    parser = new ValueParser(column.name(), type);
    lowWords = layout == ColumnLayout.BYTES ? NO_LONGS : new long[nulls.length];
    highWords = layout == ColumnLayout.INT128 ? new long[nulls.length] : NO_LONGS;
    offsets = new int[layout == ColumnLayout.BYTES ? nulls.length + 1 : 0];
  }

  public Field getColumn() {
    return column;
  }

  public void setNull(int rowIndex) {
    if (layout == ColumnLayout.BYTES) {
      offsets[rowIndex + 1] = offsets[rowIndex];
    } else {
      setLong(rowIndex, 0);
    }
    nulls[rowIndex] = true;
    mayHaveNulls = true;
  }

  /** Sets a row from {@code bytes[start..end)}, which has the padding of {@link BufferPool}. */
  public void setText(int rowIndex, byte[] bytes, int start, int end) {
    if (trySetCommonText(rowIndex, bytes, start, end)) {
      return;
    }
    if (!Utf8Validator.isWellFormed(bytes, start, end)) {
      throw TextValues.createColumnError(
          column.name(), "the text is not valid UTF-8; set 'encoding', such as 'windows-1252'");
    }
    setParsedText(rowIndex, new String(bytes, start, end - start, UTF_8));
  }

  /** Like {@link #setText} for a valid string or a value in its usual spelling; otherwise false. */
  public boolean trySetCommonText(int rowIndex, byte[] bytes, int start, int end) {
    if (type.kind() == TypeKind.VARCHAR) {
      boolean isValid = Utf8Validator.isWellFormed(bytes, start, end);
      if (isValid) {
        setBytes(rowIndex, bytes, start, end);
      }
      return isValid;
    }
    long value = parser.parseCommonText(bytes, start, end);
    if (value != FastValueParser.FAILED) {
      setLong(rowIndex, value);
    }
    return value != FastValueParser.FAILED;
  }

  /** Sets {@code count} rows from {@code rowIndex} on to 64-bit values. */
  public void setLongs(int rowIndex, long[] values, int offset, int count) {
    System.arraycopy(values, offset, lowWords, rowIndex, count);
    Arrays.fill(nulls, rowIndex, rowIndex + count, false);
    if (layout == ColumnLayout.INT128) {
      for (int row = rowIndex; row < rowIndex + count; row++) {
        highWords[row] = lowWords[row] >> (Long.SIZE - 1);
      }
    }
  }

  /**
   * Sets a row to an object of {@link ColumnValues}. An error of {@code value} names the column.
   */
  public void setObject(int rowIndex, Supplier<Object> value) {
    setValue(rowIndex, parser.encodeObject(value));
  }

  /** Sets a row to the first row of {@code value}, which is not NULL. */
  public void setValue(int rowIndex, Column value) {
    switch (value) {
      case LongColumn longs -> setLong(rowIndex, longs.getLong(0));
      case Int128Column decimals -> {
        setLong(rowIndex, decimals.getLowWords()[0]);
        highWords[rowIndex] = decimals.getHighWords()[0];
      }
      case BytesColumn strings ->
          setBytes(rowIndex, strings.getData(), strings.getStart(0), strings.getEnd(0));
    }
  }

  /** Sets a row to {@code bytes[start..end)}, which the caller has validated. */
  public void setBytes(int rowIndex, byte[] bytes, int start, int end) {
    startBytes(rowIndex).writeBytes(bytes, start, end - start);
    finishBytes(rowIndex);
  }

  /** Returns the writer to which the caller appends a row's bytes before {@link #finishBytes}. */
  public ByteWriter startBytes(int rowIndex) {
    data.setSize(offsets[rowIndex]);
    return data;
  }

  public void finishBytes(int rowIndex) {
    offsets[rowIndex + 1] = data.getSize();
    nulls[rowIndex] = false;
  }

  Column buildColumn(int rowCount) {
    boolean[] flags = mayHaveNulls ? Arrays.copyOf(nulls, rowCount) : null;
    mayHaveNulls = false;
    data.setSize(0);
    return switch (layout) {
      case LONG -> new LongColumn(rowCount, Arrays.copyOf(lowWords, rowCount), flags);
      case INT128 ->
          new Int128Column(
              rowCount,
              Arrays.copyOf(highWords, rowCount),
              Arrays.copyOf(lowWords, rowCount),
              flags);
      case BYTES ->
          new BytesColumn(
              rowCount,
              Arrays.copyOf(data.getArray(), offsets[rowCount]),
              Arrays.copyOf(offsets, rowCount + 1),
              flags);
    };
  }

  private void setParsedText(int rowIndex, String text) {
    setObject(rowIndex, () -> TextValues.parseValue(type, text));
  }

  public void setLong(int rowIndex, long value) {
    lowWords[rowIndex] = value;
    nulls[rowIndex] = false;
    if (layout == ColumnLayout.INT128) {
      highWords[rowIndex] = value >> (Long.SIZE - 1);
    }
  }
}
