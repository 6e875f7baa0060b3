package dev.keelson.storage;

import dev.keelson.columnar.KeelsonException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Tells a write that has failed for good from one that may still arrive. */
public final class WriteFailures {
  private WriteFailures() {}

  /**
   * Returns whether no request is pending after the write of {@code uri} has thrown {@code
   * failure}. The object may exist nevertheless, if only a later step has failed.
   */
  public static boolean isFinal(String uri, KeelsonException failure) {
    return ObjectUris.isFileUri(uri)
        || (failure.getCause() instanceof S3Exception response
            && response.statusCode() / 100 == 4
            && Integer.valueOf(1).equals(response.numAttempts()));
  }
}
