package dev.keelson.connectors.delta.write;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.write.SinkWriter;
import java.util.stream.IntStream;

/**
 * Creates the writers of tasks. They stage Parquet files in a directory of the table that belongs
 * to their job. Upserts are staged as rows, which the committer merges into the table's files.
 */
public record DeltaWriterFactory(DeltaTarget target) {
  public SinkWriter createWriter(String jobId, String writerName) {
    return target.mode() == SinkDefinition.Mode.UPSERT
        ? new RowStagingWriter(target.context(), jobId, writerName, this::validateRows)
        : new PartitionedWriter(
            target.getStore(),
            target.format(),
            target.layout(),
            target.getStagingUri(jobId),
            writerName,
            this::validateRows);
  }

  private RowBatch validateRows(RowBatch batch) {
    for (int index : target.layout().partitionIndexes()) {
      if (batch.getColumn(index) instanceof BytesColumn strings
          && IntStream.range(0, batch.getRowCount())
              .anyMatch(row -> strings.getLength(row) == 0 && !strings.isNull(row))) {
        throw new KeelsonException(
            ErrorCode.INVALID_ARGUMENT,
            "Partition column %s of Delta table %s has an empty string, which Delta would read as NULL"
                .formatted(target.layout().columns().get(index).name(), target.tableUri()));
      }
    }
    return batch;
  }
}
