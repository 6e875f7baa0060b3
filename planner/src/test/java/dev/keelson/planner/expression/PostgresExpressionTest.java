package dev.keelson.planner.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.PostgresOracle;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares generated expressions with PostgreSQL. The system properties {@code random.first-seed}
 * and {@code random.expressions} select the seeds.
 */
class PostgresExpressionTest {
  private static final Pattern OVERFLOW_TYPE =
      Pattern.compile("out of range for (SMALLINT|INTEGER|BIGINT|DECIMAL\\((38), (\\d+)\\))");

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
                .noneMatch(pattern -> pattern.matcher(description).lookingAt())
            && !matchesReference(oracle, comparison)
            && !isJustifiedOverflow(comparison)) {
          failures.add("Seed %d: %s".formatted(seed, description));
        }
      }
    }

    assertThat(String.join("\n", failures)).as("%s", verdictCounts).isEmpty();
    assertThat(verdictCounts.get(PostgresOracle.Verdict.SAME_ROWS)).isGreaterThan(sampleCount / 2);
  }

  private static boolean matchesReference(
      PostgresOracle oracle, PostgresOracle.Comparison comparison) {
    String reference =
        ReferenceQueries.rewriteQuery(comparison.query(), comparison.actual().types());
    PostgresOracle.Comparison result = oracle.compareOutcome(comparison.actual(), reference);
    return switch (result.verdict()) {
      case SAME_ROWS -> true;
      case DIFFERENT_TYPES -> comparison.verdict() != PostgresOracle.Verdict.DIFFERENT_TYPES;
      case BOTH_FAIL ->
          result.expected().error() instanceof SQLException e && e.getSQLState().startsWith("22");
      default -> false;
    };
  }

  /** Returns whether PostgreSQL's result exceeds the type that Keelson's error names. */
  private static boolean isJustifiedOverflow(PostgresOracle.Comparison comparison) {
    Matcher type = OVERFLOW_TYPE.matcher(comparison.actual().toString());
    if (!type.find()) {
      return false;
    }
    return comparison.expected().rows().stream()
        .filter(
            row -> row.getFirst() instanceof Number number && Double.isFinite(number.doubleValue()))
        .map(row -> new BigDecimal(row.getFirst().toString()).toBigInteger())
        .anyMatch(
            value ->
                switch (type.group(1)) {
                  case "SMALLINT" -> value.bitLength() >= Short.SIZE;
                  case "INTEGER" -> value.bitLength() >= Integer.SIZE;
                  case "BIGINT" -> value.bitLength() >= Long.SIZE;
                  default ->
                      value
                              .abs()
                              .compareTo(
                                  BigInteger.TEN.pow(
                                      Integer.parseInt(type.group(2))
                                          - Integer.parseInt(type.group(3))))
                          >= 0;
                });
  }
}
