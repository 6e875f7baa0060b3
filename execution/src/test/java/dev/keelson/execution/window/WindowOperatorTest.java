package dev.keelson.execution.window;

import static dev.keelson.execution.RandomTable.chooseElement;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.RandomTable;
import dev.keelson.execution.TestOperators;
import dev.keelson.execution.TestPlans;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionProperty;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterContainer;
import net.jqwik.api.lifecycle.BeforeContainer;

/** Compares random window calls with DuckDB, across partition sizes and spill limits. */
class WindowOperatorTest {
  private static final List<String> COLUMNS =
      List.of("id", "part", "sort_key", "amount", "label", "weight", "distance", "flag");
  private static final List<DataType> TYPES =
      List.of(
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.BIGINT,
          DataType.VARCHAR,
          DataType.DOUBLE,
          DataType.BIGINT,
          DataType.BOOLEAN);

  @SuppressWarnings("InlineFormatString") // It belongs beside COLUMNS and TYPES.
  private static final String TABLE_SQL =
      """
      CREATE OR REPLACE TABLE t AS SELECT i AS id,
        nullif(hash(i, 1) %% %d, 1)::BIGINT AS part, nullif(hash(i, 2) %% %d, 2)::BIGINT - 5 AS sort_key,
        CASE WHEN hash(i, 3) %% 4 > 0 THEN (hash(i, 4) %% 1000)::BIGINT - 500 END AS amount,
        CASE WHEN hash(i, 5) %% 4 > 0 THEN 'v' || hash(i, 6) %% 500 END AS label,
        (hash(i, 7) %% 64)::DOUBLE / 8 - 4 AS weight, 3::BIGINT AS distance, hash(i, 8) %% 2 = 0 AS flag
      FROM range(%d) r(i)
      """;

  /** Calls whose result depends on the order of peers. */
  private static final List<String> ORDERED_CALLS =
      List.of(
          "row_number",
          "ntile distance",
          "lag amount",
          "lead label",
          "lag amount distance id",
          "lead label distance",
          "first_value label",
          "last_value amount",
          "nth_value amount distance");

  private static final List<String> PEER_CALLS =
      List.of(
          "rank",
          "dense_rank",
          "percent_rank",
          "cume_dist",
          "count",
          "count label",
          "sum amount",
          "avg amount",
          "sum weight",
          "min amount",
          "max weight",
          "max label",
          "min DISTINCT label");

  /** Calls that read every row of every frame if memory is low, so only small tables get them. */
  private static final List<String> RANKED_CALLS =
      List.of(
          "count DISTINCT label",
          "sum DISTINCT amount",
          "median weight",
          "max_by label id",
          "min_by amount id");

  private static Connection duckDb;

  private record SqlCall(WindowCall call, String sql) {}

  @BeforeContainer
  static void openDuckDb() throws SQLException {
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", "2");
    duckDb = DriverManager.getConnection("jdbc:duckdb:", settings);
  }

  @AfterContainer
  static void closeDuckDb() throws SQLException {
    duckDb.close();
  }

  @Property(tries = 80, seed = "1", shrinking = ShrinkingMode.OFF)
  void givesDuckDbResults(@ForAll long seed) throws SQLException {
    Random random = new Random(seed);
    int rowCount = chooseElement(random, List.of(1, 40, 700, 700, 9_000, 36_000));
    try (Statement statement = duckDb.createStatement()) {
      statement.execute(
          TABLE_SQL.formatted(
              chooseElement(random, List.of(1, 3, 1 + rowCount / 8)),
              chooseElement(random, List.of(4, 60, 1_000_000)),
              rowCount));
    }
    SortKey key = TestOperators.createRandomKey(COLUMNS.indexOf("sort_key"), random);
    WindowNode.Builder node =
        WindowNode.newBuilder().addOrder(key).addTieBreakers(SortKey.getDefaultInstance());
    String window =
        "ORDER BY sort_key %s NULLS %s"
            .formatted(
                key.getIsDescending() ? "DESC" : "ASC", key.getNullsFirst() ? "FIRST" : "LAST");
    if (random.nextInt(4) > 0) {
      node.addPartitionColumns(COLUMNS.indexOf("part"));
      window = "PARTITION BY part " + window;
    }
    List<DataType> outputTypes = new ArrayList<>(TYPES);
    StringBuilder sql = new StringBuilder("SELECT *");
    for (int index = 0; index < 5; index++) {
      SqlCall call = generateCall(window, rowCount <= 700 && index < 2, random);
      node.addCalls(call.call());
      outputTypes.add(TypeCodec.decodeType(call.call().getFunction().getResultType()));
      sql.append(", CAST(%s AS %s)".formatted(call.sql(), outputTypes.getLast()));
    }

    List<List<Object>> rows =
        TestOperators.runOperator(
            (context, output) -> new WindowOperator(node.build(), TYPES, context, output),
            new RandomTable(TYPES, queryRows("FROM t")),
            outputTypes,
            random);

    rows.sort(Comparator.comparing(row -> (Long) row.getFirst()));
    List<List<Object>> expectedRows = queryRows(sql + " FROM t ORDER BY id");
    assertThat(rows).hasSameSizeAs(expectedRows);
    for (int index = 0; index < rows.size(); index++) {
      assertThat(roundDoubles(rows.get(index)))
          .as(sql::toString)
          .isEqualTo(roundDoubles(expectedRows.get(index)));
    }
  }

  private static List<Object> roundDoubles(List<Object> row) {
    return row.stream()
        .map(value -> value instanceof Double number ? (Object) number.floatValue() : value)
        .toList();
  }

  private static SqlCall generateCall(String window, boolean isRanked, Random random) {
    boolean isOrdered = !isRanked && random.nextInt(3) == 0;
    List<String> calls = isRanked ? RANKED_CALLS : isOrdered ? ORDERED_CALLS : PEER_CALLS;
    List<String> words = List.of(chooseElement(random, calls).split(" "));
    String name = words.getFirst();
    boolean isDistinct = words.contains("DISTINCT");
    List<String> arguments = words.subList(isDistinct ? 2 : 1, words.size());
    DataType resultType =
        switch (name) {
          case "avg", "percent_rank", "cume_dist" -> DataType.DOUBLE;
          case "count", "ntile", "row_number", "rank", "dense_rank" -> DataType.BIGINT;
          default -> TYPES.get(COLUMNS.indexOf(arguments.getFirst()));
        };
    AggregateCall.Builder function =
        TestPlans.createAggregateCall(
                name,
                resultType,
                TYPES,
                arguments.stream().map(COLUMNS::indexOf).toArray(Integer[]::new))
            .setIsDistinct(isDistinct);
    boolean isAggregate = !WindowOperator.isWindowFunction(BuiltInAggregate.getBySqlName(name));
    boolean ignoresNulls =
        BuiltInAggregate.getBySqlName(name).hasProperty(FunctionProperty.NAVIGATION)
            && random.nextBoolean();
    // DuckDB 1.5 returned a wrong MIN(DISTINCT) under EXCLUDE, so it computes the equal MIN.
    String sql =
        "%s(%s%s%s)"
            .formatted(
                name.endsWith("_by") ? "arg_" + name.substring(0, 3) + "_null" : name,
                isDistinct && !name.equals("min") ? "DISTINCT " : "",
                String.join(", ", arguments),
                ignoresNulls ? " IGNORE NULLS" : "");
    if (isAggregate && random.nextInt(4) == 0) {
      function.setFilterColumn(COLUMNS.indexOf("flag"));
      sql += " FILTER (WHERE flag)";
    }
    WindowCall.Builder call =
        WindowCall.newBuilder().setFunction(function).setIgnoresNulls(ignoresNulls);
    call.setFrameUnitValue(isOrdered ? WindowCall.FrameUnit.ROWS_VALUE : random.nextInt(3));
    int startKind = random.nextInt(4);
    call.setFrameStart(createBound(startKind, random))
        .setFrameEnd(createBound(random.nextInt(Math.max(1, startKind), 5), random));
    boolean hasFrame = isAggregate || name.endsWith("_value");
    boolean observesPeerOrder =
        isOrdered || (isAggregate && call.getFrameUnit() == WindowCall.FrameUnit.ROWS);
    // DuckDB's tie breaker is an ORDER BY key, so under it a row has no peers to exclude.
    call.setExclusionValue(
        isAggregate && random.nextInt(4) == 0 ? random.nextInt(observesPeerOrder ? 2 : 4) : 0);
    String exclusion =
        call.getExclusionValue() == 0 ? "" : call.getExclusion().name().replace('_', ' ');
    String frame =
        (" %s BETWEEN %s AND %s " + exclusion)
            .formatted(
                call.getFrameUnit(),
                formatBound(call.getFrameStart()),
                formatEndBound(call.getFrameEnd()));
    sql =
        "%s OVER (%s%s%s)"
            .formatted(sql, window, observesPeerOrder ? ", id" : "", hasFrame ? frame : "");
    // DuckDB 1.5 returns a negative COUNT(*) for a frame that ends before it starts.
    return new SqlCall(call.build(), name.equals("count") ? "greatest(0, %s)".formatted(sql) : sql);
  }

  private static FrameBound createBound(int kind, Random random) {
    Literal offset =
        Literal.newBuilder()
            .setLongValue(chooseElement(random, List.of(0, 1, 2, 50, 5000)))
            .build();
    return FrameBound.newBuilder()
        .setKindValue(kind)
        .setOffset(
            Expression.newBuilder()
                .setType(TypeCodec.encodeType(DataType.BIGINT))
                .setLiteral(offset))
        .build();
  }

  private static String formatBound(FrameBound bound) {
    String name = bound.getKind().name();
    return name.contains("_")
        ? name.replace('_', ' ')
        : bound.getOffset().getLiteral().getLongValue() + " " + name;
  }

  /** DuckDB 1.5 occasionally omits later peers for 0 PRECEDING, so it gets the equal bound. */
  private static String formatEndBound(FrameBound bound) {
    String text = formatBound(bound);
    return text.equals("0 PRECEDING") ? "CURRENT ROW" : text;
  }

  private static List<List<Object>> queryRows(String sql) throws SQLException {
    try (Statement statement = duckDb.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<List<Object>> rows = new ArrayList<>();
      int columnCount = result.getMetaData().getColumnCount();
      while (result.next()) {
        List<Object> row = new ArrayList<>();
        for (int column = 1; column <= columnCount; column++) {
          row.add(result.getObject(column));
        }
        rows.add(row);
      }
      return rows;
    }
  }
}
