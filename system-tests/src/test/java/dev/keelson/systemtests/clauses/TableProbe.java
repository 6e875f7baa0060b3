package dev.keelson.systemtests.clauses;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.harness.Conditions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Runs one job on a new table, and describes what the job has read or stored. */
final class TableProbe {
  private static final String BOUNDED = "'scan.bounded.mode' = 'latest-offset'";
  private static final Pattern COLUMN_LIST = Pattern.compile("^\\(.*?\\) ");

  private final ConnectorCluster cluster;
  private final TableUse use;
  private final String name = "t" + UUID.randomUUID().toString().replace("-", "");
  private final Path directory;
  private final String location;

  TableProbe(ConnectorCluster cluster, TableUse use, Path parentDirectory) {
    this.cluster = cluster;
    this.use = use;
    directory = parentDirectory.resolve(name);
    location =
        switch (use.getConnectorName()) {
          case "filesystem" ->
              "'connector' = 'filesystem', 'format' = '%s', 'path' = '%s'"
                  .formatted(use.getFormat(), directory);
          case "delta" -> "'connector' = 'delta', 'path' = '%s'".formatted(directory);
          case "kafka" -> cluster.createTopic(name);
          case "upsert-kafka" -> cluster.createTopic(name).replace("'kafka'", "'upsert-kafka'");
          case "jdbc" -> cluster.formatPostgresOptions(name);
          default -> "'connector' = '%s'".formatted(use.getConnectorName());
        };
  }

  /**
   * Returns the rows that a source gives, what a sink stores, or ERROR and a message.
   *
   * @param input a sink's only value, or a source's content after an optional column list
   */
  String runJob(String options, String input) throws Exception {
    try {
      if (use.isSink()) {
        writeValue(options, input);
        return describeStoredData();
      }
      Matcher columnList = COLUMN_LIST.matcher(input);
      String columns = columnList.find() ? columnList.group() : "(a VARCHAR)";
      if (use == TableUse.KAFKA_UPSERT_SOURCE && !columns.contains("PRIMARY KEY")) {
        columns = "(a VARCHAR, PRIMARY KEY (a) NOT ENFORCED)";
      }
      storeContent(columnList.replaceFirst(""));
      String declaration = declareTable(columns, options);
      return use.isStream() ? readStream(declaration) : readRows(declaration);
    } catch (RuntimeException e) {
      return "ERROR " + e.getMessage();
    }
  }

  private String declareTable(String columns, String options) {
    String modeOption =
        switch (use) {
          case JSON_STREAM ->
              options.contains("source.monitor-interval")
                  ? ""
                  : "'source.monitor-interval' = '50 ms'";
          case KAFKA_SOURCE, KAFKA_UPSERT_SOURCE ->
              options.contains("scan.bounded.mode") ? "" : BOUNDED;
          default -> "";
        };
    return "CREATE TABLE t %s WITH (%s)"
        .formatted(
            columns,
            Stream.of(location, modeOption, options)
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining(", ")));
  }

  private void writeValue(String options, String value) {
    cluster
        .getRunner()
        .runJob(
            SubmitJobRequest.forScript(
                declareTable("", options) + " AS SELECT %s AS a".formatted(value)));
  }

  private void storeContent(String content) throws IOException {
    switch (use.getFormat()) {
      case "csv", "json" ->
          Files.writeString(
              Files.createDirectory(directory).resolve("0." + use.getFormat()),
              content + "\n",
              StandardCharsets.ISO_8859_1);
      case "kafka" -> cluster.sendRecords(name, content.lines().toList());
      case "range" -> {}
      default -> writeValue("", "'" + content + "'");
    }
  }

  private String readRows(String declaration) {
    return cluster.getRunner().runQuery(declaration + "; TABLE t").toString();
  }

  /** Returns the rows of the first commit that has any. */
  private String readStream(String declaration) throws InterruptedException {
    String output = "WITH ('connector' = 'delta', 'path' = '%s-output');".formatted(directory);
    KeelsonClient client = cluster.getClient();
    String jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                "SET 'execution.checkpointing.interval' = '200 ms';"
                    + declaration
                    + "; CREATE TABLE output "
                    + output
                    + "INSERT INTO output TABLE t"));
    Conditions.waitUntil(
        "the job has read an event or failed",
        () -> {
          JobStatus job = client.getJob(jobId);
          return job.state().isTerminal()
              || (job.stream() != null && job.stream().eventCount() > 0);
        });
    client.stopJob(jobId);
    JobStatus job = client.waitForJob(jobId, _ -> {});
    return job.state() == JobState.STOPPED ? readRows("CREATE TABLE t " + output) : "ERROR " + job;
  }

  private String describeStoredData() throws IOException, SQLException {
    return switch (use.getFormat()) {
      case "kafka" -> readRows(declareTable("(a VARCHAR)", BOUNDED));
      case "postgres" -> readRows(declareTable("", ""));
      case "parquet", "delta" -> readParquetCodec();
      default -> readTextFile();
    };
  }

  private String readParquetCodec() throws SQLException {
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = duckDb.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT compression FROM parquet_metadata('%s/**/part-*.parquet')"
                    .formatted(directory))) {
      result.next();
      return result.getString(1);
    }
  }

  private String readTextFile() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      Path file =
          paths
              .filter(path -> path.getFileName().toString().startsWith("part-"))
              .findAny()
              .orElseThrow();
      InputStream content = new ByteArrayInputStream(Files.readAllBytes(file));
      boolean isCompressed = file.toString().endsWith(".gz");
      byte[] text = (isCompressed ? new GZIPInputStream(content) : content).readAllBytes();
      return (isCompressed ? "gzip " : "") + new String(text, UTF_8).strip().replace("\n", "\\n");
    }
  }
}
