package dev.keelson.connectors.file.read;

import static java.util.Objects.requireNonNull;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.metadata.RepeatedTextPolicy;
import dev.keelson.connectors.file.read.ContentChecksums.Comparison;
import dev.keelson.connectors.file.read.ContentChecksums.Prefix;
import dev.keelson.connectors.file.read.Repetition.Outcome;
import dev.keelson.connectors.file.read.RepetitionClassifier.OriginalState;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the original of a file without a position that repeats text which has been read, lets the
 * file wait for the timeout of its {@link Repetition}, and applies the outcome. The {@link
 * RepeatedTextPolicy} settles an undecided one. Only the scanner's thread calls it.
 */
final class CopyDetector {
  /**
   * A file that waits as a possible copy.
   *
   * @param wasOriginalPresent whether the original has existed beside the file
   * @param wasContained whether a scan has found the file without lines of its own
   */
  private record Copy(
      ListedFile file,
      Repetition repetition,
      long startMillis,
      boolean wasOriginalPresent,
      boolean wasContained) {}

  private record Candidate(Repetition repetition, int evidenceRank, OriginalState state) {}

  private static final Comparator<Candidate> PRECEDENCE =
      Comparator.comparingInt(Candidate::evidenceRank)
          .thenComparing(candidate -> candidate.repetition.outcome() == Outcome.MOVED)
          .thenComparing(candidate -> isUndecidedDeletion(candidate.repetition))
          .thenComparing(candidate -> candidate.repetition.timeout())
          .thenComparing(candidate -> candidate.repetition.outcome())
          .thenComparingLong(candidate -> candidate.repetition.original().getOffset())
          .thenComparing(candidate -> candidate.state != OriginalState.DELETED)
          .reversed();

  private final MonitoredPath directory;
  private final FilePositions positions;
  private final InstantSource clock;
  private final TextOccurrences occurrences;
  private final Map<String, Copy> copiesByName = new HashMap<>();
  private @Nullable Copy undecidedCopy;
  private @Nullable Copy concatenation;

  CopyDetector(MonitoredPath directory, FilePositions positions, InstantSource clock) {
    this.directory = directory;
    this.positions = positions;
    this.clock = clock;
    occurrences = new TextOccurrences(directory, positions);
  }

  /**
   * Starts a listing whose files without a position are {@code unmatchedNames}. Returns the files
   * that have disappeared while they waited, and that may have been input.
   */
  List<ListedFile> startListing(Set<String> unmatchedNames) {
    occurrences.clearUnreadFiles();
    List<ListedFile> missingFiles =
        copiesByName.values().stream()
            .filter(copy -> !unmatchedNames.contains(copy.file.name()) && mayHaveInput(copy))
            .map(Copy::file)
            .toList();
    copiesByName.keySet().retainAll(unmatchedNames);
    return missingFiles;
  }

  private boolean mayHaveInput(Copy copy) {
    FilePosition original = copy.repetition.original();
    // An atomic update renames its copy over the original.
    boolean hasReplacedOriginal =
        findFile(original)
            .filter(file -> !FilePositions.getVersion(file).equals(original.getCompletedVersion()))
            .map(FilePositions::readIdentity)
            .filter(identity -> identity.isEmpty() || !identity.equals(original.getIdentity()))
            .isPresent();
    return directory.repeatedTextPolicy() != RepeatedTextPolicy.SKIP
        && !hasReplacedOriginal
        && !FileNames.isDerivedFrom(copy.file.name(), original.getName());
  }

  /** Makes a file without a position count as evidence for the listing's other files. */
  void addUnmatchedFile(ListedFile file) {
    occurrences.addUnreadFile(file);
  }

  /** Returns how strongly the identity or name of {@code file} points to one of {@code keys}. */
  int getEvidenceRank(ListedFile file, List<String> keys) {
    RepetitionClassifier classifier = new RepetitionClassifier(directory, occurrences, file);
    return keys.stream()
        .mapToInt(key -> classifier.getEvidenceRank(positions.getPosition(key)))
        .max()
        .orElse(0);
  }

  /** Returns the one of {@code absentKeys} whose position {@code file} continues. */
  Optional<String> findMovedKey(ListedFile file, Set<String> absentKeys) {
    Optional<String> key =
        updateCopy(file, absentKeys::contains)
            .filter(
                copy -> copy.repetition.outcome() == Outcome.MOVED && !detectConcatenation(copy))
            .map(copy -> copy.repetition.key());
    if (key.isPresent()) {
      removeCopy(file);
    }
    return key;
  }

  /**
   * Lets {@link #checkUndecidedCopies} throw if the deletion of one of {@code absentKeys} leaves
   * {@code file} undecided. The caller checks that before it records the deletion, so that a
   * restarted reader finds the same evidence.
   */
  void findUndecidedDeletion(ListedFile file, Set<String> absentKeys) {
    if (directory.repeatedTextPolicy() == RepeatedTextPolicy.FAIL
        && copiesByName.containsKey(file.name())) {
      undecidedCopy =
          updateCopy(file, absentKeys::contains)
              .filter(copy -> isUndecidedDeletion(copy.repetition))
              .orElse(null);
    }
  }

  private static boolean isUndecidedDeletion(Repetition repetition) {
    return repetition.outcome() == Outcome.UNDECIDED && repetition.timeout().isZero();
  }

  /**
   * Returns the position from which a file without one is read, or nothing if it has to wait.
   *
   * @param listingTimeMillis when the listing began that shows whether the original still exists
   */
  Optional<FilePosition> findStartPosition(ListedFile file, long listingTimeMillis) {
    FilePosition.Builder start =
        FilePosition.newBuilder().setName(file.name()).setContentChecksum(0);
    Copy copy =
        updateCopy(file, key -> positions.getPosition(key).hasMissingSinceMillis()).orElse(null);
    if (copy != null) {
      Repetition repetition = copy.repetition;
      RepeatedTextPolicy policy = directory.repeatedTextPolicy();
      recordLastingCopy(copy, listingTimeMillis);
      if (repetition.outcome() == Outcome.MOVED
          || (repetition.timeout().isPositive()
              && listingTimeMillis - copy.startMillis <= repetition.timeout().toMillis())) {
        return Optional.empty();
      }
      if (policy == RepeatedTextPolicy.SKIP) {
        if (detectConcatenation(copy)) {
          return Optional.empty();
        }
        Prefix text =
            ContentChecksums.readPrefix(
                directory, file.metadata(), Prefix.EMPTY, repetition.original().getOffset());
        start.setOffset(text.offset()).setContentChecksum(text.checksum());
      } else if (policy == RepeatedTextPolicy.FAIL && repetition.outcome() == Outcome.UNDECIDED) {
        undecidedCopy = copy;
        return Optional.empty();
      } else if (repetition.outcome() == Outcome.UNCONFIRMED_INPUT
          && repetition.comparison() != Comparison.EXTENDED) {
        start.setUnconfirmedSinceMillis(copy.startMillis);
      }
    }
    removeCopy(file);
    return Optional.of(start.build());
  }

  /**
   * Returns whether the first KiB of another file follows the original's text in {@code copy}, and
   * then lets {@link #checkUndecidedCopies} throw.
   */
  private boolean detectConcatenation(Copy copy) {
    FilePosition original = copy.repetition.original();
    if (copy.repetition.comparison() != Comparison.EXTENDED
        || directory.repeatedTextPolicy() == RepeatedTextPolicy.READ) {
      return false;
    }
    Prefix text =
        ContentChecksums.readPrefix(
            directory,
            copy.file.metadata(),
            new Prefix(original.getOffset(), 0, true),
            original.getOffset() + FileHead.MAX_LENGTH);
    if (text.checksum() == copy.file.head().getChecksum()
        || !positions.containsHead(text.checksum())) {
      return false;
    }
    concatenation = copy;
    return true;
  }

  /** Records in the checkpoint that an original has outlasted a rename to the name of its copy. */
  private void recordLastingCopy(Copy copy, long listingTimeMillis) {
    FilePosition original = copy.repetition.original();
    String name = copy.file.name();
    if (listingTimeMillis - copy.startMillis > Repetition.RENAME_TIMEOUT.toMillis()
        && !original.hasMissingSinceMillis()
        && FileNames.hasSameFileName(name, original.getName())
        && !copiesByName.containsKey(original.getLastingCopyName())) {
      positions.updatePosition(
          copy.repetition.key(), original.toBuilder().setLastingCopyName(name).build());
    }
  }

  /** Returns why {@link #findStartPosition} lets the file with {@code name} wait. */
  String getDeferralCause(String name) {
    Copy copy = requireNonNull(copiesByName.get(name));
    return "%s may be a copy of %s"
        .formatted(copy.file.metadata().uri(), copy.repetition.original().getName());
  }

  /** Throws if only the user can decide what a file is. */
  void checkUndecidedCopies() {
    if (concatenation != null) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "%s concatenates %s and the text of another file, which would count twice. If it has no unread lines, move it out of the directory; if all of its further text is new input, set the table option '%s' to 'read'. Then resume the job"
              .formatted(
                  concatenation.file.metadata().uri(),
                  concatenation.repetition.original().getName(),
                  RepeatedTextPolicy.OPTION));
    }
    if (undecidedCopy != null) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "%s repeats text that was read from %s, so it may be a copy or new input. Delete the file, or set the table option '%s' to 'skip' or 'read', and resume the job"
              .formatted(
                  undecidedCopy.file.metadata().uri(),
                  undecidedCopy.repetition.original().getName(),
                  RepeatedTextPolicy.OPTION));
    }
  }

  boolean isWaiting(String name) {
    return copiesByName.containsKey(name);
  }

  /** Forgets a file that has a position now, or that belongs to another reader. */
  void removeCopy(ListedFile file) {
    copiesByName.remove(file.name());
    occurrences.removeUnreadFile(file);
  }

  /** Classifies {@code file} against all positions, and records the original that decides. */
  private Optional<Copy> updateCopy(ListedFile file, Predicate<String> isAbsent) {
    Copy previous = copiesByName.get(file.name());
    Candidate candidate =
        listCandidates(file, isAbsent, previous).stream()
            .sorted(PRECEDENCE)
            .filter(
                other ->
                    other.repetition.comparison() != Comparison.SHORTER
                        || isComparisonCurrent(previous, file, other.repetition.original())
                        || mayBePartialCopy(file, other.repetition.original()))
            .findFirst()
            .orElse(null);
    if (candidate == null) {
      copiesByName.remove(file.name());
      return Optional.empty();
    }
    Repetition repetition = candidate.repetition;
    Comparison comparison = repetition.comparison();
    // The timeout starts again while a partial copy grows.
    long startMillis =
        previous != null
                && (previous.file.metadata().equals(file.metadata())
                    || (comparison != Comparison.SHORTER
                        && comparison == previous.repetition.comparison()))
            ? previous.startMillis
            : clock.millis();
    Copy copy =
        new Copy(
            file,
            repetition,
            startMillis,
            candidate.state != OriginalState.DELETED,
            comparison != Comparison.EXTENDED || wasContained(previous, repetition.key()));
    copiesByName.put(file.name(), copy);
    return Optional.of(copy);
  }

  /** Lists the originals that prevent {@code file} from being new input without a condition. */
  private List<Candidate> listCandidates(
      ListedFile file, Predicate<String> isAbsent, @Nullable Copy previous) {
    RepetitionClassifier classifier = new RepetitionClassifier(directory, occurrences, file);
    List<String> keys = new ArrayList<>(positions.findKeys(file.head()));
    keys.addAll(positions.findLongerKeys(file.head()));
    List<Candidate> candidates = new ArrayList<>();
    for (String key : keys) {
      FilePosition original = positions.getPosition(key);
      Comparison comparison = compareContent(file, original, previous);
      if (comparison == Comparison.DIFFERENT) {
        continue;
      }
      OriginalState state = OriginalState.PRESENT;
      if (isAbsent.test(key)) {
        boolean wasPresent =
            FilePositions.mayBeMoving(original)
                || (previous != null
                    && previous.wasOriginalPresent
                    && previous.repetition.key().equals(key));
        state =
            wasPresent && !file.name().equals(original.getName())
                ? OriginalState.JUST_DELETED
                : OriginalState.DELETED;
      }
      Repetition repetition =
          classifier.classifyRepetition(
              key,
              original,
              state,
              comparison,
              () ->
                  comparison == Comparison.EXTENDED
                      && !wasContained(previous, key)
                      && FilePositions.isUnchanged(directory, original));
      if (repetition.outcome() != Outcome.NEW_INPUT || repetition.timeout().isPositive()) {
        candidates.add(new Candidate(repetition, classifier.getEvidenceRank(original), state));
      }
    }
    return candidates;
  }

  private Comparison compareContent(
      ListedFile file, FilePosition original, @Nullable Copy previous) {
    if (original.getOffset() == 0) {
      return Comparison.DIFFERENT;
    }
    return previous != null && isComparisonCurrent(previous, file, original)
        ? previous.repetition.comparison()
        : ContentChecksums.compareContent(directory, file, original);
  }

  private static boolean isComparisonCurrent(
      @Nullable Copy copy, ListedFile file, FilePosition original) {
    return copy != null
        && copy.file.metadata().equals(file.metadata())
        && copy.repetition.original().equals(original);
  }

  private static boolean wasContained(@Nullable Copy copy, String key) {
    return copy != null && copy.wasContained && copy.repetition.key().equals(key);
  }

  private boolean mayBePartialCopy(ListedFile file, FilePosition original) {
    Optional<ObjectMetadata> originalFile =
        original.hasMissingSinceMillis() ? Optional.empty() : findFile(original);
    if (originalFile.isEmpty()) {
      // Only the checksums of the head are left, and many files may share their first line.
      return FilePositions.mayBeMoving(original)
          || file.head().matchesPosition(original)
          || FileNames.hasSameStem(file.name(), original.getName())
          || (original.getPrefixChecksumsCount() > 0
              && !file.head().listPrefixChecksums().isEmpty());
    }
    Prefix text =
        ContentChecksums.readPrefix(directory, file.metadata(), Prefix.EMPTY, Long.MAX_VALUE);
    Prefix originalText =
        ContentChecksums.readPrefix(directory, originalFile.get(), Prefix.EMPTY, text.offset());
    // The original may have been truncated or replaced since the listing.
    return originalText.checksum() == text.checksum()
        || !FileHead.readHead(directory, originalFile.get()).matchesPosition(original);
  }

  private Optional<ObjectMetadata> findFile(FilePosition position) {
    return directory.store().getMetadata(directory.uri() + "/" + position.getName());
  }
}
