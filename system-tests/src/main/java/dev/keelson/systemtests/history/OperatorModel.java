package dev.keelson.systemtests.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** One updated table that sums the rows of every {@link StreamQuery} by their second column. */
final class OperatorModel implements PrefixModel {
  static final List<String> COLUMNS = List.of("q", "g", "n", "t_sum", "x_sum", "y_sum");

  static String createQuery() {
    return Arrays.stream(StreamQuery.values())
        .map(
            query ->
                "SELECT %d AS q, * FROM (%s) AS result (t, g, x, y)"
                    .formatted(getIndex(query), query.getSql()))
        .collect(
            Collectors.joining(
                "\nUNION ALL ",
                "SELECT q, g, COUNT(*), SUM(t), SUM(x), SUM(y) FROM (",
                ") GROUP BY q, g"));
  }

  @Override
  public long getPartitionLength(long eventCount) {
    return TimedEvent.countEvents(eventCount);
  }

  @Override
  public List<Long> getPrefixLengths(List<List<Long>> rows) {
    return LongStream.range(0, StreamModel.PARTITION_COUNT)
        .mapToObj(
            partition ->
                rows.stream()
                    .filter(row -> row.getFirst() == 0 && row.get(1) == partition)
                    .mapToLong(row -> row.get(2))
                    .sum())
        .toList();
  }

  @Override
  public List<List<Long>> computeRows(List<Long> prefixLengths) {
    List<TimedEvent> events = TimedEvent.listEvents(prefixLengths);
    List<List<Long>> rows = new ArrayList<>();
    for (StreamQuery query : StreamQuery.values()) {
      Map<Long, long[]> sumsByGroup = new TreeMap<>();
      query
          .computeRows(events)
          .forEach(
              row -> {
                long[] sums = sumsByGroup.computeIfAbsent(row.get(1), _ -> new long[4]);
                sums[0]++;
                sums[1] += row.get(0);
                sums[2] += row.get(2);
                sums[3] += row.get(3);
              });
      sumsByGroup.forEach(
          (group, sums) ->
              rows.add(List.of(getIndex(query), group, sums[0], sums[1], sums[2], sums[3])));
    }
    return rows;
  }

  private static long getIndex(StreamQuery query) {
    return List.of(StreamQuery.values()).indexOf(query);
  }
}
