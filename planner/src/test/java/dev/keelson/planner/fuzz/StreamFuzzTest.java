package dev.keelson.planner.fuzz;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.stream.state.InlineLimits;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.SinkDefinition;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares the sinks of random stream jobs with their batch results, while the jobs restart at
 * other parallelisms and switch between specialized and general operators; see {@link FuzzRuns}.
 */
final class StreamFuzzTest {
  @TempDir Path parentDirectory;

  @TestFactory
  Stream<DynamicTest> commitsBatchResult() {
    return createTests(10, 30, 2000);
  }

  @TestFactory
  Stream<DynamicTest> commitsBatchResultOfManyEvents() {
    return createTests(1, 5000, 60_000);
  }

  private Stream<DynamicTest> createTests(int seedCount, int minEventCount, int maxEventCount) {
    return FuzzRuns.createTests(
        seedCount,
        parentDirectory,
        (random, directory, description) -> {
          int eventCount = FuzzRuns.drawLogUniform(random, minEventCount, maxEventCount);
          new Scenario(random, directory, eventCount).runJob(description);
        });
  }

  private static final class Scenario {
    private final Random random;
    private final Path directory;
    private final int eventCount;
    private final List<RowBatch> events;
    private final RowBatch closingEvent;
    private final FuzzStreamJob job;

    Scenario(Random random, Path directory, int eventCount) throws SQLException, IOException {
      this.random = random;
      this.directory = directory;
      this.eventCount = eventCount;
      try (DuckDbOracle duckDb = new DuckDbOracle(directory)) {
        FuzzTables tables = new FuzzTables(duckDb, directory, random, eventCount);
        boolean prefersTimeKeys = random.nextInt(3) > 0;
        FuzzScript script =
            new FuzzScript(duckDb, tables, random, random.nextInt(1, 5), prefersTimeKeys);
        events = List.of(tables.readEvents(0), tables.readEvents(1));
        closingEvent = tables.createClosingEvent();
        job = new FuzzStreamJob(script, eventCount, directory, random, random.nextInt(4) > 0);
      }
    }

    void runJob(StringBuilder description) {
      description.append(job.getText());
      JobPlan plan = job.planJob();
      int maxStep = 2 + 2 * eventCount / FuzzRuns.drawLogUniform(random, 2, 120);
      // A store estimates its dead entries only after 16 checkpoints without a restart.
      int checkpointsPerRestart = random.nextBoolean() ? 6 : 50;
      try (ExecutorService threads = Executors.newCachedThreadPool();
          LocalStreamRunner runner =
              new LocalStreamRunner(plan, directory, random, generateResources(threads))) {
        for (int startId = 0; startId < eventCount; ) {
          int endId = Math.min(eventCount, startId + random.nextInt(maxStep));
          if (random.nextInt(checkpointsPerRestart) == 0) {
            addEvents(runner, startId, endId);
            restartJob(runner);
          }
          addEvents(runner, startId, endId);
          runner.takeCheckpoint();
          if (random.nextInt(eventCount) < maxStep / 2) {
            verifySinks(runner, endId, false);
          }
          startId = endId;
        }
        runner.addRows("t0", closingEvent);
        runner.addRows("t1", closingEvent);
        // The first checkpoint advances the watermark. No later one may repeat a final row.
        runner.takeCheckpoint();
        runner.takeCheckpoint();
        restartJob(runner);
        runner.takeCheckpoint();
        verifySinks(runner, eventCount, true);
      }
    }

    private LocalStreamRunner.Resources generateResources(Executor threads) {
      boolean isConcurrent = random.nextBoolean();
      return new LocalStreamRunner.Resources(
          random.nextBoolean() ? StoreSizes.TINY : StoreSizes.DEFAULT,
          (random.nextBoolean() ? 4L : 128L) << 20,
          isConcurrent ? threads : Runnable::run,
          random.nextBoolean() ? new InlineLimits(1 << 16, Duration.ZERO) : InlineLimits.NONE);
    }

    private void restartJob(LocalStreamRunner runner) {
      JobPlan.Builder plan = runner.getPlan().toBuilder();
      plan.getStreamBuilder().getSettingsBuilder().setUsesGeneralOperators(random.nextInt(4) == 0);
      runner.restart(plan.build());
    }

    private void addEvents(LocalStreamRunner runner, int startId, int endId) {
      int[] nextIds = {startId, startId};
      while (nextIds[0] < endId || nextIds[1] < endId) {
        int tableIndex = random.nextInt(nextIds.length);
        int rowCount =
            Math.min(
                endId - nextIds[tableIndex],
                FuzzRuns.drawLogUniform(random, 1, RowBatch.TARGET_ROW_COUNT));
        if (rowCount > 0) {
          runner.addRows(
              "t" + tableIndex, events.get(tableIndex).slice(nextIds[tableIndex], rowCount));
          nextIds[tableIndex] += rowCount;
        }
      }
    }

    /** A sink without a primary key may lack rows until all windows are closed. */
    private void verifySinks(LocalStreamRunner runner, int endId, boolean areWindowsClosed) {
      Map<Integer, List<List<Object>>> expected = job.runBatch(endId);
      for (int index = 0; index < runner.getPlan().getSinksCount(); index++) {
        if (areWindowsClosed
            || runner.getPlan().getSinks(index).getMode() == SinkDefinition.Mode.UPSERT) {
          FuzzRuns.assertSameRows(
              "After %d events, sink%d".formatted(endId, index),
              runner.getCommittedRows(index),
              expected.getOrDefault(index, List.of()));
        }
      }
    }
  }
}
