package dev.keelson.planner.script;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.ValueText;
import dev.keelson.parser.generated.GeneratedParserConstants;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.testservices.ProjectFiles;
import java.nio.file.Path;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Each clause and hint takes effect or is refused, and each keyword of the parsers has a case. */
class ClauseEffectTest {
  private static final String DECLARATIONS =
      """
      CREATE VIEW t(k, v) AS VALUES (1, 10), (1, 10), (2, NULL), (3, 30);
      CREATE VIEW u(k) AS VALUES (1), (4);
      CREATE VIEW e(k, s) AS VALUES (1, TIMESTAMP '2027-01-03 10:00:01.56'), (2, TIMESTAMP '2027-01-03 10:30:00');
      """;

  private static final Pattern WORD = Pattern.compile("[A-Z][A-Z_0-9]+");
  private static final Pattern QUOTED_WORD = Pattern.compile("\"(" + WORD + ")\"");

  @TempDir Path directory;

  static Stream<Arguments> listCases() {
    return readLines("clauses").map(line -> Arguments.of((Object[]) line.split(" ==> ", 2)));
  }

  private static Stream<String> readLines(String resourcePath) {
    return ProjectFiles.readFiles("planner/src/test/resources/" + resourcePath, ".txt")
        .values()
        .stream()
        .flatMap(String::lines)
        .filter(line -> !line.startsWith("#"));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listCases")
  void appliesOrRefusesClause(String statements, String expected) {
    String script =
        DECLARATIONS + statements.replace("$delta", "WITH ('connector' = 'delta', 'path' = 'z')");

    if (expected.startsWith("ERROR ")) {
      assertThatThrownBy(() -> LocalJobRunner.runScript(script, directory), "%s", statements)
          .isInstanceOf(KeelsonException.class)
          .hasMessageContaining(expected.substring("ERROR ".length()));
    } else {
      assertThat(describeOutput(LocalJobRunner.runScript(script, directory)))
          .as(statements)
          .isEqualTo(expected);
    }
  }

  private static String describeOutput(LocalJobRunner.JobResult job) {
    if (job.plan().getSinksCount() == 0) {
      return ValueText.formatValue(job.getRows());
    }
    SinkDefinition sink = job.plan().getSinks(0);
    return Stream.of(
            sink.getMode().name(),
            String.join(",", sink.getTable().getPartitionColumnsList()),
            sink.getTable().getComment(),
            ValueText.formatValue(job.sinks().get(0)))
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining(" "));
  }

  @Test
  void hasCaseForEveryKeywordOfQueryGrammar() {
    assertHasCases(Stream.of(GeneratedParserConstants.tokenImage));
  }

  @Test
  void hasCaseForEveryKeywordAndHintOfStatementParser() {
    assertHasCases(
        ProjectFiles.readFiles("planner/src/main/java/dev/keelson/planner/script", ".java")
            .values()
            .stream());
  }

  /** The keywords are the upper-case words in double quotes in {@code definitions}. */
  private static void assertHasCases(Stream<String> definitions) {
    Set<String> testedWords =
        Stream.concat(
                readLines("clauses").map(line -> line.replaceFirst(" ==> .*", "")),
                readLines("structure/refusals.txt").map(line -> line.replaceFirst(" => .*", "")))
            .flatMap(script -> WORD.matcher(script).results())
            .map(MatchResult::group)
            .collect(Collectors.toSet());

    assertThat(
            definitions
                .flatMap(text -> QUOTED_WORD.matcher(text).results())
                .map(word -> word.group(1))
                .distinct())
        .hasSizeGreaterThan(50)
        .filteredOn(keyword -> !testedWords.contains(keyword))
        .as("keywords without a case in src/test/resources/clauses")
        .isEmpty();
  }
}
