package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.RoundingWarnings;
import dev.keelson.formats.parquet.encoding.PageInput;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * How the values of a primitive Parquet column map to a SQL type.
 *
 * @param converter turns the output of a {@link ValueDecoder} into values of {@code type}, and may
 *     modify its argument
 */
record LeafType(DataType type, UnaryOperator<Column> converter) {
  private static final int UUID_BYTES = 16;
  private static final int JULIAN_EPOCH_DAY = 2_440_588;

  /** Returns the mapping that the logical or converted type of {@code element} implies. */
  static LeafType inferType(SchemaElement element) {
    LogicalType logical = LogicalTypes.resolveLogicalType(element);
    if (logical.isSetDECIMAL()) {
      return inferDecimal(element, logical);
    }
    boolean isInterval = element.getConverted_type() == ConvertedType.INTERVAL;
    return switch (requireNonNull(element.getType())) {
      case BOOLEAN -> createUnconverted(DataType.BOOLEAN);
      case INT32 ->
          isInterval ? createUnconverted(DataType.INTERVAL_MONTH) : inferInteger(false, logical);
      case INT64 ->
          isInterval ? createUnconverted(DataType.INTERVAL_DAY) : inferInteger(true, logical);
      case INT96 -> new LeafType(DataType.TIMESTAMP, LeafType::convertInt96);
      case FLOAT ->
          createMapped(
              DataType.REAL, bits -> LongColumn.encodeDouble(Float.intBitsToFloat((int) bits)));
      case DOUBLE -> new LeafType(DataType.DOUBLE, LeafType::canonicalizeDoubles);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> inferBytes(element, logical);
    };
  }

  /** Returns the mapping of {@code element} to the declared {@code type}, which may be wider. */
  static LeafType resolveType(SchemaElement element, DataType type, WriterTraits writer) {
    if (LogicalTypes.resolveLogicalType(element).isSetUNKNOWN()) {
      return new LeafType(
          type, values -> RowBatches.createNullColumn(type.getLayout(), values.getRowCount()));
    }
    LeafType stored = inferType(element).rebaseCalendar(element, writer);
    return stored.appendConverter(type, ColumnCoercions.createCoercion(stored.type, type));
  }

  /** Like {@link #resolveType}, but a leaf without values has any declared type. */
  static LeafType resolveLeaf(ParquetFooter footer, ColumnShape leaf) {
    try {
      return resolveType(leaf.node().element(), leaf.type(), footer.writer());
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.SCHEMA_MISMATCH || !footer.hasOnlyNulls(leaf.node())) {
        throw e;
      }
      return new LeafType(
          leaf.type(),
          values -> {
            if (values.getRowCount() > 0) {
              throw e;
            }
            return ColumnBuilder.create(leaf.type().getLayout(), 0).build();
          });
    }
  }

  /** Returns a mapping that warns if it drops nanoseconds of a value of {@code leaf}. */
  LeafType addRoundingWarning(SchemaNode leaf) {
    LogicalType logical = LogicalTypes.resolveLogicalType(leaf.element());
    boolean hasNanos =
        (logical.isSetTIME() && requireNonNull(logical.getTIME().getUnit()).isSetNANOS())
            || (logical.isSetTIMESTAMP()
                && requireNonNull(logical.getTIMESTAMP().getUnit()).isSetNANOS());
    if (leaf.getPhysicalType() != Type.INT96
        && !(hasNanos && leaf.getPhysicalType() == Type.INT64)) {
      return this;
    }
    String column = leaf.path().getFirst();
    return new LeafType(
        type,
        values -> {
          for (int index = 0; index < values.getRowCount(); index++) {
            long nanos =
                values instanceof BytesColumn int96
                    ? LittleEndian.getLong(int96.getData(), int96.getStart(index))
                    : ((LongColumn) values).getLong(index);
            if (RoundingWarnings.reportIfSubMicrosecond(column, nanos)) {
              break;
            }
          }
          return converter.apply(values);
        });
  }

  private LeafType rebaseCalendar(SchemaElement element, WriterTraits writer) {
    if (!(element.getType() == Type.INT96 ? writer.hasLegacyInt96() : writer.hasLegacyDates())) {
      return this;
    }
    if (type.kind() == TypeKind.DATE) {
      return appendMapping(LegacyCalendar::rebaseDate);
    }
    // Spark never writes a 64-bit timestamp without a time zone in the legacy calendar.
    return type.kind() == TypeKind.TIMESTAMP_TZ || element.getType() == Type.INT96
        ? appendMapping(micros -> LegacyCalendar.rebaseTimestamp(micros, writer.timeZone()))
        : this;
  }

  private LeafType appendMapping(LongUnaryOperator function) {
    return appendConverter(type, values -> ColumnCoercions.mapInPlace(values, function));
  }

  private LeafType appendConverter(DataType resultType, UnaryOperator<Column> next) {
    return new LeafType(resultType, values -> next.apply(converter.apply(values)));
  }

  private static long checkTimeOfDay(long micros) {
    if (micros < 0 || micros >= TimeUnit.DAYS.toMicros(1)) {
      throw PageInput.createFormatError(
          "a TIME is %d microseconds; expected 00:00:00 to 23:59:59.999999".formatted(micros));
    }
    return micros;
  }

  private static LeafType inferInteger(boolean isInt64, LogicalType logical) {
    if (logical.isSetDATE()) {
      return createUnconverted(DataType.DATE);
    }
    if (logical.isSetTIME()) {
      return createTemporal(DataType.TIME, requireNonNull(logical.getTIME().getUnit()))
          .appendMapping(LeafType::checkTimeOfDay);
    }
    if (logical.isSetTIMESTAMP()) {
      boolean isInstant = logical.getTIMESTAMP().isIsAdjustedToUTC();
      return createTemporal(
          isInstant ? DataType.TIMESTAMP_TZ : DataType.TIMESTAMP,
          requireNonNull(logical.getTIMESTAMP().getUnit()));
    }
    int bitWidth = logical.isSetINTEGER() ? logical.getINTEGER().getBitWidth() : 0;
    if (!logical.isSetINTEGER() || logical.getINTEGER().isIsSigned()) {
      return switch (bitWidth) {
        case Byte.SIZE -> createMapped(DataType.TINYINT, value -> (byte) value);
        case Short.SIZE -> createMapped(DataType.SMALLINT, value -> (short) value);
        default -> createUnconverted(isInt64 ? DataType.BIGINT : DataType.INTEGER);
      };
    }
    return switch (bitWidth) {
      case Byte.SIZE -> createMapped(DataType.SMALLINT, value -> value & 0xFF);
      case Short.SIZE -> createMapped(DataType.INTEGER, value -> value & 0xFFFF);
      case Integer.SIZE -> createMapped(DataType.BIGINT, value -> value & 0xFFFFFFFFL);
      default -> new LeafType(DataType.ofDecimal(20, 0), LeafType::convertUnsignedLongs);
    };
  }

  private static LeafType createTemporal(DataType type, org.apache.parquet.format.TimeUnit unit) {
    if (unit.isSetMILLIS()) {
      return createMapped(type, LeafType::convertMillisToMicros);
    }
    return unit.isSetNANOS()
        ? createMapped(type, nanos -> Math.floorDiv(nanos, 1000))
        : createUnconverted(type);
  }

  private static LeafType inferBytes(SchemaElement element, LogicalType logical) {
    int length = element.getType() == Type.FIXED_LEN_BYTE_ARRAY ? element.getType_length() : 0;
    if (logical.isSetFLOAT16() && length == Short.BYTES) {
      return new LeafType(DataType.REAL, LeafType::convertHalfFloats);
    }
    if (logical.isSetUUID() && length == UUID_BYTES) {
      return new LeafType(DataType.VARCHAR, LeafType::formatUuids);
    }
    if (logical.isSetSTRING() || logical.isSetENUM() || logical.isSetJSON()) {
      return new LeafType(
          DataType.VARCHAR, ColumnCoercions.createCoercion(DataType.VARBINARY, DataType.VARCHAR));
    }
    return createUnconverted(DataType.VARBINARY);
  }

  private static LeafType inferDecimal(SchemaElement element, LogicalType logical) {
    DataType type =
        DataType.ofDecimal(logical.getDECIMAL().getPrecision(), logical.getDECIMAL().getScale());
    boolean isWide = type.getLayout() == ColumnLayout.INT128;
    return switch (requireNonNull(element.getType())) {
      case INT32, INT64 ->
          new LeafType(type, values -> isWide ? ColumnCoercions.widenToInt128(values) : values);
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
          new LeafType(type, values -> convertBigEndian(values, isWide));
      default ->
          throw PageInput.createFormatError("a DECIMAL has physical type " + element.getType());
    };
  }

  private static LeafType createUnconverted(DataType type) {
    return new LeafType(type, UnaryOperator.identity());
  }

  private static LeafType createMapped(DataType type, LongUnaryOperator function) {
    return new LeafType(type, values -> ColumnCoercions.mapInPlace(values, function));
  }

  private static long convertMillisToMicros(long millis) {
    if (millis > Long.MAX_VALUE / 1000 || millis < Long.MIN_VALUE / 1000) {
      throw PageInput.createFormatError("timestamp %d ms is out of range".formatted(millis));
    }
    return millis * 1000;
  }

  private static Column canonicalizeDoubles(Column column) {
    long[] values = ((LongColumn) column).getValues();
    for (int index = 0; index < column.getRowCount(); index++) {
      long bits = values[index];
      // Only -0.0 and NaN change, and both are rare.
      if (bits == Long.MIN_VALUE || (bits & Long.MAX_VALUE) > 0x7FF0000000000000L) {
        values[index] = LongColumn.encodeDouble(Double.longBitsToDouble(bits));
      }
    }
    return column;
  }

  private static Column convertUnsignedLongs(Column column) {
    int count = column.getRowCount();
    // Only a LongColumn may refer to an array of an ArrayArena.
    long[] lowWords = Arrays.copyOf(((LongColumn) column).getValues(), count);
    return new Int128Column(count, new long[count], lowWords, null);
  }

  private static Column convertInt96(Column column) {
    BytesColumn bytes = (BytesColumn) column;
    long[] micros = new long[bytes.getRowCount()];
    for (int index = 0; index < micros.length; index++) {
      long nanosOfDay = LittleEndian.getLong(bytes.getData(), bytes.getStart(index));
      long julianDay = LittleEndian.getInt(bytes.getData(), bytes.getStart(index) + Long.BYTES);
      micros[index] =
          TimeUnit.DAYS.toMicros(julianDay - JULIAN_EPOCH_DAY) + Math.floorDiv(nanosOfDay, 1000);
    }
    return new LongColumn(micros.length, micros, null);
  }

  private static Column convertHalfFloats(Column column) {
    BytesColumn bytes = (BytesColumn) column;
    ByteBuffer data = ByteBuffer.wrap(bytes.getData()).order(ByteOrder.LITTLE_ENDIAN);
    long[] values = new long[bytes.getRowCount()];
    Arrays.setAll(
        values,
        index ->
            LongColumn.encodeDouble(Float.float16ToFloat(data.getShort(bytes.getStart(index)))));
    return new LongColumn(values.length, values, null);
  }

  private static Column formatUuids(Column column) {
    BytesColumn bytes = (BytesColumn) column;
    ByteBuffer data = ByteBuffer.wrap(bytes.getData());
    BytesColumnBuilder text = new BytesColumnBuilder(bytes.getRowCount());
    for (int index = 0; index < bytes.getRowCount(); index++) {
      int start = bytes.getStart(index);
      text.appendString(new UUID(data.getLong(start), data.getLong(start + Long.BYTES)).toString());
    }
    return text.build();
  }

  private static Column convertBigEndian(Column column, boolean isWide) {
    BytesColumn bytes = (BytesColumn) column;
    byte[] data = bytes.getData();
    int count = bytes.getRowCount();
    long[] highWords = new long[count];
    long[] lowWords = new long[count];
    for (int index = 0; index < count; index++) {
      int end = bytes.getEnd(index);
      long high = bytes.getLength(index) == 0 ? 0 : data[bytes.getStart(index)] >> Byte.SIZE;
      long low = high;
      for (int offset = bytes.getStart(index); offset < end; offset++) {
        high = high << Byte.SIZE | low >>> (Long.SIZE - Byte.SIZE);
        low = low << Byte.SIZE | (data[offset] & 0xFF);
      }
      if (!isWide && high != low >> (Long.SIZE - 1)) {
        throw PageInput.createFormatError("a DECIMAL value exceeds its declared precision");
      }
      highWords[index] = high;
      lowWords[index] = low;
    }
    return isWide
        ? new Int128Column(count, highWords, lowWords, null)
        : new LongColumn(count, lowWords, null);
  }
}
