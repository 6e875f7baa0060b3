package dev.keelson.planner.fuzz;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.fuzz.FuzzColumn.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * The tables t0 and t1 of random events, with skewed keys and NULLs. The views v0 and v1 flatten
 * them. In the order of their ids, the events are at most the watermark delay out of order.
 */
final class FuzzTables {
  static final int TABLE_COUNT = 2;

  /** The types of the columns of v0 and v1 in PostgreSQL. */
  static final String POSTGRES_COLUMNS =
      "c0 BIGINT, c1 BIGINT, c2 BIGINT, c3 FLOAT8, c4 NUMERIC, c5 TIMESTAMP, c6 TEXT, c7 BIGINT";

  private static final List<FuzzColumn> COLUMNS =
      List.of(
          FuzzColumn.ofInteger("k"),
          FuzzColumn.ofInteger("id"),
          FuzzColumn.ofInteger("u"),
          new FuzzColumn("d", Kind.DOUBLE),
          new FuzzColumn("m", Kind.DECIMAL),
          new FuzzColumn("t", Kind.TIMESTAMP),
          new FuzzColumn("x.p.s", Kind.TEXT),
          FuzzColumn.ofInteger("x.p.v"));
  private static final int FILE_COUNT = 3;

  private final DuckDbOracle duckDb;
  private final Path directory;
  private final ExpressionFuzzer choices;
  private final int rowCount;
  private final int decimalPrecision;
  private final String format;

  FuzzTables(DuckDbOracle duckDb, Path directory, Random random, int rowCount)
      throws SQLException, IOException {
    this.duckDb = duckDb;
    this.directory = directory;
    this.choices = new ExpressionFuzzer(random);
    this.rowCount = rowCount;
    decimalPrecision = random.nextBoolean() ? 12 : 26;
    format = choices.chooseText("parquet", "parquet", "json");
    String time = generateTime();
    for (int tableIndex = 0; tableIndex < TABLE_COUNT; tableIndex++) {
      createRows(tableIndex, time);
      exportRows(tableIndex);
    }
  }

  /** Returns the view of the events whose ids are below {@code endId}. */
  static FuzzView createView(int tableIndex, int endId) {
    return FuzzView.createSelect(COLUMNS, "t%d x WHERE id < %d".formatted(tableIndex, endId));
  }

  int getRowCount() {
    return rowCount;
  }

  String declareTables(boolean isStream) {
    StringBuilder script = new StringBuilder();
    for (int tableIndex = 0; tableIndex < TABLE_COUNT; tableIndex++) {
      script.append(
          """
          CREATE TABLE t%d (k BIGINT, id BIGINT, u BIGINT, d DOUBLE, m DECIMAL(%d, 2), t TIMESTAMP(3),
            p ROW<s VARCHAR, v BIGINT>, WATERMARK FOR t AS t - INTERVAL '5' SECOND)
          WITH ('connector' = 'filesystem', 'format' = '%s', 'path' = '%s'%s);
          """
              .formatted(
                  tableIndex,
                  decimalPrecision,
                  isStream ? "json" : format,
                  directory.resolve("t" + tableIndex),
                  isStream ? ", 'source.monitor-interval' = '1 s'" : ""));
    }
    return script.toString();
  }

  /** Returns the events of a table in the order of their ids. */
  RowBatch readEvents(int tableIndex) throws SQLException {
    List<List<Object>> events = new ArrayList<>();
    for (List<Object> row :
        duckDb.queryRows(
            "SELECT * REPLACE (CAST(c5 AS TEXT) AS c5) FROM v%d ORDER BY c1"
                .formatted(tableIndex))) {
      events.add(new ArrayList<>(row.subList(0, 6)));
      events.getLast().add(row.subList(6, 8));
    }
    return ColumnValues.createBatch(listTypes(), events);
  }

  /** Returns an event that no view has, and that closes all windows. */
  RowBatch createClosingEvent() {
    return ColumnValues.createBatch(
        listTypes(),
        List.of(Arrays.asList(null, rowCount, null, null, null, "2023-01-01 00:00:00", null)));
  }

  private List<DataType> listTypes() {
    return List.of(
        DataType.BIGINT,
        DataType.BIGINT,
        DataType.BIGINT,
        DataType.DOUBLE,
        DataType.ofDecimal(decimalPrecision, 2),
        DataType.TIMESTAMP,
        new DataType(
            TypeKind.ROW,
            0,
            0,
            List.of(new Field("s", DataType.VARCHAR), new Field("v", DataType.BIGINT))));
  }

  private String generateTime() {
    return "TIMESTAMP '%s 23:58:00' + TO_MILLISECONDS((id * %d / %d + id * 3 / %3$d * %d + %s) / %d * %6$d)"
        .formatted(
            choices.chooseText("2021-01-04", "2021-01-04", "1969-12-31"),
            choices.chooseElement(List.of(100_000, 400_000, 3_000_000)),
            rowCount,
            choices.chooseElement(List.of(0, 200_000)),
            generateUniform(4000),
            choices.chooseElement(List.of(1, 1000)));
  }

  private void createRows(int tableIndex, String time) throws SQLException {
    String decimal =
        "CAST((%s - 500) * %s AS DECIMAL(%d, 2))"
            .formatted(
                generateUniform(2000),
                decimalPrecision > 18 ? choices.chooseText("0.25", "98765432109876543.21") : "1.07",
                decimalPrecision);
    String text =
        "CASE WHEN %s = 0 THEN '' ELSE %s || REPEAT('ń', CASE WHEN %s = 0 THEN 300 ELSE %d END) END"
            .formatted(
                generateUniform(30),
                generateKey(),
                generateUniform(200),
                choices.chooseElement(List.of(0, 2, 9)));
    duckDb.execute(
        """
        CREATE OR REPLACE TABLE v%d AS
        SELECT %s AS c0, id AS c1, %s AS c2, %s AS c3, %s AS c4, %s AS c5, %s AS c6, %s AS c7
        FROM RANGE(%d) AS ids (id)
        """
            .formatted(
                tableIndex,
                addNulls(generateKey()),
                addNulls("(%s - 3) * 10007".formatted(generateKey())),
                addNulls("CAST(%s - 100 AS DOUBLE) * 0.25".formatted(generateUniform(400))),
                addNulls(decimal),
                time,
                addNulls(text),
                addNulls(generateUniform(20) + " - 5"),
                rowCount));
  }

  /** The keys are uniform, log-uniform, clustered, or uniform beside one hot key. */
  private String generateKey() {
    int keyCount = 2 + rowCount / choices.chooseElement(List.of(1, 1, 3, 10, 100));
    return choices.chooseText(
        generateUniform(keyCount),
        "CAST(POW(%d, %s * 1e-6) AS BIGINT)".formatted(keyCount, generateUniform(1_000_000)),
        "(id * %d / %d)".formatted(keyCount, rowCount),
        "(LEAST(%s, 1) * %s)".formatted(generateUniform(3), generateUniform(keyCount)));
  }

  private String addNulls(String value) {
    return "CASE WHEN %s >= %s THEN %s END"
        .formatted(generateUniform(1000), choices.chooseText("0", "0", "1", "100", "400"), value);
  }

  private String generateUniform(int bound) {
    return "CAST(HASH(id + %d) %% %d AS BIGINT)"
        .formatted(choices.random().nextLong(1L << 60), bound);
  }

  private void exportRows(int tableIndex) throws SQLException, IOException {
    Path tableDirectory = Files.createDirectories(directory.resolve("t" + tableIndex));
    for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
      duckDb.execute(
          """
          COPY (SELECT c0 AS k, c1 AS id, c2 AS u, c3 AS d, c4 AS m, c5 AS t, {s: c6, v: c7} AS p
            FROM v%d WHERE c1 * %d / %d = %d ORDER BY c1) TO '%s/%4$d.%s'
          """
              .formatted(tableIndex, FILE_COUNT, rowCount, fileIndex, tableDirectory, format));
    }
  }
}
