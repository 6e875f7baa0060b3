package dev.keelson.connectors.kafka.read;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.BrokerClient;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.LeaderMonitor;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Tests whether an offset is in the last segment of a partition. Compaction ignores that segment,
 * so its records have replaced no earlier ones yet.
 */
record ActiveSegmentProbe(KafkaTable table, TopicPartition partition) {
  private static final int FETCH_BYTES = 4 << 20;

  private static final long RETRY_DELAY_MILLIS = 20;

  boolean containsOffset(long offset) {
    return table.runRequest(
        () -> {
          try (BrokerClient client =
              new BrokerClient(table, table.createFetchConfiguration(KafkaTable.REQUEST_TIMEOUT))) {
            var _ = new LeaderMonitor(table.getTopic(), client).awaitLeaders();
            Metadata.LeaderAndEpoch current = client.getMetadata().currentLeader(partition);
            Node leader = current.leader.orElseThrow(this::createOutageError);
            return reachesLogEnd(client, leader, current.epoch.orElse(-1), offset);
          }
        });
  }

  /**
   * A fetch response has the records of only one segment, and ends inside a batch if its size limit
   * ends it earlier.
   */
  private boolean reachesLogEnd(BrokerClient client, Node leader, int leaderEpoch, long startOffset)
      throws InterruptedException {
    long logEndOffset =
        EpochQuery.awaitEndOffset(client, leader, partition, leaderEpoch)
            .orElseThrow(this::createOutageError);
    long offset = startOffset;
    for (long deadlineNanos = createDeadline(); ; ) {
      FetchResponseData.PartitionData data = fetchRecords(client, leader, offset, deadlineNanos);
      MemoryRecords records = (MemoryRecords) FetchResponse.recordsOrFail(data);
      RecordBatch last = Iterables.getLast(records.batches(), null);
      // A broker skips the segments in which compaction has left no record after the offset.
      if (last == null || logEndOffset < 0 || records.firstBatch().baseOffset() > offset) {
        return false;
      } else if (last.nextOffset() >= logEndOffset) {
        return true;
      } else if (records.validBytes() < records.sizeInBytes()) {
        offset = last.nextOffset();
        deadlineNanos = createDeadline();
      } else if (last.nextOffset() < data.highWatermark()) {
        return false;
      } else {
        // The following records are not replicated yet.
        offset = last.lastOffset();
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  private FetchResponseData.PartitionData fetchRecords(
      BrokerClient client, Node leader, long offset, long deadlineNanos) {
    FetchRequest.PartitionData position =
        new FetchRequest.PartitionData(
            Uuid.ZERO_UUID,
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            FETCH_BYTES,
            Optional.empty());
    FetchResponse response =
        (FetchResponse)
            client.awaitResponse(
                leader.id(),
                FetchRequest.Builder.forConsumer(
                        PartitionFetcher.LAST_VERSION_WITH_TOPIC_NAMES,
                        0,
                        1,
                        Map.of(partition, position))
                    .setMaxBytes(FETCH_BYTES),
                deadlineNanos);
    return response.data().responses().stream()
        .flatMap(topic -> topic.partitions().stream())
        .filter(data -> data.errorCode() == Errors.NONE.code())
        .findFirst()
        .orElseThrow(this::createOutageError);
  }

  private static long createDeadline() {
    return System.nanoTime() + KafkaTable.REQUEST_TIMEOUT.toNanos();
  }

  private KeelsonException createOutageError() {
    return new KeelsonException(
        ErrorCode.SERVICE_UNAVAILABLE,
        "%s: the leader of partition %d is unavailable".formatted(table, partition.partition()));
  }
}
