package dev.keelson.connectors.file.read;

import static dev.keelson.connectors.file.read.Repetition.MOVE_TIMEOUT;
import static dev.keelson.connectors.file.read.Repetition.RENAME_TIMEOUT;

import com.google.common.base.Suppliers;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.metadata.RepeatedTextPolicy;
import dev.keelson.connectors.file.read.ContentChecksums.Comparison;
import dev.keelson.connectors.file.read.Repetition.Outcome;
import dev.keelson.connectors.file.read.TextOccurrences.Occurrence;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Evaluates the evidence on whether one file without a position is a moved file or new input.
 *
 * <p>The file has moved if it has the identity of a missing original, or if an original disappears
 * beside it and the text, name or modification time is unique to those two files. It is new input
 * if the text is short, the file has a name of its own, and the original either stays or has long
 * been deleted. A deletion is no evidence among numbered files with a recurring text, because that
 * is what a retention job does. Every other case is undecided.
 */
final class RepetitionClassifier {
  enum OriginalState {
    PRESENT,
    /** The original has disappeared while the file appeared or waited. */
    JUST_DELETED,
    DELETED
  }

  private static final String CREATION_TIME = "creationTime";
  private static final String MODIFICATION_TIME = "lastModifiedTime";

  private final MonitoredPath directory;
  private final Function<FilePosition, Stream<Occurrence>> thirdFiles;
  private final String name;
  private final ObjectMetadata file;
  private final FileHead head;
  private final Supplier<String> identity;

  RepetitionClassifier(MonitoredPath directory, TextOccurrences occurrences, ListedFile listed) {
    this.directory = directory;
    thirdFiles = occurrences.indexThirdFiles(listed);
    name = listed.name();
    file = listed.metadata();
    head = listed.head();
    identity = Suppliers.memoize(() -> FilePositions.readIdentity(listed.metadata()));
  }

  /**
   * Classifies the file against one original.
   *
   * @param hasOwnLines whether the file has had lines that the original lacks since it appeared
   */
  Repetition classifyRepetition(
      String key,
      FilePosition original,
      OriginalState state,
      Comparison comparison,
      Supplier<Boolean> hasOwnLines) {
    RepeatedTextPolicy policy = directory.repeatedTextPolicy();
    boolean replacesOriginal = state != OriginalState.PRESENT && comparison != Comparison.SHORTER;
    boolean isRecurring = listThirdFiles(original).findAny().isPresent();
    if (replacesOriginal && hasReturned(original, comparison, isRecurring)) {
      return new Repetition(key, original, comparison, Outcome.MOVED, Duration.ZERO);
    }
    boolean isDerived = getEvidenceRank(original) > 0;
    // Producers of a recurring text may number their files alike, each in its own partition.
    boolean mayShareName = isRecurring && name.equals(original.getLastingCopyName());
    boolean isPaired = isDerived || (hasUniqueFileName(original) && !mayShareName);
    boolean isShort = original.getOffset() < FileHead.MAX_LENGTH;
    if (isRecurring && !isPaired && !mayShareName) {
      boolean allowsRepetition =
          policy == RepeatedTextPolicy.READ || (policy == RepeatedTextPolicy.FAIL && isShort);
      if (allowsRepetition && FileNames.isSuccessor(name, original.getName())) {
        return new Repetition(key, original, comparison, Outcome.NEW_INPUT, Duration.ZERO);
      }
      isPaired = policy != RepeatedTextPolicy.READ && hasUniqueCopiedTime(original);
    }
    if (replacesOriginal && state == OriginalState.JUST_DELETED) {
      // A producer that keeps only its latest file never shows a third one.
      boolean mayBeNextFile =
          isRecurring
              || (FileNames.isRenumbered(name, original.getName())
                  && (original.getMoveHistory() == FilePosition.MoveHistory.RENUMBERED
                      || policy == RepeatedTextPolicy.READ));
      Outcome outcome =
          isPaired || !mayBeNextFile || FileNames.isRotatedFrom(name, original.getName())
              ? Outcome.MOVED
              : Outcome.UNDECIDED;
      return new Repetition(key, original, comparison, outcome, Duration.ZERO);
    }

    boolean isSameSeries = FileNames.isSameSeries(name, original.getName());
    long repeatedLength = Math.min(head.getLength(), original.getOffset());
    boolean mayBeInput =
        policy != RepeatedTextPolicy.SKIP
            && !isDerived
            && repeatedLength < FileHead.MAX_LENGTH
            && (comparison == Comparison.EQUAL
                || isSameSeries
                || FileNames.isSuccessor(name, original.getName())
                || isRecurring
                || head.hasSingleLineBefore(repeatedLength));
    if (replacesOriginal) {
      // A restore sets the modification time only after it has written the text.
      boolean mayHaveReturned =
          hasSameTime(original)
              || (!isRecurring
                  && FileNames.keepsNumbers(name, original.getName())
                  && !FileNames.isSuccessor(name, original.getName()));
      return policy == RepeatedTextPolicy.READ || (mayBeInput && !mayHaveReturned)
          ? new Repetition(key, original, comparison, Outcome.NEW_INPUT, Duration.ZERO)
          : new Repetition(key, original, comparison, Outcome.UNDECIDED, RENAME_TIMEOUT);
    }

    Outcome outcome = mayBeInput ? Outcome.NEW_INPUT : Outcome.UNDECIDED;
    Duration timeout = MOVE_TIMEOUT;
    if (!isPaired
        && (policy == RepeatedTextPolicy.READ
            || (policy == RepeatedTextPolicy.FAIL && !mayShareName))) {
      // A rotation copies from the name of the current log, never to it.
      boolean isNextHeader =
          FileNames.isRotatedFrom(original.getName(), name)
              && comparison == Comparison.SHORTER
              && head.hasSingleLineBefore(repeatedLength);
      if ((isShort || policy == RepeatedTextPolicy.READ) && hasOwnLines.get()) {
        timeout = isRecurring || policy == RepeatedTextPolicy.READ ? Duration.ZERO : RENAME_TIMEOUT;
      } else if (isNextHeader
          || (isShort && (isRecurring || isSameSeries || policy == RepeatedTextPolicy.READ))) {
        boolean mayBeRenamed =
            !isRecurring
                || FileNames.isRotatedFrom(name, original.getName())
                || FileNames.keepsNumbers(name, original.getName());
        timeout = mayBeRenamed ? RENAME_TIMEOUT : Duration.ZERO;
        outcome = Outcome.UNCONFIRMED_INPUT;
      }
    }
    return new Repetition(key, original, comparison, outcome, timeout);
  }

  /** Returns 2 for the original's inode, 1 for a name that is derived from its name, or else 0. */
  int getEvidenceRank(FilePosition original) {
    if (hasSameIdentity(original)) {
      return 2;
    }
    return FileNames.isDerivedFrom(name, original.getName()) && !isEarlierLog(original) ? 1 : 0;
  }

  /** Returns whether the file was written and rotated before the original took its name. */
  private boolean isEarlierLog(FilePosition original) {
    if (!FileNames.hasRotationCounter(name) || original.hasMissingSinceMillis()) {
      return false;
    }
    ObjectMetadata originalFile =
        directory.store().getMetadata(directory.uri() + "/" + original.getName()).orElse(null);
    if (originalFile == null
        || !original.getIdentity().equals(FilePositions.readIdentity(originalFile))) {
      return false;
    }
    // A file system without creation times reports modification times instead.
    return precedesTime(directory.uri(), CREATION_TIME, directory.uri(), MODIFICATION_TIME)
        && precedesTime(file.uri(), CREATION_TIME, originalFile.uri(), CREATION_TIME)
        && precedesTime(file.uri(), MODIFICATION_TIME, originalFile.uri(), CREATION_TIME);
  }

  /** Compares time attributes of local files. It returns false for a missing file or on S3. */
  private static boolean precedesTime(
      String uri, String attribute, String laterUri, String laterAttribute) {
    return LocalFiles.readUnixAttributes(laterUri, laterAttribute).get(laterAttribute)
            instanceof FileTime laterTime
        && LocalFiles.readUnixAttributes(uri, attribute).get(attribute) instanceof FileTime time
        && time.compareTo(laterTime) < 0;
  }

  private boolean hasSameIdentity(FilePosition original) {
    return !original.getIdentity().isEmpty() && original.getIdentity().equals(identity.get());
  }

  /** Returns whether the file is the missing {@code original}, whenever that has disappeared. */
  private boolean hasReturned(FilePosition original, Comparison comparison, boolean isRecurring) {
    if (hasSameIdentity(original) || original.getCompletedVersion().isEmpty()) {
      return true;
    }
    // S3 objects and the positions of earlier releases have no identity that could differ.
    boolean isDistinctive =
        original.getOffset() >= FileHead.MAX_LENGTH
            || (original.getIdentity().isEmpty() && (!isRecurring || hasSameTime(original)));
    if (hasSameTime(original)) {
      return isDistinctive || FileNames.isDerivedFrom(name, original.getName());
    }
    boolean extendsSeveralLines =
        comparison == Comparison.EXTENDED
            && !isRecurring
            && !head.hasSingleLineBefore(original.getOffset());
    return (isDistinctive || extendsSeveralLines)
        && FileNames.hasSameStem(name, original.getName())
        && (comparison == Comparison.EXTENDED || !name.equals(original.getName()));
  }

  private boolean hasUniqueFileName(FilePosition original) {
    return FileNames.hasSameFileName(name, original.getName())
        && listThirdFiles(original)
            .noneMatch(other -> FileNames.hasSameFileName(name, other.name()));
  }

  /**
   * Returns whether the file has the modification time of only this original. Two writes within one
   * clock tick share that time too, but it does not precede their creation.
   */
  private boolean hasUniqueCopiedTime(FilePosition original) {
    return hasSameTime(original)
        && listThirdFiles(original).noneMatch(other -> hasSameTime(other.version()))
        && precedesTime(file.uri(), MODIFICATION_TIME, file.uri(), CREATION_TIME);
  }

  private boolean hasSameTime(FilePosition original) {
    return hasSameTime(original.getCompletedVersion());
  }

  /**
   * A move keeps the length and modification time of a local file, and an archive keeps the time in
   * whole seconds. The version of an S3 object only reflects its text.
   */
  private boolean hasSameTime(String otherVersion) {
    String version = FilePositions.getVersion(file);
    String zeroNanos = "000000000";
    int comparedLength = version.length() - (version.endsWith(zeroNanos) ? zeroNanos.length() : 0);
    return ObjectUris.isFileUri(file.uri())
        && version.length() == otherVersion.length()
        && version.regionMatches(0, otherVersion, 0, comparedLength);
  }

  /** A move makes only one copy, so a third file shows that a producer repeats the text. */
  private Stream<Occurrence> listThirdFiles(FilePosition original) {
    return thirdFiles.apply(original);
  }
}
