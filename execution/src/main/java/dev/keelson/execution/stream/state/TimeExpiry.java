package dev.keelson.execution.stream.state;

import dev.keelson.columnar.DataType;
import dev.keelson.execution.stream.state.KeyedStateStore.KeyExpiry;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongPredicate;

/**
 * Expires keys by a time column, which lets a store drop whole runs without reading them.
 *
 * @param isTimeExpired holds for all times up to some bound, and for no later one
 */
public record TimeExpiry(List<DataType> keyTypes, int timeColumn, LongPredicate isTimeExpired)
    implements KeyExpiry {
  @Override
  public boolean isExpired(byte[] data, int start) {
    OptionalLong time = RowCodec.readLong(keyTypes, timeColumn, data, start);
    return time.isPresent() && isTimeExpired.test(time.getAsLong());
  }

  /**
   * Returns whether all keys within {@code ranges} are expired. A NULL time never is, and the
   * ranges have it as 0.
   */
  boolean areAllExpired(KeyRanges ranges) {
    int rangeColumn = StateKeys.getRangeColumnIndex(keyTypes, timeColumn);
    OptionalLong latestTime = ranges.findMaximum(rangeColumn);
    return latestTime.isPresent()
        && isTimeExpired.test(latestTime.getAsLong())
        && !ranges.mayContainValue(rangeColumn, 0);
  }
}
