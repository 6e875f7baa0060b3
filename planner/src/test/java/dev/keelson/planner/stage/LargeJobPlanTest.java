package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.planner.PlannerState;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The sub-partitions, tasks and output files of jobs with up to 3 trillion rows. */
class LargeJobPlanTest {
  private static final long ROW_BYTES = 14;
  private static final String VIEWS =
      """
      CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'end' = '600000');
      CREATE VIEW ranked AS
      SELECT id, k, DENSE_RANK() OVER (PARTITION BY k ORDER BY id) AS r FROM (SELECT id, id / 3 AS k FROM numbers);
      """;
  private static final String FIXED_PARTITIONS = "SET 'batch.shuffle.partitions' = '2000';";
  private static final String WRITE =
      "CREATE TABLE t WITH ('connector' = 'delta', 'path' = 't') AS ";

  @TempDir Path directory;

  @ParameterizedTest(name = "{0} rows, {2} slots per worker")
  @CsvSource({
    "6e9, true, 1, 2000, 0, 2000",
    "600e9, true, 1, 2000, 256, 32000",
    "600e9, true, 8, 2000, 256, 32000",
    "12e9, true, 8, 2000, 4, 8000",
    "600e9, false, 8, 1024, 512, 32768",
    "3e12, false, 1, 1024, 2048, 32768"
  })
  void boundsTheRowsOfAPassAndTheTasksOfAStage(
      double rowCount,
      boolean isFixed,
      int slotsPerWorker,
      int partitionCount,
      int subPartitionCount,
      int taskCount) {
    List<Stage> stages =
        planStages(
            (isFixed ? FIXED_PARTITIONS : "") + "SELECT * FROM ranked",
            slotsPerWorker,
            _ -> (long) rowCount);

    assertThat(listNodes(stages.getFirst(), KindCase.EXCHANGE_WRITE))
        .map(node -> node.getExchangeWrite().getPartitionCount())
        .containsExactly(partitionCount);
    assertThat(getSubPartitioning(stages.getLast()).getSubPartitionCount())
        .isEqualTo(subPartitionCount);
    assertThat(stages.getLast().getTasksCount()).isEqualTo(taskCount);
  }

  @Test
  void readsEachStoredRangeWhereItIsWithoutASplit() {
    List<Stage> stages =
        planStages(
            FIXED_PARTITIONS
                + "SELECT k, SUM(id) FROM ranked WHERE r <= (SELECT MAX(r) FROM ranked) GROUP BY k",
            1,
            input -> input.hasAggregate() ? 1 : 600_000_000_000L);

    SubPartitioning partitioning = getSubPartitioning(stages.getLast());
    assertThat(partitioning.getSubPartitionCount())
        .isEqualTo(partitioning.getStoredSubPartitionCount())
        .isEqualTo(256);
    assertThat(stages.getLast().getTasksList())
        .hasSize(32_000)
        .allMatch(task -> task.getSlices(0).getMapEnd() == task.getSlices(0).getMapStart() + 1);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1", "3e9, 600", "60e9, 6600"})
  void writesFewRowsOfManyTasksInFewerFiles(double writtenRowCount, int expectedFileCount) {
    List<Stage> stages =
        planStages(
            FIXED_PARTITIONS + WRITE + "SELECT * FROM ranked WHERE r + id = 5",
            1,
            input -> input.getProject().hasCondition() ? (long) writtenRowCount : 600_000_000_000L);

    assertThat(stages).hasSize(3);
    assertThat(stages.getLast().getTasksCount())
        .isBetween(expectedFileCount * 9 / 10, expectedFileCount);
  }

  @ParameterizedTest
  @CsvSource({"6e9, 1e9, 2000", "6e9, 2e7, 100", "6e9, 6000, 1", "600000, 6000, 2000"})
  void mergesConfiguredPartitionsOnlyIfTheyAreFarSmallerThanThoseOfALargeTable(
      double tableRowCount, double exchangeRowCount, int taskCount) {
    List<Stage> stages =
        planStages(
            FIXED_PARTITIONS + "SELECT id / 3, COUNT(*) FROM numbers GROUP BY 1",
            1,
            input -> (long) (input.hasAggregate() ? exchangeRowCount : tableRowCount));

    assertThat(stages.getLast().getTasksCount()).isEqualTo(taskCount);
  }

  @Test
  void writesLargeFilesWithoutAFurtherStage() {
    assertThat(
            planStages(FIXED_PARTITIONS + WRITE + "SELECT * FROM ranked", 1, _ -> 600_000_000_000L))
        .hasSize(2);
  }

  @Test
  void mergesTheFilesOfSinksThatShareAViewWithOtherReaders() {
    JobResult job =
        LocalJobRunner.runScript(
            """
            SET 'batch.shuffle.partitions' = '300';
            CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'end' = '2000');
            CREATE VIEW totals AS SELECT id % 1000 AS k, SUM(id) AS total FROM numbers GROUP BY 1;
            CREATE TABLE a WITH ('connector' = 'delta', 'path' = 'a') AS SELECT * FROM totals;
            CREATE TABLE b WITH ('connector' = 'delta', 'path' = 'b') AS SELECT total FROM totals;
            CREATE TABLE c WITH ('connector' = 'delta', 'path' = 'c') AS SELECT k FROM totals WHERE total < 0;
            SELECT COUNT(*) FROM totals WHERE total > (SELECT MIN(total) FROM totals)
            """,
            directory);

    assertThat(job.sinkInputs()).hasSize(3);
    assertThat(job.sinks().get(0))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, 1000)
                .mapToObj(key -> List.<Object>of(key, 2 * key + 1000))
                .toList());
    assertThat(job.sinks().get(1))
        .containsExactlyInAnyOrderElementsOf(
            job.sinks().get(0).stream().map(row -> row.subList(1, 2)).toList());
    assertThat(job.sinks().get(2)).isEmpty();
    assertThat(job.getRows()).containsExactly(List.of(999L));
  }

  /**
   * Plans {@code script} for 600 workers without running it.
   *
   * @param rowCounts gives the size of the table, and that of an exchange from its input node
   */
  private List<Stage> planStages(
      String script, int slotsPerWorker, ToLongFunction<PlanNode> rowCounts) {
    ClusterShape cluster = new ClusterShape(600, 600 * slotsPerWorker, 800 << 20);
    PlannerState.Builder initialState =
        RemainingPlan.decodeState(
            LocalJobRunner.planScript(VIEWS + script, Map.of(), directory).getBatchPlannerState())
            .toBuilder();
    for (var node : initialState.getNodesBuilderList()) {
      while (node.getSplitsCount() > 0 && node.getSplitsCount() < cluster.workerCount()) {
        node.addSplits(node.getSplits(0));
      }
      long tableRowCount = rowCounts.applyAsLong(PlanNode.getDefaultInstance());
      node.getSplitsBuilderList()
          .forEach(split -> split.setRowCount(tableRowCount / cluster.workerCount()));
    }
    ByteString state = initialState.build().toByteString();
    List<Stage> stages = new ArrayList<>();
    List<ExchangeStatistics> statistics = new ArrayList<>();
    PlanStep step;
    do {
      step = StagePlanner.planNextStep(state, statistics, cluster).orElseThrow();
      state = step.getPlannerState();
      stages.addAll(step.getStagesList());
      step.getStagesList().forEach(stage -> addStatistics(stage, rowCounts, statistics));
    } while (!step.getIsLast());
    return stages;
  }

  private static void addStatistics(
      Stage stage, ToLongFunction<PlanNode> rowCounts, List<ExchangeStatistics> statistics) {
    List<PlanNode> nodes = stage.getFragment().getNodesList();
    for (PlanNode write : listNodes(stage, KindCase.EXCHANGE_WRITE)) {
      long rowCount = rowCounts.applyAsLong(nodes.get(write.getInputNodes(0)));
      ExchangeStatistics.Builder entry =
          ExchangeStatistics.newBuilder().setRowCount(rowCount).setByteCount(ROW_BYTES * rowCount);
      entry.getExchangeBuilder().setStageId(stage.getStageId()).setNodeIndex(nodes.indexOf(write));
      statistics.add(entry.build());
    }
  }

  private static List<PlanNode> listNodes(Stage stage, KindCase kind) {
    return stage.getFragment().getNodesList().stream()
        .filter(node -> node.getKindCase() == kind)
        .toList();
  }

  private static SubPartitioning getSubPartitioning(Stage stage) {
    int nodeIndex = stage.getTasks(0).getSlices(0).getNodeIndex();
    return stage.getFragment().getNodes(nodeIndex).getExchangeRead().getSubPartitioning();
  }
}
