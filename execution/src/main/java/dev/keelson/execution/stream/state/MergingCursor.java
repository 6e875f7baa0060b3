package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteWriter;
import java.util.List;
import java.util.function.Predicate;

/** Merges cursors into the newest entry of each key. */
final class MergingCursor implements EntryCursor {
  private static final int INPUT_INDEX_BITS = 24;
  private static final long EXHAUSTED = Long.MAX_VALUE;

  private final EntryCursor[] inputs;
  private final Predicate<Entry> isDropped;

  /** Per input, the prefix of its current entry, then its index. */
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
    this.heads = new long[inputs.size()];
    for (int inputIndex = 0; inputIndex < heads.length; inputIndex++) {
      advanceInput(inputIndex);
    }
  }

  @Override
  public boolean advance() {
    while (true) {
      if (currentInput >= 0) {
        advanceInput(currentInput);
      }
      long smallestHead = EXHAUSTED;
      long secondHead = EXHAUSTED;
      for (long head : heads) {
        secondHead = Math.min(secondHead, Math.max(smallestHead, head));
        smallestHead = Math.min(smallestHead, head);
      }
      if (smallestHead == EXHAUSTED) {
        currentInput = -1;
        return false;
      }
      currentInput = (int) smallestHead & ((1 << INPUT_INDEX_BITS) - 1);
      Entry entry = getEntry();
      // An input has each key once, so a key is unique if no other input has its prefix.
      long prefix = Entry.getPrefix(entry.hash);
      boolean isUnique = prefix != currentPrefix && prefix != secondHead >>> INPUT_INDEX_BITS;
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
    heads[inputIndex] =
        input.advance()
            ? Entry.getPrefix(input.getEntry().hash) << INPUT_INDEX_BITS | inputIndex
            : EXHAUSTED;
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
