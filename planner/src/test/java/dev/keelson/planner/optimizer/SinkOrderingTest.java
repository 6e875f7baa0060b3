package dev.keelson.planner.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.PlanConfiguration;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink gets its rows in the order in which the client would, in each plan configuration. */
class SinkOrderingTest {
  private static final String DECLARATIONS =
      """
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '3000');
      CREATE TABLE output (id BIGINT, n BIGINT NOT NULL) WITH ('connector' = 'delta', 'path' = 'output');
      CREATE VIEW sorted AS SELECT id, id % 7 AS n FROM numbers GROUP BY id ORDER BY HASH64(id);
      """;

  /** Makes the planner store the sorted view, and shuffle it by another key. */
  private static final String OTHER_CONSUMER =
      "; SELECT COUNT(*) FROM sorted a JOIN sorted b ON a.id = b.n";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM sorted",
        "SELECT id + 1, n FROM sorted WHERE n > 2",
        "SELECT * FROM sorted LIMIT 2000 OFFSET 5",
        "SELECT * FROM sorted ORDER BY NULLIF(n, 3) DESC NULLS LAST, ARRAY[-id]",
        "SELECT id, RANK() OVER (PARTITION BY n ORDER BY id) AS r FROM sorted ORDER BY r, id",
        "SELECT * FROM sorted UNION ALL SELECT -id, 9 FROM numbers ORDER BY 1, 2"
      })
  void writesRowsInOrderOfQuery(String query) {
    List<List<Object>> expectedRows =
        LocalJobRunner.runScript(DECLARATIONS + query, directory).getRows();
    String script = DECLARATIONS + "INSERT INTO output " + query + OTHER_CONSUMER;

    for (PlanConfiguration configuration : PlanConfiguration.values()) {
      assertThat(LocalJobRunner.runScript(script, directory, configuration, 1).sinks().get(0))
          .as("%s", configuration)
          .isEqualTo(expectedRows);
    }
  }
}
