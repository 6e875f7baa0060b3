package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.protocol.plan.JobPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Compares the specialized operators with the general ones, on skewed input that exceeds their
 * buffers between two barriers. Each job also restores the state that the other kind has written.
 */
final class ChangeEvaluatorTest {
  private static final long SEED = Long.getLong("keelson.test.seed", 1);
  private static final int CHECKPOINT_COUNT = 7;
  private static final int KEY_COUNT = 3000;
  private static final List<DataType> TYPES =
      List.of(DataType.BIGINT, DataType.INTEGER, DataType.VARCHAR, DataType.INTEGER);
  private static final String VIEWS =
      """
      CREATE VIEW x AS SELECT k, COUNT(*) AS n, SUM(v) AS sv FROM a GROUP BY k HAVING MOD(COUNT(*), 3) > 0;
      CREATE VIEW y AS SELECT k, COUNT(*) AS n, SUM(v) AS sv FROM b GROUP BY k HAVING MOD(COUNT(*), 4) > 0;
      """;

  @TempDir Path directory;

  @ParameterizedTest(name = "{1}")
  @CsvFileSource(resources = "/stream/evaluator_queries.txt", delimiter = '|', quoteCharacter = '`')
  void commitsRowsOfGeneralOperators(String primaryKey, String query) throws IOException {
    Random random = new Random(SEED + query.hashCode());
    JobPlan specializedPlan =
        new EventTables(directory, random).planStream(VIEWS, "", primaryKey, query);
    JobPlan.Builder builder = specializedPlan.toBuilder();
    builder.getStreamBuilder().getSettingsBuilder().setUsesGeneralOperators(true);
    JobPlan generalPlan = builder.build();
    StoreSizes sizes = random.nextBoolean() ? StoreSizes.TINY : StoreSizes.DEFAULT;

    try (LocalStreamRunner first =
            new LocalStreamRunner(specializedPlan, directory.resolve("1"), random, sizes);
        LocalStreamRunner second =
            new LocalStreamRunner(generalPlan, directory.resolve("2"), random)) {
      for (int index = 0; index < CHECKPOINT_COUNT; index++) {
        for (int count = index == 3 ? 40 : 3; count > 0; count--) {
          String tableName = random.nextInt(3) > 0 ? "a" : "b";
          RowBatch rows = generateRows(random, 1 + random.nextInt(index < 2 ? 100 : 4000));
          first.addRows(tableName, rows);
          second.addRows(tableName, rows);
        }
        first.takeCheckpoint();
        second.takeCheckpoint();

        assertThat(HashMultiset.create(first.getCommittedRows(0)))
            .isEqualTo(HashMultiset.create(second.getCommittedRows(0)));
        if (random.nextInt(3) == 0) {
          JobPlan firstPlan = first.getPlan();
          first.restart(second.getPlan());
          second.restart(firstPlan);
        }
      }
      assertThat(first.getCommittedRows(0)).isNotEmpty();
    }
  }

  private static RowBatch generateRows(Random random, int rowCount) {
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < rowCount; index++) {
      List<Object> row =
          Arrays.asList(
              random.nextInt(10 * KEY_COUNT),
              (int) Math.pow(KEY_COUNT, random.nextDouble()),
              "s".repeat(random.nextInt(50) == 0 ? random.nextInt(5000) : random.nextInt(3)),
              random.nextInt(40) - 10);
      row.replaceAll(value -> random.nextInt(20) == 0 ? null : value);
      rows.add(row);
    }
    return ColumnValues.createBatch(TYPES, rows);
  }
}
