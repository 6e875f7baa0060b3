package dev.keelson.execution.stream.state;

import java.util.Arrays;

/**
 * The entries in memory: append-only pages and an open-addressing index. A written entry never
 * changes, so a snapshot takes the addresses of the new entries and copies nothing on the task's
 * thread.
 */
final class MemTable {
  static final int ABSENT = 0;

  private static final int OFFSET_BITS = 18;
  private static final int PAGE_BYTES = 1 << OFFSET_BITS;
  private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int INITIAL_SLOT_COUNT = 1024;
  private static final int PREFETCHED_PROBE_LENGTH = 3;
  private static final long LOW_HALF = 0xFFFF_FFFFL;

  private final Entry entry = new Entry();

  // Page 0 is too small for an entry, so that no entry has the address ABSENT.
  private byte[][] pages = {new byte[1]};
  private int pageCount = 1;
  private int pageOffset;
  private long pageBytes;

  /** The low half of the hash, then the entry's address. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  private int keyCount;

  /** The prefix of the hash, then the address, of each entry that is in no file, oldest first. */
  private long[] dirtyEntries = new long[INITIAL_SLOT_COUNT];

  private int dirtyCount;
  private long dirtyBytes;
  private KeyRanges dirtyRanges = new KeyRanges();

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads of prefetchSlots.
  private long prefetchChecksum;

  /** Returns the size of the arrays, including those that the next growth and flush allocate. */
  long getRetainedBytes() {
    long slotCount = keyCount > slots.length / 2 ? 3L * slots.length : slots.length;
    return pageBytes + Long.BYTES * (slotCount + 2L * dirtyEntries.length);
  }

  boolean isNearAddressLimit() {
    return pageCount > MAX_PAGE_COUNT / 2;
  }

  boolean hasDirtyEntries() {
    return dirtyCount > 0;
  }

  void reserveSlots(int addedKeyCount) {
    while (keyCount + addedKeyCount > slots.length / 8 * 5) {
      growIndex();
    }
  }

  /**
   * Loads the first slots that the keys {@code [startIndex, endIndex)} probe, in a loop whose cache
   * misses overlap.
   */
  void prefetchSlots(StateKeys keys, int startIndex, int endIndex) {
    long checksum = 0;
    int mask = slots.length - 1;
    for (int keyIndex = startIndex; keyIndex < endIndex; keyIndex++) {
      int tag = (int) keys.getHash(keyIndex);
      checksum += slots[tag & mask] + slots[(tag + PREFETCHED_PROBE_LENGTH) & mask];
    }
    prefetchChecksum = checksum;
  }

  /** Loads the entries that {@code keys} probably have, after {@link #prefetchSlots}. */
  void prefetchEntries(StateKeys keys) {
    long checksum = 0;
    int mask = slots.length - 1;
    for (int keyIndex = 0; keyIndex < keys.getKeyCount(); keyIndex++) {
      int tag = (int) keys.getHash(keyIndex);
      long slot = slots[tag & mask];
      int address = (int) (slot >>> Integer.SIZE) == tag ? (int) slot : ABSENT;
      checksum += pages[address >>> OFFSET_BITS][address & (PAGE_BYTES - 1)];
    }
    prefetchChecksum = checksum;
  }

  /** Precedes the dirty entries of any of {@code keys}. */
  void addDirtyRanges(StateKeys keys) {
    dirtyRanges.addRanges(keys.getRanges());
  }

  /** Returns the slot that holds the key, or else the empty slot where it belongs. */
  int findSlot(StateKeys keys, int keyIndex) {
    int tag = (int) keys.getHash(keyIndex);
    int mask = slots.length - 1;
    int slotIndex = tag & mask;
    for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
      if ((int) (slot >>> Integer.SIZE) == tag && getEntry((int) slot).hasKey(keys, keyIndex)) {
        break;
      }
      slotIndex = (slotIndex + 1) & mask;
    }
    return slotIndex;
  }

  /** Returns the address of the slot's entry, or {@link #ABSENT}. */
  int getAddress(int slotIndex) {
    return (int) slots[slotIndex];
  }

  /** Returns a view that is valid until the next call of any method. */
  Entry getEntry(int address) {
    entry.moveTo(pages[address >>> OFFSET_BITS], address & (PAGE_BYTES - 1));
    return entry;
  }

  /**
   * Stores an entry in the slot that {@link #findSlot} returned for its key.
   *
   * @param valueLength may be {@link Entry#TOMBSTONE}
   * @param isDirty false for a copy of what a file holds
   * @return the entry's address
   */
  int putEntry(
      int slotIndex,
      StateKeys keys,
      int keyIndex,
      byte[] value,
      int valueStart,
      int valueLength,
      boolean isDirty) {
    long hash = keys.getHash(keyIndex);
    int keyStart = keys.getStart(keyIndex);
    int keyLength = keys.getEnd(keyIndex) - keyStart;
    byte[] page = reservePage(Entry.MAX_HEADER_BYTES + keyLength + Math.max(0, valueLength));
    int address = (pageCount - 1) << OFFSET_BITS | pageOffset;
    int offset = Entry.writeHeader(page, pageOffset, hash, keyLength, valueLength);
    System.arraycopy(keys.getData(), keyStart, page, offset, keyLength);
    offset += keyLength;
    if (valueLength > 0) {
      System.arraycopy(value, valueStart, page, offset, valueLength);
      offset += valueLength;
    }
    if (isDirty) {
      if (dirtyCount == dirtyEntries.length) {
        dirtyEntries = Arrays.copyOf(dirtyEntries, 2 * dirtyCount);
      }
      dirtyEntries[dirtyCount++] = (hash & ~LOW_HALF) | (address & LOW_HALF);
      dirtyBytes += offset - pageOffset;
    }
    pageOffset = offset;
    keyCount += slots[slotIndex] == 0 ? 1 : 0;
    slots[slotIndex] = hash << Integer.SIZE | (address & LOW_HALF);
    return address;
  }

  private byte[] reservePage(int byteCount) {
    // An entry that is larger than a page has a page to itself.
    if (pageOffset + byteCount > Math.min(PAGE_BYTES, pages[pageCount - 1].length)) {
      if (pageCount == MAX_PAGE_COUNT) {
        throw new IllegalStateException("One batch of state entries exceeds the address space");
      }
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount);
      }
      pages[pageCount] = new byte[Math.max(PAGE_BYTES, byteCount)];
      pageBytes += pages[pageCount++].length;
      pageOffset = 0;
    }
    return pages[pageCount - 1];
  }

  private void growIndex() {
    long[] grownSlots = new long[2 * slots.length];
    int mask = grownSlots.length - 1;
    for (long slot : slots) {
      if (slot != 0) {
        int slotIndex = (int) (slot >>> Integer.SIZE) & mask;
        while (grownSlots[slotIndex] != 0) {
          slotIndex = (slotIndex + 1) & mask;
        }
        grownSlots[slotIndex] = slot;
      }
    }
    slots = grownSlots;
  }

  /** Hands over the dirty entries, which another thread may then read. */
  DirtyEntries takeDirtyEntries() {
    DirtyEntries result =
        new DirtyEntries(pages, dirtyEntries, dirtyCount, dirtyBytes, dirtyRanges);
    dirtyRanges = new KeyRanges();
    dirtyEntries = new long[Math.max(INITIAL_SLOT_COUNT, dirtyCount + dirtyCount / 4)];
    dirtyCount = 0;
    dirtyBytes = 0;
    return result;
  }

  /** The entries written between two flushes. It yields only the newest of each key. */
  static final class DirtyEntries implements EntryCursor {
    private static final int DIGIT_BITS = 11;
    private static final int PREFETCH_DISTANCE = 64;
    private static final int PREFETCH_BYTES = 32;

    private final byte[][] pages;
    private final int entryCount;
    private final long byteCount;
    private final KeyRanges keyRanges;
    private final Entry entry = new Entry();
    private long[] references;
    private int nextIndex;

    /** The entries that have been yielded with the current prefix. */
    private long[] yieldedReferences = new long[1];

    private int yieldedCount;
    private final Entry yieldedEntry = new Entry();

    @SuppressWarnings("unused") // Keeps the compiler from removing the loads of prefetchEntries.
    private int prefetchChecksum;

    private DirtyEntries(
        byte[][] pages, long[] references, int entryCount, long byteCount, KeyRanges keyRanges) {
      this.keyRanges = keyRanges;
      this.pages = pages;
      this.references = references;
      this.entryCount = entryCount;
      this.byteCount = byteCount;
    }

    int getEntryCount() {
      return entryCount;
    }

    KeyRanges getKeyRanges() {
      return keyRanges;
    }

    long getByteCount() {
      return byteCount;
    }

    @Override
    public boolean advance() {
      if (nextIndex == 0) {
        sortReferences();
      }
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
      target.moveTo(pages[address >>> OFFSET_BITS], address & (PAGE_BYTES - 1));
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
        byte[] page = pages[address >>> OFFSET_BITS];
        int offset = address & (PAGE_BYTES - 1);
        checksum += page[offset] + page[Math.min(offset + PREFETCH_BYTES, page.length) - 1];
      }
      prefetchChecksum = checksum;
    }

    /** A radix sort by prefix. Its first pass reverses equal digits and the others are stable. */
    private void sortReferences() {
      long[] target = new long[entryCount];
      int digitMask = (1 << DIGIT_BITS) - 1;
      for (int shift = Integer.SIZE; shift < Long.SIZE; shift += DIGIT_BITS) {
        long[] source = references;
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
        references = target;
        target = source;
      }
    }
  }
}
