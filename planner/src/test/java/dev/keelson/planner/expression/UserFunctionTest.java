package dev.keelson.planner.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.function.AggregateFunction;
import dev.keelson.api.function.Decimal;
import dev.keelson.api.function.ScalarFunction;
import dev.keelson.api.function.TableFunction;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.ValueText;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Java functions, which these scripts load from the test class path. */
public class UserFunctionTest {
  @TempDir Path directory;

  public static final class Describe implements ScalarFunction {
    public String evaluate(long count, String label) {
      if (count < 0) {
        throw new IllegalStateException("negative count");
      }
      return count + ":" + label;
    }
  }

  public static final class Halve implements ScalarFunction {
    public @Decimal(precision = 10, scale = 1) BigDecimal evaluate(List<Integer> values) {
      return BigDecimal.valueOf(values.getLast() / 2.0);
    }
  }

  public record Word(String text, int size) {}

  public static final class SplitWords implements TableFunction {
    public List<Word> evaluate(String text) {
      return Stream.of(text.split(" "))
          .filter(word -> !word.isEmpty())
          .map(word -> new Word(word, word.length()))
          .toList();
    }
  }

  public static final class Product implements AggregateFunction {
    private long product = 1;

    @Override
    public void addRow(List<Object> arguments) {
      product *= (Integer) arguments.getFirst();
    }

    @Override
    public Long getResult() {
      return product;
    }
  }

  public static final class LastWord implements AggregateFunction {
    private String text = "";

    @Override
    public void addRow(List<Object> arguments) {
      text = (String) arguments.getFirst();
    }

    @Override
    public Word getResult() {
      return new Word(text, text.length());
    }
  }

  public static final class HasOwnContextLoader implements ScalarFunction {
    public boolean evaluate() {
      return getClass().getClassLoader().equals(Thread.currentThread().getContextClassLoader());
    }
  }

  public static final class RandomValue implements ScalarFunction {
    public double evaluate() {
      return Math.random();
    }
  }

  public static final class AddNoise implements ScalarFunction {
    public double evaluate(int value) {
      return value + Math.random();
    }
  }

  public static final class ReturnsNullKey implements ScalarFunction {
    public Map<String, Long> evaluate() {
      return Collections.singletonMap(null, 1L);
    }
  }

  public static final class InterruptsThread implements ScalarFunction {
    public int evaluate() {
      Thread.currentThread().interrupt();
      return 1;
    }
  }

  public static final class FailsWhenInitialized implements ScalarFunction {
    private static final int VALUE = Integer.parseInt("not a number");

    public int evaluate() {
      return VALUE;
    }
  }

  private LocalJobRunner.JobResult runScript(Class<?> functionClass, String query) {
    return LocalJobRunner.runScript(
        "CREATE FUNCTION f AS '%s';%n%s".formatted(functionClass.getName(), query), directory);
  }

  private List<String> queryText(Class<?> functionClass, String query) {
    return runScript(functionClass, query).getRows().stream().map(ValueText::formatValue).toList();
  }

  @Test
  void passesNullOnlyToReferenceParameters() {
    assertThat(
            queryText(
                Describe.class,
                "SELECT F(a, b) FROM (VALUES (1, 'x'), (2, NULL), (NULL, 'y')) t(a, b)"))
        .containsExactlyInAnyOrder("[1:x]", "[2:null]", "[NULL]");
  }

  @Test
  void marksTheStageAsNondeterministic() {
    assertThat(runScript(Describe.class, "SELECT f(1, 'x')").stages())
        .anyMatch(Stage::getIsNondeterministic);
  }

  @Test
  void evaluatesEqualCallsWithArgumentsSeparately() {
    String rows = " FROM (VALUES (1), (2)) t(x)";
    assertThat(queryText(AddNoise.class, "SELECT SUM(f(x)) = SUM(f(x))" + rows))
        .containsExactly("[false]");
    assertThat(queryText(AddNoise.class, "SELECT MAX(f(x)) OVER () = MAX(f(x)) OVER ()" + rows))
        .containsExactly("[false]", "[false]");
  }

  @Test
  void matchesSubqueryWithEqualKey() {
    String key = "(SELECT MAX(f(y, 'a')) FROM (VALUES (1), (2)) u(y) WHERE y <= x)";

    assertThat(
            queryText(
                Describe.class,
                "SELECT %s, COUNT(*) FROM (VALUES (2), (1), (2)) t(x) GROUP BY %s ORDER BY %s"
                    .formatted(key, key, key)))
        .containsExactly("[1:a, 1]", "[2:a, 2]");
    assertThat(
            queryText(RandomValue.class, "SELECT (SELECT f()) = (SELECT f()), (SELECT f() = f())"))
        .containsExactly("[false, false]");
  }

  @Test
  void matchesCallWithEqualKey() {
    String rows = " FROM (VALUES (2), (1), (2)) t(x)";
    assertThat(
            queryText(
                Describe.class,
                "SELECT f(x, 'a'), COUNT(*)"
                    + rows
                    + " GROUP BY f(x, 'a') HAVING f(x, 'a') > '' ORDER BY f(x, 'a')"))
        .containsExactly("[1:a, 1]", "[2:a, 2]");
    assertThat(
            queryText(Describe.class, "SELECT DISTINCT f(x, 'a')" + rows + " ORDER BY f(x, 'a')"))
        .containsExactly("[1:a]", "[2:a]");
    assertThat(
            queryText(
                Describe.class,
                "SELECT ARRAY_AGG(DISTINCT f(x, 'a') ORDER BY f(x, 'a') DESC)" + rows))
        .containsExactly("[[2:a, 1:a]]");
    assertThat(
            queryText(
                Describe.class,
                "SELECT f(x, 'a') = '' OR x = 1 OR COUNT(*) = 0"
                    + rows
                    + " GROUP BY f(x, 'a') = '' OR x = 1"))
        .containsExactlyInAnyOrder("[true]", "[false]");
  }

  @Test
  void convertsArraysAndDecimals() {
    assertThat(queryText(Halve.class, "SELECT f(ARRAY[1, 5])")).containsExactly("[2.5]");
  }

  @Test
  void reportsTheArgumentsOfAFailedCall() {
    assertThatThrownBy(() -> runScript(Describe.class, "SELECT f(-1, 'x')"))
        .hasMessageContaining("f(-1, x) threw java.lang.IllegalStateException: negative count")
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.FUNCTION_FAILED);
  }

  @Test
  void joinsTheRowsOfATableFunction() {
    assertThat(
            queryText(
                SplitWords.class,
                "SELECT id, w.text, w.size FROM (VALUES (1, 'a bc'), (2, '')) t(id, line) LEFT JOIN LATERAL TABLE(f(line)) w ON TRUE"))
        .containsExactlyInAnyOrder("[1, a, 1]", "[1, bc, 2]", "[2, NULL, NULL]");
    assertThat(queryText(SplitWords.class, "SELECT * FROM TABLE(f('xyz'))"))
        .containsExactly("[xyz, 3]");
  }

  @Test
  void aggregatesGroupsAndFrames() {
    String rows = " FROM (VALUES (2), (3), (4)) t(x)";
    assertThat(queryText(Product.class, "SELECT f(x)" + rows)).containsExactly("[24]");
    assertThat(queryText(Product.class, "SELECT f(x) OVER (ORDER BY x)" + rows))
        .containsExactlyInAnyOrder("[2]", "[6]", "[24]");
  }

  @Test
  void convertsRecordResultOfAggregate() {
    assertThat(queryText(LastWord.class, "SELECT f(x) FROM (VALUES ('ab')) t(x)"))
        .containsExactly("[[ab, 2]]");
  }

  @Test
  void setsContextClassLoaderOnlyDuringCalls() {
    ClassLoader original = Thread.currentThread().getContextClassLoader();
    ClassLoader nodeLoader = new ClassLoader(original) {};
    Thread.currentThread().setContextClassLoader(nodeLoader);
    try {
      assertThat(queryText(HasOwnContextLoader.class, "SELECT f()")).containsExactly("[true]");
      assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(nodeLoader);
    } finally {
      Thread.currentThread().setContextClassLoader(original);
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {ReturnsNullKey.class, InterruptsThread.class})
  void reportsInvalidResultOrThreadStateAsFailureOfFunction(Class<?> functionClass) {
    try {
      assertThatThrownBy(() -> runScript(functionClass, "SELECT f()"))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.FUNCTION_FAILED);
    } finally {
      var _ = Thread.interrupted();
    }
  }

  @Test
  void runsNoUserCodeWhilePlanning() {
    assertThat(queryText(FailsWhenInitialized.class, "EXPLAIN SELECT f()")).isNotEmpty();
    assertThatThrownBy(() -> runScript(FailsWhenInitialized.class, "SELECT f()"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.FUNCTION_FAILED);
  }

  @Test
  void refusesInvalidDeclarationsAndCalls() {
    assertThatThrownBy(() -> runScript(String.class, "SELECT 1"))
        .hasMessageContaining("line 1")
        .hasMessageContaining("implements none");
    assertThatThrownBy(() -> runScript(Describe.class, "SELECT f(1)"))
        .hasMessageContaining("line 2");
    assertThatThrownBy(
            () -> runScript(Describe.class, "CREATE FUNCTION g AS 'com.example.Missing'"))
        .hasMessageContaining("com.example.Missing cannot be loaded");
    assertThatThrownBy(() -> runScript(Describe.class, "CREATE FUNCTION lpad AS 'x'"))
        .hasMessageContaining("built-in function");
  }

  @Test
  void copiesEachJarToStorage() throws IOException {
    Path jar = directory.resolve("functions.jar");
    assertThatThrownBy(() -> runScript(Describe.class, "ADD JAR 'functions.jar'"))
        .hasMessageContaining("does not exist");
    Files.writeString(jar, "text");
    assertThatThrownBy(() -> runScript(Describe.class, "ADD JAR 'functions.jar'"))
        .hasMessageContaining("not a valid archive");
    try (OutputStream file = Files.newOutputStream(jar);
        JarOutputStream output = new JarOutputStream(file)) {
      output.putNextEntry(new JarEntry("resource.txt"));
    }

    JobPlan plan = runScript(Describe.class, "ADD JAR 'functions.jar'; SELECT 1").plan();

    assertThat(ObjectUris.toPath(plan.getSettings().getJarUris(0)))
        .isNotEqualTo(jar)
        .hasSameBinaryContentAs(jar);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "JOIN b ON f(x, 'k') = y",
        ", b WHERE y = f(x, 'k')",
        "WHERE f(x, 'k') IN (SELECT y FROM b)",
        "LEFT JOIN b ON f(x, 'k') = y WHERE y IS NOT NULL"
      })
  void hashesJoinKeyThatCallsFunction(String join) {
    LocalJobRunner.JobResult job =
        runScript(
            Describe.class,
            "WITH b(y) AS (VALUES ('2:k')) SELECT x FROM (VALUES (1), (2)) a(x) " + join);

    assertThat(job.getRows()).containsExactly(List.of(2));
    assertThat(job.listNodes(PlanNode.KindCase.JOIN))
        .extracting(node -> node.getJoin().getProbeKeyColumnsCount())
        .containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LEFT JOIN b ON x > 0 AND f(x, 'k') = y",
        "FULL JOIN b ON z > 0 AND x > 0 AND f(x, 'k') IS NOT DISTINCT FROM f(z, 'k') WHERE x = z OR x IS NULL AND z > 0 OR z IS NULL",
        "JOIN b ON x = z WHERE f(x, 'k') = y",
        ", b WHERE x = z AND f(x, 'k') = y",
        ", b WHERE f(x + 1, 'k') <> '0:k' AND f(x, 'k') = y"
      })
  void skipsFunctionInJoinEqualityForExcludedRows(String join) {
    LocalJobRunner.JobResult job =
        runScript(
            Describe.class,
            "WITH b(y, z) AS (VALUES ('2:k', 2), ('', -2)) SELECT COUNT(y) FROM (VALUES (-1), (2)) a(x) "
                + join);

    assertThat(job.getRows()).containsExactly(List.of(1L));
    assertThat(job.listNodes(PlanNode.KindCase.JOIN))
        .extracting(node -> node.getJoin().getProbeKeyColumnsCount())
        .containsExactly(1);
  }

  @Test
  void callsFunctionOnlyForRowsThatPassEarlierSubquery() {
    assertThat(
            queryText(
                Describe.class,
                "SELECT x FROM (VALUES (1), (-1)) a(x) WHERE x IN (VALUES (1)) AND f(x, 'k') = '1:k'"))
        .containsExactly("[1]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT SUM(CASE WHEN f(x) >= 1 THEN (SELECT MAX(y / x) FROM b) END) FROM a",
        "SELECT SUM((SELECT MAX(y / x) FROM b)) FILTER (WHERE f(x) >= 1) FROM a",
        "SELECT SUM(CASE WHEN x = 0 THEN 0 WHEN f(2 / x) >= 1 THEN (SELECT MAX(y / x) FROM b) END) FROM a",
        "SELECT SUM(x) + 1 FROM a WHERE f(x) >= 0 OR x IN (SELECT 1 / x FROM a)",
        "SELECT SUM(v) FROM (SELECT x, CASE WHEN f(2 / x) >= 1 THEN (SELECT MAX(y) - 3 FROM b WHERE y > x) END AS v FROM a) WHERE x > 0",
        "SELECT SUM(CAST(FLOOR(v) AS INT)) FROM a, LATERAL (SELECT f(y / x) AS v FROM b) WHERE x > 0",
        "SELECT SUM(CAST(FLOOR(v) AS INT)) FROM a, LATERAL (SELECT f(6 / x) AS v) WHERE x > 0"
      })
  void skipsDivisionForRowsThatDoNotNeedSubquery(String query) {
    assertThat(queryText(AddNoise.class, "WITH a(x) AS (VALUES 0, 2), b(y) AS (VALUES 6) " + query))
        .containsExactly("[3]");
  }

  /** About half of the 2,000 rows pass if each has one value of its own. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "EXISTS (SELECT 1 FROM b WHERE y = x AND f(y) < 1.5)",
        "TRUE IN (SELECT f(y) < 1.5 FROM b WHERE y >= x)",
        "EXISTS (SELECT 1 FROM b JOIN b c ON b.y = c.y AND RAND() < 0.5 WHERE b.y = x)",
        "(SELECT x + COUNT(*) FROM b WHERE f(y) < 1.5) = 1",
        "1.5 > ANY (SELECT x + 1 UNION ALL SELECT f(1))",
        "EXISTS (SELECT 1 FROM b WHERE y = x AND (SELECT f(y)) < 1.5)",
        "EXISTS (SELECT 1 FROM b, LATERAL (SELECT f(y) AS v) WHERE y = x AND v < 1.5)",
        "CASE WHEN f(x) < 1.5 THEN (SELECT MAX(y / x) FROM b) END = 1"
      })
  void drawsOneValuePerOuterRow(String condition) {
    assertThat(
            queryText(
                AddNoise.class,
                "WITH a(x) AS (SELECT SIGN(n) FROM UNNEST(SEQUENCE(1, 2000)) s(n)), b(y) AS (VALUES 1) SELECT COUNT(*) BETWEEN 800 AND 1200 FROM a WHERE "
                    + condition))
        .containsExactly("[true]");
  }

  @Test
  void givesReplacedFunctionToDependentViews() {
    String script =
        "CREATE VIEW a AS SELECT F() x; CREATE VIEW b AS SELECT * FROM a; CREATE OR REPLACE FUNCTION f AS '%s'; SELECT * FROM b";

    assertThat(queryText(RandomValue.class, script.formatted(HasOwnContextLoader.class.getName())))
        .containsExactly("[true]");
  }

  @Test
  void refusesSecondReferenceToRandomCorrelatedItem() {
    String query =
        "SELECT (WITH c AS (SELECT %s AS v) SELECT COUNT(*) FROM c JOIN c d USING (v)) FROM (VALUES (1)) a(x)";

    assertThatThrownBy(() -> runScript(AddNoise.class, query.formatted("f(x)")))
        .hasMessageContaining("A second reference");
    assertThat(queryText(Describe.class, query.formatted("f(x, 'a')"))).containsExactly("[1]");
  }

  @Test
  void groupsByFunctionCallOrItsAlias() {
    assertThat(
            queryText(
                Describe.class,
                """
      SELECT f(x, 'k') AS y, f(x, 'k') || '!', GROUPING(f(x, 'k')) FROM (VALUES (1), (1), (2)) a(x)
      GROUP BY ROLLUP(y) HAVING f(x, 'k') < '2' AND y > '0' ORDER BY f(x, 'k')"""))
        .containsExactly("[1:k, 1:k!, 0]");
  }

  @Test
  void evaluatesEachCallWithoutArguments() {
    assertThat(
            queryText(
                RandomValue.class,
                "SELECT ABS(CORR(f(), f())) < 0.5 FROM UNNEST(SEQUENCE(1, 900))"))
        .containsExactly("[true]");
  }
}
