package dev.keelson.api.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class TaskTotalsTest {
  /** Asserts the known issue nodes-6: a program that calls this constructor no longer links. */
  @Test
  void lacksConstructorOfRelease6661d097() {
    assertThatThrownBy(
            () ->
                TaskTotals.class.getConstructor(
                    long.class,
                    double.class,
                    long.class,
                    double.class,
                    long.class,
                    long.class,
                    boolean.class))
        .isInstanceOf(NoSuchMethodException.class);
  }
}
