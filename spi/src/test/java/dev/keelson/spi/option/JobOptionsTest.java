package dev.keelson.spi.option;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.spi.option.BatchOptions.LineageCheckpointMode;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JobOptionsTest {
  @Test
  void returnsParsedValueOrDefault() {
    Map<String, String> options =
        Map.of("stream.watermark.max-clock-skew", "-5 h", "stream.snapshot-tables", "a, b,");

    assertThat(StreamOptions.MAX_CLOCK_SKEW.getValue(options)).isEqualTo(Duration.ofHours(-5));
    assertThat(StreamOptions.SNAPSHOT_TABLES.getValue(options)).containsExactly("a", "b");
    assertThat(StreamOptions.CHECKPOINT_INTERVAL.getValue(options)).hasSeconds(2);
    assertThat(StreamOptions.PARALLELISM.getValue(options)).isEmpty();
  }

  @Test
  void rejectsBlankTextOfEveryOption() {
    assertThat(JobOptions.listOptions()).isNotEmpty();
    for (JobOption<?> option : JobOptions.listOptions()) {
      assertThatThrownBy(() -> JobOptions.validateOption(option.key(), " "))
          .hasMessageContaining("Option '%s' is ' '; expected ", option);
    }
  }

  @Test
  void readsFormerTextOnlyFromStoredPlan() {
    JobOption<LineageCheckpointMode> option = BatchOptions.LINEAGE_CHECKPOINT_MODE;

    assertThat(option.getValue(Map.of(option.key(), "replica")))
        .isEqualTo(LineageCheckpointMode.STORAGE);
    assertThatThrownBy(() -> JobOptions.validateOption(option.key(), "replica"))
        .hasMessageContaining("expected one of [storage, off]");
  }
}
