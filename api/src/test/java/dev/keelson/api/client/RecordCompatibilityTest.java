package dev.keelson.api.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordCompatibilityTest {
  @ParameterizedTest
  @CsvSource({
    "dev.keelson.api.client.TaskTotals, partial",
    "dev.keelson.api.client.StageStatus, partial",
    "dev.keelson.api.client.StreamStatus, unknownFields"
  })
  void keepsReleasedConstructor(Class<?> type, String firstAddedComponent) {
    Class<?>[] expectedTypes =
        Arrays.stream(type.getRecordComponents())
            .takeWhile(component -> !component.getName().equals(firstAddedComponent))
            .map(RecordComponent::getType)
            .toArray(Class<?>[]::new);

    assertThat(type.getConstructors())
        .anyMatch(constructor -> Arrays.equals(constructor.getParameterTypes(), expectedTypes));
  }

  @Test
  void decodesWithCanonicalConstructor() throws IOException {
    TaskTotals totals = new TaskTotals(1, 2, 3, 4, 5, 6, true);

    assertThat(ApiJson.decode(ApiJson.encode(totals), TaskTotals.class)).isEqualTo(totals);
  }
}
