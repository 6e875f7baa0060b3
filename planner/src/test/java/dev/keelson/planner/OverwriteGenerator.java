package dev.keelson.planner;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;

/**
 * Generates a chain of views that selects partitions of a table and filters its rows, and computes
 * which selected partitions the chain empties.
 */
final class OverwriteGenerator {
  static final String DECLARATIONS =
      """
      CREATE TABLE s (id INT, amount INT, day INT) PARTITIONED BY (day) WITH ('connector' = 'delta', 'path' = 's');
      CREATE VIEW days (d, weight) AS VALUES (1, 10), (2, 20), (3, 30), (4, 40);
      CREATE VIEW ids (k, factor) AS VALUES (1, 1), (2, 1), (3, 1), (4, 1), (5, 1);
      """;
  static final String VALUES = "VALUES (1, 10, 1), (2, 20, 2), (3, 30, 3), (4, 40, 3)";

  private record Row(int id, int day) {}

  private static final List<Row> ROWS =
      List.of(new Row(1, 1), new Row(2, 2), new Row(3, 3), new Row(4, 3));

  /** Each step reads the view {@code $}. These skip the day {@code #}. */
  private static final List<String> PARTITION_STEPS =
      List.of(
          "SELECT * FROM $ WHERE day <> #",
          "SELECT * FROM $ WHERE ABS(day) <> #",
          "SELECT * FROM $ WHERE day IN (SELECT d FROM days WHERE weight <> #0)",
          "SELECT * FROM $ WHERE day NOT IN (SELECT d FROM days WHERE weight = #0)",
          "SELECT * FROM $ WHERE NOT EXISTS (SELECT 1 FROM days WHERE d = day AND weight = #0)",
          "SELECT id, amount, d FROM days JOIN $ ON d = day WHERE weight <> #0",
          "SELECT id, amount, day FROM $ LEFT JOIN days ON d = day WHERE COALESCE(weight, 0) <> #0",
          "SELECT * FROM $ WHERE day IN (SELECT day FROM s WHERE day <> #)");

  /** These drop the row with the id {@code #}. */
  private static final List<String> FILTER_STEPS =
      List.of(
          "SELECT * FROM $ WHERE id <> #",
          "SELECT * FROM $ WHERE amount <> #0",
          "SELECT * FROM $ WHERE id NOT IN (SELECT k FROM ids WHERE k = #)",
          "SELECT * FROM $ WHERE id IN (SELECT id FROM s WHERE amount <> #0)",
          "SELECT * FROM $ WHERE (SELECT COUNT(*) FROM ids WHERE k = id AND k <> #) > 0",
          "SELECT k, amount * factor, day FROM ids JOIN $ ON k = id WHERE k * factor <> #",
          "SELECT id, MAX(amount), day FROM $ GROUP BY id, day HAVING MAX(amount) <> #0",
          "SELECT * FROM $ EXCEPT SELECT * FROM s WHERE id = #",
          "SELECT * FROM $ QUALIFY MAX(amount) OVER (PARTITION BY id) <> #0");

  private static final List<String> IDENTITY_STEPS =
      List.of(
          "SELECT DISTINCT * FROM $",
          "SELECT * FROM $ QUALIFY ROW_NUMBER() OVER (PARTITION BY id ORDER BY amount) = 1",
          "SELECT id, amount * (SELECT MAX(factor) FROM ids), day FROM $",
          "SELECT id, (SELECT amount * factor FROM ids WHERE k = id), day FROM $",
          "SELECT id, (SELECT MAX(amount) FROM s i WHERE i.id = $.id), day FROM $",
          "SELECT id, element, day FROM $, UNNEST(ARRAY[amount]) x (element)",
          "SELECT id, LEAST(amount, top), day FROM $ JOIN (SELECT day, MAX(amount) top FROM s GROUP BY day) USING (day)",
          "SELECT id, LEAST(amount, top), day FROM $ JOIN (SELECT day, MAX(amount) top FROM $ GROUP BY day) USING (day)",
          "SELECT id, amount, day FROM $ JOIN (SELECT day, MAX(amount) top FROM $ GROUP BY day) USING (day) WHERE amount <= top",
          "SELECT * FROM $ WHERE day IN (SELECT day FROM $ GROUP BY day HAVING COUNT(*) > 0)",
          "SELECT * FROM $ WHERE (SELECT COUNT(*) FROM days WHERE d >= day) > 0",
          "SELECT a.id, b.amount, a.day FROM $ a JOIN $ b ON a.id = b.id AND a.day = b.day",
          "SELECT * FROM $ WHERE id < 3 UNION ALL SELECT * FROM $ WHERE id >= 3");

  private final StringBuilder script = new StringBuilder(DECLARATIONS);
  private final Set<Integer> selectedDays = new TreeSet<>(List.of(1, 2, 3));
  private final List<Row> remainingRows = new ArrayList<>(ROWS);

  OverwriteGenerator(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    String input = "s";
    for (int index = random.nextInt(2, 5); index > 0; index--) {
      int value = random.nextInt(1, 4);
      List<String> steps =
          List.of(PARTITION_STEPS, FILTER_STEPS, IDENTITY_STEPS).get(random.nextInt(3));
      if (steps.equals(PARTITION_STEPS)) {
        selectedDays.remove(value);
      } else if (steps.equals(FILTER_STEPS)) {
        remainingRows.removeIf(row -> row.id() == value);
      }
      String query =
          steps
              .get(random.nextInt(steps.size()))
              .replace("$", input)
              .replace("#", String.valueOf(value));
      input = "v" + index;
      script.append("CREATE VIEW %s (id, amount, day) AS %s;%n".formatted(input, query));
    }
    script.append("INSERT OVERWRITE s SELECT * FROM ").append(input);
  }

  String getScript() {
    return script.toString();
  }

  List<Integer> listEmptiedDays() {
    return selectedDays.stream()
        .filter(day -> remainingRows.stream().noneMatch(row -> row.day() == day))
        .toList();
  }
}
