package dev.keelson.formats.parquet;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.formats.io.RangeInput;
import dev.keelson.formats.parquet.encoding.Selection;
import dev.keelson.spi.read.FieldPath;
import dev.keelson.spi.read.RowFilter;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/** Reads some columns of one row group, holding one page of each in memory. */
final class RowGroupReader implements BatchFilter.ColumnSource, AutoCloseable {
  private static final long TARGET_BATCH_BYTES = 2 << 20;

  /** In a larger chunk of strings, the rows of one batch can be far longer than the mean. */
  private static final long MAX_UNPAGED_CHUNK_BYTES = 32 << 20;

  private static final int MIN_READ_AHEAD_BYTES = 64 * 1024;
  private static final int MAX_LOCAL_READ_AHEAD_BYTES = 1 << 20;
  private static final long TOTAL_READ_AHEAD_BYTES =
      Math.min(MemoryBudget.getProcessBudget().getMaxFileBufferBytes(), 16 << 20);

  private final ObjectStore store;
  private final ParquetFooter footer;
  private final int rowGroupIndex;
  private final PageCache.CachedFile cachedFile;
  private final PageMemory pageMemory;
  private final @Nullable FetchedChunks fetchedChunks;
  private final List<ChunkReader> chunks = new ArrayList<>();
  private final List<PagedChunk> pagedChunks = new ArrayList<>();
  private final List<Field> columns;
  private final List<ColumnReader> readers = new ArrayList<>();

  /** The number of rows that each reader has consumed. It lags while no batch needs the column. */
  private final long[] consumedRowCounts;

  private int batchRowCount;
  private long batchStartRow;
  private long batchEndRow;

  /** A chunk of which a batch takes about one page at most. */
  private record PagedChunk(int columnIndex, ChunkReader chunk, long entriesPerRow) {}

  /** Without {@code fetchedChunks}, the reader requests the pages as it needs them. */
  RowGroupReader(
      ObjectStore store,
      RowGroupSequence.Entry rowGroup,
      @Nullable FetchedChunks fetchedChunks,
      PageMemory pageMemory) {
    this.pageMemory = pageMemory;
    this.fetchedChunks = fetchedChunks;
    this.store = store;
    this.columns = rowGroup.columns();
    this.consumedRowCounts = new long[columns.size()];
    this.footer = rowGroup.footer();
    this.rowGroupIndex = rowGroup.rowGroupIndex();
    this.cachedFile = rowGroup.cachedFile();
  }

  /** Precedes the first batch. Columns that the file lacks have their default values. */
  void openColumns(Set<FieldPath> unreadFields) {
    long byteCount = Math.max(1, footer.getUncompressedBytes(rowGroupIndex, columns));
    boolean isRemote = !ObjectUris.isFileUri(footer.file().uri());
    for (Field column : columns) {
      readers.add(
          runForColumn(
              column.name(), 0, () -> createReader(column, unreadFields, isRemote, byteCount)));
    }
    if (isRemote && fetchedChunks == null) {
      ParallelRequests.runInParallel(chunks, ChunkReader::prefetchBytes);
    }
    long expandedBytes = 0;
    // Nested values are copied out of their dictionaries and runs, and so can be far larger.
    for (ChunkReader chunk : chunks) {
      if (!chunk.getLeaf().isFlat()) {
        expandedBytes +=
            runForColumn(chunk.getLeaf().path().getFirst(), 0, chunk::estimateExpandedBytes);
      }
    }
    batchRowCount =
        Math.clamp(
            TARGET_BATCH_BYTES / Math.max(1, Math.max(byteCount, expandedBytes) / getRowCount()),
            1,
            RowBatch.TARGET_ROW_COUNT);
  }

  /** Advances to the next batch and returns its row count, which is 0 after the last one. */
  int startBatch() {
    batchStartRow = batchEndRow;
    batchEndRow = Math.min(getRowCount(), batchStartRow + batchRowCount);
    if (batchEndRow > batchStartRow) {
      for (PagedChunk paged : pagedChunks) {
        batchEndRow = Math.min(batchEndRow, batchStartRow + estimatePageRows(paged));
      }
    }
    return (int) (batchEndRow - batchStartRow);
  }

  /**
   * Returns how many rows of the next batch its first page has, which is exact for a flat column.
   */
  private long estimatePageRows(PagedChunk paged) {
    long firstRow = consumedRowCounts[paged.columnIndex];
    consumedRowCounts[paged.columnIndex] = batchStartRow;
    return runForColumn(
        columns.get(paged.columnIndex).name(),
        firstRow,
        () -> {
          readers.get(paged.columnIndex).skipRows(batchStartRow - firstRow, batchRowCount);
          return paged.chunk.hasEntries()
              ? Math.ceilDiv(paged.chunk.countPageEntries(), paged.entriesPerRow)
              : batchRowCount;
        });
  }

  long getBatchStartRow() {
    return batchStartRow;
  }

  @Override
  public @Nullable Column tryReadPassingRows(
      int columnIndex, RowFilter.Selector selector, int[] rowIndexes, ArrayArena arena) {
    ColumnReader reader = readers.get(columnIndex);
    long firstRow = consumedRowCounts[columnIndex];
    Optional<Column> column =
        runForColumn(
            columns.get(columnIndex).name(),
            firstRow,
            () -> {
              reader.skipRows(batchStartRow - firstRow, batchRowCount);
              int rowCount = (int) (batchEndRow - batchStartRow);
              return Optional.ofNullable(
                  reader.tryReadPassingRows(selector, rowCount, rowIndexes, arena));
            });
    consumedRowCounts[columnIndex] = column.isPresent() ? batchEndRow : batchStartRow;
    return column.orElse(null);
  }

  @Override
  public Column readColumn(int columnIndex, Selection rows, ArrayArena arena) {
    ColumnReader reader = readers.get(columnIndex);
    long firstRow = consumedRowCounts[columnIndex];
    consumedRowCounts[columnIndex] = batchEndRow;
    return runForColumn(
        columns.get(columnIndex).name(),
        firstRow,
        () -> {
          reader.skipRows(batchStartRow - firstRow, batchRowCount);
          return reader.readRows(rows, arena);
        });
  }

  private long getRowCount() {
    return footer.rowGroups().get(rowGroupIndex).getNum_rows();
  }

  private long getRetainedBytes() {
    long byteCount = 0;
    for (ChunkReader chunk : chunks) {
      byteCount += chunk.getRetainedBytes();
    }
    return byteCount;
  }

  @Override
  public void close() {
    chunks.forEach(ChunkReader::close);
  }

  private ColumnReader createReader(
      Field column, Set<FieldPath> unreadFields, boolean isRemote, long totalBytes) {
    Optional<SchemaNode> node = footer.root().findChild(column.name());
    if (node.isEmpty()) {
      Column value = footer.defaultValues().apply(column).orElse(null);
      return (rows, _) ->
          value == null
              ? RowBatches.createNullColumn(column.type().getLayout(), rows.count())
              : RowBatches.repeatRow(value, 0, rows.count());
    }
    ColumnShape shape =
        ColumnShape.resolveShape(node.get(), column.type())
            .omitFields(FieldPath.ofColumn(column.name()), unreadFields);
    return shape.isLeaf()
        ? new FlatColumnReader(openChunk(shape, isRemote, totalBytes))
        : new NestedColumnReader(shape, leaf -> openChunk(leaf, isRemote, totalBytes));
  }

  private ChunkReader openChunk(ColumnShape leaf, boolean isRemote, long totalBytes) {
    ColumnMetaData metadata = footer.getChunk(rowGroupIndex, leaf.node());
    // Each request has a fixed cost, so the chunks share a budget in proportion to their sizes.
    double share = Math.min(1, (double) metadata.getTotal_uncompressed_size() / totalBytes);
    int readAheadBytes =
        Math.clamp(
            (long) (share * TOTAL_READ_AHEAD_BYTES),
            MIN_READ_AHEAD_BYTES,
            isRemote ? Integer.MAX_VALUE : MAX_LOCAL_READ_AHEAD_BYTES);
    CompressionCodec codec = Objects.requireNonNull(metadata.getCodec());
    ChunkReader chunk =
        new ChunkReader(
            new CachingPages(
                cachedFile,
                metadata,
                range ->
                    new StoredPages(openRange(range, readAheadBytes), codec, this::reservePages)),
            metadata,
            leaf.node(),
            LeafType.resolveLeaf(footer, leaf).addRoundingWarning(leaf.node()),
            () -> reservePages(0));
    chunks.add(chunk);
    if (leaf.node().getPhysicalType() == Type.BYTE_ARRAY
        && metadata.getTotal_uncompressed_size() > MAX_UNPAGED_CHUNK_BYTES) {
      long entriesPerRow = Math.max(1, metadata.getNum_values() / Math.max(1, getRowCount()));
      // The reader of this chunk's column is added next.
      pagedChunks.add(new PagedChunk(readers.size(), chunk, entriesPerRow));
    }
    return chunk;
  }

  private RangeInput openRange(ByteRange range, int readAheadBytes) {
    RangeInput fetched = fetchedChunks == null ? null : fetchedChunks.tryOpenRange(range);
    return fetched != null
        ? fetched
        : new RangeInput(store, footer.file(), range.start(), range.end(), readAheadBytes);
  }

  private void reservePages(int newPageBytes) {
    pageMemory.reservePages(getRetainedBytes(), newPageBytes);
  }

  private <T> T runForColumn(String columnName, long firstRow, Supplier<T> operation) {
    try {
      return operation.get();
    } catch (KeelsonException e) {
      String location =
          "column %s (row group %d, from row %d)".formatted(columnName, rowGroupIndex, firstRow);
      throw ParquetFooter.addLocation(footer.file(), location, e);
    }
  }
}
