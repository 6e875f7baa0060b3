package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;

/**
 * Reads a chunk's pages from the {@link PageCache} for as long as it has them, and the remainder
 * from the file. A reader thus holds one page, and the cache can evict a chunk at any time.
 */
final class CachingPages implements PageSource {
  private final PageCache.CachedFile file;
  private final ByteRange range;
  private final long uncompressedBytes;
  private final Function<ByteRange, StoredPages> opener;
  private boolean hasStarted;
  private PageCache.@Nullable Entry entry;
  private int nextPageIndex;
  private long position;

  // The current page comes from the cache if it is not null, and otherwise from storedPages.
  private @Nullable CachedPage page;
  private @Nullable StoredPages storedPages;

  CachingPages(
      PageCache.CachedFile file, ColumnMetaData chunk, Function<ByteRange, StoredPages> opener) {
    this.file = file;
    this.range = ParquetFooter.getRange(chunk);
    this.uncompressedBytes = chunk.getTotal_uncompressed_size();
    this.opener = opener;
    this.position = range.start();
  }

  @Override
  public void prefetchBytes() {
    if (!file.containsChunk(range)) {
      getStoredPages().prefetchBytes();
    }
  }

  @Override
  public PageHeader readHeader() {
    if (!hasStarted) {
      hasStarted = true;
      entry = file.useChunk(range, uncompressedBytes, this::loadPages);
    }
    page = entry == null ? null : entry.findPage(nextPageIndex++);
    if (page == null) {
      entry = null;
      return getStoredPages().readHeader();
    }
    closeStoredPages();
    position = page.getEndPosition();
    return page.getHeader();
  }

  @Override
  public PageBody readBody(PageHeader header) {
    return page != null ? page.openBody() : requireNonNull(storedPages).readBody(header);
  }

  @Override
  public void skipBody(PageHeader header) {
    if (page == null) {
      requireNonNull(storedPages).skipBody(header);
    }
  }

  @Override
  public void releaseBody() {
    page = null;
    if (storedPages != null) {
      storedPages.releaseBody();
    }
  }

  @Override
  public long getRetainedBytes() {
    return (page == null ? 0 : page.getRetainedBytes())
        + (storedPages == null ? 0 : storedPages.getRetainedBytes());
  }

  @Override
  public void close() {
    page = null;
    closeStoredPages();
  }

  /**
   * Returns the first pages that are valid and fit {@code maxBytes}. A reader that needs the next
   * page then gets it, or its error, from the file, as it would without the cache.
   */
  private List<CachedPage> loadPages(long maxBytes) {
    List<CachedPage> pages = new ArrayList<>();
    StoredPages source = getStoredPages();
    try {
      for (long freeBytes = maxBytes; source.getRemainingBytes() > 0; ) {
        PageHeader header = source.readHeader();
        if (header.getUncompressed_page_size() < 0
            || header.getUncompressed_page_size() > freeBytes - CachedPage.OVERHEAD_BYTES) {
          break;
        }
        PageBody body = source.readBody(header);
        pages.add(new CachedPage(header, body, range.end() - source.getRemainingBytes()));
        freeBytes -= pages.getLast().getRetainedBytes();
      }
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
        throw e;
      }
    } finally {
      closeStoredPages();
    }
    return pages;
  }

  private StoredPages getStoredPages() {
    if (storedPages == null) {
      storedPages = opener.apply(new ByteRange(position, range.end()));
    }
    return storedPages;
  }

  private void closeStoredPages() {
    if (storedPages != null) {
      storedPages.close();
      storedPages = null;
    }
  }
}
