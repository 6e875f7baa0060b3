package dev.keelson.systemtests.nemesis;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;

/** Draws faults without replacement, so that a short run has every kind. */
final class FaultQueue<T> {
  private final List<T> faults;
  private final Deque<T> remainingFaults = new ArrayDeque<>();

  FaultQueue(List<T> faults) {
    this.faults = List.copyOf(faults);
  }

  T drawFault(Random random) {
    if (remainingFaults.isEmpty()) {
      List<T> shuffledFaults = new ArrayList<>(faults);
      Collections.shuffle(shuffledFaults, random);
      remainingFaults.addAll(shuffledFaults);
    }
    return remainingFaults.removeFirst();
  }
}
