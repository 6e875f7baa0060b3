package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ArrayArenaTest {
  @Test
  void poisonsAndReusesReleasedArrays() {
    ArrayArena arena = ArrayArena.createReusing();
    long[] values = arena.allocateLongs(2);
    values[0] = 7;
    assertThat(arena.allocateLongs(2)).isNotSameAs(values);

    arena.releaseArrays();

    assertThat(values).doesNotContain(0, 7);
    assertThat(arena.allocateLongs(1)).isSameAs(values);
    assertThat(arena.allocateLongs(10_000)).hasSizeGreaterThanOrEqualTo(10_000);
  }

  @Test
  void preservesArraysForRetainingConsumer() {
    ArrayArena arena = ArrayArena.forConsumer(_ -> {});
    long[] values = arena.allocateLongs(1);
    values[0] = 7;

    arena.releaseArrays();

    assertThat(arena.allocateLongs(1)).isNotSameAs(values);
    assertThat(values).containsExactly(7);
  }
}
