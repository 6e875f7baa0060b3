package dev.keelson.spi.read;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Reads some partitions of an unbounded table. One thread calls it. */
public interface StreamReader extends RowOrigins, AutoCloseable {
  /**
   * Emits available rows, waiting at most about {@code timeout} for the first. An unreachable
   * server yields no rows and does not block.
   *
   * @return the number of records consumed
   */
  int pollRecords(Duration timeout, BatchConsumer output);

  /**
   * Returns an action that ends the wait of the current or the next {@link #pollRecords}, if the
   * reader has one. Any thread may run it, also after {@link #close}. An idle reader with this
   * action is polled less often.
   */
  default Optional<Runnable> getPollInterrupter() {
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

  /**
   * Returns false if a record from before the reader was opened may be unread, whatever {@link
   * ReaderStatus#completeTimeMillis} estimates from other clocks.
   */
  default boolean hasReadInitialRecords() {
    return true;
  }

  /**
   * As {@link ReaderStatus#completeTimeMillis} for the known partitions, but without an estimate
   * from other clocks. Only a changelog with snapshots needs it.
   */
  default long getReadThroughTimeMillis() {
    return Long.MAX_VALUE;
  }

  /** Makes {@link ReaderStatus#discoveryTimeMillis} advance soon. */
  default void requestPartitionDiscovery() {}

  @Override
  void close();
}
