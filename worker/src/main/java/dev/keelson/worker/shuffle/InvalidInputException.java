package dev.keelson.worker.shuffle;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import org.jspecify.annotations.Nullable;

/**
 * Shuffle data is corrupt, truncated or deleted. Fetching it again, with verification, repairs it.
 */
public final class InvalidInputException extends KeelsonException {
  private static final long serialVersionUID = 1;

  InvalidInputException(String detail, @Nullable Throwable cause) {
    super(ErrorCode.CORRUPT_DATA, "Shuffle data is invalid: " + detail, cause);
  }
}
