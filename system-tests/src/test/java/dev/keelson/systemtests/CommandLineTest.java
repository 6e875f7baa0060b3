package dev.keelson.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.api.client.ApiJson;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Uses a TLS cluster of real processes through the commands, as an operator does. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class CommandLineTest {
  private static final String COPY_SCRIPT =
      """
      CREATE TABLE source_table (id BIGINT) WITH ('connector' = 'filesystem', 'path' = '${input}', 'format' = 'parquet');
      CREATE TABLE sink_table WITH ('connector' = 'delta', 'path' = '${output}') AS SELECT * FROM source_table;
      """;

  private record Result(int exitStatus, String output, String errorOutput) {
    JsonNode parseJson() throws IOException {
      assertThat(exitStatus).as(errorOutput).isZero();
      return ApiJson.decode(output.getBytes(UTF_8), JsonNode.class);
    }
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() {
    Result result =
        executeOnCluster(
            "cluster", "start", "--workers", "2", "--slots", "2", "--memory", "400m", "--tls");
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    assertThat(executeOnCluster("cluster", "stop").exitStatus()).isZero();
    assertThat(readNodes().findValuesAsText("state")).containsOnly("STOPPED");
  }

  @Test
  void statusListsProcessesAndOneLeader() throws IOException {
    JsonNode nodes = readNodes();

    assertThat(nodes.findValuesAsText("role"))
        .containsExactly("master", "master", "master", "worker", "worker");
    assertThat(nodes.findValuesAsText("leader")).containsOnlyOnce("true");
    assertThat(nodes)
        .allSatisfy(
            node -> {
              assertThat(ProcessHandle.of(node.get("pid").asLong())).isPresent();
              assertThat(Path.of(node.get("directory").asText())).isDirectory();
            });
  }

  @Test
  void restartReplacesProcess() throws IOException {
    long oldPid = readNodes().get(4).get("pid").asLong();

    assertThat(executeOnCluster("cluster", "restart", "worker-2").exitStatus()).isZero();

    assertThat(readNodes().get(4).get("pid").asLong()).isPositive().isNotEqualTo(oldPid);
  }

  @Test
  void commandsForCopyOfClusterLeaveOriginalRunning() throws IOException {
    Files.copy(clusterDirectory.resolve("cluster.json"), directory.resolve("cluster.json"));
    String copyOption = "--cluster=" + directory;
    assertFailure(execute("cluster", "start", copyOption), "a copy of the cluster");
    Files.createDirectory(directory.resolve("run"));
    Files.copy(clusterDirectory.resolve("run/worker-1.pid"), directory.resolve("run/worker-1.pid"));

    assertFailure(execute("cluster", "start", copyOption), "a copy of a running cluster");
    assertFailure(execute("job", "list", copyOption), "a copy of a running cluster");
    assertThat(execute("cluster", "stop", copyOption).exitStatus()).isZero();

    assertThat(readNodes().findValuesAsText("state")).doesNotContain("STOPPED");
  }

  @Test
  void failedStartNamesCauseAndKeepsNoSettings() {
    Result result =
        execute(
            "cluster",
            "start",
            "--cluster",
            directory.toString(),
            "--masters",
            "1",
            "--workers",
            "1",
            "-D",
            "no.such.option=1");

    assertFailure(result, "'no.such.option' is unknown");
    assertThat(directory.resolve("cluster.json")).doesNotExist();
  }

  @Test
  void listsOmittedWorkerAsRemoved() throws InterruptedException {
    try {
      runInTemporaryCluster(
          "cluster start --masters 1 --workers 2 --slots 1 --memory 400m -D membership.lost-timeout-millis=4000");
      runInTemporaryCluster("cluster stop");
      runInTemporaryCluster("cluster start --workers 1");
      while (runInTemporaryCluster("node list").contains("UNKNOWN")) {
        Thread.sleep(100);
      }

      assertThat(runInTemporaryCluster("node list")).containsPattern("worker-2 .*REMOVED");
    } finally {
      runInTemporaryCluster("cluster stop");
    }
  }

  private String runInTemporaryCluster(String command) {
    Result result =
        execute(
            Stream.concat(
                    Stream.of(command.split(" ", -1)), Stream.of("--cluster", directory.toString()))
                .toArray(String[]::new));
    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    return result.output();
  }

  @Test
  void sqlPrintsEachWarningOfPlanningAndReadersOnce() throws IOException {
    Result result =
        executeOnCluster(
            "sql",
            "-c",
            """
            CREATE TABLE fees (fee DECIMAL(10, 2)) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'csv');
            CREATE TABLE names WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'csv', 'csv.header' = 'true');
            SELECT * FROM fees, names;
            """
                .formatted(
                    Files.writeString(directory.resolve("fees.csv"), "0.005\n0.015\n"),
                    Files.writeString(directory.resolve("names.csv"), "name,city\nAnn,Rome\n")));

    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    assertThat(result.errorOutput())
        .containsOnlyOnce("warning: Column fee has values with more fractional digits")
        .containsOnlyOnce("warning: The CSV record [name, city] is read as the header");
  }

  @Test
  void sqlPrintsRows() {
    assertThat(
            executeOnCluster(
                "sql",
                "-c",
                "SELECT 1 + 1 AS total, '${city}' AS city",
                "-D",
                "city=Gdańsk",
                "--output-format",
                "CSV_HEADER"))
        .isEqualTo(new Result(0, "total,city\n2,Gdańsk\n", ""));
  }

  @Test
  void retryWithSameRequestIdCreatesOneJob() throws IOException {
    String script = writeScript("SELECT 1");
    Result first = executeOnCluster("run", script, "--detach", "--request-id", "retried");
    String jobId = first.output().strip();

    assertThat(executeOnCluster("run", script, "--detach", "--request-id", "retried"))
        .isEqualTo(first);
    assertThat(executeOnCluster("job", "wait", jobId, "--json").parseJson().get("state").asText())
        .isEqualTo("SUCCEEDED");
    assertThat(executeOnCluster("job", "list").output()).contains(jobId);
    assertThat(executeOnCluster("job", "cancel", jobId).exitStatus()).isEqualTo(1);
  }

  @Test
  void cancelledJobLeavesNoTable() throws IOException {
    String jobId =
        executeOnCluster(
                "run",
                writeScript(
                    """
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1000000000000');
        CREATE TABLE totals WITH ('connector' = 'delta', 'path' = '${output}') AS SELECT MAX(HASH64(id)) AS max_hash FROM numbers;
        """),
                "-D",
                "output=" + getOutputDirectory(),
                "--detach")
            .output()
            .strip();

    assertThat(executeOnCluster("job", "cancel", jobId, "--json").parseJson().get("state").asText())
        .isEqualTo("CANCELLED");
    assertFailure(executeOnCluster("job", "wait", jobId), "CANCELLED");
  }

  @Test
  void sqlErrorGivesLineAndColumn() {
    Result result = executeOnCluster("sql", "-c", "SELECT 1,\n  missing_column");

    assertThat(result.exitStatus()).isEqualTo(2);
    assertThat(result.errorOutput())
        .containsIgnoringCase("line 2, column 3")
        .contains("missing_column");
  }

  @Test
  void missingPathIsNamed() throws IOException {
    assertFailure(runCopy(directory.resolve("no-such-input")), "no-such-input");
  }

  @Test
  void unreadableFileIsNamed() throws IOException {
    Path input = Files.createDirectory(directory.resolve("input"));
    Files.writeString(input.resolve("corrupt.parquet"), "This is not a Parquet file.");

    assertFailure(runCopy(input), "corrupt.parquet");
  }

  @Test
  void unreachableDatabaseIsNamed() {
    String address = "127.0.0.1:" + LoopbackPorts.findFreePort();

    assertFailure(
        executeOnCluster(
            "sql",
            "-D",
            "address=" + address,
            "-c",
            """
        CREATE TABLE totals (id INT, PRIMARY KEY (id) NOT ENFORCED) WITH (
          'connector' = 'jdbc', 'url' = 'jdbc:postgresql://${address}/billing', 'table-name' = 'totals');
        INSERT INTO totals SELECT DISTINCT id FROM (VALUES (1)) t(id);
        """),
        address);
  }

  @Test
  void viewerCanListJobsButNotRunThem() {
    String tokenFile = clusterDirectory.resolve("credentials/viewer.token").toString();

    assertThat(executeOnCluster("job", "list", "--token-file", tokenFile).exitStatus()).isZero();
    assertThat(executeOnCluster("sql", "-c", "SELECT 1", "--token-file", tokenFile).exitStatus())
        .isEqualTo(2);
  }

  @Test
  void sqlWithoutClusterStartsTemporaryOne() {
    assertThat(execute("sql", "-c", "SELECT 7", "--output-format", "CSV"))
        .isEqualTo(new Result(0, "7\n", ""));
  }

  @Test
  void temporaryClusterRefusesKeysThatItWouldForget() throws IOException {
    String script =
        "CREATE TABLE t (n INT) WITH ('connector' = 'delta', 'path' = '%s'); INSERT INTO t VALUES (1)"
            .formatted(getOutputDirectory());
    String file = Files.writeString(directory.resolve("load.sql"), script).toString();

    assertFailure(execute("run", file, "-Dbatch.load-key=day-1"), "outlives the command");
    assertFailure(execute("run", file, "--request-id=day-1"), "outlives the command");
    assertFailure(execute("sql", "-f", file, "--request-id=day-1"), "outlives the command");
  }

  @Test
  void demoVerifiesItsResults() {
    Result result = execute("demo", "--scans", "400000");

    assertThat(result.exitStatus()).as(result.errorOutput()).isZero();
    assertThat(result.output())
        .contains("a worker is killed", "the leader is killed", "All results are correct");
  }

  private void assertFailure(Result result, String expectedText) {
    assertThat(result.exitStatus()).isIn(1, 2);
    assertThat(result.errorOutput()).contains(expectedText).doesNotContain("\tat ");
    assertThat(getOutputDirectory().resolve("_delta_log")).doesNotExist();
  }

  private Result runCopy(Path input) throws IOException {
    return executeOnCluster(
        "run",
        writeScript(COPY_SCRIPT),
        "-D",
        "input=" + input,
        "-D",
        "output=" + getOutputDirectory());
  }

  private Path getOutputDirectory() {
    return directory.resolve("output");
  }

  private String writeScript(String script) throws IOException {
    return Files.writeString(directory.resolve("job.sql"), script).toString();
  }

  private static JsonNode readNodes() throws IOException {
    return executeOnCluster("cluster", "status", "--json").parseJson().get("nodes");
  }

  private static Result executeOnCluster(String... arguments) {
    return execute(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", clusterDirectory.toString()))
            .toArray(String[]::new));
  }

  private static Result execute(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitStatus =
        KeelsonCommand.execute(new PrintWriter(output), new PrintWriter(errorOutput), arguments);
    return new Result(exitStatus, output.toString(), errorOutput.toString());
  }
}
