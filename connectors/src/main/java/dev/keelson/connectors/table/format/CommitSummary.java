package dev.keelson.connectors.table.format;

import java.util.Optional;
import java.util.OptionalLong;

/**
 * What kind of change a commit of any engine makes.
 *
 * @param parameters the JSON text of the operation's parameters
 * @param timeMillis the time by which time travel selects the commit
 * @param writerTimeMillis the time on the writer's clock, which also dates the commit's tombstones
 * @param changesData false for a compaction, which only moves rows between files
 * @param isBlindAppend whether the commit only adds rows, and these do not depend on the table
 * @param supersedesFiles whether an entry {@linkplain FileEntry#isSuperseded is superseded}
 */
public record CommitSummary(
    Optional<String> operation,
    Optional<String> parameters,
    Optional<String> engine,
    long timeMillis,
    OptionalLong writerTimeMillis,
    Effect effect,
    boolean changesData,
    boolean changesMetadata,
    boolean isBlindAppend,
    boolean supersedesFiles,
    long addedFileCount,
    long removedFileCount) {
  public static final String ENGINE_NAME = "Keelson";

  /** What a commit does to the rows of the files that it removes. */
  public enum Effect {
    /** It returns to an earlier state, or to a backup. */
    RESTORE,
    /** It replaces a table that has rows. */
    REPLACEMENT,
    /** It discards them all. */
    UNCONDITIONAL_OVERWRITE,
    /** It is an overwrite whose files may hold some of them. */
    CONDITIONAL_OVERWRITE,
    OTHER
  }

  public String getOperationName() {
    return operation.orElse("unknown operation");
  }

  public boolean isWrittenByKeelson() {
    return engine.filter(ENGINE_NAME::equals).isPresent();
  }

  /**
   * Returns whether the commit is a stream job's compaction, which has a bounded number of files.
   */
  public boolean isStreamCompaction() {
    return !changesData && supersedesFiles && isWrittenByKeelson();
  }
}
