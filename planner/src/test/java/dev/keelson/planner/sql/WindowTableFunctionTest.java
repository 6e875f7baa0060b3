package dev.keelson.planner.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.LocalJobRunner;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WindowTableFunctionTest {
  /** Times are in seconds from the epoch, and one precedes it. */
  private static final String EVENTS =
      """
      CREATE VIEW events AS SELECT k, TIMESTAMPADD(SECOND, s, TIMESTAMP '1970-01-01 00:00:00') AS t
      FROM (VALUES (1, -1), (1, 0), (1, 5), (1, 11), (2, 9), (2, NULL)) AS v (k, s);
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '10' SECOND) | [[-10, 0, 1], [0, 10, 3], [10, 20, 1]]
          TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '10' SECOND, INTERVAL '5' SECOND) | [[-5, 5, 2], [5, 15, 3]]
          HOP(TABLE events, DESCRIPTOR(t), INTERVAL '5' SECOND, INTERVAL '7' SECOND) | [[-5, 2, 2], [0, 7, 2], [5, 12, 3], [10, 17, 1]]
          HOP(TABLE events, DESCRIPTOR(t), INTERVAL '10' SECOND, INTERVAL '2' SECOND) | [[0, 2, 1], [10, 12, 1]]
          SESSION(TABLE events, DESCRIPTOR(t), INTERVAL '4' SECOND) | [[-1, 4, 2], [5, 15, 3]]
          SESSION(TABLE events, DESCRIPTOR(t), DESCRIPTOR(k), INTERVAL '5' SECOND) | [[-1, 10, 3], [9, 14, 1], [11, 16, 1]]
          SESSION(TABLE events PARTITION BY k, DESCRIPTOR(t), INTERVAL '5' SECOND) | [[-1, 10, 3], [9, 14, 1], [11, 16, 1]]
          TUMBLE(DATA => TABLE events, TIMECOL => DESCRIPTOR(t), SIZE => INTERVAL '1' MINUTE) | [[-60, 0, 1], [0, 60, 4]]
          """)
  void assignsRowsToWindows(String call, String expectedCounts) {
    String query =
        """
        SELECT TIMESTAMPDIFF(SECOND, TIMESTAMP '1970-01-01 00:00:00', window_start),
          TIMESTAMPDIFF(SECOND, TIMESTAMP '1970-01-01 00:00:00', window_end), COUNT(*)
        FROM TABLE(%s) GROUP BY window_start, window_end ORDER BY 1
        """
            .formatted(call);

    assertThat(LocalJobRunner.runScript(EVENTS + query, directory).getRows())
        .hasToString(expectedCounts);
  }
}
