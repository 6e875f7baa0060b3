package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.spi.publish.RejectedRow;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks one commit against the log's snapshot, and produces the entries of the next version. */
interface TableChange extends AutoCloseable {
  /** Makes the checks of {@link #writeEntries} without writing anything. */
  default void verifyCommit() {
    writeEntries(_ -> {});
  }

  /** Emits the entries other than the fencing token and the commit's marker. */
  void writeEntries(Consumer<JsonNode> output);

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
