package dev.keelson.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.shuffle.SliceRead;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchPlanTest {
  private static final List<String> SOURCES = List.of("a", "b", "c");
  private static final SliceRead SLICE = SliceRead.newBuilder().setMapEnd(3).build();

  private final FetchPlan plan = new FetchPlan(List.of(), null);
  private final BitSet missingMaps = BitSet.valueOf(new long[] {0b111});

  @Test
  void asksOnlyChangedSourcesInTheSecondRound() {
    assertThat(startRound().workerIds()).isEqualTo(SOURCES);
    missingMaps.clear(0, 2);

    plan.addChangedSources(List.of("b"));

    FetchPlan.Round round = startRound();
    assertThat(round.workerIds()).containsExactly("b");
    assertThat(round.read().getMapIndexesList()).containsExactly(2);
  }

  @Test
  void asksAllSourcesIfTheChangedOnesLackAMap() {
    startRound();
    plan.addChangedSources(List.of("b"));
    startRound();

    assertThat(plan.isExhausted(missingMaps, () -> false)).isFalse();
    assertThat(startRound().workerIds()).isEqualTo(SOURCES);
    assertThat(plan.isExhausted(missingMaps, () -> false)).isTrue();
  }

  @Test
  void postponesTheSecondRoundAfterALossUntilAnAnnouncementOrTheBackoff() {
    startRound();

    assertThat(plan.isExhausted(missingMaps, () -> true)).isTrue();
    assertThat(plan.isRetryDue(0, SOURCES.size())).isFalse();
    assertThat(plan.isRetryDue(TimeUnit.SECONDS.toNanos(1), SOURCES.size())).isTrue();
    plan.resetBackoff();
    assertThat(plan.isExhausted(missingMaps, () -> true)).isFalse();
  }

  @Test
  void retriesOnlyTheAnnouncedSourcesInALargeCluster() {
    List<String> sources = IntStream.range(0, 600).mapToObj(index -> "worker-" + index).toList();
    int requestCount = 0;
    for (int second = 0; second < 60; second++) {
      long nowNanos = TimeUnit.SECONDS.toNanos(second);
      plan.addChangedSources(List.of(sources.get(second)));
      plan.resetBackoff();
      while (!plan.isExhausted(missingMaps, () -> true)) {
        requestCount += plan.startRound(SLICE, missingMaps, sources, nowNanos).workerIds().size();
      }
      List<String> retriedSources =
          plan.startRound(SLICE, missingMaps, sources, nowNanos).workerIds();
      assertThat(retriedSources).contains(sources.get(second));
      requestCount += retriedSources.size();
    }

    assertThat(requestCount).isLessThan(8 * sources.size());
    assertThat(
            plan.startRound(SLICE, missingMaps, sources, TimeUnit.SECONDS.toNanos(120)).workerIds())
        .isEqualTo(sources);
  }

  private FetchPlan.Round startRound() {
    return plan.startRound(SLICE, missingMaps, SOURCES, 0);
  }
}
