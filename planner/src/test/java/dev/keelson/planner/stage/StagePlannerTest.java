package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.planner.PlanConfiguration;
import dev.keelson.protocol.plan.ExchangeStatistics;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.planner.PlannerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the shape of plans. SqlLogicTest and RandomQueryTest check their rows. */
class StagePlannerTest {
  private static final ClusterShape CLUSTER = new ClusterShape(4, 8, 256 << 20);
  private static final String TABLES =
      """
      CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'start' = '0', 'end' = '600000');
      CREATE TABLE digits (id BIGINT) WITH ('connector' = 'range', 'start' = '0', 'end' = '10');
      CREATE VIEW events AS SELECT id, id % 300000 AS account, id % 10 AS digit FROM numbers;
      """;
  private static final String NO_BROADCAST = "SET 'batch.join.broadcast.max-rows' = '0';";

  @TempDir Path directory;

  private JobResult runScript(String script) {
    return LocalJobRunner.runScript(TABLES + script, Map.of(), directory, CLUSTER, 0);
  }

  private static long countShuffles(JobResult job) {
    return job.listNodes(KindCase.EXCHANGE_WRITE).stream()
        .filter(node -> node.getExchangeWrite().getPartitionCount() > 1)
        .count();
  }

  private static Stage findStage(JobResult job, KindCase kind) {
    return job.stages().stream()
        .filter(
            stage ->
                stage.getFragment().getNodesList().stream()
                    .anyMatch(node -> node.getKindCase() == kind))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void runsSmallQueryAsOneTask() {
    JobResult job =
        runScript(
            "SELECT a.id % 2, COUNT(*) FROM digits a JOIN digits b ON a.id = b.id GROUP BY 1 ORDER BY 1");

    assertThat(job.stages()).extracting(Stage::getTasksCount).containsExactly(1);
  }

  @Test
  void givesEveryShuffleExactlyTheConfiguredTaskCount() {
    JobResult job =
        runScript(
            "SET 'batch.shuffle.partitions' = '50';"
                + "SELECT n, COUNT(*) FROM (SELECT id % 3, COUNT(*) AS n FROM digits GROUP BY 1) GROUP BY n");

    assertThat(job.stages()).extracting(Stage::getTasksCount).containsExactly(1, 50, 50);
  }

  @Test
  void readsOneSplitPerTaskWithSmallestScanTaskRows() {
    JobResult job = runScript("SET 'batch.scan.max-task-rows' = '1'; SELECT SUM(id) FROM numbers");

    assertThat(job.stages().getFirst().getTasksList())
        .hasSize(10)
        .allMatch(task -> task.getSplitsCount() == 1);
    assertThat(job.getRows()).containsExactly(List.of(179_999_700_000L));
  }

  @Test
  void broadcastsSmallInputWhicheverSideItIsOn() {
    JobResult job = runScript("SELECT SUM(d.id) FROM digits d JOIN events e ON d.id = e.digit");

    assertThat(countShuffles(job)).isZero();
    assertThat(job.listNodes(KindCase.JOIN)).allMatch(node -> node.getJoin().getIsBuildShared());
    assertThat(job.getRows()).containsExactly(List.of(2_700_000L));
  }

  @Test
  void broadcastsInputThatTurnsOutToBeSmall() {
    JobResult job =
        runScript(
            "SELECT COUNT(*) FROM events e JOIN numbers n ON e.account = n.id WHERE n.id * n.id < 100");

    assertThat(job.listNodes(KindCase.JOIN)).allMatch(node -> node.getJoin().getIsBuildShared());
    assertThat(job.getRows()).containsExactly(List.of(20L));
  }

  @Test
  void broadcastsByTheTableSizeThatMeasuredKeyRangesGive() {
    // Half of a worker's 8 MiB holds 300,000 dense keys with their values, but no hash table.
    ClusterShape cluster = new ClusterShape(2, 2, 8 << 20);
    for (long keyFactor : List.of(1L, 1_000_003L)) {
      String query =
          """
          CREATE VIEW keyed AS SELECT account * %d AS k, digit FROM events;
          SELECT SUM(t.n) FROM keyed e JOIN (SELECT k, COUNT(*) AS n FROM keyed GROUP BY k) t ON e.k = t.k
          """
              .formatted(keyFactor);
      JobResult job = LocalJobRunner.runScript(TABLES + query, Map.of(), directory, cluster, 0);

      assertThat(job.listNodes(KindCase.JOIN))
          .extracting(node -> node.getJoin().getIsBuildShared())
          .containsExactly(keyFactor == 1);
      assertThat(job.getRows()).containsExactly(List.of(1_200_000L));
    }
  }

  @ParameterizedTest
  @CsvSource({"250000, true", "249000, false"})
  void broadcastsPagesOfATableThatIsOtherwiseTooLargeUnlessAKeyRepeats(
      int keyCount, boolean isShared) {
    String script =
        """
        CREATE TABLE probes (id BIGINT) WITH ('connector' = 'range', 'end' = '1000000');
        CREATE VIEW totals AS SELECT id %% %1$d / 500 AS x, NULLIF(id %% %1$d %% 500, 7) AS y, n
        FROM (SELECT id %% 250000 AS id, MAX(id * id) AS n FROM numbers GROUP BY 1);
        SELECT CAST(SUM(COALESCE(n + y, -1)) AS BIGINT) FROM probes LEFT JOIN totals ON id %% 500 = y AND id / 1000 = x
        """
            .formatted(keyCount);
    long expectedSum = -(1_000_000 - 2L * (keyCount - keyCount / 500));
    for (long id = 0; id < 250_000; id++) {
      long maxId = id + (id < 100_000 ? 500_000 : 250_000);
      expectedSum += id % 500 == 7 ? 0 : 2 * (maxId * maxId + id % 500);
    }

    JobResult job =
        LocalJobRunner.runScript(
            TABLES + script, Map.of(), directory, new ClusterShape(2, 2, 4 << 20), 0);

    assertThat(job.listNodes(KindCase.PAGE_ENCODE)).hasSize(1);
    assertThat(job.listNodes(KindCase.JOIN))
        .extracting(node -> node.getJoin().getIsBuildShared())
        .containsExactly(isShared);
    assertThat(job.getRows()).containsExactly(List.of(expectedSum));
  }

  @Test
  void shufflesATableBeforeThePartitionedInputOfItsJoinIsReady() {
    JobResult job =
        LocalJobRunner.runScript(
            TABLES
                + """
            SET 'batch.join.broadcast.max-rows' = '100';
            CREATE TABLE accounts (id BIGINT) WITH ('connector' = 'range', 'end' = '300000');
            CREATE VIEW lines AS SELECT digit, account, MAX(id) OVER (PARTITION BY account) AS m FROM events;
            SELECT CAST(SUM(m - a.id + n) AS BIGINT) FROM (
              SELECT account, m + n AS m, RANK() OVER (PARTITION BY account ORDER BY n) AS n
              FROM lines JOIN (SELECT digit, MIN(m) % 10 - digit AS n FROM lines GROUP BY digit) USING (digit)) l
            JOIN accounts a ON l.account = a.id
            """,
            Map.of(),
            directory,
            CLUSTER,
            0);

    assertThat(
            job.stages()
                .subList(findStage(job, KindCase.WINDOW).getStageId() + 2, job.stages().size()))
        .flatMap(stage -> stage.getFragment().getNodesList())
        .noneMatch(node -> node.hasScan());
    assertThat(countShuffles(job)).isEqualTo(3);
    assertThat(job.getRows()).containsExactly(List.of(600_000L * 300_001));
  }

  @Test
  void finishesAnAggregateWhileTheOtherInputOfItsJoinIsBlocked() {
    JobResult job =
        runScript(
            """
            SET 'batch.shuffle.partitions' = '4';
            CREATE TABLE many (id BIGINT) WITH ('connector' = 'range', 'end' = '1200000');
            SELECT CAST(SUM(a.n + b.n) AS BIGINT) FROM many
            LEFT JOIN (SELECT id % 600000 AS k, COUNT(*) AS n FROM many GROUP BY 1) a ON id / 2 = a.k
            LEFT JOIN (SELECT id * 7 % 600000 AS k, COUNT(*) AS n FROM many GROUP BY 1) b ON id / 3 = b.k
            """);

    // Both final aggregations precede every stage that prepares or runs a join.
    assertThat(job.stages().subList(0, 3))
        .allMatch(
            stage -> stage.getFragment().getNodesList().stream().anyMatch(PlanNode::hasAggregate));
    assertThat(job.getRows()).containsExactly(List.of(4_800_000L));
  }

  @Test
  void shufflesAStoredInputWhileAWindowBlocksTheOther() {
    JobResult job =
        runScript(
            NO_BROADCAST
                + """
                SET 'batch.shuffle.partitions' = '4';
                CREATE VIEW lines AS SELECT account + 1 AS account, digit * digit AS amount FROM events WHERE digit > 0;
                CREATE VIEW labels AS
                SELECT account, CAST(COUNT(*) OVER (PARTITION BY account % 7) + COUNT(*) OVER (PARTITION BY account % 11) AS VARCHAR) AS label
                FROM (SELECT DISTINCT account FROM lines);
                SELECT CAST(SUM(amount * LENGTH(label)) AS BIGINT) FROM lines JOIN labels USING (account)
                """);

    assertThat(job.stages().subList(0, findStage(job, KindCase.JOIN).getStageId() - 1))
        .anyMatch(stage -> stage.getFragment().getNodesCount() == 2);
    assertThat(job.getRows()).containsExactly(List.of(60_000L * 285 * 5));
  }

  @Test
  void shufflesOnceForWindowAggregateAndJoinOnOneKey() {
    JobResult job =
        runScript(
            """
            CREATE VIEW ordered AS
            SELECT account, digit, id - LAG(id) OVER (PARTITION BY account ORDER BY id) AS gap FROM events;
            SELECT MAX(o.gap + t.n) FROM ordered o
            JOIN (SELECT account, digit, COUNT(DISTINCT gap) AS n FROM ordered GROUP BY 1, 2) t ON o.account = t.account
            """);

    assertThat(countShuffles(job)).isEqualTo(1);
    assertThat(job.listNodes(KindCase.WINDOW)).hasSize(1);
    assertThat(job.getRows()).containsExactly(List.of(300_001L));
  }

  @Test
  void computesNondeterministicViewOnceForConsumersInDifferentStages() {
    JobResult job =
        runScript(
            """
            CREATE VIEW sampled AS SELECT id, digit FROM events WHERE RAND() < 0.5;
            SELECT COUNT(*) = MAX(total) FROM sampled, (SELECT COUNT(*) AS total FROM sampled)
            """);

    assertThat(job.stages()).filteredOn(Stage::getIsNondeterministic).hasSize(1);
    assertThat(job.getRows()).containsExactly(List.of(true));
  }

  @Test
  void shufflesViewBackOnceForAllConsumersThatNeedItsFormerKeys() {
    JobResult job =
        runScript(
            NO_BROADCAST
                + """
                CREATE VIEW joined AS SELECT e.account, e.previous, n.id
                FROM (SELECT id, account, LAG(id) OVER (PARTITION BY account ORDER BY id) AS previous FROM events) e
                JOIN numbers n ON e.id = n.id;
                SELECT MAX(n) FROM (SELECT COUNT(DISTINCT previous) AS n FROM joined GROUP BY account);
                SELECT MAX(n) FROM (SELECT SUM(id) OVER (PARTITION BY account) AS n FROM joined)
                """);

    // By account, both inputs by id, and by account again.
    assertThat(countShuffles(job)).isEqualTo(4);
  }

  @Test
  void plansChainOfColocatedJoinsInOneStep() {
    StringBuilder script =
        new StringBuilder(
            """
            CREATE VIEW edges AS SELECT account AS source, MAX(id) * 7 % 300000 AS target FROM events GROUP BY account;
            CREATE VIEW rank0 AS SELECT target AS node, COUNT(*) AS weight FROM edges GROUP BY target;
            """);
    for (int round = 1; round <= 4; round++) {
      script.append(
          "CREATE VIEW rank%d AS SELECT target AS node, SUM(weight) AS weight FROM rank%d JOIN edges ON node = source GROUP BY target;"
              .formatted(round, round - 1));
    }

    JobResult job =
        runScript(
            "SET 'batch.shuffle.partitions' = '8';" + script + "SELECT SUM(weight) FROM rank4");

    assertThat(job.stages()).hasSize(8);
    assertThat(job.stepCount()).isEqualTo(4);
    assertThat(job.getRows()).containsExactly(List.of(300_000L));
  }

  /** Returns five rounds that move weights along the edges of each day's graph. */
  private static String createDailyRounds(int edgeCount, String day) {
    StringBuilder script =
        new StringBuilder(
            """
            CREATE TABLE ids (id BIGINT) WITH ('connector' = 'range', 'end' = '%d');
            CREATE VIEW edges AS SELECT id %% 101 AS source, id * id %% 97 AS target, %s AS d, id %% 13 AS factor FROM ids;
            CREATE VIEW weights0 AS SELECT target AS node, d, COUNT(*) AS weight FROM edges GROUP BY target, d;
            """
                .formatted(edgeCount, day));
    for (int round = 1; round <= 5; round++) {
      script.append(
          """
          CREATE VIEW weights%d AS SELECT target AS node, e.d, CAST(SUM(weight * factor %% 1009) AS BIGINT) AS weight
          FROM weights%d w JOIN edges e ON node = source AND w.d = e.d GROUP BY target, e.d;
          """
              .formatted(round, round - 1));
    }
    return script + "SELECT CAST(SUM(weight * (node + d)) AS BIGINT) FROM weights5";
  }

  /** Computes the result of {@link #createDailyRounds}. A negative day stands for NULL. */
  private static long computeDailyRounds(int edgeCount, IntUnaryOperator getDay) {
    long[][] weights = new long[3][101];
    for (int round = 0; round <= 5; round++) {
      long[][] sums = new long[3][101];
      for (int id = 0; id < edgeCount; id++) {
        int day = getDay.applyAsInt(id);
        if (day >= 0) {
          sums[day][(int) ((long) id * id % 97)] +=
              round == 0 ? 1 : weights[day][id % 101] * (id % 13) % 1009;
        }
      }
      weights = sums;
    }
    long checksum = 0;
    for (int day = 0; day < 3; day++) {
      for (int node = 0; node < 101; node++) {
        checksum += weights[day][node] * (node + day);
      }
    }
    return checksum;
  }

  private static long countJoinStages(JobResult job) {
    return job.stages().stream()
        .filter(stage -> stage.getFragment().getNodesList().stream().anyMatch(PlanNode::hasJoin))
        .count();
  }

  @Test
  void runsRoundsThatShareAKeyInOneStage() {
    JobResult job = runScript(createDailyRounds(300_000, "NULLIF(id % 4, 3)"));

    assertThat(countJoinStages(job)).isOne();
    assertThat(job.getRows())
        .containsExactly(List.of(computeDailyRounds(300_000, id -> id % 4 == 3 ? -1 : id % 4)));
  }

  @Test
  void shufflesEachRoundIfThePartitionOfTheSharedKeyIsTooLarge() {
    JobResult job = runScript(createDailyRounds(2_000_000, "LEAST(id, 1)"));

    assertThat(countJoinStages(job)).isEqualTo(5);
    assertThat(job.getRows())
        .containsExactly(List.of(computeDailyRounds(2_000_000, id -> Math.min(id, 1))));
  }

  @Test
  void keepsTheOrderOfAResultThatRoundsAlsoRead() {
    String script =
        createDailyRounds(3000, "id % 3")
                .replace("FROM ids;", "FROM ids ORDER BY 1, 2, 3, 4 LIMIT 3000;")
            + "; SELECT id % 101, id * id % 97, id % 3, id % 13 FROM ids ORDER BY 1, 2, 3, 4 LIMIT 3000";

    JobResult job = runScript("SET 'batch.shuffle.partitions' = '8';" + script);

    assertThat(job.getRows()).containsExactly(List.of(computeDailyRounds(3000, id -> id % 3)));
    assertThat(job.results().get(1))
        .hasSize(3000)
        .extracting(row -> (long) row.getFirst())
        .isSorted();
  }

  @Test
  void computesRoundsThatShareAKeyInEveryPlan() {
    String script = createDailyRounds(3000, "id % 3");
    for (PlanConfiguration configuration : PlanConfiguration.ALL) {
      for (long seed = 0; seed < (configuration.distortsSizes() ? 12 : 1); seed++) {
        assertThat(LocalJobRunner.runScript(script, directory, configuration, seed).getRows())
            .containsExactly(List.of(computeDailyRounds(3000, id -> id % 3)));
      }
    }
  }

  @Test
  void shufflesTableOnceForAllJoinsOnOneKey() {
    JobResult job =
        runScript(
            NO_BROADCAST
                + """
                CREATE VIEW counts AS SELECT a.id, COUNT(*) AS n FROM numbers a JOIN events ON a.id = account GROUP BY a.id;
                CREATE VIEW narrowed AS SELECT CAST(id AS INTEGER) AS id, n FROM counts WHERE n > 0;
                SELECT SUM(n) FROM numbers b JOIN narrowed c ON b.id = c.id
                """);

    assertThat(countShuffles(job)).isEqualTo(2);
    assertThat(job.getRows()).containsExactly(List.of(600_000L));
  }

  @Test
  void filtersLargeInputByKeysOfSmallInputThatCannotBeBroadcast() {
    JobResult job =
        runScript(
            "SELECT COUNT(*) FROM numbers WHERE id % 1000 = 0 AND NOT EXISTS (SELECT 1 FROM events WHERE account = numbers.id)");

    assertThat(job.statistics()).allMatch(exchange -> exchange.getRowCount() <= 600);
    assertThat(job.getRows()).containsExactly(List.of(300L));
  }

  @Test
  void dividesHotJoinPartitionAmongTasks() {
    JobResult job =
        runScript(
            NO_BROADCAST
                + "SET 'batch.shuffle.partitions' = '8';"
                + "SELECT COUNT(*) FROM events e JOIN numbers n ON CASE WHEN digit > 0 THEN 0 ELSE e.id END = n.id");

    assertThat(findStage(job, KindCase.JOIN).getTasksCount()).isGreaterThan(8);
    assertThat(job.getRows()).containsExactly(List.of(600_000L));
  }

  @Test
  void dividesHotWindowPartitionByRange() {
    JobResult job =
        runScript(
            """
            SET 'batch.skew.min-rows' = '10000';
            SELECT COUNT(*) FROM (
              SELECT id, ROW_NUMBER() OVER (PARTITION BY GREATEST(id, 499999) ORDER BY id) AS n FROM events)
            WHERE n = CASE WHEN id < 500000 THEN id + 1 ELSE 1 END
            """);

    assertThat(job.listNodes(KindCase.RANGE_INDEX)).hasSize(1);
    assertThat(job.getRows()).containsExactly(List.of(600_000L));
  }

  @Test
  void dividesHotKeyEvenlyInStagesAfterItsFirstSplit() {
    String script =
        """
        SET 'batch.shuffle.partitions' = '200';
        SET 'batch.skew.min-rows' = '5000';
        CREATE VIEW orders AS
        SELECT id, CASE WHEN id % 4 = 0 THEN 0 ELSE id END AS account FROM (SELECT id, COUNT(*) AS n FROM numbers GROUP BY id) WHERE n > 0;
        CREATE VIEW lines AS
        SELECT o.id, o.account, ROW_NUMBER() OVER (PARTITION BY o.account ORDER BY o.id) AS line_number
        FROM orders o JOIN numbers a ON o.account = a.id;
        SELECT SUM(line_number) FROM lines
        """;

    JobResult job =
        LocalJobRunner.runScript(
            TABLES + NO_BROADCAST + script,
            Map.of(),
            directory,
            new ClusterShape(4, 50, 256 << 20),
            0);

    assertThat(job.getRows()).containsExactly(List.of(450_000 + 150_000L * 150_001 / 2));
    // The hot key has 150,000 rows.
    assertThat(job.statistics())
        .flatMap(ExchangeStatistics::getMapRowCountsList)
        .isNotEmpty()
        .allMatch(rowCount -> rowCount < 70_000);
  }

  @Test
  void dividesAHotWindowPartitionByItsSizeDespiteAConfiguredPartitionCount() {
    JobResult job =
        runScript(
            """
            SET 'batch.shuffle.partitions' = '100';
            SET 'batch.skew.min-rows' = '30000';
            SELECT SUM(n) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY id % 2 ORDER BY id) AS n FROM numbers)
            """);

    assertThat(job.getRows()).containsExactly(List.of(300_000L * 300_001));
    assertThat(job.listNodes(KindCase.RANGE_INDEX))
        .extracting(node -> node.getRangeIndex().getRangeCount())
        .containsOnly(40);
  }

  @Test
  void shufflesWindowInputWithoutWaitingForLookupJoin() {
    JobResult job =
        runScript(
            """
            SELECT SUM(line_number + n) FROM (
              SELECT n, ROW_NUMBER() OVER (PARTITION BY account ORDER BY id) AS line_number
              FROM events LEFT JOIN (SELECT digit, COUNT(*) AS n FROM events GROUP BY digit) totals
                ON events.digit = totals.digit)
            """);

    assertThat(findStage(job, KindCase.JOIN)).isEqualTo(findStage(job, KindCase.WINDOW));
    assertThat(job.getRows()).containsExactly(List.of(900_000 + 600_000L * 60_000));
  }

  @Test
  void sortsLargeResultInSeveralTasks() {
    JobResult job = runScript("SELECT id FROM events ORDER BY digit DESC, id");

    assertThat(findStage(job, KindCase.SORT).getTasksCount()).isGreaterThan(4);
    assertThat(job.getRows())
        .hasSize(600_000)
        .extracting(row -> (9 - (long) row.getFirst() % 10) * 1_000_000 + (long) row.getFirst())
        .isSorted();
  }

  @Test
  void breaksTiesIdenticallyInEveryPlan() {
    String query =
        """
        SELECT id, LAG(id) OVER (PARTITION BY digit) FROM (SELECT * FROM events WHERE id < 900 ORDER BY digit LIMIT 200)
        """;
    List<List<Object>> expectedRows = runScript(query).getRows();

    for (PlanConfiguration configuration : PlanConfiguration.ALL) {
      JobResult job = LocalJobRunner.runScript(TABLES + query, directory, configuration, 7);

      assertThat(job.getRows()).containsExactlyInAnyOrderElementsOf(expectedRows);
    }
  }

  @Test
  void masksColumnsThatOnlyFilteredConsumerReads() {
    JobResult job =
        runScript(
            """
            CREATE VIEW latest AS SELECT * FROM (SELECT *, id * 3 AS payload FROM events)
            QUALIFY ROW_NUMBER() OVER (PARTITION BY account ORDER BY id DESC) = 1;
            SELECT COUNT(*) FROM latest;
            SELECT MIN(payload) FROM latest WHERE digit = 1
            """);

    assertThat(job.stages().getFirst().getFragment().toString()).contains("\"case\"");
    assertThat(job.results().get(1)).containsExactly(List.of(900_003L));
  }

  @Test
  void removesLeftJoinThatCannotChangeRows() {
    JobResult job =
        runScript(
            "SELECT COUNT(*) FROM events LEFT JOIN (SELECT DISTINCT id FROM digits) d ON digit = d.id");

    assertThat(job.listNodes(KindCase.JOIN)).isEmpty();
    assertThat(job.listNodes(KindCase.SCAN))
        .extracting(PlanNode::getOutputTypesCount)
        .containsExactly(0);
  }

  @Test
  void waitsForRunningStageAndRepeatsItsChoiceFromSameState() {
    ByteString state =
        LocalJobRunner.planScript(
                TABLES + "SELECT digit, COUNT(*) FROM events GROUP BY digit", Map.of(), directory)
            .getBatchPlannerState();

    PlanStep step = StagePlanner.planNextStep(state, List.of(), CLUSTER).orElseThrow();

    assertThat(step.getIsLast()).isFalse();
    assertThat(step.getRetainedStageIdsList()).containsExactly(0);
    assertThat(step.getRemainingCost()).isPositive();
    assertThat(StagePlanner.planNextStep(state, List.of(), CLUSTER)).contains(step);
    assertThat(StagePlanner.planNextStep(step.getPlannerState(), List.of(), CLUSTER)).isEmpty();
  }

  @Test
  void reportsALargerRemainingDepthForTheInputWithMoreStagesAfterIt() {
    ByteString state =
        LocalJobRunner.planScript(
                TABLES
                    + """
                SELECT account, COUNT(*) FROM (SELECT account, digit FROM events GROUP BY 1, 2) GROUP BY 1;
                CREATE TABLE others (id BIGINT) WITH ('connector' = 'range', 'start' = '0', 'end' = '700000');
                SELECT id % 300000, COUNT(*) FROM others GROUP BY 1
                """,
                Map.of(),
                directory)
            .getBatchPlannerState();

    PlanStep step = StagePlanner.planNextStep(state, List.of(), CLUSTER).orElseThrow();

    assertThat(step.getRemainingDepthsMap()).containsOnlyKeys(0, 1);
    assertThat(step.getRemainingDepthsOrThrow(0)).isGreaterThan(step.getRemainingDepthsOrThrow(1));
  }

  @Test
  void plansTheReaderOfALongUnfilteredScanAtOnceOnALargeCluster() {
    ClusterShape largeCluster = new ClusterShape(40, 40, 256 << 20);

    assertThat(planDeduplication("TRUE", largeCluster).getStagesList()).hasSize(2);
    assertThat(planDeduplication("id % 7 = 0", largeCluster).getStagesList()).hasSize(1);
    assertThat(planDeduplication("TRUE", CLUSTER).getStagesList()).hasSize(1);
  }

  private PlanStep planDeduplication(String condition, ClusterShape cluster) {
    String script =
        """
        CREATE TABLE numbers (id BIGINT) WITH ('connector' = 'range', 'end' = '1000000000');
        SELECT * FROM numbers WHERE %s QUALIFY ROW_NUMBER() OVER (PARTITION BY MOD(id, 900000000) ORDER BY id) = 1
        """
            .formatted(condition);
    ByteString state =
        LocalJobRunner.planScript(script, Map.of(), directory).getBatchPlannerState();
    return StagePlanner.planNextStep(state, List.of(), cluster).orElseThrow();
  }

  @Test
  void refusesStateOfAnotherVersion() {
    ByteString state = PlannerState.newBuilder().setVersion(99).build().toByteString();

    assertThatThrownBy(() -> StagePlanner.planNextStep(state, List.of(), CLUSTER))
        .hasMessage("The planner state has version 99; expected 1");
  }

  @Test
  void breaksTiesIndependentlyOfTheFilterAboveAWindow() {
    String count =
        """
      (SELECT COUNT(fee) FROM (
         SELECT *, ROW_NUMBER() OVER (PARTITION BY parcel) AS scan_rank
         FROM (SELECT id / 2 AS parcel, id AS fee, id %% 2 AS status FROM digits))
       WHERE scan_rank = 1 AND status = %d)""";

    assertThat(runScript("SELECT " + count.formatted(0) + ", " + count.formatted(1)).getRows())
        .containsExactly(List.of(5L, 0L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM (SELECT n FROM reversed LIMIT 250) WHERE n >= (SELECT MIN(n) FROM reversed)",
        "SELECT n FROM (SELECT n FROM sampled LIMIT 250) WHERE n >= (SELECT MIN(n) FROM sampled)",
        "SELECT n FROM (SELECT n FROM sampled LIMIT 250) JOIN (SELECT n FROM sampled LIMIT 300) USING (n)",
        "SELECT n FROM (SELECT n FROM sampled LIMIT 250) WHERE n >= (SELECT MIN(n) FROM (TABLE sampled UNION ALL TABLE numbers))",
        "SELECT n FROM (SELECT n FROM reversed LIMIT 250) WHERE n IN (SELECT id FROM numbers WHERE id * id < 1000000)",
        "SELECT n FROM reversed EXCEPT (SELECT n FROM reversed OFFSET 250)"
      })
  void limitsRowsInTheOrderOfTheFiles(String query) throws IOException {
    Path table = Files.createDirectory(directory.resolve("items"));
    for (int file = 0; file < 6; file++) {
      Files.write(
          table.resolve(file + ".json"),
          IntStream.range(100 * file, 100 * file + 100)
              .mapToObj("{\"id\":%d}"::formatted)
              .toList());
    }
    String script =
        """
      CREATE TABLE items (id BIGINT) WITH ('connector' = 'filesystem', 'path' = 'items', 'format' = 'json');
      CREATE VIEW reversed AS SELECT 599 - id AS n FROM items;
      CREATE VIEW sampled AS SELECT n FROM reversed WHERE RAND() < 2;
      SELECT MIN(n), COUNT(*) FROM (%s)"""
            .formatted(query);

    for (String option : List.of("", "SET 'batch.scan.max-task-rows' = '1';")) {
      assertThat(runScript(option + script).getRows()).containsExactly(List.of(350L, 250L));
    }
  }

  @Test
  void marksNondeterministicStageThatFeedsRecursion() {
    JobResult job =
        runScript(
            """
     WITH RECURSIVE r(n) AS (SELECT MAX(RAND_INTEGER(3)) FROM numbers UNION ALL SELECT n - 1 FROM r WHERE n > 0)
     SELECT MIN(n) FROM r""");

    assertThat(job.stages())
        .filteredOn(Stage::getIsNondeterministic)
        .isNotEmpty()
        .allMatch(Stage::getFeedsRecursion);
    assertThat(job.stages().getLast().getFeedsRecursion()).isFalse();
    ByteString restarted = StagePlanner.setFirstStageId(job.plan().getBatchPlannerState(), 9);
    assertThat(
            StagePlanner.planNextStep(restarted, job.statistics(), CLUSTER)
                .orElseThrow()
                .getStages(0)
                .getStageId())
        .isEqualTo(9);
  }

  @Test
  void sumsWideDecimalsBesideDistinctAggregate() {
    JobResult job =
        runScript(
            """
      SELECT SUM(CAST(IF(id % 2 = 0, 2000000000000000, -2000000000000000) AS DECIMAL(38, 18))) = 0, COUNT(DISTINCT id % 2)
      FROM numbers""");

    assertThat(job.getRows()).containsExactly(List.of(true, 2L));
  }

  @Test
  void dividesOnlyAfterAllReorderedJoins() {
    JobResult job =
        runScript(
            """
      SELECT COUNT(*) FROM numbers s JOIN (SELECT id + 1 AS id FROM numbers) b ON s.id = b.id
      JOIN digits t ON s.id = t.id WHERE s.id / t.id > 0""");

    assertThat(job.getRows()).containsExactly(List.of(9L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
    t RANGE BETWEEN INTERVAL '1' MONTH PRECEDING AND CURRENT ROW | b.t BETWEEN a.t - INTERVAL '1' MONTH AND a.t
    t RANGE BETWEEN CURRENT ROW AND INTERVAL '1' MONTH FOLLOWING | b.t BETWEEN a.t AND a.t + INTERVAL '1' MONTH
    t DESC RANGE BETWEEN UNBOUNDED PRECEDING AND INTERVAL '1' MONTH FOLLOWING | b.t >= a.t - INTERVAL '1' MONTH
    """)
  void computesFramesOfMonthsByValue(String window, String condition) {
    String view =
        "CREATE VIEW v AS SELECT id, TIMESTAMP '2027-01-20 00:00:00' + id * INTERVAL '7' HOUR AS t FROM numbers WHERE id < 300;";
    String calls =
        "COUNT(*) %1$s, SUM(b.id) %1$s, MAX(b.id) %1$s, SUM(b.id * 1e0) %1$s, MEDIAN(b.id) %1$s, COUNT(DISTINCT b.id) %1$s";

    assertThat(
            runScript(
                    view
                        + "SELECT id, %s FROM v b WINDOW w AS (ORDER BY %s)"
                            .formatted(calls.formatted("OVER w"), window))
                .getRows())
        .containsExactlyInAnyOrderElementsOf(
            runScript(
                    view
                        + "SELECT a.id, %s FROM v a JOIN v b ON %s GROUP BY a.id"
                            .formatted(calls.formatted(""), condition))
                .getRows());
  }

  @Test
  void trustsNoConstraintOfSourceTable() throws IOException {
    Files.writeString(
        directory.resolve("t.json"),
        "{\"id\":1,\"s\":\"abc\",\"t\":\"2027-01-01 00:00:00.7\"}\n".repeat(2));
    JobResult job =
        runScript(
            """
     CREATE TABLE t (id INT PRIMARY KEY, n INT NOT NULL, s VARCHAR(1), t TIMESTAMP(0))
     WITH ('connector' = 'filesystem', 'path' = 't.json', 'format' = 'json');
     SELECT COUNT(*), COUNT(a.n), COUNT(DISTINCT id), MAX(CAST(a.s AS VARCHAR(1))), MAX(SECOND(CAST(a.t AS TIMESTAMP(0))))
     FROM t a LEFT JOIN t b USING (id) WHERE a.n IS NULL""");

    assertThat(job.getRows()).containsExactly(List.of(4L, 0L, 1L, "a", 1L));
  }
}
