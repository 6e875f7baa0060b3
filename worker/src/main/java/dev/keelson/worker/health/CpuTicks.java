package dev.keelson.worker.health;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The clock ticks that some cores have spent since the boot, according to {@code /proc/stat}. */
record CpuTicks(long totalCount, long stolenCount) {
  // The fields after it repeat parts of the earlier ones.
  private static final int STOLEN_FIELD_INDEX = 8;

  /** Returns no ticks outside Linux. */
  static CpuTicks readTicks(BigInteger coreMask) {
    try {
      return parseTicks(Files.readAllLines(Path.of("/proc/stat")), coreMask);
    } catch (IOException _) {
      return new CpuTicks(0, 0);
    }
  }

  static CpuTicks parseTicks(List<String> lines, BigInteger coreMask) {
    long totalCount = 0;
    long stolenCount = 0;
    for (String line : lines) {
      List<String> fields = Splitter.on(' ').limit(STOLEN_FIELD_INDEX + 2).splitToList(line);
      if (fields.size() > STOLEN_FIELD_INDEX
          && fields.getFirst().matches("cpu[0-9]+")
          && coreMask.testBit(Integer.parseInt(fields.getFirst().substring("cpu".length())))) {
        totalCount +=
            fields.subList(1, STOLEN_FIELD_INDEX + 1).stream().mapToLong(Long::parseLong).sum();
        stolenCount += Long.parseLong(fields.get(STOLEN_FIELD_INDEX));
      }
    }
    return new CpuTicks(totalCount, stolenCount);
  }

  double getStolenShareSince(CpuTicks start) {
    return Math.clamp(
        (double) (stolenCount - start.stolenCount) / Math.max(1, totalCount - start.totalCount),
        0,
        1);
  }
}
