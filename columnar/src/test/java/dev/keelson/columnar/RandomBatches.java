package dev.keelson.columnar;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Seeded batches that cover every layout, bit width, NULL density and string encoding. */
final class RandomBatches {
  static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.ofDecimal(38, 0), DataType.VARCHAR, DataType.BIGINT);

  private RandomBatches() {}

  static RowBatch createBatch(Random random) {
    int rowCount = random.nextInt(List.of(3, 40, 3000).get(random.nextInt(3)));
    return new RowBatch(
        rowCount,
        TYPES.stream().map(type -> createColumn(random, type, rowCount)).toArray(Column[]::new));
  }

  static List<List<Object>> getRows(List<RowBatch> batches) {
    return batches.stream().flatMap(batch -> ColumnValues.getRows(TYPES, batch).stream()).toList();
  }

  private static Column createColumn(Random random, DataType type, int rowCount) {
    double nullRatio = List.of(0.0, 0.0, 0.1, 1.0).get(random.nextInt(4));
    int shift = random.nextInt(Long.SIZE);
    long base = random.nextBoolean() ? 0 : random.nextLong();
    long factor = List.of(1L, 1L, 64L, 1000L, 1_000_000L).get(random.nextInt(5));
    boolean isGathered = random.nextBoolean();
    int valueCount = isGathered ? 1 + random.nextInt(1 << random.nextInt(12)) : rowCount;
    List<Object> values = new ArrayList<>();
    for (int index = 0; index < valueCount; index++) {
      long value = base + (random.nextLong() >> shift) * factor;
      Object object =
          switch (type.getLayout()) {
            case LONG -> value;
            case INT128 -> new BigDecimal(BigInteger.valueOf(value).shiftLeft(shift % 60));
            case BYTES -> value % 7 == 0 ? "" : "é" + Long.toString(value - base, 36);
          };
      values.add(random.nextDouble() < nullRatio ? null : object);
    }
    Column column = ColumnValues.createColumn(type, values);
    return isGathered
        ? column.gather(random.ints(rowCount, 0, valueCount).toArray(), 0, rowCount)
        : column;
  }
}
