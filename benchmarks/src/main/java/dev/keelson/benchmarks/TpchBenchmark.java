package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Doubles;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.client.ConnectionOptions;
import dev.keelson.examples.nightrun.Percentiles;
import dev.keelson.testservices.TpchData;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code benchmarks/tpch-run}. */
@Command(
    name = "tpch-run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Times the TPC-H queries on a running cluster and on DuckDB alternately, and compares their rows.")
public final class TpchBenchmark implements Callable<Integer> {
  /** DuckDB averages and divides decimals as doubles; Keelson rounds them to six digits. */
  private static final double TOLERANCE = 1e-6;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "The Parquet tables, which are generated if DIR does not exist.")
  private Path dataDirectory = Path.of("tpch");

  @Option(names = "--scale", paramLabel = "N", description = "The scale factor of generated data.")
  private double scaleFactor = 1;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Runs per query; the median is printed.")
  private int runCount = 3;

  @Option(names = "--queries", split = ",", paramLabel = "N", description = "The query numbers.")
  private List<Integer> queryNumbers =
      IntStream.rangeClosed(1, TpchData.QUERY_COUNT).boxed().toList();

  private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);

  public static void main(String[] arguments) {
    TpchBenchmark benchmark = new TpchBenchmark();
    System.exit(
        KeelsonCommand.execute(
            new CommandLine(benchmark),
            () -> true,
            benchmark.output,
            new PrintWriter(System.err, true, UTF_8),
            arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    if (!Files.exists(dataDirectory)) {
      TpchData.writeTables(scaleFactor, dataDirectory);
    }
    Properties settings = new Properties();
    settings.setProperty("autoinstall_known_extensions", "false");
    settings.setProperty("threads", String.valueOf(Runtime.getRuntime().availableProcessors()));
    try (KeelsonClient client = connection.createClient();
        Connection duckDb = DriverManager.getConnection("jdbc:duckdb:", settings);
        Statement statement = duckDb.createStatement()) {
      StringBuilder declarations = new StringBuilder();
      for (String table : TpchData.listTableNames()) {
        Path directory = dataDirectory.resolve(table);
        statement.execute(
            "CREATE VIEW %s AS FROM %s"
                .formatted(table, TpchData.quotePath(directory.resolve("*.parquet"))));
        declarations.append(
            "CREATE TABLE %s WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = %s);%n"
                .formatted(table, TpchData.quotePath(directory)));
      }
      timeQueries(client, declarations.toString(), statement);
    }
    return 0;
  }

  private void timeQueries(KeelsonClient client, String declarations, Statement duckDb)
      throws IOException, SQLException {
    double keelsonLogSum = 0;
    double duckDbLogSum = 0;
    output.println("query keelson_seconds duckdb_seconds job");
    for (int number : queryNumbers) {
      String query = TpchData.readQuery(number);
      LongStream.Builder keelsonNanos = LongStream.builder();
      LongStream.Builder duckDbNanos = LongStream.builder();
      String jobId = "";
      for (int run = 0; run < runCount; run++) {
        long startNanos = System.nanoTime();
        jobId = client.submitJob(SubmitJobRequest.forScript(declarations + query));
        List<String> values = readValues(client, jobId);
        long middleNanos = System.nanoTime();
        List<String> expectedValues = queryValues(duckDb, query);
        keelsonNanos.add(middleNanos - startNanos);
        duckDbNanos.add(System.nanoTime() - middleNanos);
        requireSameValues(number, values, expectedValues);
      }
      double keelsonMedian = Percentiles.summarizeNanos(keelsonNanos.build()).p50();
      double duckDbMedian = Percentiles.summarizeNanos(duckDbNanos.build()).p50();
      output.printf("%5d %15.2f %14.2f %s%n", number, keelsonMedian, duckDbMedian, jobId);
      keelsonLogSum += Math.log(keelsonMedian);
      duckDbLogSum += Math.log(duckDbMedian);
    }
    output.printf(
        "geometric mean: Keelson %.2f s, DuckDB %.2f s%n",
        Math.exp(keelsonLogSum / queryNumbers.size()),
        Math.exp(duckDbLogSum / queryNumbers.size()));
  }

  private static List<String> readValues(KeelsonClient client, String jobId) {
    JobStatus status = client.waitForJob(jobId, _ -> {});
    if (status.state() != JobState.SUCCEEDED) {
      throw new IllegalStateException("Job %s ended as %s".formatted(jobId, status.state()));
    }
    List<String> values = new ArrayList<>();
    client.readResult(
        jobId,
        page ->
            page.rows().forEach(row -> row.forEach(value -> values.add(String.valueOf(value)))));
    return values;
  }

  private static List<String> queryValues(Statement duckDb, String query) throws SQLException {
    List<String> values = new ArrayList<>();
    try (ResultSet result = duckDb.executeQuery(query)) {
      while (result.next()) {
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(String.valueOf(result.getString(column)));
        }
      }
    }
    return values;
  }

  private static void requireSameValues(
      int number, List<String> values, List<String> expectedValues) {
    if (values.size() != expectedValues.size()) {
      throw new IllegalStateException(
          "Query %d gives %d values; expected %d"
              .formatted(number, values.size(), expectedValues.size()));
    }
    for (int index = 0; index < values.size(); index++) {
      Double value = Doubles.tryParse(values.get(index));
      Double expectedValue = Doubles.tryParse(expectedValues.get(index));
      if (value == null || expectedValue == null
          ? !values.get(index).equals(expectedValues.get(index))
          : Math.abs(value - expectedValue) > Math.max(TOLERANCE, 4 * Math.ulp(value))) {
        throw new IllegalStateException(
            "Value %d of query %d is %s; expected %s"
                .formatted(index, number, values.get(index), expectedValues.get(index)));
      }
    }
  }
}
