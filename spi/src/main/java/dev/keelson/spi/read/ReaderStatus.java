package dev.keelson.spi.read;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What a {@link StreamReader} knows about the input that it has not emitted. Times are milliseconds
 * since the Unix epoch on the worker's clock, or {@link #UNKNOWN_TIME}.
 *
 * @param partitions the reader's partitions, by the name that {@link StreamReader#getPartitionName}
 *     returns
 * @param tablePartitionCount the partition count of all readers together, at {@code
 *     discoveryTimeMillis}
 * @param discoveryTimeMillis the reader knows every partition that existed at this time
 * @param completeTimeMillis the reader has emitted every record that was appended before this time
 * @param backlogRecordCount the unread records, including uncommitted ones; empty if unknown
 * @param isReachable false while some partition cannot be read from this worker
 * @param waitCause why some partition cannot be read now
 */
public record ReaderStatus(
    Map<String, PartitionState> partitions,
    int tablePartitionCount,
    long discoveryTimeMillis,
    long completeTimeMillis,
    OptionalLong backlogRecordCount,
    boolean isReachable,
    Optional<String> waitCause) {
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;

  /** What the emitted records of a partition imply about its remaining ones. */
  public enum PartitionState {
    /** The partition is reachable, and has neither unread nor uncommitted records. */
    CAUGHT_UP,
    /** The partition may have more records, all of which were appended after the emitted ones. */
    BEHIND,
    /** The partition may have more records that were appended before some emitted ones. */
    BEHIND_UNORDERED
  }
}
