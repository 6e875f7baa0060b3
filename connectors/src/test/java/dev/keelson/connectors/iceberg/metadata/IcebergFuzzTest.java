package dev.keelson.connectors.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Lets Spark and the library change a table at random, and compares what Keelson and Spark read.
 * {@code -Dkeelson.fuzz.seed=N -Dkeelson.fuzz.count=M} runs M other seeds.
 */
final class IcebergFuzzTest extends IcebergTableFixture {

  /** The names of the columns from the third on change. */
  private static final String COLUMNS =
      """
      id BIGINT, k INT, s STRING, d DATE, ts TIMESTAMP, amount DECIMAL(9, 2), wide DECIMAL(30, 2), f DOUBLE,
      b BINARY, flag BOOLEAN, nested MAP<STRING, ARRAY<STRUCT<x: INT, y: STRING>>>""";

  private static final List<BuiltInScalar> COMPARISONS =
      List.of(
          BuiltInScalar.EQUAL,
          BuiltInScalar.NOT_EQUAL,
          BuiltInScalar.LESS,
          BuiltInScalar.LESS_OR_EQUAL,
          BuiltInScalar.GREATER,
          BuiltInScalar.GREATER_OR_EQUAL);

  private SplittableRandom random;
  private int nameCount;
  private int prunedScanCount;

  static LongStream generateSeeds() {
    long firstSeed = Long.getLong("keelson.fuzz.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("keelson.fuzz.count", 1));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void readsSameRowsAsSpark(long seed) {
    random = new SplittableRandom(seed);
    runSpark(
        """
        CREATE TABLE $t (%s) USING iceberg TBLPROPERTIES ('format-version' = '2', 'write.delete.mode' = 'merge-on-read',
          'write.update.mode' = 'merge-on-read', 'write.delete.granularity' = '%s', 'read.parquet.vectorization.enabled' = 'false')"""
            .formatted(COLUMNS, pickValue("file", "partition")));
    insertRows();
    changePartitioning();
    insertRows();
    runRandomSteps();
    openTable().updateProperties().set("format-version", "3").commit();
    runRandomSteps();
    assertThat(prunedScanCount).isPositive();
    Snapshot snapshot = pickValue(Lists.newArrayList(SnapshotUtil.currentAncestors(openTable())));
    assertSameRowsAsSpark(snapshot.sequenceNumber(), snapshot.snapshotId());
    assertCommitsLeadToSnapshot();
  }

  private void runRandomSteps() {
    List<Runnable> steps =
        Arrays.asList(
            this::insertRows,
            this::insertRows,
            this::deleteByEquality,
            this::changePartitioning,
            this::changeSchema,
            this::changeSchema,
            () -> runSpark("DELETE FROM $t WHERE PMOD(id, 4) = " + random.nextInt(4)),
            () ->
                runSpark(
                    pickValue(
                        "UPDATE $t SET k = k + 1 WHERE PMOD(id, 3) = 0",
                        "CALL $c.system.rewrite_data_files(table => 'db.t', where => 'k > 0', options => MAP('min-input-files', '2'))",
                        "CALL $c.system.rewrite_manifests('db.t')")));
    Collections.shuffle(steps, random);
    for (List<Runnable> group : Lists.partition(steps, 3)) {
      group.forEach(Runnable::run);
      Scan scan = assertSameRowsAsSpark();
      for (int index = 0; index < 25 && !scan.rows().isEmpty(); index++) {
        assertFilterKeepsMatches(scan);
      }
    }
  }

  private void insertRows() {
    List<Field> columns =
        format.openLog(FixedReservation::new).refreshSnapshot().getSchema().getFields();
    // The files of one statement have narrow bounds, which differ from those of other statements.
    int center = random.nextInt(-40, 40);
    runSpark(
        "INSERT INTO $t VALUES "
            + IntStream.range(0, 1 + random.nextInt(12))
                .mapToObj(
                    _ ->
                        columns.stream()
                            .map(column -> generateSql(column.type(), center))
                            .collect(Collectors.joining(", ", "(", ")")))
                .collect(Collectors.joining(", ")));
  }

  private String generateSql(DataType type, int center) {
    int number = center + random.nextInt(-3, 4);
    if (random.nextInt(8) == 0 && type.fields().isEmpty()) {
      return "NULL";
    }
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.toString(number > 0);
      case VARCHAR ->
          "'%s'"
              .formatted(
                  pickValue(
                      "",
                      " a ",
                      "null",
                      "\uFFFD",
                      "\uD83D\uDE00" + number,
                      "a common prefix that bounds cut " + number,
                      "x" + number));
      case DATE -> "DATE '%s'".formatted(LocalDate.ofEpochDay(number * 16L));
      case TIMESTAMP_TZ ->
          "TIMESTAMP_MICROS(%d)"
              .formatted(TimeUnit.HOURS.toMicros(number * 12L) + random.nextInt(-1, 2));
      case DECIMAL -> BigDecimal.valueOf(number * 50L, 2).toPlainString();
      case DOUBLE -> "DOUBLE('%s')".formatted(pickValue("NaN", "-Infinity", number + ".5"));
      case VARBINARY ->
          "X'%s'"
              .formatted(
                  HexFormat.of().formatHex(new byte[] {(byte) number, (byte) random.nextInt(256)}));
      case MAP -> "MAP('k', %s)".formatted(generateSql(type.fields().getLast().type(), center));
      case ARRAY -> "ARRAY(%s)".formatted(generateSql(type.fields().getFirst().type(), center));
      case ROW ->
          type.fields().stream()
              .map(
                  field ->
                      "'%s', CAST(%s AS %s)"
                          .formatted(
                              field.name(),
                              generateSql(field.type(), center),
                              field.type().kind() == TypeKind.VARCHAR ? "STRING" : "INT"))
              .collect(Collectors.joining(", ", "NAMED_STRUCT(", ")"));
      default -> Integer.toString(number);
    };
  }

  private void changePartitioning() {
    Table table = openTable();
    Types.NestedField column =
        pickValue(
            table.schema().columns().stream()
                .filter(field -> field.type().isPrimitiveType())
                .toList());
    for (PartitionField field : table.spec().fields()) {
      if (field.sourceId() == column.fieldId() || table.spec().fields().size() == 2) {
        table.updateSpec().removeField(field.name()).commit();
        return;
      }
    }
    String name = column.name();
    var identity = Expressions.ref(name);
    table
        .updateSpec()
        .addField(
            "p" + nameCount++,
            switch (column.type().typeId()) {
              case BOOLEAN, DOUBLE -> identity;
              case DATE ->
                  pickValue(
                      identity,
                      Expressions.year(name),
                      Expressions.month(name),
                      Expressions.bucket(name, 3));
              case TIMESTAMP ->
                  pickValue(
                      identity,
                      Expressions.month(name),
                      Expressions.day(name),
                      Expressions.hour(name));
              default ->
                  pickValue(identity, Expressions.bucket(name, 3), Expressions.truncate(name, 2));
            })
        .commit();
  }

  private void changeSchema() {
    Table table = openTable();
    List<Types.NestedField> columns = table.schema().columns();
    Types.NestedField column = pickValue(columns.subList(2, columns.size()));
    boolean isPartitionSource = !table.spec().getFieldsBySourceId(column.fieldId()).isEmpty();
    switch (random.nextInt(4)) {
      case 0 -> table.updateSchema().updateColumn("k", Types.LongType.get()).commit();
      case 1 -> {
        // The new column has the name that earlier files store for the renamed one.
        table.updateSchema().renameColumn(column.name(), "c" + nameCount++).commit();
        table
            .updateSchema()
            .addColumn(
                column.name(),
                Types.IntegerType.get(),
                null,
                org.apache.iceberg.TableUtil.formatVersion(table) < 3 ? null : Expressions.lit(7))
            .commit();
      }
      case 2 -> {
        String path = table.schema().findColumnName(table.schema().highestFieldId());
        table.updateSchema().renameColumn(path, "c" + nameCount++).commit();
      }
      default -> {
        if (!isPartitionSource) {
          table.updateSchema().deleteColumn(column.name()).commit();
          table.updateSchema().addColumn(column.name(), column.type()).commit();
        }
      }
    }
  }

  /** Deletes some values of {@code id}, {@code k} or both, in one partition or in all. */
  private void deleteByEquality() {
    Scan scan = scanTable();
    if (scan.rows().isEmpty()) {
      return;
    }
    List<Integer> indexes = pickValue(List.of(1), List.of(0, 1), List.of(0));
    List<List<Object>> keys =
        Stream.generate(() -> pickRow(scan))
            .limit(3)
            .map(row -> Lists.transform(indexes, row::get))
            .toList();
    List<IcebergFile> files = new ArrayList<>();
    format
        .openLog(FixedReservation::new)
        .refreshSnapshot()
        .forEachFile(file -> files.add((IcebergFile) file));
    files.sort(Comparator.comparing(file -> file.data().specId() + " " + file.data().partition()));
    org.apache.iceberg.DataFile data = pickValue(files).data();
    Table table = openTable();
    table
        .newRowDelta()
        .addDeletes(
            writeEqualityDeletes(
                table.specs().get(data.specId()),
                data.partition(),
                Lists.transform(indexes, index -> scan.columns().get(index).name()),
                keys))
        .commit();
  }

  /** The order of files differs between runs, and must not change the steps of a seed. */
  private List<Object> pickRow(Scan scan) {
    List<String> texts = formatRows(scan);
    return scan.rows().get(texts.indexOf(pickValue(texts.stream().sorted().toList())));
  }

  /** Compares a column with one of its values. The files are small, so that is often a bound. */
  private void assertFilterKeepsMatches(Scan scan) {
    int columnIndex = random.nextInt(scan.columns().size());
    DataType type = scan.columns().get(columnIndex).type();
    if (!type.fields().isEmpty()) {
      return;
    }
    Object value = pickRow(scan).get(columnIndex);
    BuiltInScalar function =
        value == null
            ? pickValue(BuiltInScalar.IS_NULL, BuiltInScalar.IS_NOT_NULL)
            : pickValue(COMPARISONS);
    Expression.Builder operand = Expression.newBuilder().setType(TypeCodec.encodeType(type));
    Call.Builder call =
        Call.newBuilder()
            .setFunctionName(function.getPlanName())
            .addArguments(operand.setColumnIndex(columnIndex).build());
    if (value != null) {
      call.addArguments(
          random.nextInt(2),
          operand.setLiteral(encodeLiteral(ColumnValues.createConstant(type, value, 1))));
    }
    Expression condition =
        Expression.newBuilder()
            .setType(TypeCodec.encodeType(DataType.BOOLEAN))
            .setCall(call)
            .build();

    Scan prunedScan = scanTable(condition);

    assertThat(selectMatches(prunedScan, condition))
        .as("%s", condition)
        .containsExactlyInAnyOrderElementsOf(selectMatches(scan, condition));
    prunedScanCount += prunedScan.splitCount() < scan.splitCount() ? 1 : 0;
  }

  private static Literal.Builder encodeLiteral(Column value) {
    return switch (value) {
      case LongColumn longs -> Literal.newBuilder().setLongValue(longs.getLong(0));
      case Int128Column decimals ->
          Literal.newBuilder()
              .setBytesValue(ByteString.copyFrom(decimals.getBigInteger(0).toByteArray()));
      case BytesColumn bytes ->
          Literal.newBuilder().setBytesValue(ByteString.copyFrom(bytes.getBytes(0)));
    };
  }

  private static List<String> selectMatches(Scan scan, Expression condition) {
    int[] rowIndexes = new int[scan.rows().size()];
    int count =
        scan.rows().isEmpty()
            ? 0
            : new ExpressionCompiler(IcebergFuzzTest.class.getClassLoader())
                .compileFilter(condition)
                .selectRows(
                    ColumnValues.createBatch(TestTables.getTypes(scan.columns()), scan.rows()),
                    rowIndexes);
    List<String> rows = formatRows(scan);
    return Arrays.stream(rowIndexes, 0, count).mapToObj(rows::get).toList();
  }

  private void assertCommitsLeadToSnapshot() {
    TableSnapshot snapshot = format.openLog(FixedReservation::new).refreshSnapshot();
    Set<HashCode> replayedKeys = new HashSet<>();
    long reachedVersion =
        format
            .getHistory()
            .forEachSuccessor(
                0,
                Long.MAX_VALUE,
                commit ->
                    commit.forEachEntry(
                        entry ->
                            assertThat(
                                    entry.isAdd()
                                        ? replayedKeys.add(entry.getKey())
                                        : replayedKeys.remove(entry.getKey()))
                                .isTrue()));
    assertThat(reachedVersion).isEqualTo(snapshot.getVersion());
    snapshot.forEachFile(file -> assertThat(replayedKeys.remove(file.getKey())).isTrue());
    assertThat(replayedKeys).isEmpty();
  }

  @SafeVarargs
  @SuppressWarnings("varargs") // The array is only read.
  private <T> T pickValue(T... values) {
    return pickValue(Arrays.asList(values));
  }

  private <T> T pickValue(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}
