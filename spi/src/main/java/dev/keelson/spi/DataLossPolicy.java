package dev.keelson.spi;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;

/** What a stream does when its source no longer has input that the job has not read. */
public enum DataLossPolicy {
  FAIL,
  /** Records the loss in the dead-letter table, and continues with the input that remains. */
  SKIP;

  private static final String OPTION = "scan.on-data-loss";

  public static DataLossPolicy parseOption(TableOptions options) {
    return options.getChoice(OPTION, "fail", "skip").equals("skip") ? SKIP : FAIL;
  }

  /** Throws an error with {@code description} unless the reader may skip the lost input. */
  public void checkCanSkip(ErrorCode code, String description) {
    if (this == FAIL) {
      throw new KeelsonException(
          code,
          "%s. To continue a stream job without the lost input, resume it with the table option '%s' = 'skip' and a dead-letter table"
              .formatted(description, OPTION));
    }
  }
}
