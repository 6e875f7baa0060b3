package dev.keelson.planner.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.function.AggregateFunction;
import dev.keelson.planner.LocalJobRunner;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each call has frames of 20 billion rows in total, so it must not read them one by one. */
public class GrowingFrameTest {
  @TempDir Path directory;

  public static final class CountRows implements AggregateFunction {
    private long rowCount;

    @Override
    public void addRow(List<Object> arguments) {
      rowCount++;
    }

    @Override
    public Long getResult() {
      return rowCount;
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "SUM(DISTINCT id % 1000) | ROWS UNBOUNDED PRECEDING | LEAST(id, 999) * (LEAST(id, 999) + 1) / 2",
        "COUNT(DISTINCT id) | ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING | 200000 - id",
        "MEDIAN(id) | ROWS UNBOUNDED PRECEDING | id / 2e0",
        "COUNT(DISTINCT id / 2) | ROWS UNBOUNDED PRECEDING EXCLUDE CURRENT ROW | (id + 1) / 2",
        "MEDIAN(id) | RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE GROUP | IF(id < 100000, 100000, 99999)",
        "MEDIAN(id) | ROWS 100000 PRECEDING | (id + GREATEST(0, id - 100000)) / 2e0",
        "MODE(LEAST(id, 5)) | ROWS UNBOUNDED PRECEDING | CASE WHEN id > 5 THEN 5 ELSE 0 END",
        "MAX_BY(-id, id % 1000) | RANGE UNBOUNDED PRECEDING | CASE WHEN id < 999 THEN -id ELSE (id + 1) % 1000 - id END",
        "count_rows(id) | ROWS UNBOUNDED PRECEDING | id + 1"
      })
  void computesLongFrames(String call, String frame, String expectedValue) {
    String script =
        """
        CREATE FUNCTION count_rows AS '%s';
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '200000');
        SELECT COUNT(*) FROM (SELECT id, %s OVER (ORDER BY id %s) AS actual FROM numbers) WHERE actual = %s
        """
            .formatted(CountRows.class.getName(), call, frame, expectedValue);

    assertThat(LocalJobRunner.runScript(script, directory).getRows())
        .containsExactly(List.of(200_000L));
  }
}
