package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.function.Consumer;

/** Lines of a commit or rows of a checkpoint, which are produced anew for each traversal. */
@FunctionalInterface
public interface LogEntries {
  void forEachEntry(Consumer<JsonNode> output);
}
