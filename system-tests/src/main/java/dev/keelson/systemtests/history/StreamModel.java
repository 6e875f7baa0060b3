package dev.keelson.systemtests.history;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The input of {@link StreamJob#TOTALS}, and its results computed without Keelson. */
final class StreamModel implements PrefixModel {
  static final int PARTITION_COUNT = 4;
  static final List<String> EVENT_COLUMNS = List.of("p", "id");
  static final List<String> TOTAL_COLUMNS = List.of("p", "g", "n", "total", "d");

  private static final int GROUP_COUNT = 7;

  /** In partition 0, a malformed record precedes every event whose index is a multiple of this. */
  private static final int MALFORMED_INTERVAL = 997;

  static String createTotalsQuery(String table) {
    return "SELECT p, MOD(id, %1$d), COUNT(*), SUM(id), COUNT(DISTINCT id) FROM %2$s GROUP BY p, MOD(id, %1$d)"
        .formatted(GROUP_COUNT, table);
  }

  /** Returns the records that add the event {@code index} to a partition. */
  static List<String> createRecords(int partition, long index) {
    String event = "{\"p\":%d,\"id\":%d}".formatted(partition, getId(index));
    return partition == 0 && index % MALFORMED_INTERVAL == 0
        ? List.of("{\"p\":0,\"id\":", event)
        : List.of(event);
  }

  static long countMalformedRecords(long eventCount) {
    return Math.ceilDiv(eventCount, MALFORMED_INTERVAL);
  }

  /** Returns the dead-letter rows of the first {@code recordCount} malformed records. */
  static List<List<Long>> computeDeadLetters(long recordCount) {
    return LongStream.range(0, recordCount)
        .mapToObj(index -> List.of(index * (MALFORMED_INTERVAL + 1)))
        .toList();
  }

  @Override
  public long getPartitionLength(long eventCount) {
    return eventCount;
  }

  @Override
  public List<List<Long>> computeRows(List<Long> prefixLengths) {
    Totals totals = new Totals();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (long index = 0; index < prefixLengths.get(partition); index++) {
        totals.addEvent(partition, getId(index));
      }
    }
    return totals.listRows();
  }

  static List<List<Long>> aggregateEvents(List<double[]> events) {
    Totals totals = new Totals();
    events.forEach(event -> totals.addEvent((int) event[0], (long) event[1]));
    return totals.listRows();
  }

  /** Returns integral rows in the order of {@link #computeRows}. */
  static List<List<Long>> sortRows(List<double[]> rows) {
    return rows.stream()
        .sorted(Arrays::compare)
        .map(row -> Arrays.stream(row).mapToObj(value -> (long) value).toList())
        .toList();
  }

  @Override
  public List<Long> getPrefixLengths(List<List<Long>> totals) {
    return LongStream.range(0, PARTITION_COUNT)
        .mapToObj(
            partition ->
                totals.stream()
                    .filter(row -> row.getFirst() == partition)
                    .mapToLong(row -> row.get(2))
                    .sum())
        .toList();
  }

  /** Every tenth event repeats the id of its predecessor. */
  private static long getId(long index) {
    return index % 10 == 9 ? index - 1 : index;
  }

  private static final class Totals {
    private final long[][] rows = new long[PARTITION_COUNT * GROUP_COUNT][3];
    private final BitSet seenIds = new BitSet();

    void addEvent(int partition, long id) {
      long[] row = rows[partition * GROUP_COUNT + (int) (id % GROUP_COUNT)];
      int bitIndex = Math.toIntExact(id * PARTITION_COUNT + partition);
      row[0]++;
      row[1] += id;
      row[2] += seenIds.get(bitIndex) ? 0 : 1;
      seenIds.set(bitIndex);
    }

    List<List<Long>> listRows() {
      return IntStream.range(0, rows.length)
          .filter(index -> rows[index][0] > 0)
          .mapToObj(
              index ->
                  List.of(
                      (long) index / GROUP_COUNT,
                      (long) index % GROUP_COUNT,
                      rows[index][0],
                      rows[index][1],
                      rows[index][2]))
          .toList();
    }
  }
}
