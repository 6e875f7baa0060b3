package dev.keelson.connectors.table.publish;

import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.spi.publish.RejectedRow;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks one commit against the log's snapshot, and produces the updates of the next version. */
interface ChangePlanner extends AutoCloseable {
  /** Makes the checks of {@link #emitUpdates} without writing anything. */
  default void verifyCommit() {
    emitUpdates(_ -> {});
  }

  /** Emits the updates other than the fencing token and the commit's marker. */
  void emitUpdates(Consumer<TableUpdate> output);

  String getOperation();

  /** Returns what the table's history shows besides the operation. */
  default Map<String, String> getParameters() {
    return Map.of();
  }

  default boolean isBlindAppend() {
    return false;
  }

  default List<RejectedRow> getRejectedRows() {
    return List.of();
  }

  @Override
  default void close() {}
}
