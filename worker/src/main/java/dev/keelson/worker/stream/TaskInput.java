package dev.keelson.worker.stream;

import dev.keelson.execution.stream.StreamFragment;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.StreamTaskStatus;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.Optional;

/** Where a stream task gets its rows and barriers. The task's thread calls it, except as noted. */
interface TaskInput extends AutoCloseable {
  /** Pushes some rows into {@code fragment}, or returns the barrier that follows them. */
  Optional<Barrier> processNext(StreamFragment fragment) throws InterruptedException;

  /** Records the input's position at the barrier that {@link #processNext} has just returned. */
  default void addToSnapshot(TaskSnapshot.Builder snapshot) {}

  /** Returns the number of records that were read from a source since the last barrier. */
  default long getRecordCount() {
    return 0;
  }

  /** Any thread may call it. */
  void addToStatus(StreamTaskStatus.Builder status);

  @Override
  default void close() {}
}
