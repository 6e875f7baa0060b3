package dev.keelson.connectors.file.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectMetadata;

/**
 * A data file that the log of the Spark stream at {@code outputUri} lacks, when a partition or a
 * parent of that output is read. A running or failed task of the stream gives such a file the same
 * name as a batch job does.
 *
 * @param predatesLastCommit whether the file is older than the log's last commit. A stream's
 *     batches are sequential, so no later commit has it
 */
public record UncommittedFile(ObjectMetadata file, String outputUri, boolean predatesLastCommit) {
  public static final String OPTION = "scan.on-uncommitted-files";

  /** Returns whether the user states that only the stream writes files with Spark's names. */
  public static boolean parseSkipOption(TableOptions options) {
    return options.getChoice(OPTION, "fail", "skip").equals("skip");
  }

  public KeelsonException createError() {
    return new KeelsonException(
        ErrorCode.MALFORMED_INPUT,
        "File %s is not in the log of the Spark stream that writes %s, so it is uncommitted or the output of a batch job. To read a batch job's file, give it a name that does not start with 'part-'. If only the stream writes that directory, set the table option '%s' = 'skip'"
            .formatted(file.uri(), outputUri, OPTION));
  }
}
