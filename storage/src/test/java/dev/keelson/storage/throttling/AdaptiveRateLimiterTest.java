package dev.keelson.storage.throttling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Simulates nodes that each have more requests than their share of one server's token bucket. */
final class AdaptiveRateLimiterTest {
  private static final int TICKS_PER_SECOND = 200;
  private static final int LATENCY_TICKS = 6;

  private record Response(long tick, Runnable handler) {}

  private record Outcome(double utilization, double throttledCheckpointFraction, double minShare) {}

  private final Random random = new Random(1);
  private final List<AdaptiveRateLimiter> nodes = new ArrayList<>();
  private final Queue<Response> responses = new ArrayDeque<>();
  private long tick;
  private double tokenCount;

  @ParameterizedTest
  @CsvSource({"1, 100", "4, 60", "60, 3500", "600, 3500", "1000, 3500"})
  void usesTheAllowedRateAndLeavesRoomForCheckpoints(int nodeCount, int serverRate) {
    addNodes(nodeCount);
    simulateLoad(serverRate, 30);

    Outcome outcome = simulateLoad(serverRate, 90);

    assertThat(outcome.utilization()).isGreaterThan(0.9);
    assertThat(outcome.throttledCheckpointFraction()).isLessThan(0.15);
    assertThat(outcome.minShare()).isGreaterThan(0.2);
  }

  @Test
  void recoversWhenThrottlingEnds() {
    addNodes(4);
    simulateLoad(1, 60);
    simulateLoad(600, 30);

    assertThat(simulateLoad(600, 10).utilization()).isGreaterThan(0.9);
  }

  private void addNodes(int nodeCount) {
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new AdaptiveRateLimiter(() -> tick * 1_000_000_000 / TICKS_PER_SECOND));
    }
  }

  /** Checkpoints send 20 requests per second without a limiter. */
  private Outcome simulateLoad(int serverRate, int seconds) {
    int[] acceptedCounts = new int[nodes.size()];
    int checkpointCount = 0;
    int acceptedCheckpointCount = 0;
    for (long endTick = tick + (long) seconds * TICKS_PER_SECOND; tick < endTick; tick++) {
      while (!responses.isEmpty() && responses.element().tick() <= tick) {
        responses.remove().handler().run();
      }
      for (int index = 0; index < nodes.size(); index++) {
        tokenCount =
            Math.min(
                serverRate, tokenCount + (double) serverRate / TICKS_PER_SECOND / nodes.size());
        int nodeIndex = random.nextInt(nodes.size());
        acceptedCounts[nodeIndex] += sendRequest(nodes.get(nodeIndex)) ? 1 : 0;
        if (random.nextInt(TICKS_PER_SECOND * nodes.size()) < 20) {
          checkpointCount++;
          acceptedCheckpointCount += takeToken() ? 1 : 0;
        }
      }
    }
    IntSummaryStatistics accepted = Arrays.stream(acceptedCounts).summaryStatistics();
    return new Outcome(
        (double) (accepted.getSum() + acceptedCheckpointCount) / serverRate / seconds,
        1 - (double) acceptedCheckpointCount / checkpointCount,
        accepted.getMin() / accepted.getAverage());
  }

  private boolean sendRequest(AdaptiveRateLimiter node) {
    if (node.tryAcquirePermit() > 0) {
      return false;
    }
    long generation = node.getGeneration();
    boolean isAccepted = takeToken();
    responses.add(
        new Response(
            tick + LATENCY_TICKS,
            isAccepted ? node::increaseLimit : () -> node.decreaseLimit(generation)));
    return isAccepted;
  }

  private boolean takeToken() {
    boolean isAvailable = tokenCount >= 1;
    tokenCount -= isAvailable ? 1 : 0;
    return isAvailable;
  }
}
