package dev.keelson.master.garbage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.JobIds;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Compares the files of jobs by their keys below the storage root. The log holds absolute URIs, and
 * an earlier leader or a worker may have named the root by another path.
 */
final class StorageKeys {
  private static final Pattern JOB_FILE_URI =
      Pattern.compile(".*(/(?:jobs|log)/%s(?:/.*)?)".formatted(JobIds.ID_PATTERN), Pattern.DOTALL);

  private StorageKeys() {}

  /**
   * Returns the URI below {@code storageUri} that has the key of {@code uri}. Throws if {@code uri}
   * is in no job's directory, so that the caller deletes nothing.
   */
  static String resolveInStorage(String storageUri, String uri) {
    Matcher matcher = JOB_FILE_URI.matcher(uri);
    if (matcher.matches()) {
      return storageUri + matcher.group(1);
    }
    if (!uri.startsWith(storageUri + "/")) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA,
          "The master log refers to %s; expected a file of a job in %s".formatted(uri, storageUri));
    }
    return uri;
  }
}
