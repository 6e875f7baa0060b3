import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;

/**
 * The peer of benchmarks/stream-operators. It runs each script that standard input names on a Flink
 * cluster in this process, and prints one line at the submission and one at the job's end. Each
 * argument is a further Flink option, as KEY=VALUE.
 */
public final class FlinkSqlRunner {
  public static void main(String[] arguments) throws Exception {
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      runScript(Path.of(line), arguments);
    }
    System.exit(0);
  }

  private static void runScript(Path script, String[] options) throws Exception {
    // The previous job's garbage must not count against this job.
    System.gc();
    Configuration configuration = createConfiguration(script.resolveSibling("flink-checkpoints"));
    for (String option : options) {
      String[] parts = option.split("=", 2);
      configuration.setString(parts[0], parts[1]);
    }
    TableEnvironment tables =
        TableEnvironment.create(
            EnvironmentSettings.newInstance().withConfiguration(configuration).build());
    TableResult result = null;
    for (String statement : Files.readString(script).strip().split(";")) {
      result = tables.executeSql(statement);
    }
    System.out.println("SUBMITTED");
    result.await();
    System.out.println("FINISHED");
  }

  private static Configuration createConfiguration(Path checkpointDirectory) {
    return Configuration.fromMap(
        Map.ofEntries(
            Map.entry("parallelism.default", "4"),
            Map.entry("rest.bind-address", "127.0.0.1"),
            Map.entry("rest.bind-port", "0"),
            Map.entry("jobmanager.bind-host", "127.0.0.1"),
            Map.entry("taskmanager.bind-host", "127.0.0.1"),
            Map.entry("restart-strategy.type", "none"),
            Map.entry("execution.checkpointing.interval", "1s"),
            Map.entry("execution.checkpointing.dir", checkpointDirectory.toUri().toString()),
            Map.entry("state.changelog.storage", "filesystem"),
            Map.entry(
                "state.changelog.dstl.dfs.base-path", checkpointDirectory.toUri() + "/changelog"),
            Map.entry("pipeline.object-reuse", "true"),
            Map.entry("table.exec.sink.upsert-materialize", "NONE"),
            // Like Keelson, Flink then tolerates the repetitions of Debezium.
            Map.entry("table.exec.source.cdc-events-duplicate", "true"),
            Map.entry("table.exec.mini-batch.enabled", "true"),
            Map.entry("table.exec.mini-batch.allow-latency", "1s"),
            Map.entry("table.exec.mini-batch.size", "50000"),
            Map.entry("table.optimizer.agg-phase-strategy", "TWO_PHASE")));
  }
}
