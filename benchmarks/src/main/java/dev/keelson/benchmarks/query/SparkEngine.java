package dev.keelson.benchmarks.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.testservices.TpchData;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Spark in a child process, which runs {@code benchmarks/queries/spark-session}. */
final class SparkEngine implements QueryEngine {
  private final Writer requests;
  private final BufferedReader responses;

  /** Starts {@code command}, and collects the statistics that Spark's join ordering needs. */
  SparkEngine(Path command, Path dataDirectory) throws IOException {
    Process process =
        new ProcessBuilder(command.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    requests = process.outputWriter(UTF_8);
    responses = process.inputReader(UTF_8);
    for (String table : QueryEngine.listTableNames(dataDirectory)) {
      runStatement(
          "CREATE TABLE %s USING parquet LOCATION %s"
              .formatted(table, TpchData.quotePath(dataDirectory.resolve(table))));
      runStatement("ANALYZE TABLE %s COMPUTE STATISTICS FOR ALL COLUMNS".formatted(table));
    }
  }

  @Override
  public String getName() {
    return "Spark";
  }

  @Override
  public List<String> queryValues(String sql) throws IOException {
    List<String> values = List.of();
    // Spark has no DECIMAL '0.06' literal.
    String script = sql.replaceAll("--.*", "").replaceAll("decimal '([\\d.]+)'", "$1");
    for (String statement : script.strip().split(";", 0)) {
      values = runStatement(statement.replace('\n', ' '));
    }
    return values;
  }

  private List<String> runStatement(String statement) throws IOException {
    requests.append(statement).append('\n').flush();
    String valueCount = responses.readLine();
    if (valueCount == null) {
      throw new IOException("Spark ended during the statement " + statement);
    }
    List<String> values = new ArrayList<>();
    while (values.size() < Integer.parseInt(valueCount)) {
      values.add(responses.readLine());
    }
    return values;
  }

  /** Spark exits at the end of its input. */
  @Override
  public void close() throws IOException {
    requests.close();
    responses.close();
  }
}
