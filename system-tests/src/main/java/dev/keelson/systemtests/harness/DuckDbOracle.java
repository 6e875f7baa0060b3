package dev.keelson.systemtests.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.api.client.ApiJson;
import dev.keelson.examples.galvor.GalvorJobs;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes the outputs of the nightly job with DuckDB, and compares local Delta tables with them.
 */
public final class DuckDbOracle implements AutoCloseable {
  private static final Pattern VIEW = Pattern.compile("(?s)CREATE VIEW (\\w+) AS(.*?);");

  private final Connection connection;

  /**
   * Opens an in-memory database that spills to {@code temporaryDirectory} and downloads nothing.
   */
  public DuckDbOracle(Path temporaryDirectory) throws SQLException {
    Properties properties = new Properties();
    properties.putAll(
        Map.of(
            "autoinstall_known_extensions",
            "false",
            "preserve_insertion_order",
            "false",
            "temp_directory",
            temporaryDirectory.toString()));
    connection = DriverManager.getConnection("jdbc:duckdb:", properties);
  }

  /**
   * Computes the four outputs from the Parquet tables in {@code inputDirectory}. A table with the
   * name of a view replaces it.
   */
  public void runNightlyJob(Path inputDirectory) throws IOException, SQLException {
    List<String> tables;
    try (Stream<Path> directories = Files.list(inputDirectory)) {
      tables =
          directories
              .map(directory -> directory.getFileName().toString())
              .filter(name -> name.matches("[a-z_]+"))
              .toList();
    }
    for (String table : tables) {
      execute("CREATE VIEW %s AS %s".formatted(table, createScan(inputDirectory.resolve(table))));
    }
    String script =
        GalvorJobs.readScript("nightly.sql")
            .replaceAll("(?m)^--.*$", "")
            .replace("TIMESTAMPDIFF(SECOND,", "date_sub('second',");
    Matcher view = VIEW.matcher(script);
    while (view.find()) {
      if (tables.contains(view.group(1))) {
        continue;
      }
      // DuckDB would recompute a view for each of its consumers.
      boolean isShared =
          view.group(1).startsWith("out_")
              || Pattern.compile("(FROM|JOIN) " + view.group(1) + "\\b")
                      .matcher(script)
                      .results()
                      .count()
                  > 1;
      execute(
          "CREATE %s %s AS %s"
              .formatted(isShared ? "TABLE" : "VIEW", view.group(1), view.group(2)));
    }
  }

  /**
   * Returns, for each output of the nightly job that differs, its count of missing and extra rows.
   */
  public Map<String, Long> findDifferences(Path outputDirectory) throws IOException, SQLException {
    Map<String, Long> differences = new TreeMap<>();
    for (String table : GalvorJobs.NIGHTLY_OUTPUTS) {
      long rowCount =
          countDifferentRows("FROM " + table, createScan(outputDirectory.resolve(table)));
      if (rowCount > 0) {
        differences.put(table, rowCount);
      }
    }
    return differences;
  }

  /** Returns the size of the symmetric difference of two queries' multisets of rows. */
  public long countDifferentRows(String leftQuery, String rightQuery) throws SQLException {
    return (long)
        queryNumber(
            "SELECT count(*) FROM (((%1$s) EXCEPT ALL (%2$s)) UNION ALL ((%2$s) EXCEPT ALL (%1$s)))"
                .formatted(leftQuery, rightQuery));
  }

  /** Returns the only value of {@code query}. */
  public double queryNumber(String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      rows.next();
      return rows.getDouble(1);
    }
  }

  /** Returns a query for all rows of a Delta table or a Parquet directory that is not empty. */
  private String createScan(Path tableDirectory) throws IOException, SQLException {
    Set<Path> files =
        Files.exists(tableDirectory.resolve("_delta_log"))
            ? listDeltaFiles(tableDirectory)
            : Set.of(tableDirectory.resolve("*.parquet"));
    return files.stream()
        .map(DuckDbOracle::quotePath)
        .collect(Collectors.joining(", ", "FROM read_parquet([", "])"));
  }

  /** Replays the table's log independently of Keelson's Delta reader. */
  Set<Path> listDeltaFiles(Path tableDirectory) throws IOException, SQLException {
    Set<Path> files = new TreeSet<>();
    for (int version = readCheckpoint(tableDirectory, files) + 1; ; version++) {
      Path commitFile = tableDirectory.resolve("_delta_log/%020d.json".formatted(version));
      if (version > 0 && !Files.exists(commitFile)) {
        return files;
      }
      for (String line : Files.readAllLines(commitFile)) {
        JsonNode action = ApiJson.decode(line.getBytes(UTF_8), JsonNode.class);
        if (action.has("add")) {
          files.add(resolveDataFile(tableDirectory, action.at("/add/path").asText()));
        } else if (action.has("remove")) {
          files.remove(resolveDataFile(tableDirectory, action.at("/remove/path").asText()));
        }
      }
    }
  }

  /** Adds the files of the last checkpoint to {@code files}, and returns its version or -1. */
  private int readCheckpoint(Path tableDirectory, Set<Path> files)
      throws IOException, SQLException {
    Path pointerFile = tableDirectory.resolve("_delta_log/_last_checkpoint");
    if (!Files.exists(pointerFile)) {
      return -1;
    }
    int version =
        ApiJson.decode(Files.readAllBytes(pointerFile), JsonNode.class).get("version").asInt();
    Path checkpointFile = pointerFile.resolveSibling("%020d.checkpoint.parquet".formatted(version));
    try (Statement statement = connection.createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT add.path FROM read_parquet(%s) WHERE add IS NOT NULL"
                    .formatted(quotePath(checkpointFile)))) {
      while (rows.next()) {
        files.add(resolveDataFile(tableDirectory, rows.getString(1)));
      }
    }
    return version;
  }

  private static Path resolveDataFile(Path tableDirectory, String path) {
    return tableDirectory.resolve(URI.create(path).getPath());
  }

  private static String quotePath(Path path) {
    return "'" + path.toString().replace("'", "''") + "'";
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
