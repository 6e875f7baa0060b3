package dev.keelson.planner.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.protocol.control.StateSchema;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore refuses state whose recorded schema differs from the one that the plan expects. */
final class StateSchemaTest {
  @TempDir Path directory;

  private final Random random = new Random(1);

  @Test
  void recordsStateColumnsOfEachAggregateCall() throws IOException {
    try (LocalStreamRunner runner = startJob("SELECT k, AVG(v) + COUNT(*) FROM a GROUP BY k")) {
      runner.editCheckpoint(
          checkpoint -> {
            StateSchema schema = checkpoint.getOperators(0).getSchema();
            assertThat(schema.getStoreName()).isEqualTo("input-0");
            assertThat(schema.getKeyTypesList())
                .map(TypeDescriptor::getKind)
                .containsExactly("INTEGER");
            assertThat(schema.getAggregatesList())
                .map(call -> call.getFunctionName() + call.getStateColumnsList())
                .containsExactly("avg[1, 2, 3]", "count[4]");
          });
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          k, MIN(v) - MAX(v) FROM a GROUP BY k | k, MAX(v) - MIN(v) FROM a GROUP BY k | aggregate states [min
          k, COUNT(*) FROM a GROUP BY k | k::BIGINT, COUNT(*) FROM a GROUP BY k::BIGINT | key types [BIGINT]
          """)
  void refusesStateWithOtherSchema(String query, String otherQuery, String expectedMessage)
      throws IOException {
    try (LocalStreamRunner runner = startJob("SELECT " + query)) {
      JobPlan otherPlan = planQuery("SELECT " + otherQuery);

      assertThatThrownBy(() -> runner.restart(otherPlan))
          .hasMessageContainingAll("Store aggregate/input-0", expectedMessage);
    }
  }

  @Test
  void refusesCheckpointThatLacksOneStoreOfOperator() throws IOException {
    try (LocalStreamRunner runner = startJob("SELECT 1, COUNT(*) FROM a")) {
      runner.editCheckpoint(
          checkpoint ->
              checkpoint.getOperatorsBuilderList().stream()
                  .filter(store -> store.getOperatorId().endsWith("/input-0"))
                  .forEach(store -> store.setOperatorId("unused/input-0")));

      assertThatThrownBy(() -> runner.restart(runner.getPlan()))
          .hasMessageContaining("has the stores [start-marker]");
    }
  }

  private LocalStreamRunner startJob(String query) throws IOException {
    LocalStreamRunner runner = new LocalStreamRunner(planQuery(query), directory, random);
    runner.takeCheckpoint();
    return runner;
  }

  private JobPlan planQuery(String query) throws IOException {
    Files.createDirectories(directory.resolve("a"));
    return LocalJobRunner.planScript(
        """
        CREATE TABLE a (k INT, v INT)
          WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'a', 'source.monitor-interval' = '1 s');
        CREATE TABLE sink (k BIGINT PRIMARY KEY, n DOUBLE) WITH ('connector' = 'delta', 'path' = 'sink');
        INSERT INTO sink
        """
            + query,
        Map.of(),
        directory);
  }
}
