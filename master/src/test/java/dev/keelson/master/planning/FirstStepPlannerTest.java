package dev.keelson.master.planning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.job.ScriptPlanner;
import dev.keelson.planner.stage.StagePlanner;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FirstStepPlannerTest {
  private static final ClusterShape SHAPE = new ClusterShape(2, 4, 1L << 30);

  @Test
  void usesPreparedStepOnlyForTheSamePlannerState(@TempDir Path directory)
      throws InterruptedException {
    AtomicInteger supervisedRunCount = new AtomicInteger();
    PlanningSupervisor.Requester requester =
        new PlanningSupervisor.Requester() {
          @Override
          public String getQueueName() {
            supervisedRunCount.incrementAndGet();
            return "";
          }
        };
    ByteString preparedState = planRangeQuery(10, directory);
    ByteString otherState = planRangeQuery(20, directory);
    FirstStepPlanner planner =
        new FirstStepPlanner(
            new PlanningSupervisor(PlanningLimits.DEFAULT, new HeapGauge(1L << 30, () -> 0)),
            SHAPE);

    planner.prepareStep(preparedState);

    assertThat(planner.planStep(preparedState, requester))
        .isPresent()
        .isEqualTo(StagePlanner.planNextStep(preparedState, List.of(), SHAPE));
    assertThat(supervisedRunCount).hasValue(0);
    assertThat(planner.planStep(otherState, requester))
        .isEqualTo(StagePlanner.planNextStep(otherState, List.of(), SHAPE));
    assertThat(supervisedRunCount).hasValue(1);
  }

  private static ByteString planRangeQuery(int rowCount, Path directory) {
    String script =
        "CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d'); SELECT SUM(id) FROM numbers"
            .formatted(rowCount);
    return ScriptPlanner.planScript(
            new ScriptRequest("job", script, Map.of(), "/", 0),
            new ConnectorContext(new ObjectStores(Map.of()), ObjectUris.toUri(directory), Map.of()))
        .getBatchPlannerState();
  }
}
