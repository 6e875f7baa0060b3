package dev.keelson.connectors.kafka.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.connectors.write.RowStagingWriter;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.RejectedRowHandler;
import java.io.ByteArrayInputStream;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;

/**
 * Reads the staged records of a commit once, and finds those that exceed the size limit. Every
 * attempt to apply the commit assigns a record to the same partition.
 */
final class StagedRecords {
  /** This many consecutive records without a key go to one partition. */
  private static final int RECORDS_PER_PARTITION_RUN = 1024;

  /** Covers the headers of a batch and of a record. */
  private static final int RECORD_OVERHEAD_BYTES = 128;

  /** Compression adds at most one byte to this many incompressible ones. */
  private static final int BYTES_PER_FRAMING_BYTE = 2048;

  /** A staged file is in memory as its content, as decoded rows and in the producer's buffer. */
  private static final int COPY_COUNT = 3;

  /** This many staged files are downloaded while the records of an earlier one are sent. */
  private static final int MAX_DOWNLOAD_COUNT = 3;

  private static final long DOWNLOAD_BYTES = RowStagingWriter.MAX_FILE_BYTES;

  private final ConnectorContext context;
  private final KafkaTable table;
  private final int partitionCount;
  private long recordIndex;

  /** The commit's {@code digest} selects the partition of the first record without a key. */
  StagedRecords(ConnectorContext context, KafkaTable table, int partitionCount, long digest) {
    this.context = context;
    this.table = table;
    this.partitionCount = partitionCount;
    recordIndex = digest % partitionCount * RECORDS_PER_PARTITION_RUN;
  }

  /** Emits every record, or throws {@code ROW_REJECTED}. */
  void readAllRecords(
      Iterable<ByteString> pendingWrites, Consumer<ProducerRecord<byte[], byte[]>> output) {
    readRecords(
        pendingWrites,
        output,
        (_, reason) -> {
          throw new KeelsonException(ErrorCode.ROW_REJECTED, reason);
        });
  }

  /** Emits the records within the size limit, and then gives the others to {@code handler}. */
  void readAcceptedRecords(
      Iterable<ByteString> pendingWrites,
      Consumer<ProducerRecord<byte[], byte[]>> output,
      RejectedRowHandler handler) {
    try (RejectedRows rejectedRows = new RejectedRows(context.createMemoryReservation())) {
      readRecords(pendingWrites, output, rejectedRows::addRow);
      handler.recordRejectedRows(rejectedRows.getRows());
    }
  }

  private void readRecords(
      Iterable<ByteString> pendingWrites,
      Consumer<ProducerRecord<byte[], byte[]>> output,
      BiConsumer<String, String> rejectionListener) {
    Deque<Future<byte[]>> downloads = new ArrayDeque<>();
    try (MemoryReservation memory = context.createMemoryReservation()) {
      Iterator<ByteString> writes = pendingWrites.iterator();
      while (writes.hasNext() || !downloads.isEmpty()) {
        byte[] content =
            downloads.isEmpty()
                ? readContent(writes.next())
                : ParallelRequests.getResult(downloads.remove());
        long usedBytes = (long) COPY_COUNT * content.length;
        memory.resize(usedBytes + downloads.size() * DOWNLOAD_BYTES);
        while (writes.hasNext()
            && downloads.size() < MAX_DOWNLOAD_COUNT
            && memory.tryResize(usedBytes + (downloads.size() + 1) * DOWNLOAD_BYTES)) {
          ByteString write = writes.next();
          downloads.add(ParallelRequests.startRequest(() -> readContent(write)));
        }
        new ResultFile.Reader(new ByteArrayInputStream(content))
            .readBatches(batch -> emitRecords(batch, output, rejectionListener));
      }
    } finally {
      downloads.forEach(download -> download.cancel(true));
    }
  }

  private byte[] readContent(ByteString write) {
    return RowStagingWriter.readContent(context.objectStore(), write);
  }

  private void emitRecords(
      RowBatch batch,
      Consumer<ProducerRecord<byte[], byte[]>> output,
      BiConsumer<String, String> rejectionListener) {
    int maxRequestBytes = table.getMaxRequestBytes();
    int maxRecordBytes =
        maxRequestBytes - RECORD_OVERHEAD_BYTES - maxRequestBytes / BYTES_PER_FRAMING_BYTE;
    BytesColumn keys = batch.getBytesColumn(0);
    BytesColumn values = batch.getBytesColumn(1);
    for (int row = 0; row < batch.getRowCount(); row++) {
      byte[] key = keys.isNull(row) ? null : keys.getBytes(row);
      byte[] value = values.isNull(row) ? null : values.getBytes(row);
      int recordBytes = (key == null ? 0 : key.length) + (value == null ? 0 : value.length);
      int partitionIndex =
          key == null
              ? (int) (recordIndex++ / RECORDS_PER_PARTITION_RUN % partitionCount)
              : BuiltInPartitioner.partitionForKey(key, partitionCount);
      if (batch.getColumnCount() > 2 && !batch.getColumn(2).isNull(row)) {
        rejectionListener.accept(values.getString(row), batch.getBytesColumn(2).getString(row));
      } else if (recordBytes <= maxRecordBytes) {
        output.accept(new ProducerRecord<>(table.getTopic(), partitionIndex, key, value));
      } else {
        rejectionListener.accept(
            new String(value == null ? keys.getBytes(row) : value, UTF_8),
            "A record for %s has %d bytes; expected at most %d, as 'properties.max.request.size' and 'properties.buffer.memory' allow"
                .formatted(table, recordBytes, maxRecordBytes));
      }
    }
  }
}
