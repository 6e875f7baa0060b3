package dev.keelson.spi.write;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.storage.spool.DeferredUploads;
import java.util.List;

/** Stages rows where no reader of the table sees them. One thread calls it. */
public interface SinkWriter extends BatchConsumer, AutoCloseable {
  /** Gives the writer, before its first row, the reservation for the rows that it buffers. */
  default void setMemoryReservation(MemoryReservation memory) {}

  /**
   * In a batch task, lets the writer create its files through {@code uploads}. The engine then
   * waits for their durability after {@link #prepareCommit}.
   */
  default void deferUploads(DeferredUploads uploads) {}

  /**
   * In a batch task, does the computation that needs all rows, while the task still has its slot.
   */
  default void finishInput() {}

  /**
   * Ends the rows added since the previous call: once in a batch task, and at every barrier in a
   * stream task.
   *
   * @return pending writes, opaque outside the connector: references to durable files, or up to
   *     about 1 MiB of rows, which the engine makes durable
   */
  List<ByteString> prepareCommit();

  /** Returns the URIs of the files of {@code pendingWrites} that are garbage once published. */
  default List<String> listTemporaryFiles(List<ByteString> pendingWrites) {
    return List.of();
  }

  @Override
  void close();
}
