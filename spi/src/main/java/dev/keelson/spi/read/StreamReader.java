package dev.keelson.spi.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads some partitions of an unbounded table. One thread calls it. */
public interface StreamReader extends AutoCloseable {
  /**
   * Emits available rows, waiting at most about {@code timeout} for the first. An unreachable
   * server yields no rows and does not block.
   *
   * @return the number of records consumed
   */
  int pollRecords(Duration timeout, BatchConsumer output);

  /** Locates a row of the batch that {@link #pollRecords} is emitting, if the source can tell. */
  default Optional<RecordLocation> locateRow(int rowIndex) {
    return Optional.empty();
  }

  /**
   * Returns, for each of this reader's partitions, the position after the emitted rows. An empty
   * position, which one call returns, removes a partition from the checkpoints.
   */
  Map<String, ByteString> getPositions();

  /**
   * Returns the number of records that are known to be unread, if the source can tell. Zero lets
   * event time advance, so an unreachable source returns nothing instead.
   */
  OptionalLong getBacklog();

  @Override
  void close();
}
