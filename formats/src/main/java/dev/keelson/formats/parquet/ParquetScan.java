package dev.keelson.formats.parquet;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.parquet.encoding.Selection;
import dev.keelson.protocol.connector.DeletionVector;
import dev.keelson.spi.read.FieldPath;
import dev.keelson.spi.read.RowFilter;
import dev.keelson.spi.read.ScanConsumer;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a task's row groups. Those of remote files are fetched in groups, ahead of their decoding,
 * as far as the memory reservation allows. A row group that is not fetched is read page by page.
 */
final class ParquetScan implements SplitReader {
  private static final MemoryBudget BUDGET = MemoryBudget.getProcessBudget();

  /** Row groups share a fetch until it has this size, so that adjacent ones share a request. */
  private static final long TARGET_FETCH_BYTES =
      Math.min(BUDGET.getMaxFileBufferBytes() / 4, 12 << 20);

  /** Bounds the bytes in flight, which would delay the worker's other traffic. */
  private static final long READ_AHEAD_BYTES = 2 * TARGET_FETCH_BYTES;

  private static final int MAX_QUEUED_GROUP_COUNT = 16;
  private static final long MAX_FETCH_BYTES = 256 << 20;
  private static final int MAX_PAGE_BYTES = 1 << 30;

  /**
   * A worker leaves heap for pages of ordinary size, as it does for the batches between operators.
   */
  private static final long UNRESERVED_PAGE_BYTES =
      Math.max(BUDGET.getMaxFileBufferBytes() / 4, 24 << 20);

  private final ObjectStore store;
  private final List<FileRead> reads;
  private final RowGroupSequence sequence;
  private final Consumer<RowGroupSequence.Entry> validator;
  private final MemoryReservation memory;
  private final Deque<Group> groups = new ArrayDeque<>();
  private final ArrayArena reusingArena = ArrayArena.createReusing();
  private List<RowFilter> filters = List.of();
  private BatchFilter batchFilter = new BatchFilter(filters);
  private Set<FieldPath> unreadFields = Set.of();
  private @Nullable DeletedRows deletedRows;
  private int deletedRowsReadIndex;
  private int readIndex;
  private long fetchedBytes;
  private long reservedPageBytes;

  /** Consecutive row groups of one file that are not decoded yet. */
  private static final class Group {
    final Deque<RowGroupSequence.Entry> entries;
    final FetchedChunks chunks;
    final boolean canBeFetched;
    boolean isFetched;

    Group(Deque<RowGroupSequence.Entry> entries, FetchedChunks chunks) {
      ObjectMetadata file = entries.element().footer().file();
      this.entries = entries;
      this.chunks = chunks;
      canBeFetched = !ObjectUris.isFileUri(file.uri()) && chunks.getByteCount() <= MAX_FETCH_BYTES;
    }
  }

  /**
   * Creates a reader whose {@code validator} throws for a row group that does not fit the table.
   */
  ParquetScan(
      ObjectStore store,
      List<FileRead> reads,
      Function<ObjectMetadata, ParquetFooter> footerReader,
      Consumer<RowGroupSequence.Entry> validator,
      MemoryReservation memory) {
    this.store = store;
    this.reads = reads;
    this.sequence = new RowGroupSequence(store, footerReader, reads);
    this.validator = validator;
    this.memory = memory;
  }

  @Override
  public void readNextSplit(BatchConsumer output) {
    ScanConsumer consumer = ScanConsumer.fromConsumer(output);
    unreadFields = consumer.unreadFields();
    if (!consumer.filters().equals(filters)) {
      filters = consumer.filters();
      batchFilter = new BatchFilter(filters);
    }
    for (startFetches();
        !groups.isEmpty() && groups.element().entries.element().readIndex() == readIndex;
        startFetches()) {
      Group group = groups.element();
      RowGroupSequence.Entry entry = group.entries.remove();
      validator.accept(entry);
      try (RowGroupReader reader =
          new RowGroupReader(
              store, entry, group.isFetched ? group.chunks : null, this::reservePages)) {
        emitBatches(entry, reader, consumer);
      }
      if (group.entries.isEmpty()) {
        removeFirstGroup();
      }
    }
    readIndex++;
  }

  @Override
  public void close() {
    groups.forEach(group -> group.chunks.close());
    groups.clear();
    memory.close();
  }

  private void emitBatches(
      RowGroupSequence.Entry entry, RowGroupReader reader, ScanConsumer output) {
    DeletedRows deleted = findDeletedRows(entry);
    long firstFileRow = deleted == null ? 0 : entry.footer().getFirstRow(entry.rowGroupIndex());
    ArrayArena arena = output.retainsBatches() ? ArrayArena.NO_REUSE : reusingArena;
    reader.openColumns(output.unreadFields());
    for (int rowCount = reader.startBatch(); rowCount > 0; rowCount = reader.startBatch()) {
      Selection rows =
          deleted == null
              ? Selection.selectAll(rowCount)
              : deleted.selectRemainingRows(firstFileRow + reader.getBatchStartRow(), rowCount);
      RowBatch batch = batchFilter.readBatch(reader, entry.columns().size(), rows, arena);

      output.droppedRowListener().accept(rows.count() - (batch == null ? 0 : batch.getRowCount()));
      if (batch != null) {
        output.addBatch(batch);
      }
      arena.releaseArrays();
    }
  }

  private @Nullable DeletedRows findDeletedRows(RowGroupSequence.Entry entry) {
    DeletionVector vector = reads.get(entry.readIndex()).deletionVector().orElse(null);
    if (vector == null) {
      return null;
    }
    if (deletedRows == null
        || !deletedRows.source().equals(vector)
        || (vector.getEqualityDeletesCount() > 0 && deletedRowsReadIndex != entry.readIndex())) {
      deletedRows = DeletedRows.readRows(store, reads.get(entry.readIndex()));
      deletedRowsReadIndex = entry.readIndex();
    }
    return deletedRows;
  }

  private void startFetches() {
    if (groups.isEmpty() && !queueGroup()) {
      return;
    }
    while (tryStartFetch(groups.getLast())
        && fetchedBytes - groups.element().chunks.getByteCount() < READ_AHEAD_BYTES
        && groups.size() < MAX_QUEUED_GROUP_COUNT) {
      if (!queueGroup()) {
        return;
      }
    }
  }

  private boolean tryStartFetch(Group group) {
    if (group.canBeFetched
        && !group.isFetched
        && memory.tryResize(reservedPageBytes + fetchedBytes + group.chunks.getByteCount())) {
      group.isFetched = true;
      fetchedBytes += group.chunks.getByteCount();
      group.chunks.startFetch();
    }
    return group.isFetched;
  }

  /** Returns false after the last row group. With nothing to decode, it waits for just one. */
  private boolean queueGroup() {
    if (!sequence.hasNext()) {
      return false;
    }
    ObjectMetadata file = sequence.peek().footer().file();
    Deque<RowGroupSequence.Entry> entries = new ArrayDeque<>();
    List<ByteRange> ranges = new ArrayList<>();
    long byteCount = 0;
    do {
      entries.add(sequence.next());
      for (ByteRange range : entries.getLast().listUncachedChunks(unreadFields)) {
        ranges.add(range);
        byteCount += range.getLength();
      }
    } while (!groups.isEmpty()
        && byteCount < TARGET_FETCH_BYTES
        && !sequence.endsFile(entries.getLast()));
    FetchedChunks chunks =
        new FetchedChunks(store, file, ranges, groups.isEmpty() ? null : groups.getLast().chunks);
    if (!sequence.endsFile(entries.getLast())) {
      chunks.extendInto(sequence.peek().listUncachedChunks(unreadFields));
    }
    groups.add(new Group(entries, chunks));
    return true;
  }

  private void removeFirstGroup() {
    Group group = groups.remove();
    group.chunks.close();
    if (group.isFetched) {
      fetchedBytes -= group.chunks.getByteCount();
      memory.resize(reservedPageBytes + fetchedBytes);
    }
  }

  private void reservePages(long retainedBytes, int newPageBytes) {
    long maxPageBytes = Math.min(MAX_PAGE_BYTES, memory.getMaxAllocationBytes());
    if (newPageBytes < 0 || newPageBytes > maxPageBytes) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "a page has %d bytes; expected at most %d with this node's --memory"
              .formatted(newPageBytes, maxPageBytes));
    }
    long pageBytes = retainedBytes + newPageBytes;
    if (pageBytes - UNRESERVED_PAGE_BYTES > reservedPageBytes) {
      reservedPageBytes = pageBytes - UNRESERVED_PAGE_BYTES;
      memory.resize(reservedPageBytes + fetchedBytes);
    }
  }
}
