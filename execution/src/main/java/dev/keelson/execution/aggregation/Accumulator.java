package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import java.util.List;

/**
 * The states of one aggregate call for any number of groups. Row {@code r} of a batch belongs to
 * group {@code groupIndexes[r]}. Rows with a NULL argument are ignored.
 *
 * <p>Invariant: a result depends only on the multiset of the group's rows, not on their order or on
 * how they were divided among merged states. That includes whether it overflows.
 */
public interface Accumulator {
  /** Makes the groups {@code [0, groupCount)} usable. A new group has no rows. */
  void ensureCapacity(int groupCount);

  /** May allocate space for {@code groupCount} groups, without creating them. */
  default void reserveCapacity(int groupCount) {}

  void addRows(int[] groupIndexes, RowBatch arguments);

  /** Has the effect of {@link #addRows}, for a batch of few groups. */
  default void addRowsOfFewGroups(GroupTotals totals, RowBatch arguments) {
    addRows(totals.getGroupIndexes(), arguments);
  }

  /** Adds the rows that {@code states} summarize. See {@link #gatherStates}. */
  void mergeStates(int[] groupIndexes, RowBatch states);

  /**
   * Returns the states of {@code groupIndexes[0..count)}, in columns of the types that {@link
   * AggregateFunctions#getIntermediateTypes} lists.
   */
  List<Column> gatherStates(int[] groupIndexes, int count);

  default List<Column> gatherStates(int[] groupIndexes, int count, ArrayArena arena) {
    return gatherStates(groupIndexes, count);
  }

  /** Returns for each row the state of a group that has only that row. Changes no group. */
  List<Column> createRowStates(RowBatch arguments);

  /** Returns the results of {@code groupIndexes[0..count)}, which can still receive rows. */
  Column gatherResults(int[] groupIndexes, int count);

  default Column gatherResults(int[] groupIndexes, int count, ArrayArena arena) {
    return gatherResults(groupIndexes, count);
  }

  /** Removes all groups and keeps the capacity, or returns false if that is not implemented. */
  default boolean tryClear() {
    return false;
  }

  long getRetainedBytes();
}
