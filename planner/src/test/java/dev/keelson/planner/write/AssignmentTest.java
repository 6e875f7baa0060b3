package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.ValueText;
import dev.keelson.planner.LocalJobRunner;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** INSERT writes a value unchanged, or fails. */
class AssignmentTest {
  @TempDir Path directory;

  private String insertValue(String columnType, String value) {
    String script =
        "CREATE TABLE t (c %s) WITH ('connector' = 'delta', 'path' = 't'); INSERT INTO t SELECT %s"
            .formatted(columnType, value);
    return ValueText.formatValue(
        LocalJobRunner.runScript(script, directory).sinks().get(0).getFirst().getFirst());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INT           | 12.0                            | 12
          INT           | CAST(12.7 AS INT)               | 13
          BIGINT        | FLOOR(12.7e0)                   | 12
          DECIMAL(4, 1) | 0.1e0                           | 0.1
          DECIMAL(4, 1) | '12.70'                         | 12.7
          REAL          | 0.1e0                           | 0.1
          DOUBLE        | 9007199254740992                | 9.007199254740992E15
          DATE          | TIMESTAMP '2027-01-02 00:00:00' | 2027-01-02
          DATE          | NULL                            | NULL
          VARCHAR(3)    | 'ńńń'                           | ńńń
          VARCHAR(3)    | NULL                            | NULL
          """)
  void writesRepresentableValue(String columnType, String value, String expected) {
    assertThat(insertValue(columnType, value)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          INT               | 12.7                            | add a CAST
          BIGINT            | 12.7e0                          | add a CAST
          DECIMAL(4, 1)     | 12.75                           | add a CAST
          DECIMAL(4, 1)     | '12.75'                         | add a CAST
          DECIMAL(4, 1)     | 0.1e0 + 0.2e0                   | add a CAST
          REAL              | 16777217                        | add a CAST
          REAL              | 1e0 / 3                         | add a CAST
          DOUBLE            | 9007199254740993                | add a CAST
          DATE              | TIMESTAMP '2027-01-02 00:00:01' | add a CAST
          ARRAY<INT>        | ARRAY[1, 2.5]                   | add a CAST
          TIMESTAMP         | '2027-01-02 00:00:00+01:00'     | time zone offset
          VARCHAR(3)        | 'abcd'                          | t.c is declared with length 3
          VARBINARY(1)      | x'0102'                         | t.c is declared with length 1
          ARRAY<VARCHAR(3)> | ARRAY['a']                      | length is not supported
          """)
  void refusesValueThatWouldChange(String columnType, String value, String expectedMessage) {
    assertThatThrownBy(() -> insertValue(columnType, value))
        .isInstanceOf(KeelsonException.class)
        .hasMessageContaining(expectedMessage);
  }
}
