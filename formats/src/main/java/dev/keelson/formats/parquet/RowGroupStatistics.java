package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.ValueRange;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.parquet.encoding.PageInput;
import dev.keelson.formats.parquet.encoding.ValueDecoder;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Derives value ranges from the statistics in a footer. */
final class RowGroupStatistics {
  private RowGroupStatistics() {}

  static ValueRange getRange(ParquetFooter footer, int rowGroupIndex, Field column) {
    SchemaNode leaf = footer.root().findChild(column.name()).orElse(null);
    if (leaf == null || !leaf.isFlat() || !footer.getChunk(rowGroupIndex, leaf).isSetStatistics()) {
      return ValueRange.UNKNOWN;
    }
    ColumnMetaData chunk = footer.getChunk(rowGroupIndex, leaf);
    Statistics statistics = requireNonNull(chunk.getStatistics());
    boolean hasNullCount = statistics.isSetNull_count();
    return new ValueRange(
        !hasNullCount || statistics.getNull_count() != 0,
        !hasNullCount || statistics.getNull_count() != chunk.getNum_values(),
        decodeBounds(statistics, leaf.element(), column.type()));
  }

  /** Ignores the deprecated bounds, whose order is undefined for most types. */
  private static @Nullable Column decodeBounds(
      Statistics statistics, SchemaElement element, DataType type) {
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
      return input.getRemainingBytes() == 0
          ? LeafType.resolveType(element, type).converter().apply(bounds)
          : null;
    } catch (KeelsonException e) {
      // A bound need not be a valid value: writers truncate long ones.
      return null;
    }
  }
}
