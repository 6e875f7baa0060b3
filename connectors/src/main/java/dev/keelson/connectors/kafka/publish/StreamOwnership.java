package dev.keelson.connectors.kafka.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.spi.publish.SinkCommit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;

/**
 * Gives a topic to one stream job among all clusters. Their sessions do not exclude each other, so
 * an absent marker is written under a transactional id that they share, the name of {@code group}.
 *
 * <p>A marker with the sequence number 0 reserves the topic for a cluster, whose id it has as its
 * digest. Any stream job of that cluster may send the first commit.
 */
record StreamOwnership(KafkaTable table, Admin admin, String group, String clusterId) {
  /** Returns the marker in {@code state}, or throws if it excludes the owner of {@code commit}. */
  Optional<CommitMarker> checkOwner(SinkCommit commit, OffsetAndMetadata state) {
    return OwnedMarker.decodeState(state)
        .map(
            owned -> {
              CommitMarker marker = owned.marker();
              if (!marker.equals(CommitMarker.NONE) && !marker.equals(createReservation())) {
                FencingChecks.checkStreamOwner(commit, List.of(owned.ownerId()), table.toString());
              }
              return marker.sequenceNumber() == 0 ? CommitMarker.NONE : marker;
            });
  }

  /** Writes {@code marker} if the group has none, and throws if another owner has been faster. */
  void claimTopic(SinkCommit commit, CommitMarker marker) {
    GroupOffsets offsets = new GroupOffsets(table, admin);
    KafkaProducer<byte[], byte[]> producer = table.createProducer(group).producer();
    try {
      producer.initTransactions();
      if (offsets.readOffset(group, true).metadata().isEmpty()) {
        producer.beginTransaction();
        offsets.writeOffset(producer, group, encodeMarker(commit, marker));
        producer.commitTransaction();
      }
    } finally {
      producer.close(Duration.ZERO);
    }
    if (!checkOwner(commit, offsets.readOffset(group, true)).equals(Optional.of(marker))) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          "%s: another publisher has changed the offset of group %s".formatted(table, group));
    }
  }

  OffsetAndMetadata encodeMarker(SinkCommit commit, CommitMarker marker) {
    return new OwnedMarker(
            marker.sequenceNumber() == 0 ? createReservation() : marker, commit.ownerId())
        .encodeState();
  }

  /** Ends a claim that is open or hanging, and would therefore make the marker unreadable. */
  void abortPendingClaim(TopicFiles files) {
    GroupOffsets offsets = new GroupOffsets(table, admin);
    if (offsets.isPending(group) && offsets.readOffset(group, false).metadata().isEmpty()) {
      new HangingTransactions(table, admin, files, group).abortTransaction(List.of(group));
    }
  }

  private CommitMarker createReservation() {
    return new CommitMarker(0, Hashing.sha256().hashString(clusterId, UTF_8).asLong() >>> 1);
  }
}
