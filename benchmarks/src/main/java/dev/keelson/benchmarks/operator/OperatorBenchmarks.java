package dev.keelson.benchmarks.operator;

import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowHasher;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times operators in nanoseconds of thread CPU time per input row: the first run, which is cold if
 * it is the JVM's only case, and the median of the later runs.
 *
 * <p>Arguments: a regular expression for the case names, and optionally a memory limit in MiB.
 */
final class OperatorBenchmarks {
  private static final int RUN_COUNT = 20;

  private OperatorBenchmarks() {}

  static void measureCases(Map<String, Supplier<OperatorWorkload>> cases, String[] arguments) {
    long spillLimitBytes = arguments.length > 1 ? Long.parseLong(arguments[1]) << 20 : 1L << 40;
    System.out.printf("%-26s %9s %9s %12s%n", "case", "first", "warm", "output rows");
    cases.forEach(
        (name, factory) -> {
          if (arguments.length == 0 || name.matches(arguments[0])) {
            measureCase(name, factory.get(), spillLimitBytes);
          }
        });
  }

  private static void measureCase(String name, OperatorWorkload workload, long spillLimitBytes) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    double[] nanosPerRow = new double[RUN_COUNT];
    long outputRowCount = 0;
    for (int run = 0; run < RUN_COUNT; run++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      outputRowCount = workload.runTask(spillLimitBytes);
      nanosPerRow[run] =
          (threads.getCurrentThreadCpuTime() - startNanos) / (double) workload.getInputRowCount();
    }
    Arrays.sort(nanosPerRow, 1, RUN_COUNT);
    System.out.printf(
        "%-26s %9.1f %9.1f %12d%n",
        name, nanosPerRow[0], nanosPerRow[RUN_COUNT / 2], outputRowCount);
  }

  static Column generateLongs(int rowCount, IntToLongFunction generator) {
    return new LongColumn(
        rowCount, IntStream.range(0, rowCount).mapToLong(generator).toArray(), null);
  }

  static Column generateStrings(int rowCount, IntToLongFunction generator) {
    BytesColumnBuilder builder = new BytesColumnBuilder(rowCount);
    for (int row = 0; row < rowCount; row++) {
      builder.appendString(
          "key-" + Long.toHexString(RowHasher.hashLong(generator.applyAsLong(row))));
    }
    return builder.build();
  }
}
