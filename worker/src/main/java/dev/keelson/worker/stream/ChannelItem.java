package dev.keelson.worker.stream;

import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.control.Barrier;

/** What a channel carries from a producer task to a consumer task. */
sealed interface ChannelItem {
  record Rows(RowBatch batch) implements ChannelItem {}

  /** A batch from another worker. The consumer's thread decodes it. */
  @SuppressWarnings("ArrayRecordComponent") // Items are never compared.
  record EncodedRows(byte[] block) implements ChannelItem {}

  record CheckpointBarrier(Barrier barrier) implements ChannelItem {}
}
