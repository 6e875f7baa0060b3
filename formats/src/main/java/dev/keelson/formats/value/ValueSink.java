package dev.keelson.formats.value;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.Utf8Validator;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.RoundingWarnings;
import dev.keelson.formats.text.BatchParser;
import dev.keelson.formats.text.ColumnParser;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.text.ValueParser;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Receives the decoded values of one column, or of one component of a nested column. Each method
 * throws {@code MALFORMED_INPUT} if the type cannot hold its value.
 */
public final class ValueSink {
  private static final long DAY_MICROS = 86_400_000_000L;

  // The years 1 to 9999. A count in a finer unit than the assumed one lies outside them.
  private static final long MIN_DAY = -719_162;
  private static final long MAX_DAY = 2_932_896;

  private final String columnName;
  private final DataType type;
  private final int integerBitWidth;
  private final boolean isWide;
  private final ValueParser converter;
  private final BatchParser batch;

  /** Null for a component, which is written to {@link #components}. */
  private final @Nullable ColumnParser column;

  private final ByteWriter components = new ByteWriter(0);

  /** Whether a value follows the earlier ones, instead of replacing them. */
  private final boolean isElement;

  private final ValueSink[] children;
  private final ByteWriter content = new ByteWriter(0);
  private final Map<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);

  private boolean hasReportedRounding;

  private ValueSink(
      String columnName,
      DataType type,
      BatchParser batch,
      @Nullable ColumnParser column,
      boolean isElement) {

    this.columnName = columnName;
    this.type = type;
    this.batch = batch;
    this.column = column;
    this.isElement = isElement;
    integerBitWidth = IntegerTypes.getBitWidth(type);
    isWide = type.getLayout() == ColumnLayout.INT128;
    converter = new ValueParser(columnName, type);
    children =
        type.fields().stream()
            .map(
                field ->
                    new ValueSink(
                        columnName, field.type(), batch, null, type.kind() == TypeKind.ARRAY))
            .toArray(ValueSink[]::new);
  }

  /** Returns a sink for each column of the current row of {@code batch}. */
  public static List<ValueSink> createSinks(BatchParser batch) {
    return IntStream.range(0, batch.getColumnCount())
        .mapToObj(batch::getColumn)
        .map(
            column ->
                new ValueSink(
                    column.getColumn().name(), column.getColumn().type(), batch, column, false))
        .toList();
  }

  public DataType getType() {
    return type;
  }

  /** Returns the sinks of a ROW's fields, of an ARRAY's elements, or of a MAP's key and value. */
  public List<ValueSink> listChildren() {
    return List.of(children);
  }

  public boolean isTimestamp() {
    return type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMP_TZ;
  }

  public boolean isString() {
    return type.kind() == TypeKind.VARCHAR || type.kind() == TypeKind.VARBINARY;
  }

  public void writeNull() {
    if (column != null) {
      column.setNull(batch.getRowIndex());
    } else {
      NestedValues.writeNullComponent(startComponent());
    }
  }

  private ByteWriter startComponent() {
    if (!isElement) {
      components.setSize(0);
    }
    return components;
  }

  /** Writes a value as {@link TypeKind} defines it. */
  public void writeStoredValue(long value) {
    if (column != null) {
      column.setLong(batch.getRowIndex(), value);
    } else if (isWide) {
      NestedValues.writeLongComponent(value >> (Long.SIZE - 1), startComponent());
      components.writeLong(value);
    } else {
      NestedValues.writeLongComponent(value, startComponent());
    }
  }

  /** Writes a value with the BYTES layout, without validating it. */
  public void writeStoredBytes(byte[] bytes, int start, int end) {
    if (column != null) {
      column.setBytes(batch.getRowIndex(), bytes, start, end);
    } else {
      NestedValues.writeBytesComponent(bytes, start, end - start, startComponent());
    }
  }

  /** Writes an object of {@link ColumnValues}. */
  public void writeObject(Object value) {
    writeRow(converter.encodeObject(() -> value));
  }

  /** Writes the first row of {@code value}, which is not NULL. */
  public void writeRow(Column value) {
    if (column != null) {
      column.setValue(batch.getRowIndex(), value);
    } else {
      NestedValues.writeComponent(value, 0, startComponent());
    }
  }

  /** The type is a number. */
  public void writeInteger(long value) {
    if (integerBitWidth > 0 && IntegerTypes.fitsBitWidth(value, integerBitWidth)) {
      writeStoredValue(value);
    } else if (type.isFloatingPoint()) {
      double converted = type.kind() == TypeKind.REAL ? (float) value : (double) value;
      if (converted == 0x1p63 || (long) converted != value) {
        throw createError("%s cannot hold the value %d exactly".formatted(type, value));
      }
      writeDouble(converted);
    } else {
      writeObject(value);
    }
  }

  /** The type is a floating-point number. */
  public void writeDouble(double value) {
    writeStoredValue(LongColumn.encodeDouble(type.kind() == TypeKind.REAL ? (float) value : value));
  }

  /** The type is a number, and the bytes are an unscaled value in big-endian two's complement. */
  public void writeDecimal(byte[] bytes, int start, int end, int scale) {
    if (start == end) {
      throw createError("a decimal has no bytes");
    }
    if (type.kind() == TypeKind.DECIMAL && scale == type.scale() && end - start <= Long.BYTES) {
      long value = bytes[start];
      for (int index = start + 1; index < end; index++) {
        value = (value << Byte.SIZE) | (bytes[index] & 0xFF);
      }
      long limit = LongMath.saturatedPow(10, type.precision());
      if (value > -limit && value < limit) {
        writeStoredValue(value);
        return;
      }
    }
    writeObject(new BigDecimal(new BigInteger(bytes, start, end - start), scale));
  }

  /** The type satisfies {@link #isString}. */
  public void writeString(byte[] bytes, int start, int end) {
    if (type.kind() == TypeKind.VARCHAR && !Utf8Validator.isWellFormed(bytes, start, end)) {
      throw createError("the text is not valid UTF-8");
    }
    writeStoredBytes(bytes, start, end);
  }

  /** The type is DATE. */
  public void writeDays(long dayCount) {
    if (dayCount < MIN_DAY || dayCount > MAX_DAY) {
      throw createError("%d days since 1970 are outside the years 1 to 9999".formatted(dayCount));
    }
    writeStoredValue(dayCount);
  }

  /**
   * The type is TIME or a timestamp, and {@code count} is the time since midnight or since 1970.
   */
  public void writeTime(long count, TimeUnit unit) {
    long micros = unit == TimeUnit.NANOSECONDS ? Math.floorDiv(count, 1000) : unit.toMicros(count);
    boolean isTimeOfDay = type.kind() == TypeKind.TIME;
    if (micros < (isTimeOfDay ? 0 : MIN_DAY * DAY_MICROS)
        || micros >= (isTimeOfDay ? 1 : MAX_DAY + 1) * DAY_MICROS) {
      throw createError(
          "%d %s are outside the range of %s"
              .formatted(count, Ascii.toLowerCase(unit.name()), type));
    }
    if (unit == TimeUnit.NANOSECONDS) {
      reportDroppedNanos(count);
    }
    writeStoredValue(micros);
  }

  /** Warns once if a time of {@code nanos} has digits that microseconds lack. */
  public void reportDroppedNanos(long nanos) {
    if (!hasReportedRounding) {
      hasReportedRounding = RoundingWarnings.reportIfSubMicrosecond(columnName, nanos);
    }
  }

  /** Starts an ARRAY or a MAP. */
  public void clearComponents() {
    children[0].components.setSize(0);
    entries.clear();
  }

  /** Adds the last key and value of the children to a MAP. The last of equal keys counts. */
  public void addEntry() {
    entries.put(children[0].components.toByteArray(), children[1].components.toByteArray());
  }

  /** Writes the nested value that the children have received. */
  public void writeComponents() {
    content.setSize(0);
    if (type.kind() == TypeKind.MAP) {
      entries.forEach(
          (key, value) -> {
            content.writeBytes(key, 0, key.length);
            content.writeBytes(value, 0, value.length);
          });
    } else {
      for (ValueSink child : children) {
        content.writeBytes(child.components.getArray(), 0, child.components.getSize());
      }
    }
    writeStoredBytes(content.getArray(), 0, content.getSize());
  }

  public KeelsonException createError(String reason) {
    return TextValues.createColumnError(columnName, reason);
  }

  /** Returns the error for a field of {@code formatType}, which the type cannot hold. */
  public KeelsonException createTypeError(String formatType) {
    return createError("the declared type %s cannot hold %s".formatted(type, formatType));
  }
}
