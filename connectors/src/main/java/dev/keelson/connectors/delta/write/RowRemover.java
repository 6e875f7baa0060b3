package dev.keelson.connectors.delta.write;

import com.google.common.base.Preconditions;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.delta.read.RowIdSource;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.Split;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.spi.write.TaskServices;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Removes rows by copy-on-write. It collects {@link RowIds}, and at the end of its input stages the
 * other rows of their files. It must receive all ids of a file.
 */
public final class RowRemover implements SinkWriter {
  private static final int FILE_OVERHEAD_BYTES = 300;

  /** A bitmap needs at most this much per position, and 1 bit where positions are dense. */
  private static final int MAX_POSITION_BYTES = 2;

  private final DeltaTarget target;
  private final TaskServices task;
  private final PartitionedWriter remainingRows;
  private final Map<ByteString, RoaringBitmap> positionsByFile =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final List<StagedFile> changes = new ArrayList<>();
  private MemoryReservation memory = new FixedReservation();
  private long positionBytes;

  /** {@code target} must have all columns of the stored table. */
  public RowRemover(DeltaTarget target, String jobId, String writerName, TaskServices task) {
    this.target = target;
    this.task = task;
    remainingRows =
        DeltaWriterFactory.createFileWriter(
            target, target.layout(), target.getStagingUri(jobId), writerName);
    remainingRows.setMemoryReservation(task.reservations().get());
  }

  @Override
  public void setMemoryReservation(MemoryReservation reservation) {
    memory = reservation;
  }

  @Override
  public void addBatch(RowBatch rowIds) {
    BytesColumn files = (BytesColumn) rowIds.getColumn(0);
    LongColumn positions = rowIds.getLongColumn(1);
    for (int rowIndex = 0; rowIndex < rowIds.getRowCount(); ) {
      byte[] file = files.getBytes(rowIndex);
      RoaringBitmap removed =
          positionsByFile.computeIfAbsent(ByteString.copyFrom(file), _ -> new RoaringBitmap());
      positionBytes += removed.isEmpty() ? FILE_OVERHEAD_BYTES + file.length : 0;
      do {
        removed.add(Math.toIntExact(positions.getLong(rowIndex++)));
      } while (rowIndex < rowIds.getRowCount() && Arrays.equals(file, files.getBytes(rowIndex)));
    }
    positionBytes += (long) MAX_POSITION_BYTES * rowIds.getRowCount();
    if (!memory.tryResize(positionBytes)) {
      positionBytes = measurePositionBytes();
      memory.resize(positionBytes);
    }
  }

  private long measurePositionBytes() {
    return positionsByFile.entrySet().stream()
        .mapToLong(
            entry ->
                FILE_OVERHEAD_BYTES + entry.getValue().getLongSizeInBytes() + entry.getKey().size())
        .sum();
  }

  @Override
  public void finishInput() {
    Map<List<PartitionValue>, List<ByteString>> filesByPartition =
        positionsByFile.keySet().stream()
            .collect(
                Collectors.groupingBy(
                    file -> RowIdSource.decodeFile(file).getPartitionValuesList()));
    filesByPartition.forEach(this::rewritePartition);
    positionsByFile.clear();
    memory.resize(0);
  }

  @Override
  public List<ByteString> prepareCommit() {
    Preconditions.checkState(positionsByFile.isEmpty(), "finishInput must precede prepareCommit");
    return changes.stream().map(StagedFile::toByteString).toList();
  }

  @Override
  public void close() {
    remainingRows.close();
    memory.close();
  }

  /**
   * The new files keep the text of {@code partitionValues}, which another engine may read
   * differently.
   */
  private void rewritePartition(List<PartitionValue> partitionValues, List<ByteString> files) {
    files.forEach(
        file ->
            rewriteFile(
                RowIdSource.decodeFile(file), Objects.requireNonNull(positionsByFile.get(file))));
    for (StagedFile file : remainingRows.completeFiles()) {
      changes.add(
          file.toBuilder()
              .setHasRemainingRows(true)
              .clearPartitionValues()
              .addAllPartitionValues(partitionValues)
              .build());
    }
  }

  private void rewriteFile(FileSplit file, RoaringBitmap removed) {
    task.progressReporter().run();
    changes.add(StagedFile.newBuilder().setRemovedUri(file.getUri()).build());
    RowIdSource source =
        new RowIdSource(
            target.getStore(),
            new DeltaFileReader(target.getStore(), target.format(), target.layout().columns())
                .openFiles(List.of(file)));
    int[] dataColumns = IntStream.range(0, target.layout().columns().size()).toArray();
    int[] columns =
        Ints.concat(dataColumns, new int[] {source.getColumns().lastIndexOf(RowIds.POSITION)});
    List<ByteString> splits =
        source.listSplits(columns, List.of()).stream()
            .map(Split::descriptor)
            .filter(split -> hasRemainingRows(split, removed))
            .toList();
    try (SplitReader reader = source.openSplits(splits, columns, task.reservations().get())) {
      BatchConsumer output =
          batch -> {
            LongColumn positions = batch.getLongColumn(dataColumns.length);
            int[] rowIndexes =
                IntStream.range(0, batch.getRowCount())
                    .filter(rowIndex -> !removed.contains((int) positions.getLong(rowIndex)))
                    .toArray();
            remainingRows.addBatch(
                batch.selectColumns(dataColumns).gather(rowIndexes, 0, rowIndexes.length));
            task.progressReporter().run();
          };
      splits.forEach(_ -> reader.readNextSplit(output));
    }
  }

  private boolean hasRemainingRows(ByteString split, RoaringBitmap removed) {
    return !removed.contains(
        RowIdSource.listPositions(
            target.getStore(), Messages.parseMessage(FileSplit.parser(), split)));
  }
}
