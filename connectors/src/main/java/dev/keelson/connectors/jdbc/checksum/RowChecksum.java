package dev.keelson.connectors.jdbc.checksum;

import java.math.BigInteger;
import java.util.List;

/** The number of some rows, and the sum of their 64-bit hashes modulo 2^64. */
public record RowChecksum(long rowCount, long hashSum) {
  public static final RowChecksum ZERO = new RowChecksum(0, 0);

  /** Returns the select list that {@link #parseAggregates} parses, for the SQL {@code rowHash}. */
  public static String createAggregates(String rowHash) {
    return "count(*), coalesce(sum(%s), 0)".formatted(rowHash);
  }

  public static RowChecksum parseAggregates(List<String> row) {
    return new RowChecksum(Long.parseLong(row.get(0)), new BigInteger(row.get(1)).longValue());
  }

  public RowChecksum addRows(RowChecksum rows) {
    return new RowChecksum(rowCount + rows.rowCount, hashSum + rows.hashSum);
  }

  public RowChecksum subtractRows(RowChecksum rows) {
    return new RowChecksum(rowCount - rows.rowCount, hashSum - rows.hashSum);
  }

  /** Returns a phrase that stays the same while only the job changes the table. */
  public String describeDifference(RowChecksum expected) {
    long surplusCount = rowCount - expected.rowCount;
    return surplusCount == 0
        ? "the row count is equal, but some values differ"
        : "the row count is %d too %s"
            .formatted(Math.abs(surplusCount), surplusCount > 0 ? "high" : "low");
  }
}
