package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaJson;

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

  /** A clone over an existing table, as from a backup, restores it too. */
  boolean isRestore() {
    return getOperation().equals("RESTORE") || getOperation().equals("CLONE");
  }

  /** Returns whether the commit replaces a table that has rows. */
  boolean isReplacement() {
    return removedFileCount > 0 && getOperation().contains("REPLACE");
  }

  /** Returns whether the commit discards all rows of the files that it removes. */
  boolean isUnconditionalOverwrite() {
    return getOperation().equals("TRUNCATE") || (hasMode("OVERWRITE") && !hasPredicate());
  }

  /** Returns whether the commit is an overwrite whose files may hold some of the earlier rows. */
  boolean isConditionalOverwrite() {
    return getOperation().equals("REWRITE") || (hasMode("OVERWRITE") && hasPredicate());
  }

  private boolean hasPredicate() {
    return information.path("operationParameters").hasNonNull("predicate");
  }

  boolean isWrittenByKeelson() {
    return information.path("engineInfo").asText().equals(CommitFile.ENGINE_NAME);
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
