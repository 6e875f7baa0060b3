package dev.keelson.connectors.kafka.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.common.Uuid;

/**
 * Records, in the cluster's storage, the last commit that a stream owner tried to apply to a topic.
 * It outlives the marker, which the broker deletes after {@code offsets.retention.minutes}.
 *
 * <p>Invariant: an intent is durable before its transaction commits, so the topic holds no commit
 * above the highest intent. Each has its own object, so a stale publisher cannot lower that number.
 * The object is named {@code SEQUENCE-DIGEST-PARTITION-OFFSET} after the last record of the
 * transaction, {@code SEQUENCE-DIGEST} if that has none, or {@code SEQUENCE} by the first release.
 */
record CommitIntents(ObjectStore store, String directoryUri) {
  /** A recreated topic has another {@code topicId}, and therefore no intents. */
  static CommitIntents ofOwner(
      ConnectorContext context, String topic, Uuid topicId, String ownerId) {
    return new CommitIntents(
        context.objectStore(),
        "%s/kafka-intents-v1/%s-%s/%s".formatted(context.storageUri(), topic, topicId, ownerId));
  }

  /** An attempt to commit {@code marker}, in a transaction that ends with {@code lastRecord}. */
  record Intent(CommitMarker marker, Optional<RecordPosition> lastRecord) {}

  record RecordPosition(int partitionIndex, long offset) {}

  void writeIntent(Intent intent) {
    long sequenceNumber = intent.marker().sequenceNumber();
    String name =
        sequenceNumber
            + "-"
            + intent.marker().digest()
            + intent
                .lastRecord()
                .map(record -> "-" + record.partitionIndex() + "-" + record.offset())
                .orElse("");
    store.writeObject(directoryUri + "/" + name, Long.toString(sequenceNumber).getBytes(UTF_8));
    for (ObjectMetadata object : store.listObjects(directoryUri)) {
      if (parseName(object)[0] < sequenceNumber) {
        store.deleteObject(object.uri());
      }
    }
  }

  /**
   * Returns the intents above {@code sequenceNumber}, or nothing if one of them does not identify
   * its transaction.
   */
  Optional<List<Intent>> listIntentsAfter(long sequenceNumber) {
    List<Intent> intents = new ArrayList<>();
    for (ObjectMetadata object : store.listObjects(directoryUri)) {
      long[] fields = parseName(object);
      if (fields[0] <= sequenceNumber) {
        continue;
      }
      if (fields.length == 1) {
        return Optional.empty();
      }
      intents.add(
          new Intent(
              new CommitMarker(fields[0], fields[1]),
              fields.length == 2
                  ? Optional.empty()
                  : Optional.of(new RecordPosition((int) fields[2], fields[3]))));
    }
    return Optional.of(intents);
  }

  private long[] parseName(ObjectMetadata object) {
    return Splitter.on('-')
        .splitToStream(object.uri().substring(directoryUri.length() + 1))
        .mapToLong(Long::parseLong)
        .toArray();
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
  long readHighestSequenceNumber() {
    return store.listObjects(directoryUri).stream()
        .mapToLong(object -> parseName(object)[0])
        .max()
        .orElse(0);
  }
}
