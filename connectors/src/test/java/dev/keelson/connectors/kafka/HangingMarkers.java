package dev.keelson.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.testservices.KafkaServer;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;

/**
 * Creates the state that a transaction coordinator leaves when it skips a partition of {@code
 * __consumer_offsets}.
 */
final class HangingMarkers {
  /** Lets a broker accept a transactional offset of which the coordinator does not know. */
  static final String BROKER_PROPERTY = "transaction.partition.verification.enable=false";

  /** Later versions add the group to the transaction themselves. */
  private static final short REQUEST_VERSION = 3;

  private HangingMarkers() {}

  /**
   * Leaves the marker of {@code commit} pending under the sink's producer id, outside any
   * transaction.
   */
  static void writeMarker(KafkaServer server, String topic, SinkCommit commit) throws Exception {
    String transactionalId = "keelson-v1-" + topic + "-epoch-cluster";
    TransactionDescription transaction;
    try (Admin admin = server.createAdmin()) {
      do {
        transaction =
            admin.describeTransactions(List.of(transactionalId)).description(transactionalId).get();
      } while (transaction.state() != TransactionState.COMPLETE_COMMIT);
    }
    var marker =
        new TxnOffsetCommitRequestPartition()
            .setCommittedOffset(commit.sequenceNumber())
            .setCommittedMetadata(CommitMarker.ofCommit(commit).digest() + " " + commit.ownerId());
    var data =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(transactionalId)
            .setGroupId("keelson-v1-" + topic + "-stream")
            .setProducerId(transaction.producerId())
            .setProducerEpoch((short) transaction.producerEpoch())
            .setTopics(
                List.of(
                    new TxnOffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(marker))));
    assertThat(sendRequest(server, new TxnOffsetCommitRequest(data, REQUEST_VERSION)).errorCounts())
        .containsOnlyKeys(Errors.NONE);
  }

  private static AbstractResponse sendRequest(KafkaServer server, AbstractRequest request)
      throws IOException {
    HostAndPort address = HostAndPort.fromString(server.getBootstrapServers());
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "test", 1);
    ByteBuffer bytes = request.serializeWithHeader(header);
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(bytes.remaining());
      output.write(bytes.array(), 0, bytes.remaining());
      DataInputStream input = new DataInputStream(socket.getInputStream());
      return AbstractResponse.parseResponse(
          ByteBuffer.wrap(input.readNBytes(input.readInt())), header);
    }
  }
}
