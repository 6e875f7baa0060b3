package dev.keelson.planner.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.planner.LocalJobRunner;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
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
          CUMULATE(TABLE events, DESCRIPTOR(t), INTERVAL '3' SECOND, INTERVAL '9' SECOND) | [[-9, 0, 1], [0, 3, 1], [0, 6, 2], [0, 9, 2], [9, 12, 2], [9, 15, 2], [9, 18, 2]]
          CUMULATE(DATA => TABLE events, TIMECOL => DESCRIPTOR(t), STEP => INTERVAL '10' SECOND, SIZE => INTERVAL '10' SECOND) | [[-10, 0, 1], [0, 10, 3], [10, 20, 1]]
          CUMULATE(TABLE events, DESCRIPTOR(t), INTERVAL '5' SECOND, INTERVAL '10' SECOND, INTERVAL '1' SECOND) | [[-9, 1, 2], [1, 6, 1], [1, 11, 2], [11, 16, 1], [11, 21, 1]]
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
        FROM TABLE(%s) GROUP BY window_start, window_end ORDER BY 1, 2
        """
            .formatted(call);

    assertThat(LocalJobRunner.runScript(EVENTS + query, directory).getRows())
        .hasToString(expectedCounts);
  }

  @Test
  void refusesCumulativeSizeThatIsNoMultipleOfStep() {
    String query =
        "SELECT * FROM TABLE(CUMULATE(TABLE events, DESCRIPTOR(t), INTERVAL '4' SECOND, INTERVAL '10' SECOND))";

    assertThatThrownBy(() -> LocalJobRunner.runScript(EVENTS + query, directory))
        .hasMessageContaining("CUMULATE needs a size that is a multiple of its step");
  }
}
