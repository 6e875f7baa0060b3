package dev.keelson.master.state;

import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.StateSnapshot;

/**
 * One domain of the {@link ReplicatedState}, which calls these methods one at a time. An
 * implementation is deterministic, and synchronizes them with its own read methods.
 */
interface StateComponent {
  /** Gets every record in log order, and ignores those of other domains. */
  void applyRecord(LogRecord record);

  /** Sets the fields of {@code snapshot} that belong to this domain. */
  void writeSnapshot(StateSnapshot.Builder snapshot);

  /** Replaces the whole state of this domain. */
  void restoreSnapshot(StateSnapshot snapshot);
}
