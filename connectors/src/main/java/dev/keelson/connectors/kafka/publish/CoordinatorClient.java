package dev.keelson.connectors.kafka.publish;

import dev.keelson.connectors.kafka.metadata.BrokerClient;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;

/**
 * Sends requests to the coordinator of one transactional id. Unlike {@code KafkaProducer}, it can
 * add a partition to a transaction without sending a record there.
 */
final class CoordinatorClient implements AutoCloseable {
  private static final long RETRY_DELAY_MILLIS = 20;

  private final KafkaTable table;
  private final String transactionalId;
  private final int coordinatorId;
  private final BrokerClient client;

  /** The identity under which the coordinator accepts requests until the next initialization. */
  record Producer(long id, short epoch) {}

  CoordinatorClient(KafkaTable table, String transactionalId, int coordinatorId) {
    this.table = table;
    this.transactionalId = transactionalId;
    this.coordinatorId = coordinatorId;
    client =
        table.runRequest(
            () ->
                new BrokerClient(
                    table, table.createFetchConfiguration(KafkaTable.REQUEST_TIMEOUT)));
  }

  /** Fences the earlier producers of the transactional id, and ends their transaction. */
  Producer initializeProducer(long transactionTimeoutMillis) {
    InitProducerIdRequestData request =
        new InitProducerIdRequestData()
            .setTransactionalId(transactionalId)
            .setTransactionTimeoutMs(Math.toIntExact(transactionTimeoutMillis));
    InitProducerIdResponseData response =
        (InitProducerIdResponseData) sendRequest(new InitProducerIdRequest.Builder(request)).data();
    return new Producer(response.producerId(), response.producerEpoch());
  }

  /** Makes the coordinator write a transaction marker to {@code partitions} and {@code groups}. */
  void writeMarkers(
      Producer producer,
      List<TopicPartition> partitions,
      Collection<String> groups,
      boolean isCommit) {
    for (String group : groups) {
      sendRequest(
          new AddOffsetsToTxnRequest.Builder(
              new AddOffsetsToTxnRequestData()
                  .setTransactionalId(transactionalId)
                  .setProducerId(producer.id())
                  .setProducerEpoch(producer.epoch())
                  .setGroupId(group)));
    }
    if (!partitions.isEmpty()) {
      sendRequest(
          AddPartitionsToTxnRequest.Builder.forClient(
              transactionalId, producer.id(), producer.epoch(), partitions));
    }
    sendRequest(
        new EndTxnRequest.Builder(
            new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(producer.id())
                .setProducerEpoch(producer.epoch())
                .setCommitted(isCommit),
            false));
  }

  @Override
  public void close() {
    client.close();
  }

  /** Repeats {@code request} while the coordinator completes the previous transaction. */
  private AbstractResponse sendRequest(AbstractRequest.Builder<?> request) {
    long deadlineNanos = System.nanoTime() + KafkaTable.REQUEST_TIMEOUT.toNanos();
    return table.runRequest(
        () -> {
          while (true) {
            AbstractResponse response = client.awaitResponse(coordinatorId, request, deadlineNanos);
            Errors error =
                response.errorCounts().keySet().stream()
                    .filter(code -> code != Errors.NONE && code != Errors.OPERATION_NOT_ATTEMPTED)
                    .findFirst()
                    .orElse(Errors.NONE);
            if (error == Errors.NONE) {
              return response;
            }
            if (error != Errors.CONCURRENT_TRANSACTIONS) {
              throw error.exception() instanceof RetriableException
                  ? new TimeoutException(error.exception())
                  : error.exception();
            }
            Thread.sleep(RETRY_DELAY_MILLIS);
          }
        });
  }
}
