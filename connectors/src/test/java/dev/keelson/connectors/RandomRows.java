package dev.keelson.connectors;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Seeded rows of every type, with NULLs, extreme values and text outside the BMP. */
public final class RandomRows {
  public static final List<Field> SCALAR_COLUMNS =
      List.of(
          new Field("c_boolean", DataType.BOOLEAN),
          new Field("c_tinyint", DataType.TINYINT),
          new Field("c_smallint", DataType.SMALLINT),
          new Field("c_integer", DataType.INTEGER),
          new Field("c_bigint", DataType.BIGINT),
          new Field("c_real", DataType.REAL),
          new Field("c_double", DataType.DOUBLE),
          new Field("c_decimal_9", DataType.ofDecimal(9, 2)),
          new Field("c_decimal_18", DataType.ofDecimal(18, 6)),
          new Field("c_decimal_38", DataType.ofDecimal(38, 10)),
          new Field("c_varchar", DataType.VARCHAR),
          new Field("c_date", DataType.DATE),
          new Field("c_timestamp", DataType.TIMESTAMP),
          new Field("c_timestamp_tz", DataType.TIMESTAMP_TZ));
  public static final List<Field> NESTED_COLUMNS =
      List.of(
          new Field("c_array", createArray(createArray(DataType.INTEGER))),
          new Field(
              "c_map",
              createNested(
                  TypeKind.MAP,
                  new Field("key", DataType.VARCHAR),
                  new Field("value", createArray(DataType.DATE)))),
          new Field(
              "c_row",
              createNested(
                  TypeKind.ROW,
                  new Field("a", DataType.BIGINT),
                  new Field(
                      "b",
                      createArray(
                          createNested(
                              TypeKind.ROW,
                              new Field("c", DataType.VARCHAR),
                              new Field("d", DataType.DOUBLE)))))));
  public static final List<Field> ALL_COLUMNS =
      Stream.concat(SCALAR_COLUMNS.stream(), NESTED_COLUMNS.stream()).toList();

  private static final List<String> TEXT_PIECES =
      List.of("a", "Zz", " ", ",", "\"", "\\", "\n", "\r\n", "\t", "é", "𝄞", "null", "7");

  private final Random random;
  private final double nullProbability;

  public RandomRows(long seed) {
    random = new Random(seed);
    nullProbability = new double[] {0, 0.1, 0.9}[Math.floorMod(seed, 3)];
  }

  public List<List<Object>> createRows(List<Field> columns, int rowCount) {
    return Stream.generate(() -> createRow(columns)).limit(rowCount).toList();
  }

  private List<Object> createRow(List<Field> columns) {
    return columns.stream().map(column -> createNullable(column.type())).toList();
  }

  private Object createNullable(DataType type) {
    return random.nextDouble() < nullProbability ? null : createValue(type);
  }

  private Object createValue(DataType type) {
    return switch (type.kind()) {
      case BOOLEAN -> random.nextBoolean();
      case TINYINT -> (byte) createLong();
      case SMALLINT -> (short) createLong();
      case INTEGER -> (int) createLong();
      case BIGINT -> createLong();
      case REAL -> Float.intBitsToFloat(random.nextInt()) + 0.0f;
      case DOUBLE ->
          random.nextBoolean()
              ? random.nextInt(1_000_000) / 1000.0
              : Double.longBitsToDouble(random.nextLong());
      case DECIMAL ->
          new BigDecimal(
              new BigInteger(128, random)
                  .mod(BigInteger.TEN.pow(1 + random.nextInt(type.precision())))
                  .multiply(BigInteger.valueOf(random.nextInt(3) - 1)),
              type.scale());
      case VARCHAR ->
          random
              .ints(random.nextInt(9), 0, TEXT_PIECES.size())
              .mapToObj(TEXT_PIECES::get)
              .collect(Collectors.joining());
      case DATE -> LocalDate.ofEpochDay(random.nextInt(-100_000, 100_000));
      case TIMESTAMP, TIMESTAMP_TZ -> ColumnValues.decodeLong(type, random.nextLong() >> 11);
      case ARRAY ->
          Stream.generate(() -> createNullable(type.fields().getFirst().type()))
              .limit(random.nextInt(4))
              .toList();
      case MAP -> {
        Map<Object, Object> map = new HashMap<>();
        for (int count = random.nextInt(4); count > 0; count--) {
          map.put(
              createValue(type.fields().getFirst().type()),
              createNullable(type.fields().getLast().type()));
        }
        yield map;
      }
      case ROW -> createRow(type.fields());
      default -> throw new IllegalArgumentException("No generator for " + type);
    };
  }

  private long createLong() {
    return switch (random.nextInt(20)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      default -> random.nextLong() >> random.nextInt(Long.SIZE);
    };
  }

  private static DataType createArray(DataType element) {
    return createNested(TypeKind.ARRAY, new Field("element", element));
  }

  private static DataType createNested(TypeKind kind, Field... fields) {
    return new DataType(kind, 0, 0, List.of(fields));
  }
}
