package dev.keelson.connectors.delta;

import dev.keelson.api.connector.ConnectorContext;
import dev.keelson.api.connector.FencingToken;
import dev.keelson.api.connector.SinkCommitter;
import dev.keelson.api.connector.SinkWriter;
import dev.keelson.api.connector.TableSink;
import dev.keelson.api.connector.TableSource;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.commit.RowStagingWriter;
import dev.keelson.connectors.file.FileTableSource;
import dev.keelson.connectors.file.PartitionedWriter;
import dev.keelson.connectors.file.TableLayout;
import dev.keelson.connectors.parquet.ParquetFormat;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Writes a Delta table. Tasks stage Parquet files in a directory of the table that belongs to their
 * job. Upserts are staged as rows, which the committer merges into the table's files.
 *
 * @param vacuumRetention how long a removed data file stays readable; absent: forever
 */
record DeltaSink(
    ConnectorContext context,
    String tableUri,
    ParquetFormat format,
    TableLayout layout,
    SinkDefinition.Mode mode,
    List<Integer> keyIndexes,
    Optional<Duration> vacuumRetention)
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

  /** Creates a writer for the committer, outside every directory that a job's cleanup sweeps. */
  PartitionedWriter createRewriter() {
    return new PartitionedWriter(
        getStore(), format, layout, tableUri + "/merged", UUID.randomUUID().toString(), _ -> {});
  }

  /** Returns a source of the rows of {@code file}. */
  TableSource.Bounded openFile(AddedFile file) {
    return new FileTableSource(
        layout.columns(),
        format,
        () -> new DeltaListing(getStore(), layout.columns(), List.of(file)));
  }

  /** Emits all columns of the rows of {@code file}, in order. */
  void readFile(AddedFile file, BatchConsumer output) {
    readColumns(openFile(file), IntStream.range(0, layout.columns().size()).toArray(), output);
  }

  static void readColumns(TableSource.Bounded source, int[] columns, BatchConsumer output) {
    source
        .listSplits(columns, List.of())
        .forEach(split -> source.readSplit(split.descriptor(), columns, output));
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
