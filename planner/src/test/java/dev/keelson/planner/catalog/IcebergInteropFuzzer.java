package dev.keelson.planner.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.keelson.planner.write.LocalTables;
import dev.keelson.testservices.PyIceberg;
import dev.keelson.testservices.SparkSql;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lets Keelson and Spark change one table in turn. Both and PyIceberg must then find the rows of a
 * model, also with a filter at the bounds of each file, which wrong statistics or partitions would
 * prune.
 */
final class IcebergInteropFuzzer {
  private static final int STEP_COUNT = Integer.getInteger("keelson.fuzz.steps", 6);

  /** {@code texts} are ascending, and {@code transforms} have a placeholder for the column. */
  private record Domain(
      String name, String type, String sparkType, List<String> texts, List<String> transforms) {
    Domain(String name, String type, String sparkType, String texts, String transforms) {
      this(
          name,
          type,
          sparkType,
          Splitter.on('|').splitToList(texts),
          Splitter.on('|').omitEmptyStrings().splitToList(transforms));
    }

    /** {@code index} is -1 for NULL. */
    String formatValue(int index, boolean isSpark) {
      String text = index < 0 ? "NULL" : "'" + texts.get(index) + "'";
      return type.equals("VARBINARY") && index >= 0
          ? "X'%s'".formatted(HexFormat.of().formatHex(texts.get(index).getBytes(UTF_8)))
          : "CAST(%s AS %s)".formatted(text, isSpark ? sparkType : type);
    }

    String formatCondition(int index, boolean isSpark) {
      return name + (index < 0 ? " IS NULL" : " = " + formatValue(index, isSpark));
    }
  }

  private static final String NUMBER_TRANSFORMS = "%s|bucket(3, %s)|truncate(10, %s)";
  private static final String TIME_TRANSFORMS =
      "%s|bucket(3, %s)|years(%s)|months(%s)|days(%s)|hours(%s)";
  private static final List<Domain> DOMAINS =
      List.of(
          new Domain("i", "INT", "INT", "-2000000000|-11|-1|0|10|2147483647", NUMBER_TRANSFORMS),
          new Domain(
              "l",
              "BIGINT",
              "BIGINT",
              "-9000000000000000000|-1|0|4294967296|9223372036854775807",
              NUMBER_TRANSFORMS),
          new Domain(
              "d",
              "DECIMAL(9, 2)",
              "DECIMAL(9, 2)",
              "-999999.99|-0.01|0.00|1.00|2.56|9999999.99",
              NUMBER_TRANSFORMS),
          new Domain(
              "e",
              "DECIMAL(18, 3)",
              "DECIMAL(18, 3)",
              "-99999999999999.999|-1.280|0.128|1.000|999999999999999.999",
              NUMBER_TRANSFORMS),
          new Domain(
              "w",
              "DECIMAL(30, 4)",
              "DECIMAL(30, 4)",
              "-9999999999999999999999999.9999|-1.0000|0.0001|12345678901234567890.0000",
              NUMBER_TRANSFORMS),
          new Domain(
              "s",
              "STRING",
              "STRING",
              "|a|abcdefghijklmnopq|abcdefghijklmnopz|"
                  + "x".repeat(3000)
                  + "|\u00e9 /=%|\uffee|"
                  + "\ud83d\ude00".repeat(17),
              "%s|bucket(3, %s)|truncate(2, %s)"),
          new Domain("y", "VARBINARY", "BINARY", "|a|abcdefghijklmnopq|\u00ff", "bucket(3, %s)"),
          new Domain(
              "c",
              "DATE",
              "DATE",
              "1900-03-01|1969-12-31|1970-01-01|2027-01-31|9999-12-31",
              "%s|bucket(3, %s)|years(%s)|months(%s)|days(%s)"),
          new Domain(
              "n",
              "TIMESTAMP",
              "TIMESTAMP_NTZ",
              "1901-01-01T00:00:00|1969-12-31T23:59:59.999999|1970-01-01T00:00:00|2027-01-31T10:59:59.000001",
              TIME_TRANSFORMS),
          new Domain(
              "z",
              "TIMESTAMP WITH LOCAL TIME ZONE",
              "TIMESTAMP",
              "1969-12-31T22:00:00.000001+00:00|1970-01-01T00:00:00+00:00|2027-02-01T00:30:00+02:00|2027-02-01T00:00:00+00:00",
              TIME_TRANSFORMS),
          new Domain("f", "DOUBLE", "DOUBLE", "-Infinity|-1.5|0.0|1.0E300|Infinity|NaN", ""),
          new Domain("r", "REAL", "FLOAT", "-2.5|0.0|0.25|NaN", ""),
          new Domain("b", "BOOLEAN", "BOOLEAN", "false|true", "%s"));

  private final Random random;
  private final int formatVersion;
  private final String remoteName;
  private final String tableName;
  private final LocalCatalog keelson;
  private final PyIceberg python;
  private final List<String> statements = new ArrayList<>();

  /** Has the index of each column's value in its domain. */
  private final SortedMap<Integer, int[]> rowsById = new TreeMap<>();

  /** Those that are in no partition field yet. */
  private final List<Domain> partitionCandidates =
      new ArrayList<>(DOMAINS.stream().filter(domain -> !domain.transforms().isEmpty()).toList());

  private int nextId;

  /** {@code remoteName} lacks the name of the catalog, which is lake in both engines. */
  IcebergInteropFuzzer(long seed, String remoteName, LocalCatalog keelson, PyIceberg python) {
    random = new Random(Hashing.murmur3_128().hashLong(seed).asLong());
    formatVersion = 2 + Math.floorMod(seed, 2);
    this.remoteName = remoteName;
    this.keelson = keelson;
    this.python = python;
    tableName = "lake." + remoteName;
  }

  void runSteps() {
    try {
      runStatement(
          false,
          "CREATE TABLE %s (id INT NOT NULL, %s) PARTITIONED BY (%s, %s) WITH ('format-version' = '%d', 'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read')"
              .formatted(
                  tableName,
                  joinColumns(index -> DOMAINS.get(index).name() + " " + DOMAINS.get(index).type()),
                  drawPartitionField(),
                  drawPartitionField(),
                  formatVersion));
      insertRows(false);
      for (int step = 0; step < STEP_COUNT; step++) {
        applyRandomChange(random.nextInt(3) == 0);
        assertRows(false);
      }
      assertRows(true);
      assertFiltersAtBounds();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "The failure follows these statements:\n"
              + String.join(";\n", statements).replace("x".repeat(3000), "x..."),
          e);
    }
  }

  private String drawPartitionField() {
    Domain domain = partitionCandidates.remove(random.nextInt(partitionCandidates.size()));
    return domain
        .transforms()
        .get(random.nextInt(domain.transforms().size()))
        .formatted(domain.name());
  }

  private void applyRandomChange(boolean isSpark) {
    int modulus = 2 + random.nextInt(4);
    int remainder = random.nextInt(modulus);
    String condition = " WHERE MOD(id, %d) = %d".formatted(modulus, remainder);
    int column = random.nextInt(DOMAINS.size());
    Domain domain = DOMAINS.get(column);
    int value = random.nextInt(-1, domain.texts().size());
    switch (random.nextInt(7)) {
      case 0 -> {
        runStatement(isSpark, "DELETE FROM " + tableName + condition);
        rowsById.keySet().removeIf(id -> id % modulus == remainder);
      }
      case 1 -> {
        runStatement(
            isSpark,
            "DELETE FROM %s WHERE %s".formatted(tableName, domain.formatCondition(value, isSpark)));
        rowsById.values().removeIf(row -> row[column] == value);
      }
      case 2, 3 -> {
        runStatement(
            isSpark,
            "UPDATE %s SET %s = %s"
                    .formatted(tableName, domain.name(), domain.formatValue(value, isSpark))
                + condition);
        Maps.filterKeys(rowsById, id -> id % modulus == remainder)
            .values()
            .forEach(row -> row[column] = value);
      }
      case 4 ->
          runStatement(
              true,
              isSpark || partitionCandidates.isEmpty()
                  ? "CALL lake.system.rewrite_manifests('%s')".formatted(remoteName)
                  : "ALTER TABLE %s ADD PARTITION FIELD %s"
                      .formatted(tableName, drawPartitionField()));
      default -> insertRows(isSpark);
    }
  }

  /** Each statement draws from other ranges, so that the files have different bounds. */
  private void insertRows(boolean isSpark) {
    int[] firstIndexes =
        DOMAINS.stream()
            .mapToInt(domain -> random.nextInt(-1, domain.texts().size() - 1))
            .toArray();
    List<String> rows = new ArrayList<>();
    for (int remainingCount = 6 + random.nextInt(8); remainingCount > 0; remainingCount--) {
      int[] row = Arrays.stream(firstIndexes).map(first -> first + random.nextInt(2)).toArray();
      rows.add(
          "(%d, %s)"
              .formatted(
                  nextId,
                  joinColumns(column -> DOMAINS.get(column).formatValue(row[column], isSpark))));
      rowsById.put(nextId++, row);
    }
    runStatement(isSpark, "INSERT INTO %s VALUES %s".formatted(tableName, String.join(", ", rows)));
  }

  private static String joinColumns(IntFunction<String> formatter) {
    return IntStream.range(0, DOMAINS.size()).mapToObj(formatter).collect(Collectors.joining(", "));
  }

  private void runStatement(boolean isSpark, String sql) {
    statements.add((isSpark ? "spark: " : "") + sql);
    var _ = runQuery(isSpark, sql);
  }

  private List<String> runQuery(boolean isSpark, String sql) {
    return isSpark
        ? Lists.transform(SparkSql.runIcebergStatement(sql), LocalTables::formatRow)
        : keelson.runScript(sql);
  }

  private void assertRows(boolean isSpark) {
    String indexes =
        joinColumns(
            column ->
                IntStream.range(-1, DOMAINS.get(column).texts().size())
                    .mapToObj(
                        index ->
                            " WHEN %s THEN %d"
                                .formatted(
                                    DOMAINS.get(column).formatCondition(index, isSpark), index))
                    .collect(Collectors.joining("", "CASE", " END")));
    assertThat(runQuery(isSpark, "SELECT id, %s FROM %s ORDER BY id".formatted(indexes, tableName)))
        .isEqualTo(
            rowsById.entrySet().stream()
                .map(row -> row.getKey() + "," + Ints.join(",", row.getValue()))
                .toList());
  }

  private void assertFiltersAtBounds() {
    Collection<List<int[]>> rowsByFile =
        SparkSql.runIcebergStatement("SELECT _file, id FROM " + tableName).stream()
            .collect(
                Collectors.groupingBy(
                    List::getFirst,
                    Collectors.mapping(
                        row -> rowsById.get(Integer.valueOf(row.getLast())), Collectors.toList())))
            .values();
    for (int column = 0; column < DOMAINS.size(); column++) {
      int index = column;
      SortedSet<Integer> bounds = new TreeSet<>(Set.of(-1));
      for (List<int[]> rows : rowsByFile) {
        IntSummaryStatistics range =
            rows.stream()
                .mapToInt(row -> row[index])
                .filter(value -> value >= 0)
                .summaryStatistics();
        bounds.addAll(range.getCount() == 0 ? List.of() : List.of(range.getMin(), range.getMax()));
      }
      assertFilters(column, bounds);
    }
  }

  private void assertFilters(int column, Set<Integer> values) {
    Domain domain = DOMAINS.get(column);
    List<String> expectedRows =
        rowsById.entrySet().stream()
            .filter(row -> values.contains(row.getValue()[column]))
            .map(row -> row.getValue()[column] + "," + row.getKey())
            .toList();
    for (boolean isSpark : List.of(false, true)) {
      String query =
          values.stream()
              .map(
                  value ->
                      "SELECT %d, id FROM %s WHERE %s"
                          .formatted(value, tableName, domain.formatCondition(value, isSpark)))
              .collect(Collectors.joining(" UNION ALL "));
      assertThat(runQuery(isSpark, query))
          .as("column %s in %s", domain.name(), isSpark ? "Spark" : "Keelson")
          .containsExactlyInAnyOrderElementsOf(expectedRows);
    }
    Iterator<List<String>> ids =
        python
            .selectIds(
                remoteName,
                domain.name(),
                values.stream().map(value -> value < 0 ? null : domain.texts().get(value)).toList())
            .iterator();
    assertThat(values.stream().flatMap(value -> ids.next().stream().map(id -> value + "," + id)))
        .as("column %s in PyIceberg", domain.name())
        .containsExactlyInAnyOrderElementsOf(expectedRows);
  }
}
