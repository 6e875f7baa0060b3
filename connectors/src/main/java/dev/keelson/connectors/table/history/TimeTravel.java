package dev.keelson.connectors.table.history;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.protocol.plan.TableVersion;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Finds an earlier version of a table.
 *
 * @param latest the existing table's current state
 */
public record TimeTravel(TableFormat format, TableSnapshot latest) {
  /**
   * A writer takes a commit's time before it creates the version. This covers the longest commit
   * and the difference between two clocks.
   */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofHours(1);

  /** Loads {@code version} into a new log, and pins its files. */
  public TableSnapshot loadVersion(TableVersion version, ConnectorContext context) {
    OptionalLong recordedNumber = latest.findRecordedVersion(version);
    long number =
        recordedNumber.orElseGet(
            () ->
                version.hasNumber()
                    ? version.getNumber()
                    : findVersionAt(Math.floorDiv(version.getTimeMicros(), 1000)));
    if (number == latest.getVersion() && latest.hasMetadataOfCommit()) {
      return latest;
    }
    if (recordedNumber.isEmpty() && (number < 0 || number > latest.getVersion())) {
      throw createError(
          "has no version %d; its latest is %d".formatted(number, latest.getVersion()));
    }
    // No file of the version was removed before the next commit.
    format
        .getHistory()
        .visitSuccessors(number, latest.getVersion(), _ -> false)
        .ifPresent(
            next ->
                context
                    .pins()
                    .pinTableSince(
                        ObjectUris.resolveCanonicalUri(format.getTableUri()),
                        next.summarize().timeMillis()));
    return format
        .openLog(context::createMemoryReservation)
        .loadVersion(number)
        .orElseThrow(
            () ->
                createError(
                    "no longer has the log files of version %d; a longer '%s' keeps them"
                        .formatted(number, format.getTerms().historyRetentionProperty())));
  }

  /** Returns the last version that was committed at or before {@code timeMillis}. */
  private long findVersionAt(long timeMillis) {
    List<Long> versions = format.getHistory().listVersions(latest.getVersion());
    int low = 0;
    int high = versions.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      // Cleanup deletes the oldest commits first.
      if (findCommitMillis(versions.get(middle)).orElse(Long.MIN_VALUE) <= timeMillis) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    if (low == 0) {
      long firstVersion = versions.isEmpty() ? latest.getVersion() + 1 : versions.getFirst();
      throw createError(
          "has no version from %s or earlier; its log starts with version %d%s"
              .formatted(
                  Instant.ofEpochMilli(timeMillis),
                  firstVersion,
                  findCommitMillis(firstVersion)
                      .map(millis -> " of " + Instant.ofEpochMilli(millis))
                      .orElse("")));
    }
    if (low == versions.size()) {
      checkLatestIsFinal(timeMillis);
    }
    return versions.get(low - 1);
  }

  /** Throws if a later run could select a later version than {@code latest} for the same time. */
  private void checkLatestIsFinal(long timeMillis) {
    if (timeMillis > System.currentTimeMillis() - MAX_COMMIT_DELAY.toMillis()
        && !findCommitMillis(latest.getVersion()).equals(Optional.of(timeMillis))) {
      throw createError(
          "may still get another version up to %s. A time after the latest version must be at least %d minutes ago; use VERSION AS OF %d"
              .formatted(
                  Instant.ofEpochMilli(timeMillis),
                  MAX_COMMIT_DELAY.toMinutes(),
                  latest.getVersion()));
    }
  }

  private Optional<Long> findCommitMillis(long version) {
    return format.getHistory().readCommit(version).map(commit -> commit.summarize().timeMillis());
  }

  private KeelsonException createError(String reason) {
    return new KeelsonException(ErrorCode.INVALID_SQL, format.getDisplayName() + " " + reason);
  }
}
