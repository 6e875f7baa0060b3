package dev.keelson.planner.fuzz;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Timestamp;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;

/**
 * Runs a check for consecutive seeds from {@code keelson.fuzz.seed}: for {@code
 * keelson.fuzz.seconds} if that is set, or else for {@code keelson.fuzz.iterations} seeds.
 */
final class FuzzRuns {
  @FunctionalInterface
  interface SeededCheck {
    /** Appends to {@code description} what a failure must report. */
    void runCheck(Random random, Path directory, StringBuilder description) throws Exception;
  }

  private static final int MAX_REPORTED_ROW_COUNT = 5;

  private FuzzRuns() {}

  static Stream<DynamicTest> createTests(int defaultSeedCount, Path directory, SeededCheck check) {
    LongStream seeds = LongStream.iterate(Long.getLong("keelson.fuzz.seed", 1), seed -> seed + 1);
    long durationNanos = Duration.ofSeconds(Long.getLong("keelson.fuzz.seconds", 0)).toNanos();
    long startNanos = System.nanoTime();
    return (durationNanos > 0
            ? seeds.takeWhile(_ -> System.nanoTime() - startNanos < durationNanos)
            : seeds.limit(Integer.getInteger("keelson.fuzz.iterations", defaultSeedCount)))
        .mapToObj(
            seed -> DynamicTest.dynamicTest("seed " + seed, () -> runSeed(seed, directory, check)));
  }

  /** Returns a number from {@code minimum} to {@code maximum} whose logarithm is uniform. */
  static int drawLogUniform(Random random, int minimum, int maximum) {
    return (int) (minimum * Math.pow((maximum + 1.0) / minimum, random.nextDouble()));
  }

  /** Compares multisets of rows exactly, whatever the Java types of their numbers. */
  static void assertSameRows(
      String label, List<List<Object>> actualRows, List<List<Object>> expectedRows) {
    Multiset<String> actual = formatRows(actualRows);
    Multiset<String> expected = formatRows(expectedRows);
    if (!actual.equals(expected)) {
      throw new AssertionError(
          "%s has %d rows; expected %d%nUnexpected: %s%nMissing: %s"
              .formatted(
                  label,
                  actual.size(),
                  expected.size(),
                  Iterables.limit(Multisets.difference(actual, expected), MAX_REPORTED_ROW_COUNT),
                  Iterables.limit(Multisets.difference(expected, actual), MAX_REPORTED_ROW_COUNT)));
    }
  }

  private static void runSeed(long seed, Path parentDirectory, SeededCheck check) throws Exception {
    Path directory = Files.createTempDirectory(parentDirectory, "seed");
    StringBuilder description = new StringBuilder();
    try {
      // The first values of Random are similar for consecutive seeds.
      check.runCheck(new Random(new SplittableRandom(seed).nextLong()), directory, description);
    } catch (Exception | AssertionError e) {
      throw new AssertionError("Seed %d: %s%n%s".formatted(seed, e, description), e);
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static Multiset<String> formatRows(List<List<Object>> rows) {
    Multiset<String> texts = HashMultiset.create();
    rows.forEach(row -> texts.add(row.stream().map(FuzzRuns::formatValue).toList().toString()));
    return texts;
  }

  private static String formatValue(Object value) {
    return switch (value) {
      case null -> "NULL";
      case Long number -> number.toString();
      case Number number -> new BigDecimal(number.toString()).stripTrailingZeros().toPlainString();
      case Timestamp time -> time.toLocalDateTime().toString();
      default -> value.toString();
    };
  }
}
