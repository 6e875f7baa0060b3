package dev.keelson.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JvmOptionsTest {
  @ParameterizedTest
  @CsvSource({"176m,176", "2G,2048", "1gb,1024", "4096KiB,4"})
  void parsesMemorySize(String text, long expectedMebibytes) {
    assertThat(MemorySize.parse(text).toMebibytes()).isEqualTo(expectedMebibytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "2", "-1g", "1.5g", "999999999999t"})
  void refusesMalformedMemorySize(String text) {
    assertThatThrownBy(() -> MemorySize.parse(text)).hasMessageContaining("'" + text + "'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"160m", "176m", "320m", "512m", "2g", "64g"})
  void leavesRoomOutsideHeap(String text) {
    MemorySize memory = MemorySize.parse(text);
    String heapOption =
        JvmOptions.createWorkerOptions(memory, 2).stream()
            .filter(option -> option.startsWith("-Xmx"))
            .findFirst()
            .orElseThrow();

    assertThat(MemorySize.parse(heapOption.substring("-Xmx".length())).toMebibytes())
        .isBetween(52L, memory.toMebibytes() - 90);
  }
}
