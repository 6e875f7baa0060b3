package dev.keelson.planner.expression;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.ValueText;
import dev.keelson.planner.LocalJobRunner;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * The results and errors for which DuckDB is no oracle, because it lacks the function or differs
 * from PostgreSQL. Each line of the file is an expression, then its text or its error code.
 */
class FunctionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvFileSource(
      resources = "/function_results.txt",
      delimiterString = " => ",
      quoteCharacter = '`')
  void evaluatesExpression(String expression, String expected) {
    String actual;
    try {
      actual =
          ValueText.formatValue(
              LocalJobRunner.runScript("SELECT " + expression, directory)
                  .getRows()
                  .getFirst()
                  .getFirst());
    } catch (KeelsonException e) {
      actual = e.getErrorCode().name();
    }

    assertThat(actual).isEqualTo(expected);
  }
}
