package dev.keelson.execution.stream.state;

/**
 * The entries in memory: {@link EntryPages} and an open-addressing index. An entry is overwritten
 * in place until the next flush, and never changes afterwards. A snapshot therefore takes the
 * addresses of the new entries, and copies nothing on the task's thread.
 *
 * <p>The byte before each entry tells whether it is among the dirty entries.
 */
final class MemTable {
  /** No entry has this address, because of the byte that precedes it. */
  static final int ABSENT = 0;

  private static final int INITIAL_SLOT_COUNT = 1024;
  private static final int PREFETCHED_PROBE_LENGTH = 3;

  /** An eviction rebuilds about this many slots at a time, within the first-level cache. */
  private static final int SWEEP_SLOT_COUNT = 1024;

  private static final long ADDRESS_MASK = 0xFFFF_FFFFL;
  private static final long TAG_MASK = (long) Integer.MAX_VALUE << Integer.SIZE;

  /** Set in the slot of a key that has been read since it was loaded or survived an eviction. */
  private static final long REFERENCED_FLAG = Long.MIN_VALUE;

  private static final byte CLEAN = 0;
  private static final byte DIRTY = 1;

  private final Entry entry = new Entry();
  private final EntryPages pages = new EntryPages();

  /** The referenced flag, the low 31 bits of the hash, and the entry's address. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  private int keyCount;
  private DirtyEntries dirtyEntries = new DirtyEntries(INITIAL_SLOT_COUNT);

  /** No other thread reads the entries from this address on. */
  private int mutableAddress;

  @SuppressWarnings("unused") // Keeps the compiler from removing the loads of prefetchSlots.
  private long prefetchChecksum;

  /** Returns the size of the arrays, including those that the next growth and flush allocate. */
  long getRetainedBytes() {
    long slotCount = keyCount > slots.length / 2 ? 3L * slots.length : slots.length;
    return pages.getRetainedBytes() + Long.BYTES * slotCount + dirtyEntries.getRetainedBytes();
  }

  /** Releases a little unused memory, or returns false if there is none. */
  boolean tryReleaseFreePage() {
    return pages.tryReleaseFreePage();
  }

  boolean hasDirtyEntries() {
    return dirtyEntries.getEntryCount() > 0;
  }

  void reserveSlots(int addedKeyCount) {
    while (keyCount + addedKeyCount > slots.length / 8 * 5) {
      long[] previousSlots = slots;
      slots = new long[2 * previousSlots.length];
      for (long slot : previousSlots) {
        if (slot != 0) {
          insertSlot(slot);
        }
      }
    }
  }

  private void insertSlot(long slot) {
    int mask = slots.length - 1;
    int slotIndex = (int) (slot >>> Integer.SIZE) & mask;
    while (slots[slotIndex] != 0) {
      slotIndex = (slotIndex + 1) & mask;
    }
    slots[slotIndex] = slot;
  }

  /**
   * Loads the first slots that the keys {@code [startIndex, endIndex)} probe, in a loop whose cache
   * misses overlap.
   */
  void prefetchSlots(StateKeys keys, int startIndex, int endIndex) {
    long checksum = 0;
    int mask = slots.length - 1;
    for (int keyIndex = startIndex; keyIndex < endIndex; keyIndex++) {
      int hash = (int) keys.getHash(keyIndex);
      checksum += slots[hash & mask] + slots[(hash + PREFETCHED_PROBE_LENGTH) & mask];
    }
    prefetchChecksum = checksum;
  }

  /** Loads the entries that those keys probably have, after {@link #prefetchSlots}. */
  void prefetchEntries(StateKeys keys, int startIndex, int endIndex) {
    long checksum = 0;
    int mask = slots.length - 1;
    for (int keyIndex = startIndex; keyIndex < endIndex; keyIndex++) {
      long hash = keys.getHash(keyIndex);
      long slot = slots[(int) hash & mask];
      int address = (slot & TAG_MASK) == getTag(hash) ? (int) slot : ABSENT;
      checksum += pages.getPage(address)[EntryPages.getOffset(address)];
    }
    prefetchChecksum = checksum;
  }

  private static long getTag(long hash) {
    return (hash << Integer.SIZE) & TAG_MASK;
  }

  /** Precedes the dirty entries of any of {@code keys}, which have the given form. */
  void prepareWrite(StateKeys keys, EntryForm form) {
    dirtyEntries.describeKeys(keys.getRanges(), form);
  }

  /** Returns the slot that holds the key, or else the empty slot where it belongs. */
  int findSlot(StateKeys keys, int keyIndex) {
    long hash = keys.getHash(keyIndex);
    int mask = slots.length - 1;
    int slotIndex = (int) hash & mask;
    for (long slot = slots[slotIndex]; slot != 0; slot = slots[slotIndex]) {
      if ((slot & TAG_MASK) == getTag(hash) && getEntry((int) slot).hasKey(keys, keyIndex)) {
        break;
      }
      slotIndex = (slotIndex + 1) & mask;
    }
    return slotIndex;
  }

  /** Returns the address of the slot's entry, or {@link #ABSENT}, and records that it is in use. */
  int referenceSlot(int slotIndex) {
    long slot = slots[slotIndex];
    if (slot != 0) {
      slots[slotIndex] = slot | REFERENCED_FLAG;
    }
    return (int) slot;
  }

  /** Returns a view that is valid until the next call of any method. */
  Entry getEntry(int address) {
    entry.moveTo(pages.getPage(address), EntryPages.getOffset(address));
    return entry;
  }

  /** Stores a dirty entry without a value in the empty slot that {@link #findSlot} returned. */
  void addKey(int slotIndex, StateKeys keys, int keyIndex) {
    keyCount++;
    slots[slotIndex] =
        getTag(keys.getHash(keyIndex)) | (appendDirtyKey(keys, keyIndex, 0) & ADDRESS_MASK);
  }

  /**
   * Stores a dirty entry in the slot that {@link #findSlot} returned for its key.
   *
   * @param valueLength may be {@link Entry#TOMBSTONE}
   */
  void putEntry(
      int slotIndex, StateKeys keys, int keyIndex, byte[] value, int valueStart, int valueLength) {
    long slot = slots[slotIndex];
    if (slot == 0) {
      keyCount++;
    } else if (tryOverwriteValue((int) slot, value, valueStart, valueLength)) {
      return;
    }
    int address = appendDirtyKey(keys, keyIndex, valueLength);
    if (valueLength > 0) {
      Entry added = getEntry(address);
      System.arraycopy(value, valueStart, added.data, added.valueStart, valueLength);
    }
    slots[slotIndex] =
        (slot & REFERENCED_FLAG) | getTag(keys.getHash(keyIndex)) | (address & ADDRESS_MASK);
  }

  /** If it returns false, it counts the entry at {@code address} as superseded. */
  private boolean tryOverwriteValue(int address, byte[] value, int valueStart, int valueLength) {
    Entry stored = getEntry(address);
    if (address - mutableAddress < 0
        || stored.isTombstone
        || stored.end - stored.valueStart != valueLength) {
      pages.addDeadBytes(address, 1 + stored.end - stored.start);
      return false;
    }
    System.arraycopy(value, valueStart, stored.data, stored.valueStart, valueLength);
    if (stored.data[stored.start - 1] == CLEAN) {
      stored.data[stored.start - 1] = DIRTY;
      dirtyEntries.addEntry(stored.hash, address, stored.end - stored.start);
    }
    return true;
  }

  /** Appends an entry whose value is still undefined, and returns its address. */
  private int appendDirtyKey(StateKeys keys, int keyIndex, int valueLength) {
    long hash = keys.getHash(keyIndex);
    int keyStart = keys.getStart(keyIndex);
    int keyLength = keys.getEnd(keyIndex) - keyStart;
    int byteCount = Entry.computeByteCount(keyLength, valueLength);
    int address = pages.allocateBytes(1 + byteCount) + 1;
    byte[] page = pages.getTailPage();
    int offset = EntryPages.getOffset(address);
    page[offset - 1] = DIRTY;
    offset = Entry.writeHeader(page, offset, hash, keyLength, valueLength);
    System.arraycopy(keys.getData(), keyStart, page, offset, keyLength);
    dirtyEntries.addEntry(hash, address, byteCount);
    return address;
  }

  /**
   * Copies a run's entry into the slot that {@link #findSlot} returned for its key, unless a
   * repetition of the key has already done so. Returns the address of the copy.
   */
  int cacheEntry(int slotIndex, Entry source) {
    if (slots[slotIndex] == 0) {
      keyCount++;
      slots[slotIndex] = appendCleanEntry(source);
    }
    return (int) slots[slotIndex];
  }

  /** Returns the slot for the copy. */
  private long appendCleanEntry(Entry source) {
    int address = pages.allocateBytes(1 + source.end - source.start) + 1;
    byte[] page = pages.getTailPage();
    int offset = EntryPages.getOffset(address);
    page[offset - 1] = CLEAN;
    System.arraycopy(source.data, source.start, page, offset, source.end - source.start);
    return getTag(source.hash) | (address & ADDRESS_MASK);
  }

  /** Returns a lower bound on the numbers of the pages that hold dirty entries. */
  long getFirstDirtyPageNumber() {
    return pages.getPageNumber(mutableAddress);
  }

  /** Hands over the dirty entries, which another thread may read until their pages are evicted. */
  DirtyEntries takeDirtyEntries() {
    DirtyEntries result = dirtyEntries;
    result.setPages(pages.getRing());
    int entryCount = result.getEntryCount();
    dirtyEntries = new DirtyEntries(Math.max(INITIAL_SLOT_COUNT, entryCount + entryCount / 4));
    mutableAddress = pages.getTailAddress();
    return result;
  }

  /**
   * Returns the argument for {@link #evictPages}: the end of the older half of the pages, or {@code
   * preferredEndNumber} if that is a little less.
   */
  long chooseEvictionEnd(long preferredEndNumber) {
    long firstNumber = pages.getFirstPageNumber();
    long pageCount = pages.getEndPageNumber() - firstNumber;
    return Math.clamp(preferredEndNumber, firstNumber + pageCount / 3, firstNumber + pageCount / 2);
  }

  /**
   * Frees the pages below {@code endPageNumber}. Up to half of their size is first copied to the
   * tail: all current entries if they fit, and otherwise referenced ones. No entry is dirty.
   *
   * @return whether any key has left the table
   */
  boolean evictPages(long endPageNumber) {
    int previousKeyCount = keyCount;
    long maxSurvivorBytes = pages.sumPageBytes(endPageNumber) / 2;
    mutableAddress = pages.getTailAddress();
    new Sweep(
            EntryPages.getPageAddress(endPageNumber),
            maxSurvivorBytes,
            pages.sumDeadBytes(endPageNumber) >= maxSurvivorBytes)
        .sweepSlots();
    pages.evictPages(endPageNumber);
    return keyCount < previousKeyCount;
  }

  /** Rebuilds the index in place, without the entries below an address. */
  private final class Sweep {
    private final int endAddress;

    /** Makes every slot count as referenced, or is 0. */
    private final long impliedFlag;

    private long freeSurvivorBytes;
    private long[] keptSlots = new long[0];

    Sweep(int endAddress, long maxSurvivorBytes, boolean keepsAllEntries) {
      this.endAddress = endAddress;
      this.freeSurvivorBytes = maxSurvivorBytes;
      this.impliedFlag = keepsAllEntries ? REFERENCED_FLAG : 0;
    }

    /** No probe sequence passes an empty slot, so the ranges between them are independent. */
    void sweepSlots() {
      int firstIndex = findEmptySlot(0);
      keyCount = 0;
      for (int startIndex = firstIndex; startIndex < firstIndex + slots.length; ) {
        int endIndex =
            findEmptySlot(Math.min(startIndex + SWEEP_SLOT_COUNT, firstIndex + slots.length));
        reinsertSlots(removeSlots(startIndex, endIndex));
        startIndex = endIndex;
      }
    }

    private int findEmptySlot(int startIndex) {
      int index = startIndex;
      while (slots[index & (slots.length - 1)] != 0) {
        index++;
      }
      return index;
    }

    /** Empties a range, and returns the count of its slots that are now in {@link #keptSlots}. */
    private int removeSlots(int startIndex, int endIndex) {
      if (keptSlots.length < endIndex - startIndex) {
        keptSlots = new long[2 * (endIndex - startIndex)];
      }
      long[] table = slots;
      long[] kept = keptSlots;
      int keptCount = 0;
      for (int index = startIndex; index < endIndex; index++) {
        long slot = table[index & (table.length - 1)];
        table[index & (table.length - 1)] = 0;
        kept[keptCount] = slot;
        // Sign bits replace three unpredictable branches.
        long isUsed = slot | -slot;
        long isRecent = ~((int) slot - endAddress);
        keptCount += (int) ((isUsed & (isRecent | slot | impliedFlag)) >>> (Long.SIZE - 1));
      }
      return keptCount;
    }

    private void reinsertSlots(int keptCount) {
      for (int index = 0; index < keptCount; index++) {
        long slot = keptSlots[index];
        if ((int) slot - endAddress < 0) {
          if (freeSurvivorBytes <= 0) {
            continue;
          }
          Entry survivor = getEntry((int) slot);
          freeSurvivorBytes -= survivor.end - survivor.start;
          if (freeSurvivorBytes < 0) {
            continue;
          }
          slot = appendCleanEntry(survivor);
        }
        insertSlot(slot);
        keyCount++;
      }
    }
  }
}
