package dev.keelson.connectors.kafka.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import java.util.Comparator;

/**
 * An upsert or a deletion of {@code key}.
 *
 * @param position identifies the record in the copy, and grows with the offsets of a partition
 * @param primaryKey the upserted row's primary key if {@code key} is a record key, or else empty
 */
record KeyChange(
    ByteString key,
    long position,
    int partition,
    long offset,
    boolean isDeletion,
    ByteString primaryKey) {
  /** The heap size of an instance, without the bytes of its keys. */
  static final int OVERHEAD_BYTES = 140;

  /** Groups the changes by key, with the latest one first. */
  static final Comparator<KeyChange> ORDER =
      Comparator.<KeyChange>comparingInt(change -> change.key.hashCode())
          .thenComparing(KeyChange::key, ByteString.unsignedLexicographicalComparator())
          .thenComparingLong(change -> -change.position);

  KeyChange withKeys(ByteString newKey, ByteString newPrimaryKey) {
    return new KeyChange(newKey, position, partition, offset, isDeletion, newPrimaryKey);
  }

  long getRetainedBytes() {
    return (long) OVERHEAD_BYTES + key.size() + primaryKey.size();
  }

  void writeChange(ByteWriter output) {
    writeKey(key, output);
    output.writeVarint(position);
    output.writeVarint(partition);
    output.writeVarint(offset);
    output.writeByte(isDeletion ? 1 : 0);
    writeKey(primaryKey, output);
  }

  static KeyChange readChange(ByteReader input) {
    return new KeyChange(
        readKey(input),
        input.readVarint(),
        input.readCount(Integer.MAX_VALUE),
        input.readVarint(),
        input.readUnsignedByte() != 0,
        readKey(input));
  }

  private static void writeKey(ByteString key, ByteWriter output) {
    output.writeVarint(key.size());
    output.writeBytes(key.toByteArray(), 0, key.size());
  }

  private static ByteString readKey(ByteReader input) {
    int length = input.readCount(input.getRemainingBytes());
    return ByteString.copyFrom(input.getArray(), input.skipBytes(length), length);
  }
}
