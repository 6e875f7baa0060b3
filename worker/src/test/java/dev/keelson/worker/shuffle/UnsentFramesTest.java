package dev.keelson.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnsentFramesTest {
  @Test
  void boundsFramesOfThousandStalledClients() {
    UnsentFrames frames = new UnsentFrames();
    List<Integer> payloadSizes = new ArrayList<>();

    for (int client = 0; client < 1_000; client++) {
      payloadSizes.add(frames.getNextPayloadLimit());
      frames.addFrame(payloadSizes.getLast());
    }

    assertThat(payloadSizes).allMatch(size -> size > 0);
    assertThat(payloadSizes.stream().mapToLong(size -> size).sum()).isLessThan(24 << 20);
    payloadSizes.forEach(frames::removeFrame);
    assertThat(frames.getNextPayloadLimit()).isEqualTo(1 << 20);
  }
}
