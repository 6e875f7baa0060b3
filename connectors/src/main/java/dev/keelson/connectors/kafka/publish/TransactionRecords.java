package dev.keelson.connectors.kafka.publish;

import static java.util.Objects.requireNonNull;

import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.read.RecordProbe;
import dev.keelson.protocol.connector.KafkaIntent;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.jspecify.annotations.Nullable;

/** Sends the records of one transaction, and remembers the first one of each partition. */
final class TransactionRecords {
  private record FirstRecord(Future<RecordMetadata> metadata, int checksum) {}

  private final Producer<byte[], byte[]> producer;
  private final BitSet skippedPartitions = new BitSet();
  private final @Nullable FirstRecord[] firstRecords;
  private final List<@Nullable Future<RecordMetadata>> lastRecords;

  TransactionRecords(
      Producer<byte[], byte[]> producer, int partitionCount, Set<Integer> skippedPartitions) {
    this.producer = producer;
    skippedPartitions.forEach(this.skippedPartitions::set);
    firstRecords = new FirstRecord[partitionCount];
    lastRecords =
        new ArrayList<>(
            Collections.<@Nullable Future<RecordMetadata>>nCopies(partitionCount, null));
  }

  /** A failed send makes the commit of the transaction fail, so most futures are not needed. */
  void sendRecord(ProducerRecord<byte[], byte[]> record) {
    int index = record.partition();
    if (skippedPartitions.get(index)) {
      return;
    }
    Future<RecordMetadata> metadata = producer.send(record);
    lastRecords.set(index, metadata);
    if (firstRecords[index] == null) {
      firstRecords[index] = new FirstRecord(metadata, RecordProbe.computeChecksum(record.value()));
    }
  }

  /** Waits until the brokers have acknowledged the records, and describes them. */
  KafkaIntent flushRecords(KafkaTable table) {
    producer.flush();
    KafkaIntent.Builder intent = KafkaIntent.newBuilder().setPartitionCount(firstRecords.length);
    for (int index = 0; index < firstRecords.length; index++) {
      FirstRecord record = firstRecords[index];
      if (record != null) {
        Future<RecordMetadata> lastRecord = requireNonNull(lastRecords.get(index));
        intent
            .addFirstRecordsBuilder()
            .setPartition(index)
            .setOffset(table.runRequest(() -> record.metadata().get()).offset())
            .setEndOffset(table.runRequest(lastRecord::get).offset() + 1)
            .setChecksum(record.checksum());
      }
    }
    return intent.build();
  }
}
