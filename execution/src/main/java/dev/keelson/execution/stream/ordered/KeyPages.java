package dev.keelson.execution.stream.ordered;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.stream.state.RowCodec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The pages of the trees of one key, during one change.
 *
 * <p>A page is the index of its tree, whether it is a leaf, and its rows in the format of {@link
 * RowCodec}. Page 0 is the header: the fingerprint of the layouts, the next unused id, and each
 * tree's root, or 0 for an empty tree.
 */
final class KeyPages {
  static final long NO_PAGE = 0;
  private static final long HEADER_ID = 0;
  private static final int MAX_CACHED_PAGE_COUNT = 64;

  private final PageStore store;
  private final RowBatch key;
  private final Map<Long, TreePage> cache = new HashMap<>();
  private final long fingerprint;
  private final long[] rootIds;
  private long nextId = HEADER_ID + 1;

  /** Creates the pages of a {@code key} that has none. */
  KeyPages(PageStore store, RowBatch key, long fingerprint, int treeCount) {
    this.store = store;
    this.key = key;
    this.fingerprint = fingerprint;
    this.rootIds = new long[treeCount];
  }

  /** Opens the pages of {@code key}, whose header is a value of {@link #readHeaders}. */
  KeyPages(PageStore store, RowBatch key, byte[] header) {
    this.store = store;
    this.key = key;
    ByteReader input = new ByteReader(header);
    fingerprint = input.readLong();
    nextId = input.readVarint();
    rootIds = new long[input.readCount(input.getRemainingBytes())];
    Arrays.setAll(rootIds, _ -> input.readVarint());
  }

  /** Returns the header of each of {@code keys}, or NULL for a key without pages. */
  static BytesColumn readHeaders(PageStore store, RowBatch keys) {
    return store.readPages(keys, HEADER_ID);
  }

  long getFingerprint() {
    return fingerprint;
  }

  long getRootId(int treeIndex) {
    return rootIds[treeIndex];
  }

  void setRootId(int treeIndex, long pageId) {
    rootIds[treeIndex] = pageId;
  }

  long allocateId() {
    return nextId++;
  }

  TreePage readPage(long pageId, TreeLayout layout) {
    if (cache.get(pageId) instanceof TreePage page) {
      return page;
    }
    ByteReader input =
        store
            .readPage(key, pageId)
            .orElseThrow(
                () ->
                    ByteReader.createCorruptionError(
                        "page %d of a key's ordered rows is missing".formatted(pageId)));
    var _ = input.readVarint();
    boolean isLeaf = input.readUnsignedByte() != 0;
    TreePage page =
        new TreePage(
            isLeaf,
            RowCodec.decodeRows(isLeaf ? layout.getTypes() : layout.getEntryTypes(), input));
    cachePage(pageId, page);
    return page;
  }

  void writePage(long pageId, int treeIndex, TreePage page) {
    BytesColumn rows = RowCodec.encodeRows(page.rows());
    int byteCount = rows.getEnd(rows.getRowCount() - 1);
    ByteWriter output = new ByteWriter(byteCount + Long.BYTES);
    output.writeVarint(treeIndex);
    output.writeByte(page.isLeaf() ? 1 : 0);
    output.writeBytes(rows.getData(), 0, byteCount);
    store.writePage(key, pageId, output.toByteArray());
    cachePage(pageId, page);
  }

  void deletePage(long pageId) {
    store.deletePage(key, pageId);
    cache.remove(pageId);
  }

  /** Follows the last change of a page. A key without rows keeps no entry. */
  void writeHeader() {
    if (rootIds[0] == NO_PAGE) {
      deletePage(HEADER_ID);
      return;
    }
    ByteWriter output = new ByteWriter(32);
    output.writeLong(fingerprint);
    output.writeVarint(nextId);
    output.writeVarint(rootIds.length);
    Arrays.stream(rootIds).forEach(output::writeVarint);
    store.writePage(key, HEADER_ID, output.toByteArray());
  }

  /** Passes the key's rows to {@code output} and deletes all pages, whatever their layouts. */
  void drainRows(List<DataType> types, BatchConsumer output) {
    for (long pageId = HEADER_ID + 1; pageId < nextId; pageId++) {
      if (store.readPage(key, pageId).orElse(null) instanceof ByteReader input) {
        if (input.readVarint() == 0 && input.readUnsignedByte() != 0) {
          output.addBatch(RowCodec.decodeRows(types, input));
        }
        deletePage(pageId);
      }
    }
    deletePage(HEADER_ID);
  }

  private void cachePage(long pageId, TreePage page) {
    if (cache.size() == MAX_CACHED_PAGE_COUNT) {
      cache.clear();
    }
    cache.put(pageId, page);
  }
}
