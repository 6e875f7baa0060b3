package dev.keelson.connectors.file.monitor;

import com.google.common.primitives.Longs;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.fingerprint.HeadIndex;
import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.connectors.file.fingerprint.RecordHashes;
import dev.keelson.connectors.file.fingerprint.TextPrefix;
import dev.keelson.connectors.file.migration.LegacyPositions;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.protocol.connector.FilePosition;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the known files whose text a file starts with, and applies the {@link RepeatedTextPolicy}.
 * Only the scanner's thread calls it.
 */
record CopyDetector(
    MonitoredPath directory,
    KnownFiles knownFiles,
    LegacyPositions legacyPositions,
    FileAccess access) {
  private static final Pattern NUMBERED_NAME = Pattern.compile("(.+)\\.(\\d{1,9})");

  private record Original(String key, FilePosition position, TextOverlap overlap) {}

  /**
   * Returns {@code position} after the text that has been read from other files, or nothing if a
   * later scan has to decide.
   *
   * @throws AmbiguousTextException if only the user can decide
   */
  Optional<FilePosition> skipCopiedText(
      UnreadFile unread, RecordHashes head, FilePosition position) {
    ListedFile file = unread.file();
    if (position.getSharesText()) {
      return skipAllOriginals(unread, head, position);
    }
    if (position.getHeadRecordHashesCount() > 0 || head.getRecordCount() == 0) {
      return Optional.of(position);
    }
    Optional<Original> predecessor = findPredecessor(unread, head);
    if (predecessor.isPresent()) {
      Optional<FilePosition> start =
          predecessor.get().position.getSharesText()
              ? skipAllOriginals(unread, head, position)
              : Optional.of(skipOriginals(file, head, position, List.of(predecessor.get())));
      knownFiles.updatePosition(
          predecessor.get().key, original -> original.setHasCompressedSuccessor(start.isPresent()));
      return start;
    }
    checkTail(unread, head);
    return switch (directory.repeatedTextPolicy()) {
      case READ -> Optional.of(position);
      case SKIP -> skipAllOriginals(unread, head, position);
      case FAIL -> {
        Optional<String> originalName =
            findOriginalKeys(unread, head)
                .map(key -> knownFiles.getPosition(key).getName())
                .findFirst()
                .or(() -> legacyPositions.findPossibleOriginal(file));
        if (originalName.isPresent()) {
          throw new AmbiguousTextException(
              "%s repeats text that was read from %s, so it may be a copy or new input. Remove the file, or set the table option '%s' to 'skip' for copies or to 'read' for new input, and resume the job"
                  .formatted(
                      file.metadata().uri(),
                      describeOriginal(file, originalName.get()),
                      RepeatedTextPolicy.OPTION));
        }
        yield Optional.of(position);
      }
    };
  }

  /**
   * Throws if {@code file} looks like an edited version of the file {@code replaced}: their heads
   * have a common record after their first difference, or it has the last two records that were
   * read.
   */
  void checkReplacement(ListedFile file, FilePosition replaced) {
    if (directory.repeatedTextPolicy() == RepeatedTextPolicy.READ) {
      return;
    }
    long[] head = RecordHashes.readHead(file, 0).getHead(0);
    long[] replacedHead = KnownFiles.getHead(replaced);
    if (!RecordHashes.areCompatible(head, replacedHead)
        && (Arrays.stream(head, Arrays.mismatch(head, replacedHead), head.length)
                .anyMatch(hash -> Longs.contains(replacedHead, hash))
            || RecordHashes.containsTail(file, replaced.getTailHash()))) {
      throw createPartialCopyError(file, replaced.getName());
    }
  }

  /**
   * Throws if a new file ends like a known one and starts like none, as the output of {@code tail}
   * and a copy with an edited head do.
   */
  private void checkTail(UnreadFile unread, RecordHashes head) {
    if (directory.repeatedTextPolicy() == RepeatedTextPolicy.READ
        || head.getRecordCount() < RecordHashes.HEAD_RECORD_COUNT
        || findOriginalKeys(unread, head).findAny().isPresent()) {
      return;
    }
    Optional<String> key = knownFiles.findKeyByLongTailHash(readLongTailHash(unread.file()));
    if (key.isPresent()) {
      throw createPartialCopyError(unread.file(), knownFiles.getPosition(key.get()).getName());
    }
  }

  /** Returns 0 for an unfinished compressed file, whose complete lines can be read already. */
  private static long readLongTailHash(ListedFile file) {
    try {
      return RecordHashes.readLongTailHash(file);
    } catch (KeelsonException e) {
      if (file.isPlainText() || e.getErrorCode() != ErrorCode.MALFORMED_INPUT) {
        throw e;
      }
      return 0;
    }
  }

  /** Returns the known file of which {@code unread} is the compressed successor. */
  private Optional<Original> findPredecessor(UnreadFile unread, RecordHashes head) {
    String plainName = TextFiles.removeCompressionSuffix(unread.file().name());
    if (plainName.equals(unread.file().name())) {
      return Optional.empty();
    }
    // A file that was last seen with only a part of its first line has no text to compare.
    for (String key : knownFiles.listAwaitedKeys()) {
      FilePosition missing = knownFiles.getPosition(key);
      if (missing.getHeadRecordHashesCount() == 0 && mayBePredecessor(missing, plainName)) {
        knownFiles.updatePosition(key, position -> position.setIsLossResolved(true));
      }
    }
    return compareOriginals(unread, head, original -> mayBePredecessor(original, plainName))
        .filter(original -> original.overlap.isCopy())
        .max(
            Comparator.comparing((Original original) -> original.overlap.endOffset())
                .thenComparing(original -> original.position.getName().equals(plainName)));
  }

  /** A rotation adds a suffix to a file's name, and can compress the file before the next scan. */
  private boolean mayBePredecessor(FilePosition original, String plainName) {
    String name = original.getName();
    if (original.getHasCompressedSuccessor()
        || !TextFiles.removeCompressionSuffix(name).equals(name)) {
      return false;
    }
    return plainName.equals(name)
        || (original.hasMissingSinceMillis()
            && (addsSuffix(plainName, name)
                || addsSuffix(plainName, original.getFirstName())
                || isDisplacedByRotation(name, plainName)));
  }

  /**
   * Returns whether a rotation has moved the missing file {@code name}, such as {@code a.json.1},
   * to {@code newName}, the path with the next number. The evidence is a known file that has been
   * renamed from the path without a number to {@code name}.
   */
  private boolean isDisplacedByRotation(String name, String newName) {
    Matcher parts = NUMBERED_NAME.matcher(name);
    return parts.matches()
        && newName.equals(parts.group(1) + "." + (Integer.parseInt(parts.group(2)) + 1))
        && knownFiles.listPresentKeys().stream()
            .map(knownFiles::getPosition)
            .anyMatch(
                file -> file.getName().equals(name) && file.getFirstName().equals(parts.group(1)));
  }

  private static boolean addsSuffix(String name, String originalName) {
    return !originalName.isEmpty()
        && (name.startsWith(originalName + ".") || name.startsWith(originalName + "-"));
  }

  private Optional<FilePosition> skipAllOriginals(
      UnreadFile unread, RecordHashes head, FilePosition position) {
    ListedFile file = unread.file();
    List<Original> originals = compareOriginals(unread, head, _ -> true).toList();
    List<Original> copiedOriginals =
        originals.stream().filter(original -> original.overlap.isCopy()).toList();
    long startOffset = getStartOffset(position, copiedOriginals);
    if (directory.repeatedTextPolicy() != RepeatedTextPolicy.READ
        && originals.stream()
            .noneMatch(original -> original.overlap.kind() == TextOverlap.Kind.PART_OF_ORIGINAL)) {
      Optional<String> originalName =
          originals.stream()
              .filter(original -> getMaxOverlapEnd(original) > startOffset)
              .map(original -> original.position.getName())
              .findFirst()
              .filter(_ -> RecordHashes.readHead(file, startOffset).getRecordCount() > 0)
              .or(() -> legacyPositions.findPossibleOriginal(file));
      if (originalName.isPresent()) {
        // An unfinished copy of a deleted file can be verified once it is complete.
        if (access.hasTimedOut(file)) {
          throw createPartialCopyError(file, originalName.get());
        }
        access.deferInput(
            "%s may be an unfinished copy of %s"
                .formatted(file.metadata().uri(), describeOriginal(file, originalName.get())));
        return Optional.empty();
      }
    }
    return Optional.of(skipOriginals(file, head, position, copiedOriginals));
  }

  private static long getMaxOverlapEnd(Original original) {
    return original.overlap.kind() == TextOverlap.Kind.UNKNOWN
        ? original.position.getOffset()
        : original.overlap.endOffset();
  }

  private static long getStartOffset(FilePosition position, List<Original> originals) {
    return originals.stream()
        .mapToLong(original -> original.overlap.endOffset())
        .reduce(position.getOffset(), Math::max);
  }

  /** Records that {@code file} is a copy of {@code originals}, and returns its position. */
  private FilePosition skipOriginals(
      ListedFile file, RecordHashes head, FilePosition position, List<Original> originals) {
    if (originals.isEmpty()) {
      return position;
    }
    TextPrefix text = TextPrefix.EMPTY.readUpTo(file, getStartOffset(position, originals));
    // Any read can fail, so all of them precede the first change of a position.
    List<Original> continuedOriginals =
        originals.stream().filter(original -> hasUnreadTextOf(file, original)).toList();
    continuedOriginals.forEach(
        original ->
            knownFiles.updatePosition(original.key, missing -> missing.setIsLossResolved(true)));
    for (Original original : originals) {
      if (original.overlap.kind() != TextOverlap.Kind.EXTENDS_ORIGINAL) {
        continue;
      }
      if (original.position.getName().equals(file.name())) {
        // A file that is replaced by ever longer versions needs only the latest position.
        knownFiles.removePosition(original.key);
      } else {
        knownFiles.updatePosition(original.key, shorter -> shorter.setSharesText(true));
      }
    }
    FilePosition tailOwner =
        originals.stream()
            .filter(
                original ->
                    original.overlap.kind() == TextOverlap.Kind.EXTENDS_ORIGINAL
                        && original.overlap.endOffset() == text.offset())
            .map(Original::position)
            .findFirst()
            .orElse(position);
    return position.toBuilder()
        .setOffset(text.offset())
        .setContentChecksum(text.checksum())
        .setTailHash(tailOwner.getTailHash())
        .setLongTailHash(tailOwner.getLongTailHash())
        .clearHeadRecordHashes()
        .addAllHeadRecordHashes(head.listHashesBefore(text.offset()))
        .setSharesText(true)
        .build();
  }

  private static boolean hasUnreadTextOf(ListedFile file, Original original) {
    return original.overlap.kind() == TextOverlap.Kind.EXTENDS_ORIGINAL
        && original.position.getCompletedVersion().isEmpty()
        && TextPrefix.EMPTY.readUpTo(file, original.position.getOffset()).hasMoreText();
  }

  private Stream<Original> compareOriginals(
      UnreadFile unread, RecordHashes head, Predicate<FilePosition> filter) {
    return findOriginalKeys(unread, head)
        .filter(key -> filter.test(knownFiles.getPosition(key)))
        .map(
            key -> {
              FilePosition position = knownFiles.getPosition(key);
              return new Original(
                  key,
                  position,
                  TextOverlap.compareTexts(directory, unread.file(), head, position));
            });
  }

  private Stream<String> findOriginalKeys(UnreadFile unread, RecordHashes head) {
    return knownFiles
        .getHeadIndex()
        .findCompatibleHeads(head.getHead(0))
        .map(HeadIndex.Entry::key)
        .filter(key -> !key.equals(unread.key()));
  }

  private static AmbiguousTextException createPartialCopyError(
      ListedFile file, String originalName) {
    return new AmbiguousTextException(
        "%s repeats only a part of the text that was read from %s, so its new lines are unknown. Remove the file and put any new lines into a file of their own, or set the table option '%s' to 'read' to count all of its unread lines. Then resume the job"
            .formatted(
                file.metadata().uri(),
                describeOriginal(file, originalName),
                RepeatedTextPolicy.OPTION));
  }

  private static String describeOriginal(ListedFile file, String originalName) {
    return originalName.equals(file.name()) ? "a file that it has replaced" : originalName;
  }
}
