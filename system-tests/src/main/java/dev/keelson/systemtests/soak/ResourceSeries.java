package dev.keelson.systemtests.soak;

import java.util.List;
import java.util.stream.IntStream;

/** The samples of one resource of one node or directory, in the order of their times. */
record ResourceSeries(String owner, Resource resource, List<Long> values) {
  static final int PART_COUNT = 4;

  /** Returns the median of each quarter of the samples. There must be at least four. */
  List<Long> computeMedians() {
    return IntStream.range(0, PART_COUNT)
        .mapToObj(
            part ->
                values
                    .subList(
                        part * values.size() / PART_COUNT, (part + 1) * values.size() / PART_COUNT)
                    .stream()
                    .sorted()
                    .toList())
        .map(sortedValues -> sortedValues.get(sortedValues.size() / 2))
        .toList();
  }

  /**
   * Compares the last quarter with the second one. In the first, caches and the job history fill.
   */
  boolean isGrowing() {
    List<Long> medians = computeMedians();
    return resource.hasGrown(medians.get(1), medians.getLast());
  }
}
