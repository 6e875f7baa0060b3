package dev.keelson.connectors.kafka.publish;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.connector.KafkaHangingTransaction;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Aborts what an earlier producer id of a transactional id has left hanging. A coordinator forgets
 * an idle transactional id, and then writes no further transaction marker for its producer id.
 */
record ReplacedProducer(HangingTransactions transactions, long producerId) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplacedProducer.class);
  private static final String OFFSETS_TOPIC = "__consumer_offsets";

  void abortTransaction(Collection<String> groups) {
    KafkaHangingTransaction transaction =
        transactions.findOpenParts(id -> id == producerId, groups).build();
    if (transaction.equals(KafkaHangingTransaction.getDefaultInstance())) {
      return;
    }
    try {
      // A restored cluster can give the producer id to another client.
      if (!awaitResult(
              transactions
                  .admin()
                  .listTransactions(
                      new ListTransactionsOptions().filterProducerIds(List.of(producerId)))
                  .all())
          .isEmpty()) {
        return;
      }
      transactions.files().addHangingTransaction(transaction);
      abortPartitions(transactions.readAvailableLayout().partitions());
      if (transaction.getGroupOffsetsCount() > 0) {
        abortPartitions(listOffsetPartitions());
      }
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          "%s: a transaction of the replaced producer id %d hangs at the offsets %s, by partition, and in the groups %s. This client may not abort it; use kafka-transactions.sh"
              .formatted(
                  transactions.table(),
                  producerId,
                  transaction.getFirstOffsetsMap(),
                  transaction.getGroupOffsetsMap().keySet()),
          e);
    }
  }

  private List<TopicPartition> listOffsetPartitions() {
    return Iterables.getOnlyElement(
            awaitResult(transactions.admin().describeTopics(List.of(OFFSETS_TOPIC)).allTopicNames())
                .values())
        .partitions()
        .stream()
        .map(partition -> new TopicPartition(OFFSETS_TOPIC, partition.partition()))
        .toList();
  }

  private void abortPartitions(List<TopicPartition> partitions) {
    awaitResult(transactions.admin().describeProducers(partitions).all())
        .forEach(
            (partition, state) -> {
              for (ProducerState producer : state.activeProducers()) {
                if (producer.producerId() == producerId
                    && producer.currentTransactionStartOffset().isPresent()) {
                  LOGGER.warn(
                      "Aborting the hanging transaction of producer id {} in {}",
                      producerId,
                      partition);
                  AbortTransactionSpec abort =
                      new AbortTransactionSpec(
                          partition,
                          producerId,
                          (short) producer.producerEpoch(),
                          producer.coordinatorEpoch().orElse(0));
                  var _ = awaitResult(transactions.admin().abortTransaction(abort).all());
                }
              }
            });
  }

  private <T> T awaitResult(Future<T> result) {
    return transactions.table().runRequest(result::get);
  }
}
