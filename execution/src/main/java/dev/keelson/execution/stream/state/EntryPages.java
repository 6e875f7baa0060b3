package dev.keelson.execution.stream.state;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The pages of a memory table: a log that grows at its tail and is evicted from its head. An
 * address is the low bits of a page's number followed by an offset, so addresses wrap around and
 * are compared by their difference. Evicted pages are reused, which spares the garbage collector
 * from copying every entry.
 */
final class EntryPages {
  private static final int OFFSET_BITS = 18;
  private static final int PAGE_BYTES = 1 << OFFSET_BITS;

  /** Keeps the difference of any two addresses within an int. */
  private static final int MAX_PAGE_COUNT = (1 << (Integer.SIZE - 1 - OFFSET_BITS)) - 1;

  private static final byte[] NO_PAGE = new byte[1];

  private final Deque<byte[]> freePages = new ArrayDeque<>();

  /** Page n is at {@code n % ring.length}. */
  private byte[][] ring = {NO_PAGE};

  /** Per page, the bytes of the entries that later ones have superseded. */
  private int[] deadBytes = new int[1];

  private long firstPageNumber;
  private long endPageNumber;
  private byte[] tailPage = NO_PAGE;
  private int tailOffset = PAGE_BYTES;
  private long retainedBytes;

  /** Returns the page of {@code address} in a result of {@link #getRing}. */
  static byte[] getPage(byte[][] ring, int address) {
    return ring[(address >>> OFFSET_BITS) & (ring.length - 1)];
  }

  byte[] getPage(int address) {
    return getPage(ring, address);
  }

  static int getOffset(int address) {
    return address & (PAGE_BYTES - 1);
  }

  static int getPageAddress(long pageNumber) {
    return (int) pageNumber << OFFSET_BITS;
  }

  /** Returns an array that has each current page until that page is evicted. */
  byte[][] getRing() {
    return ring;
  }

  long getFirstPageNumber() {
    return firstPageNumber;
  }

  long getEndPageNumber() {
    return endPageNumber;
  }

  long getPageNumber(int address) {
    return firstPageNumber + ((address - getPageAddress(firstPageNumber)) >>> OFFSET_BITS);
  }

  /** Returns an address above those of all allocations so far, and not above any later one. */
  int getTailAddress() {
    return getPageAddress(endPageNumber - 1) + Math.min(tailOffset, PAGE_BYTES);
  }

  /** Returns the page of the latest allocation. */
  byte[] getTailPage() {
    return tailPage;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** Returns the address of {@code byteCount} bytes with undefined contents. */
  int allocateBytes(int byteCount) {
    if (byteCount > PAGE_BYTES - tailOffset) {
      addPage(byteCount);
    }
    int address = getPageAddress(endPageNumber - 1) + tailOffset;
    tailOffset += byteCount;
    return address;
  }

  private void addPage(int byteCount) {
    if (endPageNumber - firstPageNumber == MAX_PAGE_COUNT) {
      throw new IllegalStateException("One batch of state entries exceeds the address space");
    }
    if (endPageNumber - firstPageNumber == ring.length) {
      growRing();
    }
    // An entry that is larger than a page has a page to itself.
    if (byteCount > PAGE_BYTES || freePages.isEmpty()) {
      tailPage = new byte[Math.max(PAGE_BYTES, byteCount)];
      retainedBytes += tailPage.length;
    } else {
      tailPage = freePages.removeLast();
    }
    ring[getRingIndex(endPageNumber)] = tailPage;
    deadBytes[getRingIndex(endPageNumber)] = 0;
    endPageNumber++;
    tailOffset = 0;
  }

  private void growRing() {
    byte[][] grownRing = new byte[2 * ring.length][];
    Arrays.fill(grownRing, NO_PAGE);
    int[] grownDeadBytes = new int[grownRing.length];
    for (long number = firstPageNumber; number < endPageNumber; number++) {
      int grownIndex = (int) number & (grownRing.length - 1);
      grownRing[grownIndex] = ring[getRingIndex(number)];
      grownDeadBytes[grownIndex] = deadBytes[getRingIndex(number)];
    }
    ring = grownRing;
    deadBytes = grownDeadBytes;
  }

  private int getRingIndex(long pageNumber) {
    return (int) pageNumber & (ring.length - 1);
  }

  void addDeadBytes(int address, int byteCount) {
    deadBytes[getRingIndex(address >>> OFFSET_BITS)] += byteCount;
  }

  /** Returns the size of the pages below {@code endNumber}. */
  long sumPageBytes(long endNumber) {
    long byteCount = 0;
    for (long number = firstPageNumber; number < endNumber; number++) {
      byteCount += ring[getRingIndex(number)].length;
    }
    return byteCount;
  }

  long sumDeadBytes(long endNumber) {
    long byteCount = 0;
    for (long number = firstPageNumber; number < endNumber; number++) {
      byteCount += deadBytes[getRingIndex(number)];
    }
    return byteCount;
  }

  /** Frees the pages below {@code endNumber}, which exclude the tail. No thread may read them. */
  void evictPages(long endNumber) {
    for (; firstPageNumber < endNumber; firstPageNumber++) {
      byte[] page = ring[getRingIndex(firstPageNumber)];
      ring[getRingIndex(firstPageNumber)] = NO_PAGE;
      if (page.length == PAGE_BYTES) {
        freePages.addLast(page);
      } else {
        retainedBytes -= page.length;
      }
    }
  }

  /** Leaves a free page to the garbage collector, or returns false if there is none. */
  boolean tryReleaseFreePage() {
    if (freePages.isEmpty()) {
      return false;
    }
    retainedBytes -= freePages.removeLast().length;
    return true;
  }
}
