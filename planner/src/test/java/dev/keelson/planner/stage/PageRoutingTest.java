package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageRoutingTest {
  private static final long KEY_COUNT = 1_600_000;
  private static final long ROW_COUNT = 6_400_000;

  @Test
  void encodesAnAggregateAsPagesWithoutAStageThatRoutesIt(@TempDir Path directory) {
    String script =
        """
        CREATE TABLE facts (id BIGINT) WITH ('connector' = 'range', 'end' = '%d');
        CREATE TABLE probes (id BIGINT) WITH ('connector' = 'range', 'end' = '%d');
        CREATE VIEW totals AS SELECT MAX(id) AS n, NULLIF(id %% 4000, 7) AS y, id / 4000 AS x FROM facts GROUP BY 2, 3;
        SELECT CAST(SUM(COALESCE(n, -1)) AS BIGINT) FROM probes LEFT JOIN totals ON id %% 4000 = y AND id / 4000 = x
        """
            .formatted(KEY_COUNT, ROW_COUNT);

    JobResult job = LocalJobRunner.runScript(script, directory);

    assertThat(job.stages())
        .extracting(Stage::getName)
        .startsWith("facts, totals", "totals, join pages", "join pages");
    assertThat(job.stages().get(2).getFragment().getNodesList()).anyMatch(PlanNode::hasPageEncode);
    long expectedSum =
        LongStream.range(0, ROW_COUNT).map(id -> id < KEY_COUNT && id % 4000 != 7 ? id : -1).sum();
    assertThat(job.getRows()).containsExactly(List.of(expectedSum));
  }
}
