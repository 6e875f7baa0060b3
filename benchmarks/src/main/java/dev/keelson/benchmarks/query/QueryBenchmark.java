package dev.keelson.benchmarks.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Doubles;
import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.StageStatus;
import dev.keelson.benchmarks.BenchmarkLauncher;
import dev.keelson.cli.client.ConnectionOptions;
import dev.keelson.examples.nightrun.Percentiles;
import dev.keelson.testservices.TpchData;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code benchmarks/query-run}. */
@Command(
    name = "query-run",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Times queries on the TPC-H or TPC-DS tables on a running cluster, DuckDB and Spark alternately, and compares their rows.")
public final class QueryBenchmark implements Callable<Integer> {
  /**
   * DuckDB averages and divides decimals as doubles; the others round them to six or more digits.
   */
  private static final double ABSOLUTE_TOLERANCE = 1e-6;

  /** DuckDB and Spark add doubles in an arbitrary order. */
  private static final double RELATIVE_TOLERANCE = 1e-11;

  private static final Pattern INTEGER = Pattern.compile("-?\\d+");

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--data",
      paramLabel = "DIR",
      description = "The Parquet tables, which are generated if DIR does not exist.")
  private Path dataDirectory = Path.of("tpch");

  @Option(names = "--scale", paramLabel = "N", description = "The scale factor of generated data.")
  private double scaleFactor = 1;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "Queries to run instead of TPC-H, such as benchmarks/queries/features.sql.")
  private @Nullable Path queryFile;

  @Option(
      names = "--tpcds",
      paramLabel = "JAR",
      description = "Runs TPC-DS, with the queries in the tests JAR of Maven's spark-sql.")
  private @Nullable Path tpcdsJar;

  @Option(names = "--queries", split = ",", paramLabel = "NAME", description = "Runs only these.")
  private List<String> queryNames = List.of();

  @Option(names = "--warmups", paramLabel = "N", description = "Untimed runs per query.")
  private int warmupCount = 1;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Timed runs per query; the median is printed.")
  private int runCount = 3;

  @Option(
      names = "--stages",
      description = "Prints the stages of each query's last run on Keelson.")
  private boolean printsStages;

  @Option(names = "--no-duckdb", description = "Omits DuckDB.")
  private boolean omitsDuckDb;

  @Option(
      names = "--spark",
      paramLabel = "COMMAND",
      description = "Also times Spark, started by benchmarks/queries/spark-session.")
  private @Nullable Path sparkCommand;

  private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);
  private final List<QueryEngine> engines = new ArrayList<>();

  public static void main(String[] arguments) {
    BenchmarkLauncher.runCommand(new QueryBenchmark(), arguments);
  }

  @Override
  public Integer call() throws IOException, SQLException {
    if (!Files.exists(dataDirectory)) {
      if (tpcdsJar == null) {
        TpchData.writeTables(scaleFactor, dataDirectory);
      } else {
        TpcdsData.writeTables(scaleFactor, dataDirectory);
      }
    }
    List<BenchmarkQuery> queries = readQueries();
    try {
      KeelsonEngine keelson = new KeelsonEngine(connection.createClient(), dataDirectory);
      engines.add(keelson);
      if (!omitsDuckDb) {
        engines.add(new DuckDbEngine(dataDirectory));
      }
      if (sparkCommand != null) {
        engines.add(new SparkEngine(sparkCommand, dataDirectory));
      }
      return timeQueries(
          keelson,
          queries.stream()
              .filter(query -> queryNames.isEmpty() || queryNames.contains(query.name()))
              .toList());
    } finally {
      for (QueryEngine engine : engines) {
        engine.close();
      }
    }
  }

  private List<BenchmarkQuery> readQueries() throws IOException, SQLException {
    if (queryFile != null) {
      return BenchmarkQuery.readQueries(queryFile);
    }
    return tpcdsJar == null
        ? BenchmarkQuery.listTpchQueries()
        : TpcdsData.readQueries(tpcdsJar, dataDirectory);
  }

  /** Returns the exit status. No mean is printed if a query fails or its rows differ. */
  private int timeQueries(KeelsonEngine keelson, List<BenchmarkQuery> queries)
      throws IOException, SQLException {
    printRow("seconds", engines.stream().map(QueryEngine::getName));
    double[] meanLogarithms = new double[engines.size()];
    boolean hasFailure = false;
    for (BenchmarkQuery query : queries) {
      double[] seconds;
      try {
        seconds = timeQuery(query);
      } catch (IllegalStateException | ClientException | SQLException e) {
        output.printf("%-18sFAILED: %s%n", query.name(), e.getMessage());
        hasFailure = true;
        continue;
      }
      printSeconds(query.name(), seconds);
      if (printsStages) {
        keelson.getLastStages().forEach(this::printStage);
      }
      for (int index = 0; index < seconds.length; index++) {
        meanLogarithms[index] += Math.log(seconds[index]) / queries.size();
      }
    }
    if (hasFailure) {
      return 1;
    }
    if (printsStages) {
      output.println(FixedCost.formatMeans(keelson.getFixedCosts()));
    }
    printSeconds("geometric-mean", Arrays.stream(meanLogarithms).map(Math::exp).toArray());
    return 0;
  }

  /** Returns each engine's median time, and throws if its rows differ from Keelson's. */
  private double[] timeQuery(BenchmarkQuery query) throws IOException, SQLException {
    long[][] nanos = new long[engines.size()][warmupCount + runCount];
    for (int run = 0; run < warmupCount + runCount; run++) {
      List<List<String>> results = new ArrayList<>();
      for (QueryEngine engine : engines) {
        long startNanos = System.nanoTime();
        results.add(engine.queryValues(query.getSql(engine.getName())));
        nanos[results.size() - 1][run] = System.nanoTime() - startNanos;
        requireSameValues(query, engine, results.getFirst(), results.getLast());
      }
    }
    return Arrays.stream(nanos)
        .mapToDouble(
            runs -> Percentiles.summarizeNanos(Arrays.stream(runs).skip(warmupCount)).p50())
        .toArray();
  }

  private void printStage(StageStatus stage) {
    output.printf(
        "  stage %d from %.3f to %.3f s: %d tasks took %.3f s, the longest %.3f s%n",
        stage.id(),
        stage.startSeconds(),
        stage.endSeconds(),
        stage.taskCount(),
        stage.taskSeconds(),
        stage.maxTaskSeconds());
  }

  private void printSeconds(String label, double[] seconds) {
    printRow(label, Arrays.stream(seconds).mapToObj("%.3f"::formatted));
  }

  private void printRow(String label, Stream<String> cells) {
    output.printf("%-18s", label);
    cells.forEach(cell -> output.printf("%8s", cell));
    output.println();
  }

  /** Compares integers and text exactly, and other numbers within the tolerances. */
  static boolean isSameValue(String value, String peerValue) {
    Double number = Doubles.tryParse(value);
    Double peerNumber = Doubles.tryParse(peerValue);
    if (number == null
        || peerNumber == null
        || !Double.isFinite(number)
        || (INTEGER.matcher(value).matches() && INTEGER.matcher(peerValue).matches())) {
      return value.equals(peerValue);
    }
    return Math.abs(number - peerNumber)
        <= Math.max(ABSOLUTE_TOLERANCE, RELATIVE_TOLERANCE * Math.abs(number));
  }

  private void requireSameValues(
      BenchmarkQuery query, QueryEngine peer, List<String> values, List<String> peerValues) {
    if (values.size() != peerValues.size()) {
      throw new IllegalStateException(
          "Query %s gives %d values; %s gives %d"
              .formatted(query.name(), values.size(), peer.getName(), peerValues.size()));
    }
    for (int index = 0; index < values.size(); index++) {
      if (!isSameValue(values.get(index), peerValues.get(index))) {
        throw new IllegalStateException(
            "Value %d of query %s is %s; %s gives %s"
                .formatted(
                    index, query.name(), values.get(index), peer.getName(), peerValues.get(index)));
      }
    }
  }
}
