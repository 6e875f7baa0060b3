package dev.keelson.execution.stream.change;

import dev.keelson.execution.stream.state.KeyedRows;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** The rows that one input stores for the keys of a change, by key index. */
public interface StoredRows {
  /** Returns whether the rows may not fit in memory. */
  boolean isLarge();

  /** Returns by key the count of its rows, without those that cancel each other. */
  long[] countNetRows();

  /** Emits the rows of the keys whose indexes satisfy {@code isSelected}. */
  void emitKeyedRows(IntPredicate isSelected, Consumer<KeyedRows> output);

  /** Returns the rows of {@link #emitKeyedRows} in one batch. */
  KeyedRows readKeyedRows(IntPredicate isSelected);

  /** Removes the rows of {@code replacedKeys}, and then applies the changes. */
  void writeRows(BitSet replacedKeys, List<KeyedRows> insertions, List<KeyedRows> deletions);
}
