package dev.keelson.systemtests.upgrade;

import dev.keelson.api.client.JobState;
import dev.keelson.testservices.MinioServer;
import dev.keelson.testservices.PostgresServer;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * The stream jobs of the upgrade fixture, which together hold every kind of state. A fixture stores
 * the digest of each script, so the text of a job must not change while a fixture contains it.
 */
enum UpgradeJob {
  UPDATES(
      "",
      List.of(
          Output.createUpserts(
              "totals",
              "n BIGINT, total DECIMAL(38, 2), mean DOUBLE, lane VARCHAR",
              "SELECT k, COUNT(*), SUM(fee), AVG(CAST(weight AS DOUBLE)), MIN(lane) FROM events GROUP BY k"),
          Output.createUpserts(
              "expressions",
              "a BIGINT, b DECIMAL(38, 2), c BIGINT",
              """
              SELECT k, SUM(NULLIF(weight, 3)), SUM(CASE WHEN fee > 0.999 THEN fee ELSE 0 END),
                SUM(COALESCE(weight::BIGINT, 0)) FROM events GROUP BY k"""),
          Output.createUpserts(
              "distinct_counts",
              "n BIGINT",
              "SELECT k, COUNT(DISTINCT NULLIF(weight, 3)) FROM events GROUP BY k"),
          Output.createUpserts(
              "retracted_sums",
              "n BIGINT",
              """
              SELECT k, SUM(n) FROM (
                SELECT k, lane, COUNT(*) AS n FROM events GROUP BY k, lane HAVING SUM(fee) > 20.505)
              GROUP BY k"""),
          Output.createUpserts(
              "retracted_maxima",
              "n BIGINT",
              """
              SELECT k, MAX(n) FROM (SELECT k, id, SUM(weight) AS n FROM events GROUP BY k, id)
              GROUP BY k"""),
          Output.createUpserts(
              "latest_rows",
              "weight INT",
              """
              SELECT k, weight FROM (
                SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY t DESC) AS r FROM events)
              WHERE r = 1"""),
          Output.createUpserts(
              "top_rows",
              "n BIGINT",
              "SELECT id, SUM(weight) AS n FROM events GROUP BY id ORDER BY n DESC, id LIMIT 5"),
          Output.createUpserts(
              "outer_join",
              "a BIGINT, b BIGINT",
              """
              SELECT l.id, l.n, r.n FROM (SELECT id, COUNT(*) AS n FROM events GROUP BY id) l
              LEFT JOIN (SELECT weight, COUNT(*) AS n FROM events GROUP BY weight) r
              ON l.id = r.weight"""),
          Output.createUpserts(
              "mixed_key_types",
              "n BIGINT",
              """
              SELECT CAST(l.n % 3 AS INT), COUNT(*) FROM (SELECT id, COUNT(*) AS n FROM events GROUP BY id) l
              JOIN events r ON l.n = r.weight AND l.id > r.fee GROUP BY l.n % 3"""),
          new Output("distinct_rows", "k INT, id INT", "SELECT DISTINCT k, id FROM events"))),
  /** Queries whose expressions later versions plan differently, so that operator ids change. */
  REPLANNED(
      "",
      List.of(
          Output.createUpserts(
              "filters",
              "a BIGINT, b BIGINT, c BIGINT",
              """
              SELECT k, COUNT(*) FILTER (WHERE fee > 2), SUM(weight) FILTER (WHERE lane IN ('L0', 'L1')),
                COUNT(DISTINCT id) FILTER (WHERE fee BETWEEN 1 AND 3) FROM events GROUP BY k"""),
          Output.createUpserts(
              "repeated_counts",
              "a BIGINT, b BIGINT, c BIGINT",
              "SELECT k, COUNT(*), COUNT(1), COUNT(NULLIF(weight, 3)) FROM events GROUP BY k"),
          Output.createUpserts(
              "having_order",
              "a BIGINT, b BIGINT",
              """
              SELECT k, SUM(NULLIF(id, 3)), SUM(CHAR_LENGTH(lane)) FROM events GROUP BY k
              HAVING SUM(weight) > 0 AND SUM(CHAR_LENGTH(lane)) > 0"""),
          Output.createUpserts(
              "key_order",
              "n BIGINT",
              """
              SELECT k, SUM(n * (a + 10 * b)) FROM (
                SELECT NULLIF(id % 3, 5) AS a, k, weight % 2 AS b, COUNT(*) AS n FROM events
                GROUP BY weight % 2, k, NULLIF(id % 3, 5)) GROUP BY k"""),
          Output.createUpserts(
              "stored_arguments",
              "a DOUBLE, b BIGINT, c BIGINT",
              """
              SELECT k, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY NULLIF(weight, 3)),
                SUM(id + 1) FILTER (WHERE fee > 2), SUM(id) FROM events GROUP BY k"""),
          Output.createUpserts(
              "window_arguments",
              "a BIGINT, b BIGINT, c BIGINT",
              """
              SELECT k, SUM(a), SUM(b), SUM(c) FROM (
                SELECT k, COUNT(1) OVER w AS a, SUM(NULLIF(weight, 3)) OVER w AS b, LAG(id + 1, 2) OVER w AS c
                FROM events WHERE k >= 0 WINDOW w AS (PARTITION BY id % 5 ORDER BY t)) GROUP BY k"""),
          Output.createUpserts(
              "using_join",
              "a BIGINT, b BIGINT",
              """
              SELECT id, SUM(a), SUM(b) FROM (SELECT id, COUNT(*) AS a FROM events GROUP BY id) l
              FULL JOIN (SELECT weight AS id, SUM(NULLIF(k, 3)) AS b FROM events GROUP BY weight) r
              USING (id) GROUP BY id"""),
          Output.createUpserts(
              "joined_counts",
              "a BIGINT, b BIGINT, c BIGINT",
              """
              SELECT k, COUNT(*), COUNT(m), COUNT(n)
              FROM (SELECT k, id, COUNT(*) AS m FROM events GROUP BY k, id
                UNION ALL SELECT k, weight, COUNT(*) FROM events GROUP BY k, weight) l
              LEFT JOIN (SELECT weight, COUNT(*) AS n FROM events GROUP BY weight) r ON id = weight
              GROUP BY k"""),
          Output.createUpserts(
              "non_null_counts",
              "a BIGINT, b BIGINT",
              """
              SELECT k, COUNT(*), COUNT(n) FROM (SELECT k, id, COUNT(*) AS n FROM events GROUP BY k, id)
              GROUP BY k"""))),
  WINDOWS(
      "",
      List.of(
          Output.createWindows(
              "tumbling", "TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' MINUTE)"),
          Output.createWindows(
              "hopping",
              "HOP(TABLE events, DESCRIPTOR(t), INTERVAL '30' SECOND, INTERVAL '1' MINUTE)"),
          Output.createSessions(),
          new Output(
              "interval_join",
              "k INT, a INT, b INT",
              """
              SELECT a.k, a.id, b.id FROM events a JOIN events b
              ON a.k = b.k AND b.t BETWEEN a.t AND a.t + INTERVAL '20' SECOND"""),
          new Output(
              "moving_sums",
              "k INT, t TIMESTAMP(3), n BIGINT",
              """
              SELECT k, t, SUM(weight) OVER (
                PARTITION BY k ORDER BY t RANGE INTERVAL '30' SECOND PRECEDING) FROM events"""))),
  /** The release f316c2a stores the rows of each session under this option. */
  SESSION_ROWS("SET 'stream.session.state' = 'rows';\n", List.of(Output.createSessions())),
  BILLING(
      "",
      List.of(
          Output.createCharges(Output.POSTGRES_NAME, "tariffs"),
          Output.createCharges("charges", "surcharges"),
          new Output(Output.KAFKA_NAME, "k INT", "SELECT k FROM events")));

  static final String ROOT_URI = "s3://" + MinioServer.BUCKET;
  static final String EVENTS_URI = ROOT_URI + "/events";
  static final String SURCHARGES_DECLARATION =
      "CREATE TABLE surcharges (lane VARCHAR, rate INT) %s;\n"
          .formatted(formatDeltaOptions("surcharges"));

  /** A sink table and its query. The table is a Delta table unless its name says otherwise. */
  record Output(String name, String columns, String query) {
    static final String POSTGRES_NAME = "postgres";
    static final String KAFKA_NAME = "kafka";

    static Output createUpserts(String name, String valueColumns, String query) {
      return new Output(
          name, "k INT, %s, PRIMARY KEY (k) NOT ENFORCED".formatted(valueColumns), query);
    }

    static Output createWindows(String name, String windowFunction) {
      return new Output(
          name,
          "k INT, t TIMESTAMP(3), n BIGINT",
          "SELECT k, window_end, SUM(weight) FROM TABLE(%s) GROUP BY k, window_end"
              .formatted(windowFunction));
    }

    static Output createSessions() {
      return createWindows(
          "sessions", "SESSION(TABLE events PARTITION BY k, DESCRIPTOR(t), INTERVAL '10' SECOND)");
    }

    static Output createCharges(String name, String rateTable) {
      return createUpserts(
          name,
          "amount BIGINT",
          """
          SELECT k, SUM(weight * rate) FROM (
            SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY t DESC) AS r FROM events) e
          JOIN %s ON e.lane = %1$s.lane WHERE r = 1 GROUP BY k"""
              .formatted(rateTable));
    }
  }

  private final String removedOptions;

  @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
  private final List<Output> outputs;

  UpgradeJob(String removedOptions, List<Output> outputs) {
    this.removedOptions = removedOptions;
    this.outputs = outputs;
  }

  List<Output> getOutputs() {
    return outputs;
  }

  /** Returns the request id of the instance that has {@code state} in the fixture. */
  String getInstanceName(JobState state) {
    return (state + "_" + name()).toLowerCase(Locale.ROOT);
  }

  String getTableName(JobState state, String outputName) {
    return getInstanceName(state) + "_" + outputName;
  }

  /** Returns the script that the release runs, with the options that no longer exist. */
  String formatReleaseScript(JobState state) {
    return removedOptions + formatScript(state);
  }

  String formatScript(JobState state) {
    return "SET 'parallelism.default' = '2';\n"
        + declareInputs(", 'source.monitor-interval' = '200 ms'")
        + outputs.stream()
            .map(
                output ->
                    "%sINSERT INTO %s %s;\n"
                        .formatted(declareOutput(state, output), output.name(), output.query()))
            .collect(Collectors.joining());
  }

  static String declareInputs(String eventOptions) {
    return SURCHARGES_DECLARATION
        + """
        CREATE TABLE tariffs %s;
        CREATE TABLE events (id INT, k INT, lane VARCHAR, weight INT, fee DECIMAL(10, 2),
          t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '5' SECOND)
        WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json'%s);
        """
            .formatted(formatPostgresOptions("tariffs"), EVENTS_URI, eventOptions);
  }

  String declareOutput(JobState state, Output output) {
    String tableName = getTableName(state, output.name());
    String options =
        switch (output.name()) {
          case Output.POSTGRES_NAME -> formatPostgresOptions(tableName);
          case Output.KAFKA_NAME ->
              "WITH ('connector' = 'kafka', 'topic' = '%s', 'format' = 'json', 'properties.bootstrap.servers' = '127.0.0.1:%d')"
                  .formatted(tableName, UpgradeServices.KAFKA_PORT);
          default -> formatDeltaOptions(tableName);
        };
    return "CREATE TABLE %s (%s) %s;\n".formatted(output.name(), output.columns(), options);
  }

  static String formatDeltaOptions(String tableName) {
    return "WITH ('connector' = 'delta', 'path' = '%s/tables/%s')".formatted(ROOT_URI, tableName);
  }

  static String formatPostgresOptions(String tableName) {
    return "WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:%d/postgres', 'table-name' = '%s', 'username' = '%s', 'password' = '%s')"
        .formatted(
            UpgradeServices.POSTGRES_PORT,
            tableName,
            PostgresServer.USERNAME,
            PostgresServer.PASSWORD);
  }
}
