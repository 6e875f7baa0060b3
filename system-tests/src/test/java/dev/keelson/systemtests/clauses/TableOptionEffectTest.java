package dev.keelson.systemtests.clauses;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import dev.keelson.testservices.ProjectFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each option of each connector takes effect or is refused; see {@code table_options.txt}. */
@Timeout(120)
class TableOptionEffectTest {
  private static final Pattern KEY = Pattern.compile("'([\\w.-]+)' =");
  private static final Pattern ACCEPTED_KEYS =
      Pattern.compile("unknown option 'zz'; expected one of \\[(.*)]");
  private static final Pattern REQUIRED_KEY =
      Pattern.compile(
          "connector|format|path|topic|url|table-name|username|password|properties.bootstrap.servers");

  /** The last of the {@code options} is the one under test. */
  private record Case(TableUse use, String options, String input, String expected) {
    String getKey() {
      return KEY.matcher(options).results().toList().getLast().group(1);
    }

    String getOtherOptions() {
      return options.substring(0, Math.max(0, options.lastIndexOf(", '" + getKey())));
    }
  }

  @TempDir static Path clusterDirectory;
  private static ConnectorCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new ConnectorCluster(clusterDirectory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  static List<Case> listCases() throws IOException {
    List<Case> cases = new ArrayList<>();
    for (String line : Files.readAllLines(Path.of("src/test/resources/table_options.txt"))) {
      if (!line.startsWith("#")) {
        List<String> fields = Splitter.on('|').trimResults().splitToList(line);
        for (TableUse use : TableUse.values()) {
          if (use.name().matches(fields.getFirst().replace(", ", "|"))) {
            cases.add(
                new Case(use, fields.get(1), fields.get(2).replace("\\n", "\n"), fields.get(3)));
          }
        }
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void takesEffectOrIsRefused(Case testCase) throws Exception {
    List<String> expected = Splitter.on(": ").limit(2).splitToList(testCase.expected());
    String detail = expected.getLast();
    switch (expected.getFirst()) {
      case "tested by" ->
          assertThat(ProjectFiles.readTestSource(detail).contains(testCase.getKey()))
              .as("%s", testCase)
              .isTrue();
      case "refused" ->
          assertThat(runJob(testCase, testCase.options()))
              .as("%s", testCase)
              .startsWith("ERROR")
              .contains(testCase.getKey());
      case "gives", "keeps" -> {
        assertThat(runJob(testCase, testCase.options())).as("%s", testCase).isEqualTo(detail);
        assertThat(runJob(testCase, testCase.getOtherOptions()).equals(detail))
            .as("the same result without the option of %s", testCase)
            .isEqualTo(expected.getFirst().equals("keeps"));
      }
      default -> throw new IllegalArgumentException(testCase.toString());
    }
  }

  @ParameterizedTest
  @EnumSource
  void hasCaseForEveryAcceptedKey(TableUse use) throws Exception {
    String error =
        new TableProbe(cluster, use, clusterDirectory)
            .runJob((use == TableUse.RANGE_SOURCE ? "'end' = '1', " : "") + "'zz' = ''", "1");
    Matcher keys = ACCEPTED_KEYS.matcher(error);
    List<String> testedKeys =
        listCases().stream().filter(testCase -> testCase.use() == use).map(Case::getKey).toList();

    assertThat(keys.find()).as(error).isTrue();
    assertThat(Splitter.on(", ").split(keys.group(1)))
        .filteredOn(key -> !REQUIRED_KEY.matcher(key).matches() && !testedKeys.contains(key))
        .as("the options of %s without a case in table_options.txt", use)
        .isEmpty();
  }

  @Test
  void hasUseOfEveryConnector() {
    // A table of an external catalog has no declared options.
    assertThat(Connectors.listConnectors())
        .filteredOn(
            connector ->
                !connector
                    .getCapabilities(TableDefinition.getDefaultInstance())
                    .contains(TableCapability.HAS_CATALOG))
        .map(Connector::getName)
        .isSubsetOf(Stream.of(TableUse.values()).map(TableUse::getConnectorName).toList());
  }

  private static String runJob(Case testCase, String options) throws Exception {
    return new TableProbe(cluster, testCase.use(), clusterDirectory)
        .runJob(options, testCase.input());
  }
}
