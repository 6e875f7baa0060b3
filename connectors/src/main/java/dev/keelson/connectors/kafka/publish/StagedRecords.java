package dev.keelson.connectors.kafka.publish;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.write.EncodedBatch;
import dev.keelson.connectors.publish.RejectedRows;
import dev.keelson.connectors.write.StagedContentReader;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.RejectedRowHandler;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;

/** Reads the staged records of a commit, and finds those that the topic would reject. */
final class StagedRecords {
  /** A staged file is in memory as its content, as decoded records and as queued batches. */
  private static final int COPY_COUNT = 3;

  private final ConnectorContext context;
  private final KafkaTable table;
  private final int partitionCount;
  private final long digest;

  /** The commit's {@code digest} selects the partition of the first record without a key. */
  StagedRecords(ConnectorContext context, KafkaTable table, int partitionCount, long digest) {
    this.context = context;
    this.table = table;
    this.partitionCount = partitionCount;
    this.digest = digest;
  }

  /** Emits every record, or throws {@code ROW_REJECTED}. */
  void readAllRecords(Iterable<ByteString> pendingWrites, ObjIntConsumer<EncodedBatch> output) {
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
      ObjIntConsumer<EncodedBatch> output,
      RejectedRowHandler handler) {
    try (RejectedRows rejectedRows = new RejectedRows(context.createMemoryReservation())) {
      readRecords(pendingWrites, output, rejectedRows::addRow);
      handler.recordRejectedRows(rejectedRows.getRows());
    }
  }

  private void readRecords(
      Iterable<ByteString> pendingWrites,
      ObjIntConsumer<EncodedBatch> output,
      BiConsumer<String, String> rejectionListener) {
    RecordRouter router =
        new RecordRouter(table, partitionCount, digest, output, rejectionListener);
    try (MemoryReservation memory = context.createMemoryReservation();
        StagedContentReader contents = new StagedContentReader(context, pendingWrites)) {
      while (contents.hasNext()) {
        byte[] content = contents.next();
        memory.resize((long) COPY_COUNT * content.length);
        router.routeContent(content);
      }
      router.flushRecords();
    }
  }
}
