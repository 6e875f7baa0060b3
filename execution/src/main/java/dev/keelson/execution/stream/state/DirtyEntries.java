package dev.keelson.execution.stream.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.LittleEndian;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a memory table that were written between two flushes. The task's thread collects
 * them. Another thread then reads the newest entry of each key, in the order of a run.
 */
final class DirtyEntries implements EntryCursor, WordKeySource, RunWriter.Content {
  private static final int DIGIT_BITS = 11;
  private static final int PREFETCH_DISTANCE = 64;
  private static final int PREFETCH_BYTES = 32;
  private static final long ADDRESS_MASK = 0xFFFF_FFFFL;

  private final KeyRanges keyRanges = new KeyRanges();
  private @Nullable EntryForm form;
  private byte[][] pages = new byte[0][];

  /**
   * The prefix of the hash, then the address, of each entry; oldest first until they are sorted.
   */
  private long[] references;

  private int entryCount;
  private long byteCount;

  private final Entry entry = new Entry();
  private int nextIndex;

  /** The entries that have been yielded with the current prefix. */
  private long[] yieldedReferences = new long[1];

  private int yieldedCount;
  private final Entry yieldedEntry = new Entry();

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads of prefetchEntries.
  private int prefetchChecksum;

  DirtyEntries(int capacity) {
    references = new long[capacity];
  }

  /** Precedes the entries of keys within {@code ranges}. */
  void describeKeys(KeyRanges ranges, EntryForm addedForm) {
    keyRanges.addRanges(ranges);
    form = form == null ? addedForm : form.combineForms(addedForm);
  }

  void addEntry(long hash, int address, int entryBytes) {
    if (entryCount == references.length) {
      references = Arrays.copyOf(references, 2 * entryCount);
    }
    references[entryCount++] = (hash & ~ADDRESS_MASK) | (address & ADDRESS_MASK);
    byteCount += entryBytes;
  }

  /** Follows the last entry. {@code ring} is from {@link EntryPages#getRing}. */
  void setPages(byte[][] ring) {
    pages = ring;
  }

  int getEntryCount() {
    return entryCount;
  }

  /** Includes the array that sorting allocates. */
  long getRetainedBytes() {
    return 2L * Long.BYTES * references.length;
  }

  RunLayout planLayout(KeyGroupRange keyGroups) {
    return RunLayout.planLayout(keyGroups, keyRanges, requireNonNull(form), entryCount, byteCount);
  }

  @Override
  public void writeTo(RunWriter writer) throws IOException {
    sortReferences();
    if (requireNonNull(form).wordCount() > 0) {
      writer.writeKeys(this);
    } else {
      writer.writeEntries(this);
    }
  }

  /** A set adds only absent keys, and every eviction follows a flush, so the keys are distinct. */
  @Override
  public void readKeys(long endPrefix, WordKeys target) {
    int endIndex = nextIndex;
    while (endIndex < entryCount && Entry.getPrefix(references[endIndex]) < endPrefix) {
      endIndex++;
    }
    while (nextIndex < endIndex) {
      int keyCount = Math.min(PREFETCH_DISTANCE, endIndex - nextIndex);
      prefetchEntries();
      decodeKeys(target, target.addKeys(keyCount), keyCount);
      nextIndex += keyCount;
    }
  }

  private void decodeKeys(WordKeys target, int firstIndex, int keyCount) {
    long[][] columns = target.columns;
    for (int index = 0; index < keyCount; index++) {
      int address = (int) references[nextIndex + index];
      byte[] page = EntryPages.getPage(pages, address);
      int offset = EntryPages.getOffset(address);
      target.hashes[firstIndex + index] = LittleEndian.getLong(page, offset);
      offset += Entry.SHORT_HEADER_BYTES;
      for (long[] values : columns) {
        values[firstIndex + index] = RowCodec.readWord(page, offset);
        offset += 1 + page[offset];
      }
    }
  }

  @Override
  public boolean advance() {
    while (nextIndex < entryCount) {
      if (nextIndex % PREFETCH_DISTANCE == 0) {
        prefetchEntries();
      }
      long reference = references[nextIndex++];
      moveToReference(entry, reference);
      if (recordKey(reference)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the current entry is the first, and so the newest, with its key. */
  private boolean recordKey(long reference) {
    if (Entry.getPrefix(reference) != Entry.getPrefix(yieldedReferences[0])) {
      yieldedCount = 0;
    }
    for (int index = 0; index < yieldedCount; index++) {
      moveToReference(yieldedEntry, yieldedReferences[index]);
      if (yieldedEntry.hasKey(entry.hash, entry.data, entry.keyStart, entry.valueStart)) {
        return false;
      }
    }
    if (yieldedCount == yieldedReferences.length) {
      yieldedReferences = Arrays.copyOf(yieldedReferences, 2 * yieldedCount);
    }
    yieldedReferences[yieldedCount++] = reference;
    return true;
  }

  private void moveToReference(Entry target, long reference) {
    int address = (int) reference;
    target.moveTo(EntryPages.getPage(pages, address), EntryPages.getOffset(address));
  }

  @Override
  public Entry getEntry() {
    return entry;
  }

  private void prefetchEntries() {
    int checksum = 0;
    int endIndex = Math.min(entryCount, nextIndex + PREFETCH_DISTANCE);
    for (int index = nextIndex; index < endIndex; index++) {
      int address = (int) references[index];
      byte[] page = EntryPages.getPage(pages, address);
      int offset = EntryPages.getOffset(address);
      checksum += page[offset] + page[Math.min(offset + PREFETCH_BYTES, page.length) - 1];
    }
    prefetchChecksum = checksum;
  }

  /** A radix sort by prefix. Its first pass reverses equal digits and the others are stable. */
  private void sortReferences() {
    long[] target = new long[entryCount];
    for (int shift = Integer.SIZE; shift < Long.SIZE; shift += DIGIT_BITS) {
      long[] source = references;
      sortByDigit(source, target, shift);
      references = target;
      target = source;
    }
  }

  private void sortByDigit(long[] source, long[] target, int shift) {
    int digitMask = (1 << DIGIT_BITS) - 1;
    int[] positions = new int[digitMask + 2];
    for (int index = 0; index < entryCount; index++) {
      positions[((int) (source[index] >>> shift) & digitMask) + 1]++;
    }
    for (int digit = 0; digit <= digitMask; digit++) {
      positions[digit + 1] += positions[digit];
    }
    boolean isReversed = shift == Integer.SIZE;
    for (int index = 0; index < entryCount; index++) {
      long reference = source[isReversed ? entryCount - 1 - index : index];
      target[positions[(int) (reference >>> shift) & digitMask]++] = reference;
    }
  }
}
