package dev.keelson.execution.stream.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RunLayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 4, 1024})
  void dividesChunksOfOneKeyGroupAmongSmallBuckets(int taskCount) {
    long byteCount = 64 << 20;
    RunLayout layout =
        RunLayout.planLayout(
            KeyGroupRange.ofTask(0, taskCount),
            new KeyRanges(),
            EntryForm.GENERAL,
            byteCount / (32 << 10),
            byteCount);

    long bucketsPerKeyGroup =
        (long) layout.bucketCount() * taskCount / KeyGroupRange.KEY_GROUP_COUNT;

    assertThat(byteCount / bucketsPerKeyGroup).isLessThan(300 << 10);
    assertThat(layout.getBucketsOffset()).isLessThan(byteCount / 30);
  }
}
