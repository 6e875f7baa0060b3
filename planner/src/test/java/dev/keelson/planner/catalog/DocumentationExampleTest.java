package dev.keelson.planner.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.keelson.api.function.ScalarFunction;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import dev.keelson.testservices.ProjectFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.TreeMap;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs each SQL block of the README and the docs, or only plans it if it needs a cluster. {@code
 * documentation_context.txt} declares the tables that a block assumes.
 */
class DocumentationExampleTest {
  private static final Pattern SQL_BLOCK = Pattern.compile("(?s)```sql\n(.*?)```");
  private static final Pattern CLUSTER_FEATURE =
      Pattern.compile("'kafka'|'jdbc'|monitor-interval|MATERIALIZED VIEW|load-key|ADD JAR");

  @AutoClose private static KafkaServer kafka;
  @AutoClose private static PostgresServer postgres;
  @TempDir Path directory;

  public static final class Discount implements ScalarFunction {
    public long evaluate(long cents, int percentage) {
      return cents * (100 - percentage) / 100;
    }
  }

  @BeforeAll
  static void startServers() throws IOException, SQLException {
    kafka = KafkaServer.start();
    postgres = PostgresServer.start();
    Pattern.compile("'topic' = '([\\w.]+)'")
        .matcher(ProjectFiles.readDocumentation())
        .results()
        .map(option -> option.group(1))
        .distinct()
        .forEach(topic -> kafka.createTopic(topic, 1));
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE tariffs (depot_id int PRIMARY KEY, rate numeric(10, 2))");
    }
  }

  static Stream<Arguments> listExamples() throws IOException {
    Map<Path, String> pages = new TreeMap<>(ProjectFiles.readFiles("docs", ".md"));
    pages.put(Path.of("README.md"), Files.readString(Path.of("../README.md")));
    return pages.entrySet().stream()
        .flatMap(
            page ->
                SQL_BLOCK
                    .matcher(page.getValue())
                    .results()
                    .map(block -> Arguments.of(page.getKey(), block.group(1))));
  }

  @ParameterizedTest(name = "[{index}] {0}")
  @MethodSource("listExamples")
  void acceptsExample(Path page, String example) throws IOException {
    Files.createDirectories(directory.resolve("clicks"));
    Files.createDirectories(directory.resolve("scans"));
    Files.writeString(
        Files.createDirectories(directory.resolve("orders")).resolve("1.json"),
        "{\"id\": 1, \"city\": \"Oslo\", \"amount\": 2.5}\n");
    Files.writeString(
        Files.createDirectories(directory.resolve("landing/a")).resolve("scans-day-1.csv"),
        "parcel,fee_cents\n1,2\n");
    new JarOutputStream(Files.newOutputStream(directory.resolve("functions.jar")), new Manifest())
        .close();
    LocalCatalog catalog = new LocalCatalog(directory);
    listContext(example, " => ").forEach(catalog::runScript);
    String script =
        listContext(example, " +> ").collect(Collectors.joining()) + replaceLocations(example);

    assertThat(script)
        .as("an example must not reach a server outside the test")
        .doesNotContain("s3://");
    assertThatCode(
            () -> {
              var _ =
                  CLUSTER_FEATURE.matcher(script).find()
                      ? catalog.planScript(script)
                      : catalog.runScript(script);
            })
        .as("%s: %s", page, script)
        .doesNotThrowAnyException();
  }

  private static Stream<String> listContext(String example, String separator) throws IOException {
    return Files.readAllLines(Path.of("src/test/resources/documentation_context.txt")).stream()
        .map(line -> line.split(Pattern.quote(separator), 2))
        .filter(parts -> parts.length == 2 && example.contains(parts[0]))
        .map(
            parts ->
                parts[1].replace(
                    "$stream",
                    "WITH ('connector' = 'filesystem', 'path' = 'scans', 'format' = 'json', 'source.monitor-interval' = '1 s')"));
  }

  private static String replaceLocations(String example) {
    return example
        .replace("s3://galvor/", "galvor/")
        // No block reads a topic through its schema registry, so any port of the test will do.
        .replace("127.0.0.1:8081", kafka.getBootstrapServers())
        .replace("com.example.Discount", Discount.class.getName())
        .replaceAll("\\$\\{(\\w+)}", "$1")
        .replaceAll("(?<=bootstrap.servers' = ')[^']*", kafka.getBootstrapServers())
        .replaceAll(",\\s*'(username|password)' = '[^']*'", "")
        .replaceAll(
            "'jdbc:postgresql:[^']*'",
            "'%s', 'username' = '%s', 'password' = '%s'"
                .formatted(
                    postgres.getJdbcUrl(), PostgresServer.USERNAME, PostgresServer.PASSWORD));
  }
}
