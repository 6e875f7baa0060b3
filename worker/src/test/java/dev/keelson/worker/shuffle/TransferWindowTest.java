package dev.keelson.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransferWindowTest {
  private final List<Integer> sources = IntStream.range(0, 100).boxed().toList();
  private final TransferWindow<Integer> window = new TransferWindow<>(8);

  @Test
  void asksEachSourceOnceAndEightAtATime() {
    assertThat(window.addSources(sources)).isEmpty();
    List<Integer> askedSources = new ArrayList<>(window.advanceWindow(_ -> true));
    assertThat(askedSources).hasSize(8);
    assertThat(window.advanceWindow(_ -> true)).isEmpty();

    for (int index = 0; index < 92; index++) {
      Integer finishedSource = askedSources.get(index);
      askedSources.addAll(window.advanceWindow(source -> !source.equals(finishedSource)));
      assertThat(askedSources).hasSize(9 + index);
    }

    assertThat(askedSources).containsExactlyInAnyOrderElementsOf(sources);
  }

  @Test
  void givesSilentSourcesNoShareOfWindow() {
    window.addSources(sources);

    assertThat(window.advanceWindow(source -> source < 4)).hasSize(100);
  }

  @Test
  void sendsSmallRequestAheadOfShuffle() {
    window.addSources(sources);
    window.advanceWindow(_ -> true);
    Integer waitingSource = sources.stream().filter(window::isWaiting).findFirst().orElseThrow();

    assertThat(window.addSources(List.of(waitingSource))).containsExactly(waitingSource);
    assertThat(window.isWaiting(waitingSource)).isFalse();
  }
}
