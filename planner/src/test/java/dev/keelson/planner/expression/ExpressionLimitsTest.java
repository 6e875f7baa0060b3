package dev.keelson.planner.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.parser.query.QueryParser;
import dev.keelson.planner.LocalJobRunner;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.calcite.sql.fun.SqlCase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Expressions whose plans or values would be far larger than their text. */
class ExpressionLimitsTest {
  private static final String NUMBERS =
      "CREATE VIEW numbers AS SELECT * FROM UNNEST(SEQUENCE(0, 99)) t(id);";

  @TempDir Path directory;

  private Object queryValue(String query) {
    return LocalJobRunner.runScript(NUMBERS + query, directory).getRows().getFirst().getFirst();
  }

  private static String nestExpression(String template, int depth) {
    String expression = "id";
    for (int level = 0; level < depth; level++) {
      expression = template.formatted(expression, level);
    }
    return "SELECT SUM(%s) FROM numbers".formatted(expression);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NULLIF(%s, %d)   | 4515
          COALESCE(%s, %d) | 4950
          GREATEST(%s, %d) | 5385
          NVL2(%s, %d, 0)  | 2900
          """)
  void evaluatesNestedCallsWithoutRepeatingOperands(String template, long expectedSum) {
    assertThat(queryValue(nestExpression(template, 30))).isEqualTo(expectedSum);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE %s WHEN 1 THEN 2 WHEN 2 THEN %d END",
        "CASE WHEN %s BETWEEN 0 AND %d THEN 1 END",
        "CASE WHEN %s IN (100, %d) THEN 1 END",
        "CASE WHEN %s = ANY (ARRAY[100, %d]) THEN 1 END",
        "CASE WHEN (%s, 1) < (%d, 2) THEN 1 END",
        "PMOD(%s, %d + 1)"
      })
  void refusesExponentialExpansion(String template) {
    assertThat(LocalJobRunner.runScript(NUMBERS + nestExpression(template, 3), directory).getRows())
        .hasSize(1);
    assertThatThrownBy(() -> queryValue(nestExpression(template, 30)))
        .isInstanceOfSatisfying(
            KeelsonException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));
  }

  @Test
  void keepsLargeConstantsOutOfThePlan() {
    String query =
        "SELECT COUNT(*) FROM numbers WHERE ARRAY_CONTAINS(SEQUENCE(1, 5000000), id) OR ARRAY_CONTAINS(SEQUENCE(100, 50000), id)";

    LocalJobRunner.JobResult job = LocalJobRunner.runScript(NUMBERS + query, directory);

    assertThat(job.plan().getSerializedSize()).isLessThan(10_000);
    assertThat(job.getRows()).containsExactly(List.of(99L));
  }

  @Test
  void deduplicatesAndSortsLargeArray() {
    assertThat(
            queryValue(
                "SELECT ARRAY_SORT(ARRAY_UNION(SEQUENCE(200000, id), SEQUENCE(id, 300000))) = SEQUENCE(id, 300000) FROM numbers WHERE id = 1"))
        .isEqualTo(true);
  }

  @ParameterizedTest
  @CsvSource({"OR, =, 90", "AND, <>, 10"})
  void plansLongListOfTermsOnAnOrdinaryStack(
      String connective, String comparison, long expectedCount) {
    String condition =
        IntStream.range(10, 6000)
            .mapToObj(value -> "id " + comparison + value)
            .collect(Collectors.joining(" " + connective + " "));

    assertThat(queryValue("SELECT COUNT(*) FROM numbers WHERE " + condition))
        .isEqualTo(expectedCount);
  }

  @Test
  void refusesDeepNestingBeforeTheStackOverflows() {
    assertThatThrownBy(() -> queryValue("SELECT " + "ARRAY[".repeat(50_000)))
        .hasMessageContaining("nested more than 2000 deep");
  }

  @Test
  void parsesEachBranchOfCaseWithoutTheEarlierBranches() {
    SqlCase expression =
        (SqlCase) QueryParser.parseExpression("CASE WHEN a THEN 1\nWHEN b, c THEN 2 END");

    assertThat(expression.getWhenOperands().getLast().getParserPosition().getLineNum())
        .isEqualTo(2);
  }
}
