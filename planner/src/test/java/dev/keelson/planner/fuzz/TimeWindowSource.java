package dev.keelson.planner.fuzz;

import java.util.Random;

/** A window table function, and its definition in the SQL of DuckDB and PostgreSQL. */
record TimeWindowSource(String sql, String referenceSql) {
  /** Returns a TUMBLE, a HOP or a CUMULATE. */
  static TimeWindowSource generateFixedWindows(Random random, String view, String timeColumn) {
    String function = new String[] {"TUMBLE", "HOP", "HOP", "CUMULATE"}[random.nextInt(4)];
    int slideSeconds = 2 + random.nextInt(random.nextBoolean() ? 8 : 40);
    int windowCount = function.equals("TUMBLE") ? 1 : 1 + random.nextInt(5);
    boolean isUneven = function.equals("HOP") && windowCount > 1 && random.nextInt(5) == 0;
    int sizeSeconds = slideSeconds * windowCount - (isUneven ? 1 : 0);
    int offsetSeconds = random.nextBoolean() ? 0 : random.nextInt(slideSeconds);
    String sql =
        "TABLE(%s(TABLE %s, DESCRIPTOR(%s)%s%s%s))"
            .formatted(
                function,
                view,
                timeColumn,
                function.equals("TUMBLE") ? "" : formatArgument(slideSeconds),
                formatArgument(sizeSeconds),
                offsetSeconds == 0 ? "" : formatArgument(offsetSeconds));
    boolean isCumulative = function.equals("CUMULATE");
    String periodStart =
        "FLOOR((EXTRACT(EPOCH FROM %s) - %2$d) / %3$d) * %3$d + %2$d"
            .formatted(timeColumn, offsetSeconds, isCumulative ? sizeSeconds : slideSeconds);
    String start = isCumulative ? periodStart : periodStart + " - i * " + slideSeconds;
    String end = start + (isCumulative ? " + (i + 1) * " + slideSeconds : " + " + sizeSeconds);
    return new TimeWindowSource(
        sql,
        """
        (SELECT * FROM (SELECT w.*, %s AS window_start, %s AS window_end
          FROM %s w, GENERATE_SERIES(0, %d) AS series (i)) w WHERE %s < window_end)\
        """
            .formatted(formatTime(start), formatTime(end), view, windowCount - 1, timeColumn));
  }

  static TimeWindowSource createSessions(
      String view, String timeColumn, String keyColumn, int gapSeconds) {
    return new TimeWindowSource(
        "TABLE(SESSION(TABLE %s PARTITION BY %s, DESCRIPTOR(%s)%s))"
            .formatted(view, keyColumn, timeColumn, formatArgument(gapSeconds)),
        """
        (SELECT w.*, MIN(%2$s) OVER s AS window_start, MAX(%2$s) OVER s + %4$s AS window_end
          FROM (SELECT w.*, SUM(is_first) OVER (PARTITION BY %3$s ORDER BY %2$s) AS session_number
            FROM (SELECT w.*, CASE WHEN %2$s <= LAG(%2$s) OVER (PARTITION BY %3$s ORDER BY %2$s) + %4$s
              THEN 0 ELSE 1 END AS is_first FROM %1$s w WHERE %2$s IS NOT NULL) w) w
          WINDOW s AS (PARTITION BY %3$s, session_number))\
        """
            .formatted(view, timeColumn, keyColumn, "INTERVAL '%d' SECOND".formatted(gapSeconds)));
  }

  private static String formatArgument(int seconds) {
    return ", INTERVAL '%d' SECOND(3)".formatted(seconds);
  }

  private static String formatTime(String epochSeconds) {
    return "TIMESTAMP '1970-01-01 00:00:00' + CAST(%s AS BIGINT) * INTERVAL '1' SECOND"
        .formatted(epochSeconds);
  }
}
