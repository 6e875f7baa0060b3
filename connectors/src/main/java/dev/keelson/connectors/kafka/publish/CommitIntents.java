package dev.keelson.connectors.kafka.publish;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.protocol.connector.KafkaRecordIdentity;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.Optional;

/**
 * The attempts of one owner to apply its last commit to a topic, as the cluster's storage listed
 * them when this object was created. They outlive the marker, which the broker deletes after {@code
 * offsets.retention.minutes}.
 *
 * <p>Invariant: an intent is durable before its transaction commits, so the topic holds no commit
 * above the highest intent. Each has its own object, so a stale publisher cannot lower that number.
 * The object is named {@code SEQUENCE-DIGEST-PARTITION-OFFSET} after a record of the transaction,
 * {@code SEQUENCE-DIGEST} if that has none, or {@code SEQUENCE} by the first release. Its content
 * is a {@link KafkaIntent}, or in the first two releases the sequence number as text.
 */
final class CommitIntents {
  private final ObjectStore store;
  private final String directoryUri;
  private final List<IntentName> names;

  /**
   * An attempt to commit {@code marker}.
   *
   * @param records empty for the first release. For the second, it has no partition count, and one
   *     record that stands for the whole transaction.
   */
  record Intent(CommitMarker marker, Optional<KafkaIntent> records) {}

  private record IntentName(String uri, List<Long> fields) {
    long getSequenceNumber() {
      return fields.getFirst();
    }

    boolean hasRecord() {
      return fields.size() == 4;
    }
  }

  CommitIntents(ObjectStore store, String directoryUri) {
    this.store = store;
    this.directoryUri = directoryUri;
    names =
        store.listObjects(directoryUri).stream()
            .map(
                object ->
                    new IntentName(
                        object.uri(),
                        Splitter.on('-')
                            .splitToStream(object.uri().substring(directoryUri.length() + 1))
                            .map(Long::valueOf)
                            .toList()))
            .toList();
  }

  /** The last intents that name a record stay, because they reveal a restored topic. */
  void writeIntent(CommitMarker marker, KafkaIntent records) {
    String name = marker.sequenceNumber() + "-" + marker.digest();
    boolean hasRecord = records.getFirstRecordsCount() > 0;
    if (hasRecord) {
      KafkaRecordIdentity record = records.getFirstRecords(0);
      name += "-" + record.getPartition() + "-" + record.getOffset();
    }
    store.writeObject(directoryUri + "/" + name, records.toByteArray());
    for (IntentName earlier : names) {
      if (earlier.getSequenceNumber() < marker.sequenceNumber()
          && (hasRecord || !earlier.hasRecord())) {
        store.deleteObject(earlier.uri());
      }
    }
  }

  /** Returns 0 if there is no intent. */
  long getHighestSequenceNumber() {
    return names.stream().mapToLong(IntentName::getSequenceNumber).max().orElse(0);
  }

  /** Returns 0 if no intent names a record. */
  long getHighestSequenceNumberWithRecords() {
    return names.stream()
        .filter(IntentName::hasRecord)
        .mapToLong(IntentName::getSequenceNumber)
        .max()
        .orElse(0);
  }

  List<Intent> readIntents(long sequenceNumber) {
    return names.stream()
        .filter(name -> name.getSequenceNumber() == sequenceNumber)
        .map(this::readIntent)
        .toList();
  }

  private Intent readIntent(IntentName name) {
    List<Long> fields = name.fields();
    if (fields.size() == 1) {
      return new Intent(new CommitMarker(name.getSequenceNumber(), 0), Optional.empty());
    }
    ByteString content =
        store
            .readObject(name.uri())
            .map(ByteString::copyFrom)
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.SERVICE_UNAVAILABLE,
                        "Another publisher has replaced the intent " + name.uri()));
    KafkaIntent.Builder records = KafkaIntent.newBuilder();
    if (!content.equals(ByteString.copyFromUtf8(Long.toString(name.getSequenceNumber())))) {
      records.mergeFrom(Messages.parseMessage(KafkaIntent.parser(), content));
    } else if (name.hasRecord()) {
      records
          .addFirstRecordsBuilder()
          .setPartition(Math.toIntExact(fields.get(2)))
          .setOffset(fields.get(3));
    }
    return new Intent(
        new CommitMarker(name.getSequenceNumber(), fields.get(1)), Optional.of(records.build()));
  }
}
