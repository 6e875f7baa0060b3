package dev.keelson.master.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class ResumedStreamTest {
  private static final String OLD_ID = "aggregate-" + "0".repeat(16);
  private static final String NEW_ID = "aggregate-" + "1".repeat(16);
  private static final StreamCheckpoint CHECKPOINT =
      StreamCheckpoint.newBuilder()
          .setCheckpointId(7)
          .addOperators(OperatorSnapshot.newBuilder().setOperatorId(OLD_ID + "/0"))
          .build();

  @Test
  void runsPreviousPlanUnderNewIdsIfLayoutsAgree() {
    ResumedStream resumed =
        adaptPlan(createPlan(NEW_ID, "exact_cast", 2), Optional.of(createPlan(OLD_ID, "cast", 2)));

    assertThat(resumed.plan().getStagesList())
        .isEqualTo(createPlan(NEW_ID, "cast", 2).getStagesList());
    assertThat(StatefulOperator.listIds(resumed.checkpoint())).containsExactly(NEW_ID);
  }

  @Test
  void appliesEventTimeOptionsToPreviousPlan() {
    StreamPlan.Builder previous = createPlan(OLD_ID, "cast", 2).toBuilder();
    addSource(previous);
    StreamPlan.Builder plan = createPlan(NEW_ID, "exact_cast", 2).toBuilder();
    SourceNode source = addSource(plan).setIdleTimeoutMillis(5).setMaxClockSkewMillis(6).build();
    plan.getSettingsBuilder().setWatermarkResetMicros(700);

    StreamPlan adapted = adaptPlan(plan.build(), Optional.of(previous.build())).plan();

    assertThat(adapted.getSettings().getWatermarkResetMicros()).isEqualTo(700);
    assertThat(adapted.getStages(0).getFragment().getNodes(2).getStream().getSource())
        .isEqualTo(source);
  }

  @Test
  void refusesPlanThatDropsBufferedRows() {
    StreamCheckpoint.Builder checkpoint = CHECKPOINT.toBuilder();
    checkpoint.addOperatorsBuilder().setOperatorId("buffer-" + "2".repeat(16) + "/0");

    assertThat(
            ResumeCompatibility.findIncompatibility(
                    createPlan(OLD_ID, "cast", 2), checkpoint.build())
                .orElseThrow())
        .contains("not yet final");
  }

  @Test
  void keepsOldIdsIfStateHasOtherTypes() {
    StreamPlan previous = createPlan(OLD_ID, "cast", 2);

    ResumedStream resumed = adaptPlan(createPlan(NEW_ID, "cast", 3), Optional.of(previous));

    assertThat(resumed.plan().getStagesList()).isEqualTo(previous.getStagesList());
    assertThat(resumed.checkpoint()).isEqualTo(CHECKPOINT);
  }

  @Test
  void matchesByPositionWithoutPreviousPlanUnlessKindOrScaleDiffers() {
    String joinId = "join-" + "1".repeat(16);

    assertThat(
            StatefulOperator.listIds(
                adaptPlan(createPlan(NEW_ID, "cast", 2), Optional.empty()).checkpoint()))
        .containsExactly(NEW_ID);
    assertThat(adaptPlan(createPlan(joinId, "cast", 2), Optional.empty()).checkpoint())
        .isEqualTo(CHECKPOINT);
    assertThatThrownBy(() -> adaptPlan(createPlan(NEW_ID, "cast", 3), Optional.empty()))
        .hasMessageContaining("aggregation with other numeric types");
  }

  @Test
  void refusesMatchByPositionIfStateMayHaveTextOrShorterQuotient() {
    StreamPlan.Builder withText = createPlan(NEW_ID, "cast", 2).toBuilder();
    withText.getSettingsBuilder().setMixesTextWithNumbers(true);

    for (StreamPlan plan : List.of(withText.build(), createPlan(NEW_ID, "divide", 16))) {
      assertThatThrownBy(() -> adaptPlan(plan, Optional.empty()))
          .hasMessageContaining("Cast its inputs to the earlier types");
    }
  }

  @Test
  void keepsSinkColumnsOnlyIfPreviousPlanRuns() {
    JobPlan.Builder previous = JobPlan.newBuilder().setStream(createPlan(OLD_ID, "divide", 6));
    previous.addSinksBuilder().getTableBuilder().addColumnsBuilder().getTypeBuilder().setScale(6);
    JobPlan.Builder plan = JobPlan.newBuilder().setStream(createPlan(NEW_ID, "divide", 16));
    plan.addSinksBuilder().getTableBuilder().addColumnsBuilder().getTypeBuilder().setScale(16);

    assertThat(
            ResumeCompatibility.keepSinkColumns(plan.build(), previous.build(), CHECKPOINT)
                .getSinksList())
        .isEqualTo(previous.getSinksList());
    plan.setStream(previous.getStream());
    assertThat(ResumeCompatibility.keepSinkColumns(plan.build(), previous.build(), CHECKPOINT))
        .isEqualTo(plan.build());
  }

  private static SourceNode.Builder addSource(StreamPlan.Builder plan) {
    PlanNode.Builder node = plan.getStagesBuilder(0).getFragmentBuilder().addNodesBuilder();
    return node.getStreamBuilder().getSourceBuilder().setSourceId("events");
  }

  private static ResumedStream adaptPlan(StreamPlan plan, Optional<StreamPlan> previousPlan) {
    return new ResumedStream(plan, CHECKPOINT).adaptToUnchangedScript(previousPlan);
  }

  /** Returns a plan whose operator stores a DECIMAL(38, 2) that is converted to {@code scale}. */
  private static StreamPlan createPlan(String operatorId, String castName, int scale) {
    TypeDescriptor.Builder type = TypeDescriptor.newBuilder().setKind("DECIMAL").setPrecision(38);
    Expression.Builder cast = Expression.newBuilder().setType(type.setScale(scale));
    cast.getCallBuilder().setFunctionName(castName).addArgumentsBuilder().setType(type.setScale(2));
    StreamPlan.Builder plan = StreamPlan.newBuilder();
    Fragment.Builder fragment = plan.addStagesBuilder().getFragmentBuilder();
    fragment
        .addNodesBuilder()
        .addOutputTypes(cast.getType())
        .getProjectBuilder()
        .addProjections(cast);
    fragment.addNodesBuilder().addInputNodes(0).getStreamBuilder().setOperatorId(operatorId);
    return plan.build();
  }
}
