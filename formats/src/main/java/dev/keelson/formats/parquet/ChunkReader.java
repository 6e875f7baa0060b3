package dev.keelson.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.parquet.encoding.DictionaryDecoder;
import dev.keelson.formats.parquet.encoding.HybridDecoder;
import dev.keelson.formats.parquet.encoding.PageInput;
import dev.keelson.formats.parquet.encoding.Selection;
import dev.keelson.formats.parquet.encoding.ValueDecoder;
import java.util.function.UnaryOperator;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of one column chunk. An entry is a value or a NULL at some level. For each run of
 * entries of a page, the caller decodes the levels, and then as many values as they announce.
 */
final class ChunkReader implements AutoCloseable {

  private final SchemaNode leaf;
  private final UnaryOperator<Column> converter;
  private final PageSource pages;
  private final Runnable pageListener;
  private @Nullable Column dictionary;
  private @Nullable Page page;
  private @Nullable ValueDecoder valueDecoder;
  private int remainingEntryCount;
  private long unopenedEntryCount;

  /** The sections of a data page. The decoder of a level whose maximum is 0 has no input. */
  record Page(
      HybridDecoder repetitionLevels,
      HybridDecoder definitionLevels,
      Encoding encoding,
      PageInput values) {}

  /**
   * Takes ownership of {@code pages}, which are those of {@code chunk}. {@code pageListener} runs
   * after each page is read, which may have raised {@link #getRetainedBytes}.
   */
  ChunkReader(
      PageSource pages,
      ColumnMetaData chunk,
      SchemaNode leaf,
      LeafType type,
      Runnable pageListener) {
    this.pageListener = pageListener;
    this.leaf = leaf;
    this.converter = type.converter();
    this.unopenedEntryCount = chunk.getNum_values();
    this.pages = pages;
  }

  @Nullable Column getDictionary() {
    return dictionary;
  }

  SchemaNode getLeaf() {
    return leaf;
  }

  long getRetainedBytes() {
    return pages.getRetainedBytes() + (dictionary == null ? 0 : dictionary.getRetainedBytes());
  }

  /** Estimates the size of the remaining entries once they are copied into nested values. */
  long estimateExpandedBytes() {
    long entryBytes = Long.BYTES;
    if (leaf.getPhysicalType() == Type.BYTE_ARRAY && hasEntries()) {
      openNonEmptyPage();
      entryBytes +=
          dictionary instanceof BytesColumn entries
              ? entries.computeValueBytes() / Math.max(1, entries.getRowCount())
              : 0;
    }
    return entryBytes * countRemainingEntries();
  }

  boolean hasEntries() {
    return remainingEntryCount > 0 || unopenedEntryCount > 0;
  }

  long countRemainingEntries() {
    return remainingEntryCount + unopenedEntryCount;
  }

  /** Returns the number of remaining entries in the next entry's page. There must be one. */
  int countPageEntries() {
    openNonEmptyPage();
    return remainingEntryCount;
  }

  /** Issues the first storage request. */
  void prefetchBytes() {
    pages.prefetchBytes();
  }

  /** Starts a run of 1 to {@code maxCount} entries of {@link #getPage} and returns its length. */
  int startEntries(int maxCount) {
    openNonEmptyPage();
    int count = Math.min(maxCount, remainingEntryCount);
    remainingEntryCount -= count;
    return count;
  }

  /**
   * Skips the pages that end within the next {@code entryCount} entries, without decompressing
   * them.
   *
   * @return the number of entries that the caller still has to skip in the current page
   */
  long skipPages(long entryCount) {
    long skipCount = entryCount;
    while (skipCount > 0 && skipCount >= remainingEntryCount) {
      skipCount -= remainingEntryCount;
      remainingEntryCount = 0;
      PageHeader header = pages.readHeader();
      int pageEntryCount = getEntryCount(header);
      if (pageEntryCount > 0 && pageEntryCount <= Math.min(skipCount, unopenedEntryCount)) {
        pages.skipBody(header);
        unopenedEntryCount -= pageEntryCount;
        skipCount -= pageEntryCount;
      } else {
        readPage(header);
      }
    }
    return skipCount;
  }

  private static int getEntryCount(PageHeader header) {
    if (header.isSetData_page_header()) {
      return requireNonNull(header.getData_page_header()).getNum_values();
    }
    return header.isSetData_page_header_v2()
        ? requireNonNull(header.getData_page_header_v2()).getNum_values()
        : 0;
  }

  Page getPage() {
    return requireNonNull(page);
  }

  /** Returns a selection of the page's next values, converted to the declared type. */
  Column decodeValues(Selection selection, ArrayArena arena) {
    if (selection.totalCount() == 0) {
      // A page that holds only NULLs may lack even the header of its encoding.
      return decodePlain(getPage().values(), 0);
    }
    return getValueDecoder().decodeValues(selection, arena);
  }

  /** Returns the page's decoder if it has a dictionary and at least {@code entryCount} entries. */
  @Nullable DictionaryDecoder findDictionaryDecoder(int entryCount) {
    openNonEmptyPage();
    boolean hasValues = valueDecoder != null || getPage().values().getRemainingBytes() > 0;
    return entryCount <= remainingEntryCount
            && hasValues
            && dictionary != null
            && isDictionaryEncoding(getPage().encoding())
        ? (DictionaryDecoder) getValueDecoder()
        : null;
  }

  private void openNonEmptyPage() {
    while (remainingEntryCount == 0) {
      readPage(pages.readHeader());
    }
  }

  private ValueDecoder getValueDecoder() {
    if (valueDecoder == null) {
      valueDecoder = createValueDecoder(getPage());
    }
    return valueDecoder;
  }

  private static boolean isDictionaryEncoding(Encoding encoding) {
    return encoding == Encoding.PLAIN_DICTIONARY || encoding == Encoding.RLE_DICTIONARY;
  }

  @Override
  public void close() {
    pages.close();
  }

  private ValueDecoder createValueDecoder(Page dataPage) {
    Encoding encoding = dataPage.encoding();
    if (isDictionaryEncoding(encoding)) {
      if (dictionary == null) {
        throw PageInput.createFormatError("a page refers to a dictionary that is missing");
      }
      return new DictionaryDecoder(dictionary, dataPage.values());
    }
    ValueDecoder decoder = createPhysicalDecoder(encoding, dataPage.values());
    return (selection, arena) -> converter.apply(decoder.decodeValues(selection, arena));
  }

  private ValueDecoder createPhysicalDecoder(Encoding encoding, PageInput values) {
    return ValueDecoder.createDecoder(
        encoding, leaf.getPhysicalType(), leaf.element().getType_length(), values);
  }

  private Column decodePlain(PageInput values, int count) {
    if (count < 0 || count > (long) Byte.SIZE * values.getRemainingBytes()) {
      throw PageInput.createFormatError("a dictionary has %d entries".formatted(count));
    }
    return converter.apply(createPhysicalDecoder(Encoding.PLAIN, values).decodeValues(count));
  }

  private void readPage(PageHeader header) {
    // The previous page's buffer can be collected before a larger one is allocated.
    page = null;
    valueDecoder = null;
    PageSource.PageBody body = pages.readBody(header);
    if (header.isSetDictionary_page_header()) {
      int entryCount = requireNonNull(header.getDictionary_page_header()).getNum_values();
      dictionary = DictionaryDecoder.prepareDictionary(decodePlain(body.content(), entryCount));
      // The pages of indexes that follow are much smaller.
      pages.releaseBody();
    } else if (header.isSetData_page_header()) {
      openPage(requireNonNull(header.getData_page_header()), body.content());
    } else if (header.isSetData_page_header_v2()) {
      openPage(requireNonNull(header.getData_page_header_v2()), body);
    }
    pageListener.run();
  }

  private void openPage(DataPageHeader header, PageInput body) {
    PageInput repetitionLevels =
        consumeLevels(body, leaf.repetitionLevel(), header.getRepetition_level_encoding());
    PageInput definitionLevels =
        consumeLevels(body, leaf.definitionLevel(), header.getDefinition_level_encoding());
    setPage(
        header.getNum_values(),
        repetitionLevels,
        definitionLevels,
        requireNonNull(header.getEncoding()),
        body);
  }

  private void openPage(DataPageHeaderV2 header, PageSource.PageBody body) {
    setPage(
        header.getNum_values(),
        body.levels().consumeSection(header.getRepetition_levels_byte_length()),
        body.levels().consumeSection(header.getDefinition_levels_byte_length()),
        requireNonNull(header.getEncoding()),
        body.content());
  }

  private void setPage(
      int entryCount,
      PageInput repetitionLevels,
      PageInput definitionLevels,
      Encoding encoding,
      PageInput values) {
    if (entryCount < 0 || entryCount > unopenedEntryCount) {
      throw PageInput.createFormatError(
          "a page has %d values; expected at most %d".formatted(entryCount, unopenedEntryCount));
    }
    remainingEntryCount = entryCount;
    unopenedEntryCount -= entryCount;
    page =
        new Page(
            HybridDecoder.createForLevels(repetitionLevels, leaf.repetitionLevel()),
            HybridDecoder.createForLevels(definitionLevels, leaf.definitionLevel()),
            encoding,
            values);
  }

  private static PageInput consumeLevels(
      PageInput body, int maxLevel, @Nullable Encoding encoding) {
    if (maxLevel == 0) {
      return body.consumeSection(0);
    }
    if (encoding != Encoding.RLE) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED, "level encoding %s is not supported".formatted(encoding));
    }
    return body.consumePrefixedSection();
  }
}
