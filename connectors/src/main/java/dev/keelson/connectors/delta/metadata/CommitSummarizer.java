package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.connectors.table.format.CommitSummary;
import java.util.Optional;
import java.util.OptionalLong;

/** Derives a {@link CommitSummary} from the actions that any engine has written. */
public final class CommitSummarizer {
  private JsonNode information = DeltaJson.createObject();
  private boolean changesData;
  private boolean changesMetadata;
  private boolean supersedesFiles;
  private long addedFileCount;
  private long removedFileCount;

  private CommitSummarizer() {}

  /**
   * @param modificationMillis that of the file. It dates a commit that records no time, but does
   *     not survive a copy of the table.
   */
  public static CommitSummary summarizeCommit(CommitFile commit, long modificationMillis) {
    CommitSummarizer summarizer = new CommitSummarizer();
    commit.forEachEntry(summarizer::addEntry);
    return summarizer.createSummary(modificationMillis);
  }

  private void addEntry(JsonNode entry) {
    if (entry.hasNonNull("commitInfo")) {
      information = entry.get("commitInfo");
    }
    JsonNode file = entry.path(entry.hasNonNull("add") ? "add" : "remove");
    FileAction action = new FileAction("", "", file, false);
    changesData |= file.isObject() && action.changesData();
    changesMetadata |= entry.hasNonNull("metaData") || entry.hasNonNull("protocol");
    supersedesFiles |= action.isSuperseded();
    addedFileCount += entry.hasNonNull("add") ? 1 : 0;
    removedFileCount += entry.hasNonNull("remove") ? 1 : 0;
  }

  private CommitSummary createSummary(long modificationMillis) {
    long writerMillis = information.path("timestamp").asLong(Long.MIN_VALUE);
    OptionalLong writerTime =
        writerMillis == Long.MIN_VALUE ? OptionalLong.empty() : OptionalLong.of(writerMillis);
    return new CommitSummary(
        Optional.ofNullable(information.path("operation").textValue()),
        information.optional("operationParameters").map(JsonNode::toString),
        Optional.ofNullable(information.path("engineInfo").textValue()),
        information.path("inCommitTimestamp").asLong(writerTime.orElse(modificationMillis)),
        writerTime,
        classifyEffect(),
        changesData,
        changesMetadata,
        // Not every engine sets the flag.
        removedFileCount == 0 && information.path("isBlindAppend").asBoolean(hasMode("APPEND")),
        supersedesFiles,
        addedFileCount,
        removedFileCount);
  }

  private CommitSummary.Effect classifyEffect() {
    String operation = information.path("operation").asText();
    boolean hasPredicate = information.path("operationParameters").hasNonNull("predicate");
    // A clone over an existing table, as from a backup, restores it too.
    if (operation.equals("RESTORE") || operation.equals("CLONE")) {
      return CommitSummary.Effect.RESTORE;
    }
    if (removedFileCount > 0 && operation.contains("REPLACE")) {
      return CommitSummary.Effect.REPLACEMENT;
    }
    if (operation.equals("TRUNCATE") || (hasMode("OVERWRITE") && !hasPredicate)) {
      return CommitSummary.Effect.UNCONDITIONAL_OVERWRITE;
    }
    return operation.equals("REWRITE") || hasMode("OVERWRITE")
        ? CommitSummary.Effect.CONDITIONAL_OVERWRITE
        : CommitSummary.Effect.OTHER;
  }

  private boolean hasMode(String mode) {
    return information.path("operation").asText().equals(mode)
        || information.at("/operationParameters/mode").asText().equalsIgnoreCase(mode);
  }
}
