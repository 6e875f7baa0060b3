package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.StreamPlan;
import org.junit.jupiter.api.Test;

final class ResumeCompatibilityTest {
  private static final StreamCheckpoint CHECKPOINT =
      StreamCheckpoint.newBuilder()
          .setCheckpointId(7)
          .addSources(SourcePositions.newBuilder().setSourceId("events"))
          .addOperators(OperatorSnapshot.newBuilder().setOperatorId("aggregate-1/0"))
          .build();

  @Test
  void acceptsPlanWhoseStateAndSourcesAreInCheckpoint() {
    assertThat(
            ResumeCompatibility.findIncompatibility(
                createPlan("events", "aggregate-1"), CHECKPOINT))
        .isEmpty();
  }

  @Test
  void refusesRenamedSourceAndNewOperator() {
    assertThat(
            ResumeCompatibility.findIncompatibility(createPlan("clicks", "aggregate-1"), CHECKPOINT)
                .orElseThrow())
        .contains("[clicks]", "[events]");
    assertThat(
            ResumeCompatibility.findIncompatibility(createPlan("events", "aggregate"), CHECKPOINT)
                .orElseThrow())
        .contains("the aggregation is new");
  }

  @Test
  void refusesToAcceptEventsWhoseStateHasExpired() {
    StreamCheckpoint expired = CHECKPOINT.toBuilder().putWatermarksBySource("events", 100).build();

    assertThat(
            ResumeCompatibility.findIncompatibility(createPlan("events", "aggregate-1"), expired)
                .orElseThrow())
        .contains("retention");
  }

  private static StreamPlan createPlan(String sourceId, String operatorId) {
    StreamPlan.Builder plan = StreamPlan.newBuilder();
    plan.getSettingsBuilder().addStartPositionsBuilder().setSourceId(sourceId);
    Fragment.Builder fragment = plan.addStagesBuilder().getFragmentBuilder();
    fragment.addNodesBuilder().getStreamBuilder().getSourceBuilder().setSourceId(sourceId);
    fragment.addNodesBuilder().getStreamBuilder().setOperatorId(operatorId);
    return plan.build();
  }
}
