package dev.keelson.execution.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.FixedReservation;
import dev.keelson.protocol.plan.AggregateNode;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartialAggregationPolicyTest {
  private final AggregateNode node = AggregateNode.newBuilder().addKeyColumns(0).build();

  @Test
  void nextTaskOfTheSameStageSkipsAFailedSample() {
    PartialAggregationPolicy policy = new PartialAggregationPolicy(node, new FixedReservation());
    assertThat(policy.shouldEmitTable(70_000, 69_000, 1 << 20, false)).isTrue();
    policy.finishTask(0, 0, 0);

    PartialAggregationPolicy nextPolicy =
        new PartialAggregationPolicy(node, new FixedReservation());
    assertThat(nextPolicy.passesThrough(2_000_000)).isTrue();
    assertThat(nextPolicy.passesThrough(1)).isFalse();
    assertThat(
            new PartialAggregationPolicy(node.toBuilder().build(), new FixedReservation())
                .passesThrough(1))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"69999, true", "5, false"})
  void usesSmallTablesIfOnlyRecentGroupsRepeat(int groupIndex, boolean usesSmallTables) {
    PartialAggregationPolicy policy = new PartialAggregationPolicy(node, new FixedReservation());

    policy.observeGroups(new int[] {groupIndex}, 1, 70_000);

    assertThat(policy.shouldEmitTable(280_000, 70_000, 1 << 20, false)).isEqualTo(usesSmallTables);
    assertThat(policy.usesSmallTables()).isEqualTo(usesSmallTables);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "4, false"})
  void nextTaskPacksSumsOfScatteredKeysOnly(int runLength, boolean prefersPackedSums) {
    PartialAggregationPolicy policy = new PartialAggregationPolicy(node, new FixedReservation());
    assertThat(policy.prefersPackedSums()).isFalse();

    policy.observeGroups(
        IntStream.range(0, 200).map(row -> row / runLength).toArray(), 200, 70_000);
    policy.finishTask(280_000, 70_000, 1 << 20);

    assertThat(new PartialAggregationPolicy(node, new FixedReservation()).prefersPackedSums())
        .isEqualTo(prefersPackedSums);
  }

  @Test
  void sizesTheFirstTableLikeThePreviousTasksAndJudgesOnlyItsUsedPart() {
    new PartialAggregationPolicy(node, new FixedReservation())
        .finishTask(3_000_000, 800_000, 40 << 20);
    PartialAggregationPolicy policy = new PartialAggregationPolicy(node, new FixedReservation());
    policy.observeGroups(new int[] {0}, 1, 70_000);

    assertThat(policy.getExpectedGroupCount()).isBetween(800_000, 900_000);
    assertThat(policy.shouldEmitTable(100_000, 70_000, 40 << 20, false)).isFalse();
    assertThat(policy.shouldEmitTable(200_000, 90_000, 40 << 20, true)).isTrue();
    assertThat(policy.getExpectedGroupCount()).isZero();
  }
}
