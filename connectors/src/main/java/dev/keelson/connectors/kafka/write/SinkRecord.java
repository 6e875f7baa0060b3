package dev.keelson.connectors.kafka.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;

/** A record whose key and value are ranges of an array, which is valid during one call. */
public record SinkRecord(
    byte[] data, int keyStart, int keyLength, int valueStart, int valueLength) {
  /** The length of a key or a value that the record does not have. */
  public static final int ABSENT = -1;

  /** Returns the size of the key and the value. */
  public int getByteCount() {
    return Math.max(0, keyLength) + Math.max(0, valueLength);
  }

  /** Requires a key. */
  public int choosePartition(int partitionCount) {
    return BuiltInPartitioner.partitionForKey(
        Arrays.copyOfRange(data, keyStart, keyStart + keyLength), partitionCount);
  }

  /** Requires a key. */
  public String getKeyText() {
    return new String(data, keyStart, keyLength, UTF_8);
  }

  /** Returns the value, or the key of a deletion. */
  public String getRowText() {
    return valueLength == ABSENT ? getKeyText() : new String(data, valueStart, valueLength, UTF_8);
  }
}
