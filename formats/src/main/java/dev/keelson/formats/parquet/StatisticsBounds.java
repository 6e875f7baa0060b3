package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.connector.ColumnStatistics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Statistics;

/** Interprets the minimums and maximums that {@link ParquetWriter} writes. */
public final class StatisticsBounds {
  private StatisticsBounds() {}

  /** Returns a bound of a column of {@code type} as an object of {@link ColumnValues}. */
  public static Object decodeBound(DataType type, ByteString bound) {
    return switch (type.getLayout()) {
      case LONG -> ColumnValues.decodeLong(type, decodeLong(type, bound));
      case INT128 -> new BigDecimal(new BigInteger(bound.toByteArray()), type.scale());
      case BYTES -> type.kind() == TypeKind.VARCHAR ? bound.toStringUtf8() : bound.toByteArray();
    };
  }

  /** Combines the statistics of the {@code chunks} of a top-level column. */
  static ColumnStatistics mergeChunks(Field column, List<ColumnMetaData> chunks) {
    ColumnStatistics.Builder merged = ColumnStatistics.newBuilder().setColumn(column.name());
    List<ByteString> bounds = new ArrayList<>();
    boolean isBounded = true;
    for (ColumnMetaData chunk : chunks) {
      Statistics statistics = requireNonNull(chunk.getStatistics());
      merged.setNullCount(merged.getNullCount() + statistics.getNull_count());
      if (statistics.isSetMin_value()) {
        bounds.add(ByteString.copyFrom(statistics.getMin_value()));
        bounds.add(ByteString.copyFrom(statistics.getMax_value()));
      } else {
        isBounded &= statistics.getNull_count() == chunk.getNum_values();
      }
    }
    if (isBounded && !bounds.isEmpty()) {
      bounds.sort(getOrder(column.type()));
      merged.setMinValue(bounds.getFirst()).setMaxValue(bounds.getLast());
    }
    return merged.build();
  }

  private static Comparator<ByteString> getOrder(DataType type) {
    return switch (type.getLayout()) {
      case LONG ->
          type.isFloatingPoint()
              ? Comparator.comparingDouble(
                  bound -> Double.longBitsToDouble(decodeLong(type, bound)))
              : Comparator.comparingLong(bound -> decodeLong(type, bound));
      case INT128 -> Comparator.comparing(bound -> new BigInteger(bound.toByteArray()));
      case BYTES -> ByteString.unsignedLexicographicalComparator();
    };
  }

  private static long decodeLong(DataType type, ByteString bound) {
    byte[] bytes = bound.toByteArray();
    if (bytes.length == Long.BYTES) {
      return LittleEndian.getLong(bytes, 0);
    }
    int bits = LittleEndian.getInt(bytes, 0);
    return type.isFloatingPoint() ? Double.doubleToLongBits(Float.intBitsToFloat(bits)) : bits;
  }
}
