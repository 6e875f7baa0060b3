package dev.keelson.connectors.file.read;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.read.ContentChecksums.Comparison;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Decides which listed files continue a known position and which are new. Files are identified by
 * their text, so one that is renamed, moved or compressed is not read again. Only the scanner's
 * thread calls it.
 */
final class FileMatcher {
  /** How long an incomplete file may stay unchanged, or a partly read one missing. */
  private static final Duration INCOMPLETE_FILE_TIMEOUT = Duration.ofMinutes(1);

  /** How long a short copy with an unrelated name waits for its original's deletion. */
  private static final Duration SHORT_COPY_TIMEOUT = Duration.ofSeconds(2);

  private static final Pattern EXTENSIONS = Pattern.compile("(\\.[a-zA-Z]+)+$");

  /** A file with unread text. It has no key if it matches no position. */
  record UnreadFile(String name, ObjectMetadata metadata, Optional<String> key) {}

  private final MonitoredPath directory;
  private final FilePositions positions;
  private final Consumer<ScanEvent> events;
  private final InstantSource clock;

  /** When each version of a file was first found to be incomplete or a copy. */
  private final Map<ObjectMetadata, Long> deferralTimesMillis = new HashMap<>();

  /** The positions whose names belonged to other files in the previous listing. */
  private final Set<String> replacedKeys = new HashSet<>();

  private final Set<ObjectMetadata> suspectedCopies = new HashSet<>();
  private Optional<String> deferralCause = Optional.empty();

  /** The only field that other threads read. */
  private volatile long accessTimeNanos = System.nanoTime();

  FileMatcher(
      MonitoredPath directory,
      FilePositions positions,
      Consumer<ScanEvent> events,
      InstantSource clock) {
    this.directory = directory;
    this.positions = positions;
    this.events = events;
    this.clock = clock;
  }

  /** Returns why some input of the current listing is left for a later scan. */
  Optional<String> getDeferralCause() {
    return deferralCause;
  }

  /** Returns when the latest access to a file began. */
  long getAccessTimeNanos() {
    return accessTimeNanos;
  }

  /** Updates the positions to a new listing, and returns this reader's files with unread text. */
  List<UnreadFile> matchListing(Map<String, ObjectMetadata> files) {
    deferralCause = Optional.empty();
    Set<ObjectMetadata> versions = new HashSet<>(files.values());
    deferralTimesMillis.keySet().retainAll(versions);
    suspectedCopies.retainAll(versions);

    List<UnreadFile> unreadFiles = new ArrayList<>();
    Map<String, ObjectMetadata> unmatchedFiles = new TreeMap<>(files);
    Set<String> absentKeys = new HashSet<>();
    for (String key : positions.listKeys()) {
      FilePosition position = positions.getPosition(key);
      ObjectMetadata file = unmatchedFiles.get(position.getName());
      if (file != null
          && !position.hasMissingSinceMillis()
          && matchByName(key, file, unreadFiles)) {
        unmatchedFiles.remove(position.getName());
      } else {
        absentKeys.add(key);
      }
    }
    boolean hasUnidentifiedFile = false;
    for (Map.Entry<String, ObjectMetadata> entry : unmatchedFiles.entrySet()) {
      String name = entry.getKey();
      ObjectMetadata file = entry.getValue();
      if (file.length() > 0 && !positions.isKnownAsForeign(name, file)) {
        hasUnidentifiedFile |=
            !tryAccess(file, () -> matchByContent(name, file, absentKeys, unreadFiles));
      }
    }
    replacedKeys.retainAll(absentKeys);
    for (String key : absentKeys) {
      FilePosition position = positions.getPosition(key);
      if (position.hasMissingSinceMillis() || !files.containsKey(position.getName())) {
        handleMissingFile(key, position);
      } else if (replacedKeys.add(key) || hasUnidentifiedFile) {
        // After a rotation, this listing may lack the old file's new name, or that file may be
        // unfinished.
        deferFile(files.get(position.getName()));
        unreadFiles.removeIf(file -> file.name().equals(position.getName()));
      } else {
        handleLostFile(key, "replaced or truncated");
      }
    }
    positions.expireMissingFiles(files.keySet(), clock.millis());
    unreadFiles.sort(
        Comparator.comparing((UnreadFile file) -> file.key().isEmpty())
            .thenComparing(UnreadFile::name));
    return unreadFiles;
  }

  /** Returns false if {@code file} is known to be another file than the one that had its name. */
  private boolean matchByName(String key, ObjectMetadata file, List<UnreadFile> unreadFiles) {
    FilePosition position = positions.getPosition(key);
    if (position.hasFirstLineChecksum()
        && position.getCompletedVersion().equals(FilePositions.getVersion(file))) {
      return true;
    }
    AtomicBoolean isReplaced = new AtomicBoolean();
    tryAccess(
        file,
        () -> {
          FileHead head = FileHead.readHead(directory, file);
          if (continuesPosition(file, head, position)) {
            attachFile(key, position.getName(), file, head, unreadFiles);
          } else {
            isReplaced.set(true);
          }
        });
    return !isReplaced.get();
  }

  boolean continuesPosition(ObjectMetadata file, FileHead head, FilePosition position) {
    return head.matchesPosition(position)
        && (!directory.files().isSplittable(file) || file.length() >= position.getOffset());
  }

  private void matchByContent(
      String name, ObjectMetadata file, Set<String> absentKeys, List<UnreadFile> unreadFiles) {
    FileHead head = FileHead.readHead(directory, file);
    List<String> keys = positions.findKeys(head);
    for (String key : keys) {
      if (absentKeys.contains(key)
          && isMovedFile(name, file, positions.getPosition(key), keys.size())) {
        absentKeys.remove(key);
        attachFile(key, name, file, head, unreadFiles);
        return;
      }
    }
    if (claimNewFile(name, file, head)) {
      unreadFiles.add(new UnreadFile(name, file, Optional.empty()));
    }
  }

  /** Returns whether a file without a position has a first line that assigns it to this reader. */
  boolean claimNewFile(String name, ObjectMetadata file, FileHead head) {
    return (head.hasFirstLine() || hasTimedOut(file)) && positions.claimFile(name, file, head);
  }

  /** Records that {@code file} continues the position {@code key}. */
  private void attachFile(
      String key, String name, ObjectMetadata file, FileHead head, List<UnreadFile> unreadFiles) {
    FilePosition position = positions.getPosition(key);
    FilePosition attached =
        head.applyToPosition(position).setName(name).clearMissingSinceMillis().build();
    if (!attached.equals(position)) {
      positions.releasePosition(key);
      if (!positions.claimFile(name, file, head)) {
        return;
      }
      positions.updatePosition(key, attached);
    }
    if (!position.getCompletedVersion().equals(FilePositions.getVersion(file))) {
      unreadFiles.add(new UnreadFile(name, file, Optional.of(key)));
    }
  }

  /**
   * Returns for how long equal text suggests that {@code file} is a copy of {@code original}; zero
   * if it does not. Short files are often equal by chance, especially once their text has repeated.
   *
   * @param matchCount the number of known files that begin like {@code file}
   */
  private static Duration getCopyTimeout(
      ObjectMetadata file, FilePosition original, int matchCount) {
    if (original.getOffset() >= FileHead.MAX_LENGTH) {
      return INCOMPLETE_FILE_TIMEOUT;
    }
    String baseName = original.getName().substring(original.getName().lastIndexOf('/') + 1);
    if (hasSameStem(ObjectUris.getFileName(file.uri()), baseName)) {
      return INCOMPLETE_FILE_TIMEOUT;
    }
    return matchCount == 1 ? SHORT_COPY_TIMEOUT : Duration.ZERO;
  }

  private static boolean hasSameStem(String name, String originalName) {
    return (name + ".").startsWith(EXTENSIONS.matcher(originalName).replaceFirst("") + ".");
  }

  private boolean isMovedFile(
      String name, ObjectMetadata file, FilePosition position, int matchCount) {
    // A move keeps the version of a local file. The version of an S3 object only reflects its text.
    boolean hasSameVersion =
        position.getCompletedVersion().equals(FilePositions.getVersion(file))
            && (ObjectUris.isFileUri(file.uri()) || name.equals(position.getName()));
    boolean wasJustDeleted =
        !position.hasMissingSinceMillis()
            || clock.millis() - position.getMissingSinceMillis()
                <= 2 * directory.interval().toMillis();
    // Equal text alone is no evidence: a periodic export may repeat one that was deleted.
    boolean isRestored =
        position.getOffset() >= FileHead.MAX_LENGTH && hasSameStem(name, position.getName());
    boolean hasEvidence =
        isRestored
            || position.getCompletedVersion().isEmpty()
            || hasSameVersion
            || (wasJustDeleted && getCopyTimeout(file, position, matchCount).isPositive());
    if (!hasEvidence) {
      return false;
    }
    Comparison comparison = ContentChecksums.compareContent(directory, file, position);
    return comparison == Comparison.EQUAL || comparison == Comparison.EXTENDED;
  }

  /**
   * Returns whether a file without a position has to wait, because it may be the first half of a
   * move by copy and deletion. If its original outlasts the timeout, both files are input.
   */
  boolean deferIfCopy(ObjectMetadata file, FileHead head) {
    List<String> keys = positions.findKeys(head);
    for (String key : keys) {
      FilePosition original = positions.getPosition(key);
      Duration timeout = getCopyTimeout(file, original, keys.size());
      if (timeout.isPositive()
          && !hasTimedOut(file, timeout)
          && (suspectedCopies.contains(file) || isPossibleCopy(file, original))) {
        suspectedCopies.add(file);
        deferralCause =
            Optional.of("%s may be a copy of %s".formatted(file.uri(), original.getName()));
        return true;
      }
    }
    return false;
  }

  private boolean isPossibleCopy(ObjectMetadata file, FilePosition original) {
    Comparison comparison = ContentChecksums.compareContent(directory, file, original);
    return comparison == Comparison.SHORTER
        || (!original.hasMissingSinceMillis()
            && (comparison == Comparison.EQUAL
                || (comparison == Comparison.EXTENDED && !isUnchanged(original))));
  }

  /** Returns whether the file of {@code position} still exists and ends at that position. */
  private boolean isUnchanged(FilePosition position) {
    return directory
        .store()
        .getMetadata(directory.uri() + "/" + position.getName())
        .map(FilePositions::getVersion)
        .equals(Optional.of(position.getCompletedVersion()));
  }

  private void handleMissingFile(String key, FilePosition position) {
    if (!position.hasMissingSinceMillis()) {
      positions.updatePosition(
          key, position.toBuilder().setMissingSinceMillis(clock.millis()).build());
    }
    if (!position.getCompletedVersion().isEmpty()) {
      return;
    }
    if (clock.millis() - positions.getPosition(key).getMissingSinceMillis()
        > INCOMPLETE_FILE_TIMEOUT.toMillis()) {
      handleLostFile(key, "deleted");
    } else {
      deferralCause =
          Optional.of(
              "the partly read file %s/%s is missing"
                  .formatted(directory.uri(), position.getName()));
    }
  }

  private void handleLostFile(String key, String change) {
    FilePosition position = positions.getPosition(key);
    String reason =
        "%s/%s was %s after %d bytes of it were read; a monitored file may only grow"
            .formatted(directory.uri(), position.getName(), change, position.getOffset());
    directory.dataLossPolicy().checkCanSkip(ErrorCode.INPUT_CHANGED, reason);
    positions.releasePosition(key);
    events.accept(new ScanEvent.LostInput(key, position, reason));
  }

  /**
   * Runs {@code access} on a file, and returns false if a later scan has to repeat it: the file has
   * changed since the listing, or it is compressed and still being written.
   */
  boolean tryAccess(ObjectMetadata file, Runnable access) {
    accessTimeNanos = System.nanoTime();

    try {
      access.run();
      return true;
    } catch (KeelsonException e) {
      boolean isUnfinished =
          e.getErrorCode() == ErrorCode.MALFORMED_INPUT && !directory.files().isSplittable(file);
      if (isUnfinished && hasTimedOut(file)) {
        throw new KeelsonException(
            ErrorCode.MALFORMED_INPUT,
            "%s has been unreadable for %d s: %s"
                .formatted(file.uri(), INCOMPLETE_FILE_TIMEOUT.toSeconds(), e.getMessage()),
            e);
      }
      if (!isUnfinished && e.getErrorCode() != ErrorCode.INPUT_CHANGED) {
        throw e;
      }
      deferFile(file);
      return false;
    }
  }

  void deferFile(ObjectMetadata file) {
    deferralCause = Optional.of(file.uri() + " is being written");
  }

  /** Returns whether an incomplete file has been unchanged for too long to wait for its end. */
  boolean hasTimedOut(ObjectMetadata file) {
    return hasTimedOut(file, INCOMPLETE_FILE_TIMEOUT);
  }

  private boolean hasTimedOut(ObjectMetadata file, Duration timeout) {
    long nowMillis = clock.millis();
    return nowMillis - deferralTimesMillis.computeIfAbsent(file, _ -> nowMillis)
        > timeout.toMillis();
  }
}
