package dev.keelson.execution.stream;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.StateKeys;
import java.util.Arrays;

/** Reads and writes a store whose values are counts. An absent key has the count 0. */
final class RowCounts {
  private RowCounts() {}

  static long[] readCounts(KeyedStateStore store, StateKeys keys) {
    BytesColumn values = store.readValues(keys);
    long[] counts = new long[keys.getKeyCount()];
    Arrays.setAll(
        counts,
        index ->
            LittleEndian.getPaddedLong(
                values.getData(), values.getStart(index), values.getEnd(index)));
    return counts;
  }

  static void writeCounts(KeyedStateStore store, StateKeys keys, long[] counts) {
    BytesColumnBuilder values = new BytesColumnBuilder(counts.length);
    byte[] value = new byte[Long.BYTES];
    for (long count : counts) {
      if (count == 0) {
        values.appendNull();
      } else {
        LittleEndian.setLong(value, 0, count);
        values.appendBytes(value);
      }
    }
    store.writeValues(keys, values.build());
  }
}
