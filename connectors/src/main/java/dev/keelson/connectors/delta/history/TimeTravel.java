package dev.keelson.connectors.delta.history;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.protocol.plan.TableVersion;
import dev.keelson.spi.TablePins;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** Finds an earlier version of a Delta table. */
public final class TimeTravel {
  /**
   * A writer takes a commit's time before it creates the version. This covers the longest commit
   * and the difference between two clocks.
   */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofHours(1);

  private TimeTravel() {}

  /**
   * Loads {@code version} into {@code log}, and pins its files.
   *
   * @param latest the existing table's current state, which belongs to another log instance
   */
  public static DeltaSnapshot loadVersion(
      DeltaLog log, DeltaSnapshot latest, TableVersion version, TablePins pins) {
    DeltaLogFiles files = log.getFiles();
    long number =
        version.hasNumber()
            ? version.getNumber()
            : findVersionAt(files, latest, Math.floorDiv(version.getTimeMicros(), 1000));
    if (number == latest.getVersion()) {
      return latest;
    }
    if (number < 0 || number > latest.getVersion()) {
      throw createError(
          latest, "has no version %d; its latest is %d".formatted(number, latest.getVersion()));
    }
    // No file of the version was removed before the next commit.
    findCommitMillis(files, number + 1)
        .ifPresent(
            timeMillis ->
                pins.pinTableSince(
                    ObjectUris.resolveCanonicalUri(latest.getTableUri()), timeMillis));
    return log.loadVersion(number)
        .orElseThrow(
            () ->
                createError(
                    latest,
                    "no longer has the log files of version %d; a longer 'delta.logRetentionDuration' keeps them"
                        .formatted(number)));
  }

  /**
   * Returns when a commit was made. The time in its {@code information} survives a copy of the
   * table, unlike that of its {@code file}.
   */
  public static long getCommitMillis(ObjectMetadata file, JsonNode information) {
    return information
        .path("inCommitTimestamp")
        .asLong(information.path("timestamp").asLong(file.modificationTimeMillis()));
  }

  /** Returns the last version that was committed at or before {@code timeMillis}. */
  private static long findVersionAt(DeltaLogFiles files, DeltaSnapshot latest, long timeMillis) {
    long firstVersion = files.findFirstVersion(latest.getVersion());
    long low = firstVersion;
    long high = latest.getVersion() + 1;
    while (low < high) {
      long middle = (low + high) >>> 1;
      // Cleanup deletes the oldest commits first.
      if (findCommitMillis(files, middle).orElse(Long.MIN_VALUE) <= timeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low == firstVersion) {
      throw createError(
          latest,
          "has no version from %s or earlier; its log starts with version %d%s"
              .formatted(
                  Instant.ofEpochMilli(timeMillis),
                  firstVersion,
                  findCommitMillis(files, firstVersion)
                      .map(millis -> " of " + Instant.ofEpochMilli(millis))
                      .orElse("")));
    }
    if (low > latest.getVersion()) {
      checkLatestIsFinal(files, latest, timeMillis);
    }
    return low - 1;
  }

  /** Throws if a later run could select a later version than {@code latest} for the same time. */
  private static void checkLatestIsFinal(
      DeltaLogFiles files, DeltaSnapshot latest, long timeMillis) {
    if (timeMillis > System.currentTimeMillis() - MAX_COMMIT_DELAY.toMillis()
        && !findCommitMillis(files, latest.getVersion()).equals(Optional.of(timeMillis))) {
      throw createError(
          latest,
          "may still get another version up to %s. A time after the latest version must be at least %d minutes ago; use VERSION AS OF %d"
              .formatted(
                  Instant.ofEpochMilli(timeMillis),
                  MAX_COMMIT_DELAY.toMinutes(),
                  latest.getVersion()));
    }
  }

  private static Optional<Long> findCommitMillis(DeltaLogFiles files, long version) {
    return files
        .store()
        .getMetadata(files.getCommitUri(version))
        .map(
            file ->
                getCommitMillis(
                    file, CommitFile.readCommit(files.store(), file).readInformation()));
  }

  private static KeelsonException createError(DeltaSnapshot latest, String reason) {
    return new KeelsonException(
        ErrorCode.INVALID_SQL, "Delta table %s %s".formatted(latest.getTableUri(), reason));
  }
}
