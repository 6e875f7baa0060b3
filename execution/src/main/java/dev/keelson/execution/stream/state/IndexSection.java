package dev.keelson.execution.stream.state;

import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.execution.stream.state.RunLayout.Section;
import java.util.BitSet;
import java.util.zip.CRC32C;

/**
 * The filter or the directory of a run. A page is fetched and verified when it is first needed, so
 * the first lookup in a run costs the same whatever the run's size. A section without page
 * checksums is verified as a whole. One thread at a time may request and load pages; any thread may
 * call the other methods.
 */
final class IndexSection {
  private static final int MAX_READ_BYTES = 64 << 10;

  private final RunFile file;
  private final Section section;
  private final BitSet loadedPages = new BitSet();
  private final BitSet requestedPages = new BitSet();
  private int loadedPageCount;
  private volatile boolean isSectionVerified;

  IndexSection(RunFile file, Section section) {
    this.file = file;
    this.section = section;
  }

  boolean isLoaded() {
    return loadedPageCount == section.getPageCount();
  }

  /** Makes {@link #loadRequestedPages} load the page at the file offset {@code position}. */
  void requestPage(long position) {
    int pageIndex = section.getPageIndex(position);
    if (!loadedPages.get(pageIndex)) {
      requestedPages.set(pageIndex);
    }
  }

  /** Makes the requested pages readable through the file's mapping, and returns their count. */
  int loadRequestedPages(ByteWriter buffer) {
    if (requestedPages.isEmpty()) {
      return 0;
    }
    int[] pageIndexes = requestedPages.stream().toArray();
    if (section.hasPageChecksums()) {
      if (file.isRemote()) {
        ByteRanges ranges = listPageRanges(pageIndexes);
        for (int pageIndex : pageIndexes) {
          ranges.addRange(
              section.getChecksumOffset(pageIndex), section.getChecksumOffset(pageIndex + 1));
        }
        file.fetchForLookup(ranges);
      }
      file.readRanges(listPageRanges(pageIndexes), buffer, this::verifyPages);
    } else if (!isSectionVerified) {
      verifySection();
    }
    loadedPages.or(requestedPages);
    requestedPages.clear();
    loadedPageCount += pageIndexes.length;
    return pageIndexes.length;
  }

  private ByteRanges listPageRanges(int[] pageIndexes) {
    ByteRanges ranges = new ByteRanges(0, MAX_READ_BYTES);
    for (int pageIndex : pageIndexes) {
      ranges.addRange(section.getPageStart(pageIndex), section.getPageStart(pageIndex + 1));
    }
    return ranges;
  }

  void unloadPages() {
    loadedPages.clear();
    loadedPageCount = 0;
  }

  /** Returns the verified word at the file offset {@code position}. */
  long readLong(long position) {
    if (!section.hasPageChecksums() && !isSectionVerified) {
      verifySection();
    }
    int pageIndex = section.getPageIndex(position);
    byte[] page = new byte[Section.PAGE_BYTES];
    readPages(pageIndex, page);
    return LittleEndian.getLong(page, (int) (position - section.getPageStart(pageIndex)));
  }

  /** Reads the whole section. */
  void verifySection() {
    if (section.hasPageChecksums()) {
      int pageCount = Math.min(section.getPageCount(), MAX_READ_BYTES / Section.PAGE_BYTES);
      byte[] pages = new byte[pageCount * Section.PAGE_BYTES];
      for (int pageIndex = 0; pageIndex < section.getPageCount(); pageIndex += pageCount) {
        readPages(pageIndex, pages);
      }
      return;
    }
    CRC32C checksum = new CRC32C();
    file.readRange(
        section.start(), section.end(), (data, length) -> checksum.update(data, 0, length));
    byte[] expectedChecksum = new byte[Integer.BYTES];
    file.readFully(section.checksumsOffset(), expectedChecksum, Integer.BYTES);
    if ((int) checksum.getValue() != LittleEndian.getInt(expectedChecksum, 0)) {
      throw file.discardCorruptCopy("index");
    }
    isSectionVerified = true;
  }

  /** Reads as many pages from {@code firstPageIndex} as {@code target} holds. */
  private void readPages(int firstPageIndex, byte[] target) {
    long start = section.getPageStart(firstPageIndex);
    long end = section.getPageStart(firstPageIndex + target.length / Section.PAGE_BYTES);
    file.readFully(start, target, (int) (end - start));
    if (section.hasPageChecksums()) {
      verifyPages(target, start, end);
    }
  }

  /** {@code data} has the whole pages between the file offsets {@code start} and {@code end}. */
  private void verifyPages(byte[] data, long start, long end) {
    int firstPageIndex = section.getPageIndex(start);
    int pageCount = section.getPageIndex(end - 1) + 1 - firstPageIndex;
    byte[] checksums = new byte[pageCount * Integer.BYTES];
    file.readFully(section.getChecksumOffset(firstPageIndex), checksums, checksums.length);
    for (int index = 0; index < pageCount; index++) {
      int offset = (int) (section.getPageStart(firstPageIndex + index) - start);
      int endOffset = (int) (section.getPageStart(firstPageIndex + index + 1) - start);
      if (BatchCodec.computeChecksum(data, offset, endOffset - offset)
          != LittleEndian.getInt(checksums, index * Integer.BYTES)) {
        throw file.discardCorruptCopy("index");
      }
    }
  }
}
