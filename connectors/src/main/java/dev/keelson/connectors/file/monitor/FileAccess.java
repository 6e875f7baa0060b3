package dev.keelson.connectors.file.monitor;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.storage.ObjectMetadata;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Leaves the files that cannot be read yet for a later scan. Only the scanner's thread calls it.
 */
final class FileAccess {
  /** How long a scan waits for an unfinished or missing file before it reports that file. */
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final InstantSource clock;

  /** When each version of a file that this scan waits for was first found to be unfinished. */
  private Map<ObjectMetadata, Long> waitStartMillis = new HashMap<>();

  private Map<ObjectMetadata, Long> previousWaitStartMillis = Map.of();
  private long listingTimeMillis;
  private Optional<String> deferralCause = Optional.empty();

  /** The only field that other threads read. */
  private volatile long accessTimeNanos = System.nanoTime();

  FileAccess(InstantSource clock) {
    this.clock = clock;
  }

  void startScan() {
    listingTimeMillis = clock.millis();
    deferralCause = Optional.empty();
    previousWaitStartMillis = waitStartMillis;
    waitStartMillis = new HashMap<>();
  }

  /** Timeouts expire against this time, because back pressure can make a listing old. */
  long getListingTimeMillis() {
    return listingTimeMillis;
  }

  /** Returns when the latest access to a file began. */
  long getAccessTimeNanos() {
    return accessTimeNanos;
  }

  /** Returns why some input of the current listing is left for a later scan. */
  Optional<String> getDeferralCause() {
    return deferralCause;
  }

  void deferInput(String cause) {
    deferralCause = Optional.of(cause);
  }

  /**
   * Runs {@code access} on a file, and returns false if a later scan has to repeat it: the file has
   * changed since the listing, or it is compressed and still being written.
   */
  boolean tryAccess(ListedFile file, Runnable access) {
    accessTimeNanos = System.nanoTime();
    try {
      access.run();
      return true;
    } catch (AmbiguousTextException e) {
      throw new KeelsonException(ErrorCode.INPUT_CHANGED, String.valueOf(e.getMessage()), e);
    } catch (KeelsonException e) {
      String uri = file.metadata().uri();
      boolean isUnfinished = e.getErrorCode() == ErrorCode.MALFORMED_INPUT && !file.isPlainText();
      if (isUnfinished && hasTimedOut(file)) {
        throw new KeelsonException(
            ErrorCode.MALFORMED_INPUT,
            "%s has been unreadable for %d s: %s. Repair or remove the file, and resume the job"
                .formatted(uri, TIMEOUT.toSeconds(), e.getMessage()),
            e);
      }
      if (!isUnfinished && e.getErrorCode() == ErrorCode.MALFORMED_INPUT) {
        throw new KeelsonException(
            ErrorCode.MALFORMED_INPUT,
            "Cannot read %s: %s. Repair or remove the file, and resume the job"
                .formatted(uri, e.getMessage()),
            e);
      }
      if (!isUnfinished && e.getErrorCode() != ErrorCode.INPUT_CHANGED) {
        throw e;
      }
      deferInput(uri + " is being written");
      return false;
    }
  }

  /** Returns whether every scan for {@link #TIMEOUT} has asked about this version of a file. */
  boolean hasTimedOut(ListedFile file) {
    long startMillis = previousWaitStartMillis.getOrDefault(file.metadata(), clock.millis());
    waitStartMillis.put(file.metadata(), startMillis);
    return listingTimeMillis - startMillis > TIMEOUT.toMillis();
  }
}
