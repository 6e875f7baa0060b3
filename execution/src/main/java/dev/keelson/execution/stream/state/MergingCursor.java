package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/** Merges cursors into the newest entry of each key. */
final class MergingCursor implements EntryCursor {
  private static final int INPUT_INDEX_BITS = 24;
  private static final long EXHAUSTED = Long.MAX_VALUE;

  private final EntryCursor[] inputs;
  private final Predicate<Entry> isDropped;

  /**
   * A tournament tree. Leaf {@code inputs.length + i} has the prefix of the current entry of input
   * i, then i. Node n has the smaller of nodes 2n and 2n + 1.
   */
  private final long[] heads;

  /** The headers and keys of the entries seen so far with the current prefix. */
  private final ByteWriter seenKeys = new ByteWriter(256);

  private final Entry seenEntry = new Entry();
  private long currentPrefix = -1;
  private int currentInput = -1;

  /**
   * Creates a cursor.
   *
   * @param inputs ordered from the newest to the oldest; the keys of each are distinct
   * @param isDropped selects the keys to omit, by their newest entry
   */
  MergingCursor(List<? extends EntryCursor> inputs, Predicate<Entry> isDropped) {
    this.inputs = inputs.toArray(EntryCursor[]::new);
    this.isDropped = isDropped;
    this.heads = new long[2 * Math.max(1, inputs.size())];
    Arrays.fill(heads, EXHAUSTED);
    for (int inputIndex = 0; inputIndex < inputs.size(); inputIndex++) {
      advanceInput(inputIndex);
    }
  }

  @Override
  public boolean advance() {
    while (true) {
      if (currentInput >= 0) {
        advanceInput(currentInput);
      }
      long smallestHead = heads[1];
      if (smallestHead == EXHAUSTED) {
        currentInput = -1;
        return false;
      }
      currentInput = (int) smallestHead & ((1 << INPUT_INDEX_BITS) - 1);
      Entry entry = getEntry();
      // An input has each key once, so a key is unique if no other input has its prefix.
      long prefix = Entry.getPrefix(entry.hash);
      boolean isUnique = prefix != currentPrefix && prefix != findSecondHead() >>> INPUT_INDEX_BITS;
      if ((isUnique || recordKey(entry)) && !isDropped.test(entry)) {
        return true;
      }
    }
  }

  @Override
  public Entry getEntry() {
    return inputs[currentInput].getEntry();
  }

  /** Returns the index of the input that has the current entry. */
  int getInputIndex() {
    return currentInput;
  }

  private void advanceInput(int inputIndex) {
    EntryCursor input = inputs[inputIndex];
    long head =
        input.advance()
            ? Entry.getPrefix(input.getEntry().hash) << INPUT_INDEX_BITS | inputIndex
            : EXHAUSTED;
    for (int node = inputs.length + inputIndex; node > 0; node >>= 1) {
      heads[node] = head;
      head = findMinimum(head, heads[node ^ 1]);
    }
  }

  /** Returns the smallest head among the inputs other than the current one. */
  private long findSecondHead() {
    long head = EXHAUSTED;
    for (int node = inputs.length + currentInput; node > 1; node >>= 1) {
      head = findMinimum(head, heads[node ^ 1]);
    }
    return head;
  }

  /** Returns the smaller of two values that are not negative, without an unpredictable branch. */
  private static long findMinimum(long first, long second) {
    long difference = first - second;
    return second + (difference & (difference >> (Long.SIZE - 1)));
  }

  /** Returns whether {@code entry} is the first with its key. */
  private boolean recordKey(Entry entry) {
    if (Entry.getPrefix(entry.hash) != currentPrefix) {
      currentPrefix = Entry.getPrefix(entry.hash);
      seenKeys.setSize(0);
    }
    for (int offset = 0; offset < seenKeys.getSize(); offset = seenEntry.valueStart) {
      seenEntry.moveTo(seenKeys.getArray(), offset);
      if (seenEntry.hasKey(entry.hash, entry.data, entry.keyStart, entry.valueStart)) {
        return false;
      }
    }
    seenKeys.writeBytes(entry.data, entry.start, entry.valueStart - entry.start);
    return true;
  }
}
