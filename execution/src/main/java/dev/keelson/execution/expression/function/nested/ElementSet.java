package dev.keelson.execution.expression.function.nested;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowHasher;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;

/** A hash set of the rows of one column, by value. NULL equals NULL. */
final class ElementSet {
  private final Column elements;

  /** Row indexes plus 1, with linear probing. At least half of the slots are 0. */
  private final int[] slots;

  ElementSet(Column elements, int maxElementCount) {
    ExpressionMemory.reserveBytes(2L * maxElementCount * Integer.BYTES);
    this.elements = elements;
    this.slots = new int[2 * maxElementCount + 1];
  }

  /** Returns false if the set already has the value of row {@code rowIndex}. */
  boolean addElement(int rowIndex) {
    int slot = findSlot(elements, rowIndex);
    boolean isNew = slots[slot] == 0;
    slots[slot] = rowIndex + 1;
    return isNew;
  }

  boolean containsValue(Column values, int rowIndex) {
    return slots[findSlot(values, rowIndex)] != 0;
  }

  static boolean areEqual(Column left, int leftIndex, Column right, int rightIndex) {
    return left.isNull(leftIndex) == right.isNull(rightIndex)
        && ValueOrder.compareValues(left, leftIndex, right, rightIndex, 0) == 0;
  }

  private int findSlot(Column values, int rowIndex) {
    long hash =
        switch (values) {
          case LongColumn longs -> RowHasher.hashLong(longs.getLong(rowIndex));
          case Int128Column wide ->
              RowHasher.combine(
                  RowHasher.hashLong(wide.getHighWords()[rowIndex]), wide.getLowWords()[rowIndex]);
          case BytesColumn bytes ->
              RowHasher.hashBytes(
                  bytes.getData(), bytes.getStart(rowIndex), bytes.getEnd(rowIndex));
        };
    int slot = RowHasher.getPartition(hash, slots.length);
    while (slots[slot] != 0 && !areEqual(elements, slots[slot] - 1, values, rowIndex)) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }
}
