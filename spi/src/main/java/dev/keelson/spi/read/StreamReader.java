package dev.keelson.spi.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Reads some partitions of an unbounded table. One thread calls it. */
public interface StreamReader extends AutoCloseable {
  /**
   * Emits available rows, waiting at most about {@code timeout} for the first. An unreachable
   * server yields no rows and does not block.
   *
   * @return the number of records consumed
   */
  int pollRecords(Duration timeout, BatchConsumer output);

  /** Names the partition of a row of the batch that {@link #pollRecords} is emitting. */
  String getPartitionName(int rowIndex);

  /**
   * Returns when a row of the batch that {@link #pollRecords} is emitting was appended to the
   * table, as its record timestamp or its file's modification time states, or {@link
   * ReaderStatus#UNKNOWN_TIME}.
   */
  default long getArrivalTimeMillis(int rowIndex) {
    return ReaderStatus.UNKNOWN_TIME;
  }

  /** Locates a row of the batch that {@link #pollRecords} is emitting, if the source can tell. */
  default Optional<RecordLocation> locateRow(int rowIndex) {
    return Optional.empty();
  }

  /**
   * Returns positions after the emitted rows. A key that the result omits keeps its position from
   * the previous checkpoint, and an empty position removes its key.
   */
  Map<String, ByteString> getPositions();

  /**
   * Returns the status after the emitted rows, without blocking. A caller that has paused {@link
   * #pollRecords} keeps the status current by calling this method repeatedly.
   */
  ReaderStatus pollStatus();

  /** Makes {@link ReaderStatus#discoveryTimeMillis} advance soon. */
  default void requestPartitionDiscovery() {}

  @Override
  void close();
}
