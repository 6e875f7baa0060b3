package dev.keelson.planner.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.plan.StateDescription.Condition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the described conditions of a keyed sink with the rows that pass them in a batch job.
 */
final class SinkConditionTest {
  private static final String TABLES =
      """
      CREATE TABLE rates (a INT, id INT, b INT) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'rates');
      CREATE TABLE events (k INT) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'events' %s);
      CREATE VIEW totals AS SELECT k, COUNT(*) AS n FROM events GROUP BY k;
      """;
  private static final String STREAM_PREFIX =
      TABLES.formatted(", 'source.monitor-interval' = '1 s'")
          + """
          SET 'stream.snapshot-tables' = 'rates';
          CREATE TABLE sink (k INT, n BIGINT, PRIMARY KEY (k) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = 'sink');
          INSERT INTO sink
          """;

  /** {@code %s} is an input with the columns of {@code rates}, and {@code ?} an editable filter. */
  private static final List<String> RELATIONS =
      List.of(
          "SELECT * FROM %s WHERE ?",
          "SELECT * FROM %s WHERE ? ORDER BY b LIMIT 9",
          "SELECT * FROM %s WHERE ? QUALIFY ROW_NUMBER() OVER (PARTITION BY b ORDER BY id / 9) = 1",
          "SELECT * FROM %s WHERE ? QUALIFY RANK() OVER (PARTITION BY a ORDER BY b) <= 2",
          "SELECT a, id, LAG(b) OVER (ORDER BY b) AS b FROM %s WHERE ?",
          "SELECT a, id, CAST(COUNT(*) OVER (PARTITION BY id) AS INT) AS b FROM %s WHERE ?",
          "SELECT MIN(a) AS a, id, MAX(b) AS b FROM %s WHERE ? GROUP BY id",
          "SELECT DISTINCT * FROM %s WHERE ?",
          "SELECT * FROM %s WHERE ? UNION ALL SELECT a, id + 1, b FROM rates WHERE ?",
          "SELECT * FROM rates WHERE ? EXCEPT SELECT * FROM %s WHERE ?",
          "SELECT l.a, l.id, COALESCE(r.b, 3) AS b FROM rates l LEFT JOIN (SELECT * FROM %s WHERE ?) r ON l.id = r.id",
          "SELECT r.a, r.id, COALESCE(l.b, 3) AS b FROM (SELECT * FROM %s WHERE ?) l FULL JOIN rates r ON l.id = r.id");

  /** {@code #} is an editable output. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT k, n FROM totals WHERE k IN (SELECT id FROM %s WHERE ?)",
          "SELECT k, n FROM totals WHERE k NOT IN (SELECT id FROM %s WHERE ?)",
          "SELECT k, n FROM totals WHERE NOT EXISTS (SELECT 1 FROM %s WHERE id = k AND ?)",
          "SELECT k, # FROM totals JOIN (SELECT MIN(a) AS a, id, MAX(b) AS b FROM %s GROUP BY id) ON id = k WHERE ?",
          "SELECT k, # FROM totals LEFT JOIN (SELECT MIN(a) AS a, id, MAX(b) AS b FROM %s GROUP BY id) ON id = k WHERE id IS NULL OR ?");

  @TempDir Path directory;

  private record Variant(String query, List<Condition> conditions, List<Object> keys) {
    boolean acceptsEdit(Variant edited) {
      return edited.conditions.stream()
          .allMatch(
              condition ->
                  conditions.stream()
                      .anyMatch(
                          own -> own.getDigestsList().containsAll(condition.getDigestsList())));
    }
  }

  @Test
  void acceptedEditRemovesNoRow() throws IOException {
    Random random = new Random(1);
    Files.writeString(
        directory.resolve("rates"),
        IntStream.range(0, 40)
            .mapToObj(
                _ ->
                    "{\"a\":%d,\"id\":%d,\"b\":%d}\n"
                        .formatted(random.nextInt(4), random.nextInt(30), random.nextInt(4)))
            .collect(Collectors.joining()));
    Files.writeString(
        Files.createDirectories(directory.resolve("events")).resolve("rows"),
        IntStream.range(0, 30).mapToObj("{\"k\":%d}\n"::formatted).collect(Collectors.joining()));
    int acceptedCount = 0;
    for (int templateIndex = 0; templateIndex < 150; templateIndex++) {
      String relation = "rates";
      for (int depth = random.nextInt(3); depth >= 0; depth--) {
        relation = "(" + chooseText(random, RELATIONS).formatted(relation) + ")";
      }
      String template = chooseText(random, QUERIES).formatted(relation);
      List<Variant> variants = new ArrayList<>();
      while (variants.size() < 6) {
        variants.add(createVariant(template, random));
      }
      for (Variant original : variants) {
        for (Variant edited : variants) {
          if (!original.query.equals(edited.query) && original.acceptsEdit(edited)) {
            acceptedCount++;
            assertThat(original.keys)
                .as("%s edited to %s", original.query, edited.query)
                .isSubsetOf(edited.keys);
          }
        }
      }
    }
    assertThat(acceptedCount).isGreaterThan(20);
  }

  private Variant createVariant(String template, Random random) {
    String query = template.replace("#", chooseText(random, List.of("n", "n + a", "n + b")));
    while (query.contains("?")) {
      query =
          query.replaceFirst(
              "\\?", chooseText(random, List.of("TRUE", "TRUE", "b > 1", "b > 1", "a < 2")));
    }
    return new Variant(
        query,
        StateDescriber.describePlan(
                LocalJobRunner.planScript(STREAM_PREFIX + query, Map.of(), directory).getStream())
            .getSinkConditionsOrThrow(0)
            .getConditionsList(),
        LocalJobRunner.runScript(TABLES.formatted("") + query, directory).getRows().stream()
            .map(List::getFirst)
            .toList());
  }

  private static String chooseText(Random random, List<String> texts) {
    return texts.get(random.nextInt(texts.size()));
  }
}
