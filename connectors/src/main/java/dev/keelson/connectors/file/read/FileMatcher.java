package dev.keelson.connectors.file.read;

import com.google.common.base.Suppliers;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.metadata.RepeatedTextPolicy;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.protocol.connector.FilePosition.MoveHistory;
import dev.keelson.storage.ObjectMetadata;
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
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Decides which listed files continue a known position and which are new. Files are identified by
 * their text, so one that is renamed, moved or compressed is not read again. Only the scanner's
 * thread calls it.
 */
final class FileMatcher {
  /** How long an incomplete file may stay unchanged, or a partly read one missing. */
  private static final Duration INCOMPLETE_FILE_TIMEOUT = Duration.ofMinutes(1);

  /** A listing is not atomic, so it can miss both names of a file that is being renamed. */
  private static final int MOVE_LISTING_COUNT = 2;

  /** A file with unread text. It has no key if it matches no position. */
  record UnreadFile(String name, ObjectMetadata metadata, Optional<String> key) {}

  /** A file without a position that starts like one which is not in the listing. */
  private record PossibleMove(ListedFile file, int evidenceRank) {}

  private final MonitoredPath directory;
  private final FilePositions positions;
  private final Consumer<ScanEvent> events;
  private final InstantSource clock;

  /** When each version of a file was first found to be incomplete. */
  private final Map<ObjectMetadata, Long> deferralTimesMillis = new HashMap<>();

  /** The positions whose names belonged to other files in the previous listing. */
  private final Set<String> replacedKeys = new HashSet<>();

  private final GrowthVerifier verifier;
  private final CopyDetector copies;
  private final InputConfirmer confirmer;
  private long listingTimeMillis;
  private Optional<String> deferralCause = Optional.empty();

  /** The only field that other threads read. */
  private volatile long accessTimeNanos = System.nanoTime();

  FileMatcher(
      MonitoredPath directory,
      FilePositions positions,
      GrowthVerifier verifier,
      Consumer<ScanEvent> events,
      InstantSource clock) {
    this.directory = directory;
    this.positions = positions;
    this.events = events;
    this.clock = clock;
    this.verifier = verifier;
    copies = new CopyDetector(directory, positions, clock);
    confirmer = new InputConfirmer(directory, positions);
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
  List<UnreadFile> matchListing(Map<String, ObjectMetadata> files, long startTimeMillis) {
    copies.checkUndecidedCopies();
    listingTimeMillis = startTimeMillis;
    deferralCause = Optional.empty();
    Set<ObjectMetadata> versions = new HashSet<>(files.values());
    deferralTimesMillis.keySet().retainAll(versions);

    List<UnreadFile> unreadFiles = new ArrayList<>();
    Map<String, ObjectMetadata> unmatchedFiles = new TreeMap<>(files);
    Set<String> absentKeys = new HashSet<>();
    Supplier<Set<String>> knownIdentities = Suppliers.memoize(() -> listKnownIdentities(files));
    for (String key : positions.listKeys()) {
      FilePosition position = positions.getPosition(key);
      ObjectMetadata file = unmatchedFiles.get(position.getName());
      if (file != null
          && !position.hasMissingSinceMillis()
          && !isRotated(position, file, knownIdentities)
          && matchByName(key, file, unreadFiles)) {
        unmatchedFiles.remove(position.getName());
      } else if (positions.containsKey(key)) {
        absentKeys.add(key);
      }
    }
    for (ListedFile file : copies.startListing(unmatchedFiles.keySet())) {
      // A file that is deleted while it waits is lost input, like any other that is partly read.
      String key = FilePositions.createKey();
      positions.putPosition(
          key,
          file.head()
              .applyToPosition(FilePosition.getDefaultInstance())
              .setName(file.name())
              .build());
      absentKeys.add(key);
    }
    verifier.removeKeys(absentKeys);
    boolean hasUnidentifiedFile = !matchByContent(unmatchedFiles, absentKeys, unreadFiles);
    replacedKeys.retainAll(absentKeys);
    // A rotation deletes its oldest file by renaming the next one over it.
    Set<String> continuedNames = new HashSet<>();
    if (!absentKeys.isEmpty()) {
      positions.listKeys().stream()
          .filter(key -> !absentKeys.contains(key))
          .forEach(key -> continuedNames.add(positions.getPosition(key).getName()));
    }
    for (String key : absentKeys) {
      FilePosition position = positions.getPosition(key);
      if (position.hasMissingSinceMillis()
          || !files.containsKey(position.getName())
          || (continuedNames.contains(position.getName())
              && FileNames.hasRotationCounter(position.getName()))) {
        handleMissingFile(key, position, hasUnidentifiedFile);
      } else if (replacedKeys.add(key) || hasUnidentifiedFile) {
        // After a rotation, this listing may lack the old file's new name, or that file may be
        // unfinished.
        deferFile(files.get(position.getName()));
        unreadFiles.removeIf(file -> file.name().equals(position.getName()));
      } else {
        handleLostFile(key, "replaced or truncated");
      }
    }
    confirmInput(files);
    positions.expireMissingFiles(files.keySet(), clock.millis());
    unreadFiles.sort(
        Comparator.comparing((UnreadFile file) -> file.key().isEmpty())
            .thenComparing(UnreadFile::name));
    return unreadFiles;
  }

  private void confirmInput(Map<String, ObjectMetadata> files) {

    List<KeelsonException> errors = new ArrayList<>();
    for (String key : positions.listKeys()) {
      FilePosition position = positions.getPosition(key);
      ObjectMetadata file = files.get(position.getName());
      if (file != null && InputConfirmer.isConfirmationDue(position, listingTimeMillis)) {
        tryAccess(file, () -> confirmer.confirmInput(key, file).ifPresent(errors::add));
      }
    }
    if (!errors.isEmpty()) {
      throw errors.getFirst();
    }
  }

  /** Returns the identities that both a position and one of {@code files} have. */
  private Set<String> listKnownIdentities(Map<String, ObjectMetadata> files) {
    Set<String> identities = new HashSet<>();
    positions.listKeys().forEach(key -> identities.add(positions.getPosition(key).getIdentity()));
    identities.retainAll(
        files.values().stream().map(FilePositions::readIdentity).collect(Collectors.toSet()));
    identities.remove("");
    return identities;
  }

  /**
   * Returns whether renames have given the name of {@code position} to another file. That file can
   * have the same text, such as only a header record.
   */
  private static boolean isRotated(
      FilePosition position, ObjectMetadata file, Supplier<Set<String>> knownIdentities) {
    if (position.getIdentity().isEmpty()
        || position.getCompletedVersion().equals(FilePositions.getVersion(file))) {
      return false;
    }
    String identity = FilePositions.readIdentity(file);
    return !identity.equals(position.getIdentity())
        && (knownIdentities.get().contains(identity)
            || knownIdentities.get().contains(position.getIdentity()));
  }

  /** Returns false if {@code file} is known to be another file than the one that had its name. */
  private boolean matchByName(String key, ObjectMetadata file, List<UnreadFile> unreadFiles) {
    FilePosition position = positions.getPosition(key);
    if (position.hasFirstLineChecksum()
        && position.getCompletedVersion().equals(FilePositions.getVersion(file))
        && !(position.getIsPartlyVerified() && verifier.isFullVerificationDue(key))) {
      return true;
    }
    AtomicBoolean isReplaced = new AtomicBoolean();
    tryAccess(
        file,
        () -> {
          FileHead head = FileHead.readHead(directory, file);
          if (head.matchesPosition(position) && verifier.hasReadText(key, file, position)) {
            attachFile(key, position.getName(), file, head, unreadFiles);
          } else {
            isReplaced.set(true);
            if (head.continuesFirstLine(position)) {
              // The complete line may select another reader, which starts at its beginning.
              positions.removePosition(key);
            }
          }
        });
    return !isReplaced.get();
  }

  /** Returns false if a later scan has to identify one of {@code files}. */
  private boolean matchByContent(
      Map<String, ObjectMetadata> files, Set<String> absentKeys, List<UnreadFile> unreadFiles) {
    boolean isComplete = true;
    List<PossibleMove> moves = new ArrayList<>();
    for (Map.Entry<String, ObjectMetadata> entry : files.entrySet()) {
      String name = entry.getKey();
      ObjectMetadata file = entry.getValue();
      if (file.length() > 0 && !positions.isKnownAsForeign(name, file)) {
        isComplete &=
            tryAccess(
                file,
                () -> {
                  ListedFile listed =
                      new ListedFile(name, file, FileHead.readHead(directory, file));
                  findPossibleMove(listed, absentKeys)
                      .ifPresentOrElse(moves::add, () -> addNewFile(listed, unreadFiles));
                });
      }
    }
    // A file that only has the text must not take the position from one that has the inode or name.
    moves.sort(Comparator.comparingInt(move -> -move.evidenceRank));
    List<ListedFile> remainingFiles = new ArrayList<>();
    for (PossibleMove move : moves) {
      ListedFile file = move.file;
      isComplete &=
          tryAccess(
              file.metadata(),
              () -> {
                String key = copies.findMovedKey(file, absentKeys).orElse(null);
                if (key == null) {
                  remainingFiles.add(file);
                } else {
                  absentKeys.remove(key);
                  attachFile(key, file.name(), file.metadata(), file.head(), unreadFiles);
                }
              });
    }
    for (ListedFile file : remainingFiles) {
      isComplete &=
          tryAccess(file.metadata(), () -> copies.findUndecidedDeletion(file, absentKeys));
      copies.checkUndecidedCopies();
      addNewFile(file, unreadFiles);
    }
    return isComplete;
  }

  private Optional<PossibleMove> findPossibleMove(ListedFile file, Set<String> absentKeys) {
    if (file.head().isBlank()) {
      return Optional.empty();
    }
    copies.addUnmatchedFile(file);
    if (absentKeys.isEmpty()) {
      return Optional.empty();
    }
    List<String> keys = new ArrayList<>(positions.findKeys(file.head()));
    keys.retainAll(absentKeys);
    // A waiting file that was only renamed is classified again under its new name.
    keys.stream()
        .filter(key -> isSameWaitingFile(file, positions.getPosition(key)))
        .findFirst()
        .ifPresent(
            key -> {
              keys.remove(key);
              absentKeys.remove(key);
              positions.removePosition(key);
            });
    return keys.isEmpty()
        ? Optional.empty()
        : Optional.of(new PossibleMove(file, copies.getEvidenceRank(file, keys)));
  }

  private boolean isSameWaitingFile(ListedFile file, FilePosition position) {
    return FilePositions.isUnread(position)
        && (FileNames.isDerivedFrom(file.name(), position.getName())
            || (FilePositions.mayBeMoving(position)
                && (!copies.isWaiting(file.name())
                    || FileNames.keepsNumbers(file.name(), position.getName()))));
  }

  private void addNewFile(ListedFile file, List<UnreadFile> unreadFiles) {
    if (file.head().isBlank()) {
      positions.ignoreFile(file.name(), file.metadata());
    } else if (claimNewFile(file.name(), file.metadata(), file.head())) {
      unreadFiles.add(new UnreadFile(file.name(), file.metadata(), Optional.empty()));
    } else {
      copies.removeCopy(file);
    }
  }

  /** Returns whether a file without a position has a first line that assigns it to this reader. */
  private boolean claimNewFile(String name, ObjectMetadata file, FileHead head) {
    return (head.hasFirstLine() || hasTimedOut(file)) && positions.claimFile(name, file, head);
  }

  /** Records that {@code file} continues the position {@code key}. */
  private void attachFile(
      String key, String name, ObjectMetadata file, FileHead head, List<UnreadFile> unreadFiles) {
    FilePosition position = positions.getPosition(key);
    FilePosition.Builder builder =
        head.applyToPosition(position)
            .setName(name)
            .setIsPartlyVerified(verifier.isPartlyVerified(key))
            .clearMissingSinceMillis()
            .clearRemainingMoveListingCount();
    String identity = FilePositions.readIdentity(file);
    if (!name.equals(position.getName())) {
      boolean isRenumbered =
          position.getMoveHistory() == MoveHistory.UNMOVED
              && FileNames.isRenumbered(name, position.getName())
              && (identity.isEmpty() || !identity.equals(position.getIdentity()));
      builder.setMoveHistory(isRenumbered ? MoveHistory.RENUMBERED : MoveHistory.MOVED);
    }
    if (position.hasUnconfirmedSinceMillis() && confirmer.hasOutgrownOriginals(key, head)) {
      builder.clearUnconfirmedSinceMillis();
    }
    if (!identity.isEmpty()) {
      builder.setIdentity(identity);
    }
    if (directory.files().isSplittable(file) && file.length() > position.getOffset()) {
      // If the file is deleted before its new lines are read, they are lost input.
      builder.clearCompletedVersion();
    }
    FilePosition attached = builder.build();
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

  /** Returns the position from which {@code unread} is read, or nothing if it has to wait. */
  Optional<FilePosition> findStartPosition(UnreadFile unread, FileHead head) {
    Optional<FilePosition> position = unread.key.map(positions::getPosition);
    if (position.isPresent()
        ? !head.matchesPosition(position.get())
        : !claimNewFile(unread.name, unread.metadata, head)) {
      deferFile(unread.metadata);
      return Optional.empty();
    }
    position =
        position.or(
            () ->
                copies.findStartPosition(
                    new ListedFile(unread.name, unread.metadata, head), listingTimeMillis));
    if (position.isEmpty()) {
      deferralCause = Optional.of(copies.getDeferralCause(unread.name));
    }
    return position;
  }

  private void handleMissingFile(String key, FilePosition position, boolean hasUnidentifiedFile) {
    if (FilePositions.isUnread(position)
        && directory.repeatedTextPolicy() == RepeatedTextPolicy.SKIP) {
      positions.removePosition(key);
      return;
    }
    if (!position.hasMissingSinceMillis()) {
      positions.updatePosition(
          key,
          position.toBuilder()
              .setMissingSinceMillis(clock.millis())
              .setRemainingMoveListingCount(MOVE_LISTING_COUNT)
              .build());
    } else if (position.getRemainingMoveListingCount() > 0 && !hasUnidentifiedFile) {
      positions.updatePosition(
          key,
          position.toBuilder()
              .setRemainingMoveListingCount(position.getRemainingMoveListingCount() - 1)
              .build());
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
    if (FilePositions.isUnread(position)) {
      reason +=
          ". It was waiting as a possible copy; if it was one, set the table option '%s' to 'skip'"
              .formatted(RepeatedTextPolicy.OPTION);
    }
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
    // Back pressure can delay a scan, and the file may have changed since its listing.
    return listingTimeMillis - deferralTimesMillis.computeIfAbsent(file, _ -> clock.millis())
        > INCOMPLETE_FILE_TIMEOUT.toMillis();
  }
}
