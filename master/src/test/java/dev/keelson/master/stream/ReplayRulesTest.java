package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.master.stream.resume.ResumeTestSupport;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.StreamPlan;
import org.junit.jupiter.api.Test;

final class ReplayRulesTest extends ResumeTestSupport {
  @Test
  void namesSourceThatCannotRepeatItsRecords() {
    assertThat(ReplayRules.findObstacle(planScript(SUMS).getStream()).orElseThrow())
        .contains("table events cannot repeat");
  }

  @Test
  void findsRandomFunctionBeforeOrInsideStatefulOperator() {
    assertThat(ReplayRules.findObstacle(planWithoutSources(SUMS))).isEmpty();
    assertThat(
            ReplayRules.findObstacle(
                    planWithoutSources(
                        TABLES + "SELECT k, SUM(v + RAND_INTEGER(9)) FROM events GROUP BY k"))
                .orElseThrow())
        .contains("rand_integer");

    PlanNode.Builder projection = PlanNode.newBuilder();
    projection
        .getProjectBuilder()
        .addProjectionsBuilder()
        .getCallBuilder()
        .setFunctionName("user_function")
        .setClassName("UserFunction");
    StreamPlan.Builder plan = StreamPlan.newBuilder();
    plan.addStagesBuilder()
        .getFragmentBuilder()
        .addNodesBuilder()
        .getStreamBuilder()
        .getIncrementalBuilder()
        .setBody(Fragment.newBuilder().addNodes(projection).build().toByteString());
    assertThat(ReplayRules.findObstacle(plan.build()).orElseThrow()).contains("user_function");
  }

  @Test
  void digestCoversQueriesButNoOptions() {
    long digest = computeDigest(SUMS);

    assertThat(computeDigest("SET 'parallelism.default' = '7';" + SUMS.replace("'1 s'", "'2 s'")))
        .isEqualTo(digest);
    assertThat(computeDigest(SUMS.replace("events GROUP BY", "events WHERE v > 0 GROUP BY")))
        .isNotEqualTo(digest);
    assertThat(computeDigest(SUMS.replace("- SUM", "+ SUM"))).isNotEqualTo(digest);
  }

  private long computeDigest(String script) {
    return ReplayRules.computePlanDigest(planScript(script).getStream());
  }

  private StreamPlan planWithoutSources(String script) {
    StreamPlan.Builder plan = planScript(script).getStream().toBuilder();
    plan.getStagesBuilderList().stream()
        .flatMap(stage -> stage.getFragmentBuilder().getNodesBuilderList().stream())
        .filter(node -> node.getStream().hasSource())
        .forEach(PlanNode.Builder::clearStream);
    return plan.build();
  }
}
