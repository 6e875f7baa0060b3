package dev.keelson.connectors.jdbc.publish;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Identifies the state that a stream's last commit left in a table, so that a reload of the current
 * rows can be distinguished from one of older rows.
 *
 * @param columnDigest identifies the names of the columns from which {@code rowHashes} are computed
 * @param rowHashes the hashes of some keys that an upsert wrote or deleted, or of some appended
 *     rows
 * @param checksums for an upsert, the sum of the hashes of those keys' values, by column id
 */
record RowSample(long columnDigest, List<Long> rowHashes, Map<Long, Long> checksums) {
  static final int MAX_KEY_COUNT = 32;

  /** Keeps {@link #formatHashes} within the size limit of an index entry. */
  static final int MAX_COLUMN_COUNT = 64;

  static RowSample parseEntry(CommitTable.Entry entry) {
    List<List<Long>> lists =
        Splitter.on(';').splitToStream(entry.ownerId()).map(RowSample::parseNumbers).toList();
    List<Long> columnIds = Iterables.get(lists, 1, List.of());
    Map<Long, Long> checksums = new HashMap<>();
    for (int index = 0; index < columnIds.size(); index++) {
      checksums.put(columnIds.get(index), lists.get(2).get(index));
    }
    return new RowSample(entry.counter(), lists.getFirst(), checksums);
  }

  String formatHashes() {
    return Stream.of(rowHashes, checksums.keySet(), checksums.values())
        .map(RowSample::formatNumbers)
        .collect(Collectors.joining(";"));
  }

  /** Returns the text of a PostgreSQL array. */
  static String formatNumbers(Collection<Long> numbers) {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(",", "{", "}"));
  }

  static List<Long> parseNumbers(String array) {
    return Splitter.onPattern("[{,}]")
        .omitEmptyStrings()
        .splitToStream(array)
        .map(Long::valueOf)
        .toList();
  }
}
