package dev.keelson.benchmarks.query;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.StageStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.testservices.TpchData;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Submits each query as a job, so its time includes planning, the master log and the result. */
final class KeelsonEngine implements QueryEngine {
  private final KeelsonClient client;
  private final String addJarStatement;
  private List<StageStatus> lastStages = List.of();
  private final List<FixedCost> fixedCosts = new ArrayList<>();
  private final StringBuilder declarations = new StringBuilder();

  KeelsonEngine(KeelsonClient client, Path dataDirectory) {
    this.client = client;
    String functionJar =
        BenchmarkFunctions.class.getProtectionDomain().getCodeSource().getLocation().toString();
    this.addJarStatement =
        "ADD JAR %s;".formatted(TpchData.quotePath(Path.of(URI.create(functionJar))));
    for (String table : QueryEngine.listTableNames(dataDirectory)) {
      declarations.append(
          "CREATE TABLE %s WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = %s);%n"
              .formatted(table, TpchData.quotePath(dataDirectory.resolve(table))));
    }
  }

  @Override
  public String getName() {
    return "Keelson";
  }

  @Override
  public List<String> queryValues(String sql) {
    String script = declarations + (sql.contains("CREATE FUNCTION") ? addJarStatement : "") + sql;
    long startNanos = System.nanoTime();
    String jobId = client.submitJob(SubmitJobRequest.forScript(script));

    JobStatus status = client.waitForJob(jobId, _ -> {});
    if (status.state() != JobState.SUCCEEDED) {
      throw new IllegalStateException(
          "Job %s ended as %s: %s".formatted(jobId, status.state(), status.error()));
    }
    lastStages = status.stages();
    List<String> values = new ArrayList<>();
    client.readResult(
        jobId,
        page ->
            page.rows().forEach(row -> row.forEach(value -> values.add(String.valueOf(value)))));
    fixedCosts.add(FixedCost.computeCost((System.nanoTime() - startNanos) / 1e9, lastStages));
    return values;
  }

  List<FixedCost> getFixedCosts() {
    return fixedCosts;
  }

  /** Returns the stages of the last query. */
  List<StageStatus> getLastStages() {
    return lastStages;
  }

  @Override
  public void close() {
    client.close();
  }
}
