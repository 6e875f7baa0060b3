package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import java.util.function.BooleanSupplier;

/** What kind of change a commit of any engine makes. */
final class CommitSummary {
  private JsonNode information = DeltaJson.createObject();
  private boolean changesData;
  private long addedFileCount;
  private long removedFileCount;

  CommitSummary(CommitFile commit) {
    commit.forEachEntry(
        entry -> {
          if (entry.hasNonNull("commitInfo")) {
            information = entry.get("commitInfo");
          }
          JsonNode file = entry.path(entry.hasNonNull("add") ? "add" : "remove");
          changesData |= file.isObject() && file.path("dataChange").asBoolean(true);
          addedFileCount += entry.hasNonNull("add") ? 1 : 0;
          removedFileCount += entry.hasNonNull("remove") ? 1 : 0;
        });
  }

  /** False for a compaction, which only moves rows between files. */
  boolean changesData() {
    return changesData;
  }

  /**
   * Returns whether the commit adds rows that do not depend on the table. Not every engine sets the
   * flag.
   */
  boolean isBlindAppend() {
    return removedFileCount == 0 && information.path("isBlindAppend").asBoolean(hasMode("APPEND"));
  }

  long getAddedFileCount() {
    return addedFileCount;
  }

  long getRemovedFileCount() {
    return removedFileCount;
  }

  boolean isRestore() {
    return getOperation().equals("RESTORE");
  }

  /**
   * Returns whether the commit discards all rows of the table, whatever they are.
   *
   * @param keepsPartitions whether an overwrite has left earlier files in other partitions
   */
  boolean discardsAllRows(BooleanSupplier keepsPartitions) {
    return removedFileCount > 0
        && (getOperation().contains("REPLACE")
            || getOperation().equals("TRUNCATE")
            || (hasMode("OVERWRITE")
                && !information.path("operationParameters").hasNonNull("predicate")
                && !keepsPartitions.getAsBoolean()));
  }

  boolean isWrittenByKeelson() {
    return information.path("engineInfo").asText().equals(DeltaLogWriter.ENGINE_NAME);
  }

  /** A commit without a time never expires. */
  long getTimeMillis() {
    return information.path("timestamp").asLong(Long.MAX_VALUE);
  }

  String getOperation() {
    return information.path("operation").asText("unknown operation");
  }

  private boolean hasMode(String mode) {
    return getOperation().equals(mode)
        || information.at("/operationParameters/mode").asText().equalsIgnoreCase(mode);
  }
}
