package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.protocol.plan.PlanNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionedWriteTest {
  private static final int ROW_COUNT = 600_000;

  @TempDir Path directory;

  @Test
  void shufflesByPartitionColumn() {
    LocalJobRunner.JobResult job = insertRows("id % 100");

    assertThat(job.listNodes(PlanNode.KindCase.EXCHANGE_WRITE))
        .extracting(node -> node.getExchangeWrite().getHashColumnsList())
        .containsExactly(List.of(1));
    assertThat(job.stages().getLast().getTasksList())
        .allMatch(task -> task.getSlices(0).getMapStart() == 0);
  }

  @Test
  void dividesLargePartitionAmongTasks() {
    LocalJobRunner.JobResult job = insertRows("CASE WHEN id % 10 = 0 THEN id % 100 ELSE 1 END");

    assertThat(job.stages().getLast().getTasksList())
        .allMatch(task -> task.getEstimatedRowCount() < ROW_COUNT / 4);
  }

  @Test
  void writesConstantPartitionWithoutShuffle() {
    assertThat(insertRows("7").stages()).hasSize(1);
  }

  private LocalJobRunner.JobResult insertRows(String partitionValue) {
    String script =
        """
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
        CREATE TABLE t (id BIGINT, depot BIGINT) PARTITIONED BY (depot) WITH ('connector' = 'delta', 'path' = 't');
        INSERT INTO t SELECT id, %s FROM numbers
        """
            .formatted(ROW_COUNT, partitionValue);
    LocalJobRunner.JobResult job =
        LocalJobRunner.runScript(script, Map.of(), directory, new ClusterShape(4, 8, 256 << 20), 0);
    assertThat(
            job.sinks().get(0).stream().mapToLong(row -> (Long) row.getFirst()).sorted().toArray())
        .isEqualTo(LongStream.range(0, ROW_COUNT).toArray());
    return job;
  }
}
