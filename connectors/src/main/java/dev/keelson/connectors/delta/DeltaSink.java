package dev.keelson.connectors.delta;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.file.FileTableSource;
import dev.keelson.connectors.file.PartitionedWriter;
import dev.keelson.connectors.file.TableLayout;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes a Delta table. Tasks stage Parquet files in a directory of the table that belongs to their
 * job. Upserts are staged as rows, which the committer merges into the table's files.
 */
record DeltaSink(
    ConnectorContext context,
    String tableUri,
    ParquetFormat format,
    TableLayout layout,
    SinkDefinition.Mode mode,
    List<Integer> keyIndexes,
    DeltaRetention retention)
    implements TableSink {
  @Override
  public String getTableIdentity() {
    return tableUri;
  }

  @Override
  public SinkWriter createWriter(String jobId, String writerName) {
    return mode == SinkDefinition.Mode.UPSERT
        ? new RowStagingWriter(context, jobId, writerName, this::validateRows)
        : new PartitionedWriter(
            getStore(), format, layout, getStagingUri(jobId), writerName, this::validateRows);
  }

  @Override
  public SinkCommitter createCommitter(FencingToken token) {
    return new DeltaCommitter(this, token);
  }

  ObjectStore getStore() {
    return context.objectStore();
  }

  String getStagingUri(String jobId) {
    return tableUri + "/job-" + jobId;
  }

  /** Returns a source of the rows of {@code files}. */
  TableSource.Bounded openFiles(List<AddedFile> files) {
    return new FileTableSource(
        layout.columns(),
        format,
        () -> new DeltaListing(getStore(), tableUri, layout.columns(), layout.columns(), files));
  }

  /** Emits all columns of the rows of {@code files}, in order. */
  void readFiles(List<AddedFile> files, BatchConsumer output) {
    readColumns(openFiles(files), IntStream.range(0, layout.columns().size()).toArray(), output);
  }

  static void readColumns(TableSource.Bounded source, int[] columns, BatchConsumer output) {
    List<ByteString> splits =
        source.listSplits(columns, List.of()).stream().map(Split::descriptor).toList();
    try (SplitReader reader = source.openSplits(splits, columns, new FixedReservation())) {
      splits.forEach(_ -> reader.readNextSplit(output));
    }
  }

  private RowBatch validateRows(RowBatch batch) {
    for (int index : layout.partitionIndexes()) {
      if (batch.getColumn(index) instanceof BytesColumn strings
          && IntStream.range(0, batch.getRowCount())
              .anyMatch(row -> strings.getLength(row) == 0 && !strings.isNull(row))) {
        throw new KeelsonException(
            ErrorCode.INVALID_ARGUMENT,
            "Partition column %s of Delta table %s has an empty string, which Delta would read as NULL"
                .formatted(layout.columns().get(index).name(), tableUri));
      }
    }
    return batch;
  }
}
