package dev.keelson.connectors.file.write;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BatchDecoder;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.file.metadata.PartitionPaths;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.RowKeys;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.spool.DeferredUploads;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stages rows as files in partition directories. Rows of a partitioned table are collected per
 * partition and written one partition at a time, so memory does not grow with the partition count.
 */
public final class PartitionedWriter implements SinkWriter {
  private static final long TARGET_FILE_BYTES = 256 << 20;
  private static final int BLOCK_OVERHEAD_BYTES = 32;
  private static final int PARTITION_OVERHEAD_BYTES = 300;
  private static final long MAX_BUFFERED_BYTES = 128 << 20;

  /**
   * Buffered even if the reservation refuses it, because each flush writes a file per partition.
   */
  private static final long MIN_BUFFERED_BYTES = 4 << 20;

  private final ObjectStore store;
  private final FileFormat format;
  private final TableLayout layout;
  private final String directoryUri;
  private final String writerName;
  private final Function<List<PartitionValue>, String> directoryFormatter;
  private final int[] storedIndexes;
  private final RowKeys partitionKeys;
  private final Map<ByteString, Partition> partitions = new LinkedHashMap<>();
  private final List<StagedFile> completedFiles = new ArrayList<>();
  private Function<String, ObjectUpload> uploadFactory;
  private @Nullable DataFileWriter openFile;
  private MemoryReservation memory = new FixedReservation();
  private long bufferedBytes;
  private long fileCount;
  private UnaryOperator<List<PartitionValue>> valueFormatter = UnaryOperator.identity();
  private long targetFileBytes = TARGET_FILE_BYTES;
  private long targetFileRowCount = Long.MAX_VALUE;
  private boolean hasSinglePartition;
  private @Nullable UnaryOperator<RowBatch> partitionDeriver;
  private ByteString openPartitionKey = ByteString.EMPTY;

  /** The buffered rows of one partition, as {@link BatchCodec} blocks. */
  private record Partition(List<PartitionValue> values, List<byte[]> blocks) {}

  /**
   * Creates a writer whose {@code directoryFormatter} is like {@link
   * PartitionPaths#formatDirectories}.
   */
  public PartitionedWriter(
      ObjectStore store,
      FileFormat format,
      TableLayout layout,
      String directoryUri,
      String writerName,
      Function<List<PartitionValue>, String> directoryFormatter) {
    this.directoryFormatter = directoryFormatter;
    this.store = store;
    uploadFactory = store::createUpload;
    this.format = format;
    this.layout = layout;
    this.directoryUri = directoryUri;
    this.writerName = writerName;
    storedIndexes = layout.getStoredIndexes();
    partitionKeys =
        new RowKeys(layout.partitionIndexes().stream().mapToInt(Integer::intValue).toArray());
  }

  @Override
  public void setMemoryReservation(MemoryReservation reservation) {
    memory = reservation;
    memory.setRevocationHandler(this::flushPartitions);
  }

  @Override
  public void deferUploads(DeferredUploads uploads) {
    uploadFactory = uri -> uploads.createUpload(store, uri);
  }

  /** Changes the text of each partition's values, which are in the order of the layout's. */
  public void setValueFormatter(UnaryOperator<List<PartitionValue>> formatter) {
    valueFormatter = formatter;
  }

  /**
   * Tells that the rows between two calls of {@link #completeFiles} have one partition, so none is
   * buffered.
   */
  public void assumeSinglePartition() {
    hasSinglePartition = true;
  }

  /**
   * Makes {@code deriver} append the layout's partition columns to each batch. The rows of one
   * input file can then have several partitions, so {@link #assumeSinglePartition} only tells that
   * they come in long runs.
   */
  public void setPartitionDeriver(UnaryOperator<RowBatch> deriver) {
    partitionDeriver = deriver;
  }

  public void removeFileSizeLimit() {
    targetFileBytes = Long.MAX_VALUE;
  }

  /** Ends each file at about {@code rowCount} rows, even if it is small. */
  public void setTargetFileRowCount(long rowCount) {
    targetFileRowCount = rowCount;
  }

  @Override
  public void addBatch(RowBatch rows) {
    if (rows.getRowCount() == 0) {
      return;
    }
    RowBatch batch = partitionDeriver == null ? rows : partitionDeriver.apply(rows);
    if (layout.partitionIndexes().isEmpty()
        || (hasSinglePartition && (partitionDeriver == null || tryContinueRun(batch)))) {
      writeRows(
          valueFormatter.apply(layout.getPartitionValues(batch, 0)),
          batch.selectColumns(storedIndexes));
      return;
    }
    bufferRows(batch);
    if (bufferedBytes >= MAX_BUFFERED_BYTES
        || (!memory.tryResize(bufferedBytes) && bufferedBytes >= MIN_BUFFERED_BYTES)) {
      flushPartitions();
    }
  }

  @Override
  public List<ByteString> prepareCommit() {
    return completeFiles().stream().map(StagedFile::toByteString).toList();
  }

  /** Returns the files of the rows added since the previous call. */
  public List<StagedFile> completeFiles() {
    flushPartitions();
    completeOpenFile();
    List<StagedFile> files = List.copyOf(completedFiles);
    completedFiles.clear();
    return files;
  }

  @Override
  public void close() {
    if (openFile != null) {
      openFile.close();
    }
    memory.close();
  }

  /** Returns whether {@code batch} has one partition. An open file then has that partition too. */
  private boolean tryContinueRun(RowBatch batch) {
    ByteString key = partitionKeys.encodeKey(batch, 0);
    for (int row = 1; row < batch.getRowCount(); row++) {
      if (!key.equals(partitionKeys.encodeKey(batch, row))) {
        return false;
      }
    }
    if (!key.equals(openPartitionKey)) {
      completeOpenFile();
      openPartitionKey = key;
    }
    return true;
  }

  private void bufferRows(RowBatch batch) {
    Map<ByteString, IntStream.Builder> rowsByKey = new LinkedHashMap<>();
    for (int row = 0; row < batch.getRowCount(); row++) {
      rowsByKey
          .computeIfAbsent(partitionKeys.encodeKey(batch, row), _ -> IntStream.builder())
          .add(row);
    }
    RowBatch storedRows = batch.selectColumns(storedIndexes);
    rowsByKey.forEach(
        (key, builder) -> {
          int[] rows = builder.build().toArray();
          byte[] block = BatchCodec.encode(storedRows.gather(rows, 0, rows.length));
          if (!partitions.containsKey(key)) {
            bufferedBytes += PARTITION_OVERHEAD_BYTES + 2L * key.size();
          }
          partitions
              .computeIfAbsent(
                  key,
                  _ ->
                      new Partition(
                          valueFormatter.apply(layout.getPartitionValues(batch, rows[0])),
                          new ArrayList<>()))
              .blocks
              .add(block);
          bufferedBytes += block.length + BLOCK_OVERHEAD_BYTES;
        });
  }

  private void flushPartitions() {
    for (Partition partition : partitions.values()) {
      completeOpenFile();
      BatchDecoder decoder = new BatchDecoder(0);
      BatchConsumer output = batch -> writeRows(partition.values, batch);
      partition.blocks.forEach(block -> decoder.readBlocks(new ByteReader(block), output));
      decoder.flush(output);
      completeOpenFile();
    }
    partitions.clear();
    bufferedBytes = 0;
    memory.resize(0);
  }

  private void writeRows(List<PartitionValue> partitionValues, RowBatch rows) {
    if (openFile == null) {
      String uri =
          String.format(
              Locale.ROOT,
              "%s/%spart-%s-%06d%s",
              directoryUri,
              directoryFormatter.apply(partitionValues),
              writerName,
              fileCount++,
              format.getFileSuffix());
      openFile =
          new DataFileWriter(
              uploadFactory.apply(uri), format, layout.getStoredColumns(), uri, partitionValues);
    }
    openFile.addBatch(rows);
    if (openFile.getWrittenBytes() >= targetFileBytes
        || openFile.getRowCount() >= targetFileRowCount) {
      completeOpenFile();
    }
  }

  private void completeOpenFile() {
    if (openFile != null) {
      completedFiles.add(openFile.completeFile());
      openFile = null;
    }
  }
}
