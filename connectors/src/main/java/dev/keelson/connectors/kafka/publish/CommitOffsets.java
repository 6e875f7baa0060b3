package dev.keelson.connectors.kafka.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.protocol.connector.KafkaCommitOffsets;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * One session's copy of the {@link KafkaCommitOffsets} of its cluster, which {@link CommitBoundary}
 * reads. Each fencing token has its own object, and only the highest counts, so a stale publisher
 * cannot change the offsets.
 *
 * <p>Invariant: a transaction is pending before it commits, and stays so until a publisher has seen
 * its commit in all partitions, or has started another commit.
 */
final class CommitOffsets {
  private final ObjectStore store;
  private final String uri;
  private KafkaCommitOffsets offsets;

  CommitOffsets(TopicFiles files, FencingToken token) {
    store = files.context().objectStore();
    String directoryUri =
        files.getCommitOffsetsUri()
            + "/"
            + UUID.nameUUIDFromBytes(token.clusterId().getBytes(UTF_8));
    uri = "%s/%020d-%020d".formatted(directoryUri, token.epoch(), token.attempt());
    offsets =
        Iterables.getOnlyElement(
            readOffsets(store, directoryUri), KafkaCommitOffsets.getDefaultInstance());
    // The predecessor's object stays, because a concurrent listing can miss a new one.
    store.listObjects(directoryUri).reversed().stream()
        .map(ObjectMetadata::uri)
        .filter(other -> other.compareTo(uri) < 0)
        .skip(1)
        .forEach(store::deleteObject);
  }

  /** Returns the offsets of each cluster that has objects below {@code directoryUri}. */
  static List<KafkaCommitOffsets> readOffsets(ObjectStore store, String directoryUri) {
    Map<String, String> urisByDirectory = new HashMap<>();
    for (ObjectMetadata object : store.listObjects(directoryUri)) {
      urisByDirectory.put(object.uri().substring(0, object.uri().lastIndexOf('/')), object.uri());
    }
    List<KafkaCommitOffsets> offsets = new ArrayList<>();
    for (String uri : urisByDirectory.values()) {
      Optional<byte[]> content = store.readObject(uri);
      if (content.isEmpty()) {
        throw new KeelsonException(
            ErrorCode.SERVICE_UNAVAILABLE, "Another publisher has replaced " + uri);
      }
      offsets.add(
          Messages.parseMessage(KafkaCommitOffsets.parser(), ByteString.copyFrom(content.get())));
    }
    return offsets;
  }

  /** Returns {@code offsets} with end offsets that include its pending attempts. */
  static KafkaCommitOffsets.Builder includePendingAttempts(KafkaCommitOffsets offsets) {
    KafkaCommitOffsets.Builder result = offsets.toBuilder().clearPendingAttempts();
    for (KafkaIntent attempt : offsets.getPendingAttemptsList()) {
      attempt
          .getFirstRecordsList()
          .forEach(record -> result.putEndOffsets(record.getPartition(), record.getEndOffset()));
    }
    return result;
  }

  /** {@code continuesCommit} means that earlier attempts have committed the other partitions. */
  void addAttempt(String ownerId, KafkaIntent attempt, boolean continuesCommit) {
    if (attempt.getFirstRecordsCount() == 0) {
      return;
    }
    KafkaCommitOffsets.Builder next =
        continuesCommit ? offsets.toBuilder() : includePendingAttempts(offsets);
    next.clearUnconfirmedOwnerIds().addAllUnconfirmedOwnerIds(listOtherOwners(ownerId));
    writeOffsets(next.addUnconfirmedOwnerIds(ownerId).addPendingAttempts(attempt).build());
  }

  Optional<KafkaIntent> findLastAttempt(Predicate<String> matchesOwnerId) {
    return Streams.findLast(offsets.getPendingAttemptsList().stream())
        .filter(_ -> matchesOwnerId.test(offsets.getUnconfirmedOwnerIdsList().getLast()));
  }

  boolean isUnconfirmed(String ownerId) {
    return offsets.getUnconfirmedOwnerIdsList().contains(ownerId);
  }

  /** Records that all partitions hold the last commit of {@code ownerId}. */
  void confirmCommit(String ownerId) {
    if (isUnconfirmed(ownerId)) {
      KafkaCommitOffsets.Builder next =
          offsets.getUnconfirmedOwnerIdsList().getLast().equals(ownerId)
              ? includePendingAttempts(offsets)
              : offsets.toBuilder();
      writeOffsets(
          next.clearUnconfirmedOwnerIds()
              .addAllUnconfirmedOwnerIds(listOtherOwners(ownerId))
              .build());
    }
  }

  private List<String> listOtherOwners(String ownerId) {
    return offsets.getUnconfirmedOwnerIdsList().stream().filter(id -> !id.equals(ownerId)).toList();
  }

  private void writeOffsets(KafkaCommitOffsets next) {
    store.writeObject(uri, next.toByteArray());
    offsets = next;
  }
}
