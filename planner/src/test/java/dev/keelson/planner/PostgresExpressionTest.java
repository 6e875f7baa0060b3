package dev.keelson.planner;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares generated expressions with PostgreSQL. The system properties {@code random.first-seed}
 * and {@code random.expressions} select the seeds.
 */
class PostgresExpressionTest {
  @Test
  void givesSameResultsAsPostgres(@TempDir Path directory) throws IOException, SQLException {
    long firstSeed = Long.getLong("random.first-seed", 0);
    long sampleCount = Long.getLong("random.expressions", 2000);
    List<Pattern> documentedDifferences =
        ExpressionGenerator.readLines("differences.txt").stream().map(Pattern::compile).toList();
    Map<PostgresOracle.Verdict, Long> verdictCounts = new EnumMap<>(PostgresOracle.Verdict.class);
    List<String> failures = new ArrayList<>();
    try (PostgresOracle oracle = new PostgresOracle(directory)) {
      oracle.createView("one", "SELECT * FROM (VALUES (1)) t(k)");
      for (long seed = firstSeed; seed < firstSeed + sampleCount; seed++) {
        PostgresOracle.Comparison comparison =
            oracle.compareQuery(ExpressionGenerator.generateQuery(seed));
        verdictCounts.merge(comparison.verdict(), 1L, Long::sum);
        String description =
            comparison
                .toString()
                .replaceAll("CASE WHEN k = 1 THEN (CAST\\([^()]*(\\([^()]*\\))?\\)) END", "$1")
                .replaceAll("\\R +", " ");
        if (documentedDifferences.stream()
            .noneMatch(pattern -> pattern.matcher(description).lookingAt())) {
          failures.add("Seed %d: %s".formatted(seed, description));
        }
      }
    }

    assertThat(String.join("\n", failures)).as("%s", verdictCounts).isEmpty();
    assertThat(verdictCounts.get(PostgresOracle.Verdict.SAME_ROWS)).isGreaterThan(sampleCount / 2);
  }
}
