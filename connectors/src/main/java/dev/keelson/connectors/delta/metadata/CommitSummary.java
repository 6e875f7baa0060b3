package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;

/** What kind of change a commit of any engine makes. */
public final class CommitSummary {
  private JsonNode information = DeltaJson.createObject();
  private boolean changesData;
  private boolean supersedesFiles;
  private long addedFileCount;
  private long removedFileCount;

  public CommitSummary(CommitFile commit) {
    commit.forEachEntry(
        entry -> {
          if (entry.hasNonNull("commitInfo")) {
            information = entry.get("commitInfo");
          }
          JsonNode file = entry.path(entry.hasNonNull("add") ? "add" : "remove");
          changesData |= file.isObject() && file.path("dataChange").asBoolean(true);
          supersedesFiles |= new FileAction("", file, false).isSuperseded();
          addedFileCount += entry.hasNonNull("add") ? 1 : 0;
          removedFileCount += entry.hasNonNull("remove") ? 1 : 0;
        });
  }

  public JsonNode getInformation() {
    return information;
  }

  /**
   * Returns whether the commit is a stream job's compaction, which has a bounded number of files.
   */
  public boolean isStreamCompaction() {
    return !changesData && supersedesFiles && isWrittenByKeelson();
  }

  /** False for a compaction, which only moves rows between files. */
  public boolean changesData() {
    return changesData;
  }

  /**
   * Returns whether the commit adds rows that do not depend on the table. Not every engine sets the
   * flag.
   */
  public boolean isBlindAppend() {
    return removedFileCount == 0 && information.path("isBlindAppend").asBoolean(hasMode("APPEND"));
  }

  public long getAddedFileCount() {
    return addedFileCount;
  }

  public long getRemovedFileCount() {
    return removedFileCount;
  }

  /** A clone over an existing table, as from a backup, restores it too. */
  public boolean isRestore() {
    return getOperation().equals("RESTORE") || getOperation().equals("CLONE");
  }

  /** Returns whether the commit replaces a table that has rows. */
  public boolean isReplacement() {
    return removedFileCount > 0 && getOperation().contains("REPLACE");
  }

  /** Returns whether the commit discards all rows of the files that it removes. */
  public boolean isUnconditionalOverwrite() {
    return getOperation().equals("TRUNCATE") || (hasMode("OVERWRITE") && !hasPredicate());
  }

  /** Returns whether the commit is an overwrite whose files may hold some of the earlier rows. */
  public boolean isConditionalOverwrite() {
    return getOperation().equals("REWRITE") || (hasMode("OVERWRITE") && hasPredicate());
  }

  private boolean hasPredicate() {
    return information.path("operationParameters").hasNonNull("predicate");
  }

  public boolean isWrittenByKeelson() {
    return information.path("engineInfo").asText().equals(CommitFile.ENGINE_NAME);
  }

  /** A commit without a time never expires. */
  public long getTimeMillis() {
    return information.path("timestamp").asLong(Long.MAX_VALUE);
  }

  public String getOperation() {
    return information.path("operation").asText("unknown operation");
  }

  private boolean hasMode(String mode) {
    return getOperation().equals(mode)
        || information.at("/operationParameters/mode").asText().equalsIgnoreCase(mode);
  }
}
