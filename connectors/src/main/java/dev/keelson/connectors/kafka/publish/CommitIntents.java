package dev.keelson.connectors.kafka.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.storage.ObjectStore;
import java.util.OptionalLong;
import org.apache.kafka.common.Uuid;

/**
 * Records, in the cluster's storage, the last commit that a stream owner tried to apply to a topic.
 * It outlives the marker, which the broker deletes after {@code offsets.retention.minutes}.
 *
 * <p>Invariant: an intent is durable before its transaction commits, so the topic holds no commit
 * above the highest intent. Each has its own object, so a stale publisher cannot lower that number.
 */
record CommitIntents(ObjectStore store, String directoryUri) {
  /** A recreated topic has another {@code topicId}, and therefore no intents. */
  static CommitIntents ofOwner(
      ConnectorContext context, String topic, Uuid topicId, String ownerId) {
    return new CommitIntents(
        context.objectStore(),
        "%s/kafka-intents-v1/%s-%s/%s".formatted(context.storageUri(), topic, topicId, ownerId));
  }

  void writeIntent(long sequenceNumber) {
    store.writeObject(
        directoryUri + "/" + sequenceNumber, Long.toString(sequenceNumber).getBytes(UTF_8));
    store.deleteObject(directoryUri + "/" + (sequenceNumber - 1));
  }

  /**
   * Returns the marker that the topic had before it expired. The engine offers {@code commit} only
   * after its predecessor was applied, so only the outcome of {@code commit} itself can be unknown.
   *
   * @param lastAppliedCommit the user's statement about an unknown outcome
   */
  CommitMarker inferMarker(SinkCommit commit, OptionalLong lastAppliedCommit, String tableName) {
    long sequenceNumber = commit.sequenceNumber();
    long highestIntent = readHighestSequenceNumber();
    if (highestIntent <= sequenceNumber) {
      if (lastAppliedCommit.equals(OptionalLong.of(sequenceNumber))) {
        return CommitMarker.ofCommit(commit);
      } else if (lastAppliedCommit.equals(OptionalLong.of(sequenceNumber - 1))) {
        return new CommitMarker(sequenceNumber - 1, 0);
      }
    }
    if (highestIntent == sequenceNumber || (highestIntent == 0 && sequenceNumber > 1)) {
      throw new KeelsonException(
          ErrorCode.SINK_CONFLICT,
          "%1$s holds commit 0 of job %2$s: its marker has expired or the topic was recreated, so it is unknown whether commit %3$d was applied. Resume the job with the table option 'sink.last-applied-commit' = '%4$d' to send that commit, or '%3$d' to skip it"
              .formatted(tableName, commit.ownerId(), sequenceNumber, sequenceNumber - 1));
    }
    // The digest is compared only between equal sequence numbers.
    return new CommitMarker(highestIntent, 0);
  }

  /** Returns 0 if there is no intent. */
  private long readHighestSequenceNumber() {
    return store.listObjects(directoryUri).stream()
        .mapToLong(object -> Long.parseLong(object.uri().substring(directoryUri.length() + 1)))
        .max()
        .orElse(0);
  }
}
