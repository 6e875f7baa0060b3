package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** For each group, whether it has received a value that is not NULL. */
final class ValueFlags {
  private boolean[] flags = new boolean[0];
  private int groupCount;

  /** The groups below this index all have a value, so their flags need no access. */
  private int prefixLength;

  void ensureCapacity(int newGroupCount) {
    flags = ArrayGrowth.ensureLength(flags, newGroupCount);
    groupCount = Math.max(groupCount, newGroupCount);
  }

  void clear() {
    Arrays.fill(flags, 0, groupCount, false);
    groupCount = 0;
    prefixLength = 0;
  }

  boolean hasValue(int groupIndex) {
    return flags[groupIndex];
  }

  void markValue(int groupIndex) {
    flags[groupIndex] = true;
  }

  void markValues(int[] groupIndexes, Column column) {
    if (prefixLength == groupCount) {
      return;
    }
    boolean[] target = flags;
    boolean[] nulls = column.getNulls();
    // Earlier groups are redirected to one flag that is set already, which avoids cache misses.
    int minIndex = Math.max(0, prefixLength - 1);
    if (nulls == null) {
      for (int row = 0; row < column.getRowCount(); row++) {
        target[Math.max(minIndex, groupIndexes[row])] = true;
      }
    } else {
      for (int row = 0; row < column.getRowCount(); row++) {
        target[groupIndexes[row]] |= !nulls[row];
      }
    }
    extendPrefix();
  }

  private void extendPrefix() {
    int length = prefixLength;
    while (length < groupCount && flags[length]) {
      length++;
    }
    prefixLength = length;
  }

  /** Returns the NULL flags of {@code groupIndexes[0..count)}, or null if each has a value. */
  boolean @Nullable [] gatherNulls(int[] groupIndexes, int count) {
    if (prefixLength == groupCount) {
      return null;
    }
    boolean[] nulls = new boolean[count];
    boolean hasNull = false;
    for (int index = 0; index < count; index++) {
      nulls[index] = !flags[groupIndexes[index]];
      hasNull |= nulls[index];
    }
    return hasNull ? nulls : null;
  }
}
