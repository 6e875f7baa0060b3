package dev.keelson.execution;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows of Java objects, which tests feed to operators in random orders, batches and encodings. */
public record RandomTable(List<DataType> types, List<List<Object>> rows) {
  public static final DataType WIDE_DECIMAL = DataType.ofDecimal(38, 2);

  /** One type per layout, and a floating-point type. */
  public static final List<DataType> KEY_TYPES =
      List.of(DataType.BIGINT, DataType.BIGINT, DataType.DOUBLE, WIDE_DECIMAL, DataType.VARCHAR);

  public static RandomTable generate(
      List<DataType> types, List<Supplier<Object>> generators, int rowCount) {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      rows.add(generators.stream().map(Supplier::get).toList());
    }
    return new RandomTable(types, rows);
  }

  public static <T> T chooseElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /**
   * Returns a source of at most {@code distinctCount} values, in some runs with NULL among them.
   */
  public static Supplier<Object> createGenerator(Random random, DataType type, int distinctCount) {
    int bitCount = chooseElement(random, List.of(3, 12, 30, 55, 64));
    long base = chooseElement(random, List.of(0L, -5L, Long.MAX_VALUE - 3, Long.MIN_VALUE));
    double nullFraction = chooseElement(random, List.of(0.0, 0.0, 0.001, 0.3));
    List<Object> values =
        Stream.generate(() -> createValue(random, type, base, bitCount))
            .limit(distinctCount)
            .toList();
    return () -> random.nextDouble() < nullFraction ? null : chooseElement(random, values);
  }

  private static Object createValue(Random random, DataType type, long base, int bitCount) {
    long bits = random.nextLong() >>> (Long.SIZE - bitCount);
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case INTEGER -> (int) bits;
      case BIGINT -> base + bits;
      case DOUBLE -> Math.scalb(random.nextGaussian(), random.nextInt(4 * bitCount) - bitCount);
      case DECIMAL -> {
        BigInteger unscaled =
            new BigInteger(Math.min(2 * bitCount, 3 * type.precision() - 10), random);
        yield new BigDecimal(random.nextBoolean() ? unscaled : unscaled.negate(), type.scale());
      }
      default -> bits == 0 ? "" : "é".repeat((int) (bits & 7)) + Long.toHexString(bits);
    };
  }

  /** Returns the rows in order, in batches of random sizes. */
  public List<RowBatch> createBatches(Random random) {
    RowBatch all = ColumnValues.createBatch(types, rows);
    int maxRowCount = chooseElement(random, List.of(40, 700, 5000));
    List<RowBatch> batches = new ArrayList<>();
    for (int start = 0; start < rows.size(); ) {
      int count = Math.min(rows.size() - start, 1 + random.nextInt(maxRowCount));
      Column[] columns = new Column[types.size()];
      for (int index = 0; index < columns.length; index++) {
        columns[index] = sliceColumn(all.getColumn(index), start, count, random);
      }
      batches.add(new RowBatch(count, columns));
      start += count;
    }
    return batches;
  }

  private static Column sliceColumn(Column column, int start, int count, Random random) {
    if (column instanceof BytesColumn && random.nextBoolean()) {
      return column.gather(IntStream.range(start, start + count).toArray(), 0, count);
    }
    return column.slice(start, count);
  }

  /** Returns the table with rows of equal leading columns adjacent, except for a few rows. */
  public RandomTable clusterRows(int keyCount, Random random) {
    List<List<Object>> clustered = new ArrayList<>(rows);
    clustered.sort(Comparator.comparingInt(row -> row.subList(0, keyCount).hashCode()));
    for (int count = rows.size() / 500; count > 0; count--) {
      Collections.swap(clustered, random.nextInt(rows.size()), random.nextInt(rows.size()));
    }
    return new RandomTable(types, clustered);
  }

  /** Returns the multiset of {@code rows}. */
  public static Map<List<Object>, Long> countRows(List<List<Object>> rows) {
    return rows.stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
  }
}
