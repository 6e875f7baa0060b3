package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.formats.ValueRange;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.parquet.encoding.PageInput;
import dev.keelson.formats.parquet.encoding.ValueDecoder;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Derives value ranges from the statistics in a footer. */
final class RowGroupStatistics {
  /** A dictionary index takes at most three bytes, and a plain string at least five. */
  private static final int MIN_DISTINCT_VALUE_BYTES = 6;

  private RowGroupStatistics() {}

  /** Judges by the first row group, in which the writer would have used a dictionary if it paid. */
  static boolean hasMostlyDistinctValues(ParquetFooter footer, Field column) {
    return footer
        .root()
        .findChild(column.name())
        .filter(leaf -> leaf.isFlat() && !footer.rowGroups().isEmpty())
        .map(leaf -> footer.getChunk(0, leaf))
        .filter(
            chunk ->
                chunk.getTotal_uncompressed_size()
                    >= MIN_DISTINCT_VALUE_BYTES * chunk.getNum_values())
        .isPresent();
  }

  static ValueRange getRange(ParquetFooter footer, int rowGroupIndex, Field column) {
    SchemaNode leaf = footer.root().findChild(column.name()).orElse(null);
    if (leaf == null || !leaf.isFlat() || !footer.getChunk(rowGroupIndex, leaf).isSetStatistics()) {
      return ValueRange.UNKNOWN;
    }
    WriterTraits writer = footer.writer();
    boolean isByteArray =
        leaf.getPhysicalType() == Type.BYTE_ARRAY
            || leaf.getPhysicalType() == Type.FIXED_LEN_BYTE_ARRAY;
    if (leaf.isUntyped() || (isByteArray && !writer.hasValidByteStatistics())) {
      return ValueRange.UNKNOWN;
    }
    // Signed integers have the same order for every writer.
    boolean hasKnownOrder = writer.hasTypeOrder() || !(isByteArray || isUnsigned(leaf.element()));
    ColumnMetaData chunk = footer.getChunk(rowGroupIndex, leaf);
    Statistics statistics = requireNonNull(chunk.getStatistics());
    boolean hasNullCount = statistics.isSetNull_count();
    return new ValueRange(
        !hasNullCount || statistics.getNull_count() != 0,
        !hasNullCount || statistics.getNull_count() != chunk.getNum_values(),
        hasKnownOrder ? decodeBounds(statistics, leaf.element(), column.type(), writer) : null);
  }

  private static boolean isUnsigned(SchemaElement element) {
    LogicalType logical = LogicalTypes.resolveLogicalType(element);
    return logical.isSetINTEGER() && !logical.getINTEGER().isIsSigned();
  }

  private static boolean isAscending(Column bounds) {
    return switch (bounds) {
      case LongColumn longs -> longs.getLong(0) <= longs.getLong(1);
      case Int128Column decimals ->
          decimals.getBigInteger(0).compareTo(decimals.getBigInteger(1)) <= 0;
      case BytesColumn bytes -> Arrays.compareUnsigned(bytes.getBytes(0), bytes.getBytes(1)) <= 0;
    };
  }

  /** Ignores the deprecated bounds, whose order is undefined for most types. */
  private static @Nullable Column decodeBounds(
      Statistics statistics, SchemaElement element, DataType type, WriterTraits writer) {
    if (!statistics.isSetMin_value()
        || !statistics.isSetMax_value()
        || element.getType() == Type.INT96
        || element.getType() == Type.BOOLEAN) {
      return null;
    }
    ByteWriter plain = new ByteWriter(0);
    for (byte[] bound : List.of(statistics.getMin_value(), statistics.getMax_value())) {
      if (element.getType() == Type.BYTE_ARRAY) {
        plain.writeInt(bound.length);
      }
      plain.writeBytes(bound, 0, bound.length);
    }
    PageInput input = new PageInput(plain.reserve(BufferPool.PADDING_BYTES), 0, plain.getSize());
    try {
      Column bounds =
          ValueDecoder.createDecoder(
                  Encoding.PLAIN,
                  requireNonNull(element.getType()),
                  element.getType_length(),
                  input)
              .decodeValues(2);
      if (input.getRemainingBytes() != 0) {
        return null;
      }
      Column converted = LeafType.resolveType(element, type, writer).converter().apply(bounds);
      // Rebasing does not keep the order of timestamps around a Julian leap day.
      boolean isRebased =
          writer.hasLegacyDates()
              && LogicalTypes.resolveLogicalType(element).isSetTIMESTAMP()
              && ((LongColumn) converted).getLong(0) < 0;
      return isAscending(converted) && !isRebased ? converted : null;
    } catch (KeelsonException e) {
      // A bound need not be a valid value: writers truncate long ones.
      return null;
    }
  }
}
