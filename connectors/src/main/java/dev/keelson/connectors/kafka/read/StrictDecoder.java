package dev.keelson.connectors.kafka.read;

import com.google.common.base.Stopwatch;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The decoder of a bounded read. It fails at a malformed record, and waits for a schema. */
final class StrictDecoder implements RecordConsumer {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final KafkaTable table;
  private final RowDecoder decoder;

  StrictDecoder(KafkaTable table, RecordLayout layout, List<Field> columns, BatchConsumer output) {
    this.table = table;
    decoder =
        RowDecoder.createDecoder(
            table,
            layout,
            columns,
            (partition, offset, _, reason) -> {
              throw createRecordError(table, partition, offset, reason);
            });
    decoder.setOutput(output);
  }

  static KeelsonException createRecordError(
      KafkaTable table, String partition, long offset, String reason) {
    return new KeelsonException(
        ErrorCode.MALFORMED_INPUT,
        "Cannot read partition %s, offset %d of %s: %s"
            .formatted(partition, offset, table, reason));
  }

  boolean readsTombstones() {
    return decoder.readsTombstones();
  }

  @Override
  public void acceptRecord(RawRecord record) {
    if (decoder.findWaitCause(record).isPresent()) {
      waitUntilDecodable(record);
    }
    decoder.acceptRecord(record);
  }

  private void waitUntilDecodable(RawRecord record) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (decoder.findWaitCause(record).orElse(null) instanceof String cause) {
      Cancellation.checkInterrupt();
      if (stopwatch.elapsed().compareTo(WAIT_TIMEOUT) > 0) {
        throw new KeelsonException(
            ErrorCode.SERVICE_UNAVAILABLE,
            "The read of %s has spent %d s %s".formatted(table, WAIT_TIMEOUT.toSeconds(), cause));
      }
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  @Override
  public void finishRecords() {
    decoder.finishRecords();
  }

  void flushRows() {
    decoder.flushRows();
  }
}
