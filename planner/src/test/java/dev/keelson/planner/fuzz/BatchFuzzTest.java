package dev.keelson.planner.fuzz;

import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.PlanSettings;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/**
 * Compares random scripts, under random plan settings, with other engines; see {@link FuzzRuns}.
 */
final class BatchFuzzTest {
  private static final int RUNS_PER_SCRIPT = 3;

  @AutoClose private static PostgresServer postgres;

  @TempDir Path parentDirectory;

  @FunctionalInterface
  private interface Reference {
    List<List<List<Object>>> computeOutputs(FuzzScript script, DuckDbOracle duckDb, Path directory)
        throws SQLException, IOException;
  }

  @BeforeAll
  static void startPostgres() throws IOException {
    postgres = PostgresServer.start();
  }

  @TestFactory
  Stream<DynamicTest> givesRowsOfPostgres() {
    return createTests(8, 10, 1000, BatchFuzzTest::queryPostgres);
  }

  @TestFactory
  Stream<DynamicTest> givesRowsOfDuckDb() {
    return createTests(3, 1000, 30_000, BatchFuzzTest::queryDuckDb);
  }

  /** Operators use buckets and finish their groups early only from about this size. */
  @TestFactory
  Stream<DynamicTest> givesRowsOfDuckDbForLargeTables() {
    return createTests(1, 70_000, 200_000, BatchFuzzTest::queryDuckDb);
  }

  private Stream<DynamicTest> createTests(
      int seedCount, int minRowCount, int maxRowCount, Reference reference) {
    return FuzzRuns.createTests(
        seedCount,
        parentDirectory,
        (random, directory, description) -> {
          try (DuckDbOracle duckDb = new DuckDbOracle(directory)) {
            int rowCount = FuzzRuns.drawLogUniform(random, minRowCount, maxRowCount);
            FuzzTables tables = new FuzzTables(duckDb, directory, random, rowCount);
            FuzzScript script = new FuzzScript(duckDb, tables, random, random.nextInt(2, 7), false);
            StringBuilder text = new StringBuilder(script.declareViews(false, rowCount));
            script.getOutputs().forEach(output -> text.append(output.query()).append(";\n"));
            description.append(text);
            List<List<List<Object>>> expected = reference.computeOutputs(script, duckDb, directory);
            for (int runIndex = 0; runIndex < RUNS_PER_SCRIPT; runIndex++) {
              PlanSettings settings = generateSettings(random);
              description.append(settings).append('\n');
              assertSameOutputs(
                  LocalJobRunner.runScript(text.toString(), directory, settings, random.nextLong()),
                  expected);
            }
          }
        });
  }

  private static void assertSameOutputs(
      LocalJobRunner.JobResult job, List<List<List<Object>>> expected) {
    for (int index = 0; index < expected.size(); index++) {
      FuzzRuns.assertSameRows(
          "Result " + index, job.results().getOrDefault(index, List.of()), expected.get(index));
    }
  }

  private static PlanSettings generateSettings(Random random) {
    ExpressionFuzzer choices = new ExpressionFuzzer(random);
    Map<String, String> options = new TreeMap<>();
    options.put("batch.shuffle.partitions", choices.chooseText("", "", "1", "2", "3", "7"));
    options.put("batch.join.broadcast.max-rows", choices.chooseText("", "0", "500", "2000000"));
    options.put("batch.skew.min-rows", choices.chooseText("", "1", "1000"));
    options.put("batch.scan.max-task-rows", choices.chooseText("", "1"));
    options.put("batch.deduplication.fingerprints", choices.chooseText("", "always"));
    options.put("batch.join.lookup", choices.chooseText("", "always"));
    options.values().removeIf(String::isEmpty);
    int workerCount = choices.chooseElement(List.of(1, 2, 4, 4, 40));
    return new PlanSettings(
        options,
        new ClusterShape(
            workerCount, 2 * workerCount, choices.chooseElement(List.of(4L, 16L, 256L)) << 20),
        random.nextBoolean(),
        random.nextBoolean()
            ? OptionalDouble.empty()
            : OptionalDouble.of(choices.chooseElement(List.of(3.5, 6.0))));
  }

  private static List<List<List<Object>>> queryDuckDb(
      FuzzScript script, DuckDbOracle duckDb, Path directory) throws SQLException {
    List<List<List<Object>>> results = new ArrayList<>();
    for (FuzzView output : script.getOutputs()) {
      results.add(duckDb.queryRows(output.referenceQuery()));
    }
    return results;
  }

  private static List<List<List<Object>>> queryPostgres(
      FuzzScript script, DuckDbOracle duckDb, Path directory) throws SQLException, IOException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET jit = off");
      for (int index = 0; index < FuzzTables.TABLE_COUNT; index++) {
        Path file = directory.resolve(index + ".csv");
        duckDb.execute("COPY v%d TO '%s' (HEADER false)".formatted(index, file));
        statement.execute(
            "CREATE TEMPORARY TABLE v%d (%s)".formatted(index, FuzzTables.POSTGRES_COLUMNS));
        try (Reader reader = Files.newBufferedReader(file)) {
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY v%d FROM STDIN (FORMAT csv)".formatted(index), reader);
        }
      }
      for (int index = FuzzTables.TABLE_COUNT; index < script.getViews().size(); index++) {
        statement.execute(
            "CREATE TEMPORARY TABLE v%d AS %s"
                .formatted(index, script.getViews().get(index).referenceQuery()));
      }
      List<List<List<Object>>> results = new ArrayList<>();
      for (FuzzView output : script.getOutputs()) {
        results.add(DuckDbOracle.queryRows(connection, output.referenceQuery()));
      }
      return results;
    }
  }
}
