package dev.keelson.connectors.file.read;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Multiset;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.metadata.RepeatedTextPolicy;
import dev.keelson.connectors.file.read.ContentChecksums.Comparison;
import dev.keelson.connectors.file.read.ContentChecksums.Prefix;
import dev.keelson.connectors.file.read.FilePositions.TextFingerprint;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a file without a position that repeats text which has been read is a moved file
 * or new input. Where nothing shows it, the {@link RepeatedTextPolicy} applies. Only the scanner's
 * thread calls it.
 */
final class CopyDetector {
  /** How long a copy waits for its original's deletion, or a partial copy for more text. */
  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(1);

  /** The timeout for a short file that is probably new input. It covers a rename on S3. */
  private static final Duration SHORT_COPY_TIMEOUT = Duration.ofSeconds(2);

  /**
   * A file that waits as a possible copy.
   *
   * @param wasOriginalPresent whether the original's deletion completes a move
   * @param wasEqual whether a scan has found the file with exactly the original's text
   */
  private record Copy(
      ObjectMetadata file,
      String key,
      FilePosition original,
      Comparison comparison,
      long startMillis,
      boolean wasOriginalPresent,
      boolean wasEqual) {}

  private final MonitoredPath directory;
  private final FilePositions positions;
  private final InstantSource clock;
  private final Map<String, Copy> copiesByName = new HashMap<>();
  private @Nullable Copy undecidedCopy;

  CopyDetector(MonitoredPath directory, FilePositions positions, InstantSource clock) {
    this.directory = directory;
    this.positions = positions;
    this.clock = clock;
  }

  /** Forgets the copies that are not among the files without a position. */
  void retainNames(Set<String> unmatchedNames) {
    copiesByName.keySet().retainAll(unmatchedNames);
  }

  /**
   * Returns whether {@code file} continues the position {@code key}, whose file is not in the
   * listing.
   */
  boolean isMovedFile(String name, ObjectMetadata file, FileHead head, String key) {
    FilePosition position = positions.getPosition(key);
    Copy copy = copiesByName.get(name);
    boolean isRenamed = !name.equals(position.getName());
    boolean hasSameStem = FileNames.hasSameStem(name, position.getName());
    // Equal text alone is no evidence: a periodic export may repeat one that was deleted.
    boolean hasEvidence =
        position.getCompletedVersion().isEmpty()
            || hasSameTime(file, position)
            || (isRenamed && hasSameIdentity(file, position))
            || (copy != null && copy.key.equals(key) && copy.wasOriginalPresent)
            || (isRenamed
                && mayBeMoving(position)
                && getCopyTimeout(name, file, head, key, () -> positions.countTexts(head))
                    .isPositive())
            || (isRenamed && hasSameStem && position.getOffset() >= FileHead.MAX_LENGTH);
    if (!hasEvidence && !hasSameStem) {
      return false;
    }
    Comparison comparison = ContentChecksums.compareContent(directory, file, position);
    return comparison == Comparison.EXTENDED || (hasEvidence && comparison == Comparison.EQUAL);
  }

  /**
   * Returns the position from which a file without one is read, or nothing if it has to wait,
   * because it may be the first half of a move by copy and deletion.
   *
   * @param listingTimeMillis when the listing began that shows whether the original still exists
   */
  Optional<FilePosition> findStartPosition(
      String name, ObjectMetadata file, FileHead head, long listingTimeMillis) {
    List<String> keys = positions.findKeys(head);
    Supplier<Multiset<TextFingerprint>> texts = Suppliers.memoize(() -> positions.countTexts(head));
    Map<String, Duration> timeoutsByKey = new HashMap<>();
    Function<String, Duration> timeouts =
        key ->
            timeoutsByKey.computeIfAbsent(key, _ -> getCopyTimeout(name, file, head, key, texts));
    List<String> candidates =
        Stream.concat(keys.stream(), positions.findLongerKeys(head).stream())
            .filter(
                key ->
                    timeouts.apply(key).isPositive() && positions.getPosition(key).getOffset() > 0)
            .sorted(
                Comparator.comparing(timeouts)
                    .thenComparing(key -> !isNewInput(name, head, key))
                    .thenComparingLong(key -> positions.getPosition(key).getOffset())
                    .thenComparing(key -> mayBeMoving(positions.getPosition(key)))
                    .reversed())
            .toList();
    FilePosition start = FilePosition.newBuilder().setName(name).setContentChecksum(0).build();
    for (String key : candidates) {
      Copy copy = findCopy(name, file, head, key).orElse(null);
      if (copy != null) {
        copiesByName.put(name, copy);
        // The original of a complete copy cannot be deleted any more if it is already missing.
        Duration timeout =
            copy.comparison == Comparison.SHORTER
                    || (copy.wasOriginalPresent && !extendsShortFile(name, copy))
                ? timeouts.apply(key)
                : SHORT_COPY_TIMEOUT;
        if (listingTimeMillis - copy.startMillis <= timeout.toMillis()) {
          return Optional.empty();
        }
        return directory.repeatedTextPolicy() == RepeatedTextPolicy.FAIL
                && (isNewInput(name, head, key) || repeatsOnlyHeader(name, head, copy, candidates))
            ? Optional.of(start)
            : applyPolicy(copy, start);
      }
    }
    copiesByName.remove(name);
    return Optional.of(start);
  }

  /**
   * Returns whether {@code copy} has lines that its short original with an unrelated name lacks.
   * Unless it was equal before, a much later deletion of the original is no sign of a move.
   */
  private boolean extendsShortFile(String name, Copy copy) {
    return copy.comparison == Comparison.EXTENDED
        && !copy.wasEqual
        && isShortAndUnrelated(name, copy.original)
        && isUnchanged(copy.original);
  }

  /**
   * Returns whether the repeated text is one line with which different files start, such as a
   * header record. Two equal files alone do not show that.
   */
  private boolean repeatsOnlyHeader(
      String name, FileHead head, Copy copy, List<String> candidateKeys) {
    List<FilePosition> candidates = candidateKeys.stream().map(positions::getPosition).toList();
    return head.hasSingleLineBefore(copy.original.getOffset())
        && candidates.stream().noneMatch(other -> FileNames.hasSameStem(name, other.getName()))
        && (copy.comparison != Comparison.EQUAL
            || candidates.stream()
                .anyMatch(other -> other.getOffset() > copy.original.getOffset()));
  }

  /** Returns why {@link #findStartPosition} lets the file with {@code name} wait. */
  String getDeferralCause(String name) {
    Copy copy = requireNonNull(copiesByName.get(name));
    return "%s may be a copy of %s".formatted(copy.file.uri(), copy.original.getName());
  }

  private Optional<Copy> findCopy(String name, ObjectMetadata file, FileHead head, String key) {
    FilePosition original = positions.getPosition(key);
    Optional<Copy> previous =
        Optional.ofNullable(copiesByName.get(name)).filter(copy -> copy.key.equals(key));
    if (previous
        .filter(copy -> copy.file.equals(file) && copy.original.equals(original))
        .isPresent()) {
      return previous;
    }
    Comparison comparison = ContentChecksums.compareContent(directory, file, original);
    boolean readsRepeatedText = directory.repeatedTextPolicy() == RepeatedTextPolicy.READ;
    boolean mayBeCopy =
        switch (comparison) {
          case DIFFERENT -> false;
          case SHORTER -> mayBePartialCopy(name, file, head, original);
          case EQUAL -> !readsRepeatedText || !original.hasMissingSinceMillis();
          case EXTENDED ->
              !readsRepeatedText || (!original.hasMissingSinceMillis() && !isUnchanged(original));
        };
    if (!mayBeCopy) {
      return Optional.empty();
    }
    // The timeout starts again while a partial copy grows.
    long startMillis =
        previous
            .filter(
                copy ->
                    copy.file.equals(file)
                        || (copy.comparison != Comparison.SHORTER && copy.comparison == comparison))
            .map(Copy::startMillis)
            .orElseGet(clock::millis);
    boolean wasOriginalPresent =
        previous.filter(Copy::wasOriginalPresent).isPresent()
            || (mayBeMoving(original) && !name.equals(original.getName()));
    boolean wasEqual =
        comparison == Comparison.EQUAL || previous.filter(Copy::wasEqual).isPresent();
    return Optional.of(
        new Copy(file, key, original, comparison, startMillis, wasOriginalPresent, wasEqual));
  }

  private boolean mayBePartialCopy(
      String name, ObjectMetadata file, FileHead head, FilePosition original) {
    Optional<ObjectMetadata> originalFile =
        original.hasMissingSinceMillis() ? Optional.empty() : findFile(original);
    if (originalFile.isEmpty()) {
      // Only the checksums of the head are left, and many files may share their first line.
      return mayBeMoving(original)
          || head.matchesPosition(original)
          || FileNames.hasSameStem(name, original.getName())
          || (original.getPrefixChecksumsCount() > 0 && !head.listPrefixChecksums().isEmpty());
    }
    Prefix text = ContentChecksums.readPrefix(directory, file, Prefix.EMPTY, Long.MAX_VALUE);
    Prefix originalText =
        ContentChecksums.readPrefix(directory, originalFile.get(), Prefix.EMPTY, text.offset());
    // The original may have been truncated or replaced since the listing.
    return originalText.checksum() == text.checksum()
        || !FileHead.readHead(directory, originalFile.get()).matchesPosition(original);
  }

  private Optional<FilePosition> applyPolicy(Copy copy, FilePosition start) {
    return switch (directory.repeatedTextPolicy()) {
      case READ -> Optional.of(start);
      case SKIP -> {
        Prefix text =
            ContentChecksums.readPrefix(
                directory, copy.file, Prefix.EMPTY, copy.original.getOffset());
        yield Optional.of(
            start.toBuilder().setOffset(text.offset()).setContentChecksum(text.checksum()).build());
      }
      case FAIL -> {
        undecidedCopy = copy;
        yield Optional.empty();
      }
    };
  }

  /** Throws if a file has waited for its whole timeout, and only the user can decide what it is. */
  void checkUndecidedCopies() {
    if (undecidedCopy != null) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "%s repeats text that was read from %s, so it may be a copy or new input. Delete the file, or set the table option '%s' to 'skip' or 'read', and resume the job"
              .formatted(
                  undecidedCopy.file.uri(),
                  undecidedCopy.original.getName(),
                  RepeatedTextPolicy.OPTION));
    }
  }

  /** Returns for how long a file waits as a possible copy of the position {@code key}. */
  private Duration getCopyTimeout(
      String name,
      ObjectMetadata file,
      FileHead head,
      String key,
      Supplier<Multiset<TextFingerprint>> texts) {
    FilePosition original = positions.getPosition(key);
    RepeatedTextPolicy policy = directory.repeatedTextPolicy();
    if (policy == RepeatedTextPolicy.SKIP
        || !isShortAndUnrelated(name, original)
        || hasMetadataOfOriginal(name, file, original)
        || FileNames.isInOtherNamedDirectory(name, original.getName())) {
      return COPY_TIMEOUT;
    }
    if (isRecurringText(name, head, key, texts.get())) {
      return Duration.ZERO;
    }
    if (FileNames.hasSameFileName(name, original.getName())) {
      return COPY_TIMEOUT;
    }
    return policy == RepeatedTextPolicy.READ || FileNames.isSameSeries(name, original.getName())
        ? SHORT_COPY_TIMEOUT
        : COPY_TIMEOUT;
  }

  /**
   * Returns whether a file that is no move of the position {@code key} is new input without a
   * decision by the user. Producers often repeat a short text, and give each file a name of its
   * own.
   */
  private boolean isNewInput(String name, FileHead head, String key) {
    FilePosition original = positions.getPosition(key);
    return FileNames.isSameSeries(name, original.getName())
        ? Math.min(head.getLength(), original.getOffset()) < FileHead.MAX_LENGTH
        : isShortAndUnrelated(name, original) && head.getLength() == original.getOffset();
  }

  /**
   * Returns whether a third file has the text of the position {@code key} too. A move makes only
   * one copy, so a producer repeats that text.
   */
  private boolean isRecurringText(
      String name, FileHead head, String key, Multiset<TextFingerprint> texts) {
    FilePosition original = positions.getPosition(key);
    boolean isSingleLine =
        original.getOffset() <= head.getLength() && head.hasSingleLineBefore(original.getOffset());
    int positionCount = isSingleLine ? texts.size() : texts.count(new TextFingerprint(original));
    return (original.hasFirstLineChecksum() && positionCount > 1)
        || copiesByName.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getValue().key.equals(key)
                        && entry.getValue().comparison == Comparison.EQUAL
                        && !entry.getKey().equals(name)
                        && !FileNames.isDerivedFrom(entry.getKey(), original.getName())
                        && !FileNames.isDerivedFrom(entry.getKey(), name)
                        && !FileNames.isDerivedFrom(name, entry.getKey()));
  }

  private static boolean isShortAndUnrelated(String name, FilePosition original) {
    return original.getOffset() < FileHead.MAX_LENGTH
        && !FileNames.isDerivedFrom(name, original.getName());
  }

  private static boolean mayBeMoving(FilePosition position) {
    return !position.hasMissingSinceMillis() || position.getRemainingMoveListingCount() > 0;
  }

  /**
   * Returns whether {@code file} is a hard link to the original, or a copy with its modification
   * time. Two writes within one clock tick share that time too, but it does not precede their
   * creation.
   */
  private boolean hasMetadataOfOriginal(String name, ObjectMetadata file, FilePosition original) {
    if (!hasSameTime(file, original)) {
      return false;
    }
    // An archive can give one time to the successive files of a producer.
    if ((directory.repeatedTextPolicy() == RepeatedTextPolicy.READ
            || FileNames.isSameSeries(name, original.getName()))
        && !FileNames.hasSameFileName(name, original.getName())) {
      return hasSameIdentity(file, original);
    }
    Map<String, Object> times =
        LocalFiles.readUnixAttributes(file.uri(), "creationTime,lastModifiedTime");
    return (times.get("creationTime") instanceof FileTime creationTime
            && times.get("lastModifiedTime") instanceof FileTime modificationTime
            && modificationTime.compareTo(creationTime) < 0)
        || hasSameIdentity(file, original);
  }

  private static boolean hasSameIdentity(ObjectMetadata file, FilePosition position) {
    return !position.getIdentity().isEmpty()
        && position.getIdentity().equals(FilePositions.readIdentity(file));
  }

  /**
   * A move keeps the length and modification time of a local file, and an archive keeps the time in
   * whole seconds. The version of an S3 object only reflects its text.
   */
  private static boolean hasSameTime(ObjectMetadata file, FilePosition position) {
    String version = FilePositions.getVersion(file);
    String readVersion = position.getCompletedVersion();
    return ObjectUris.isFileUri(file.uri())
        && (version.equals(readVersion)
            || version.equals(readVersion.replaceFirst("\\d{9}$", "000000000")));
  }

  /** Returns whether the file of {@code position} still exists and ends at that position. */
  private boolean isUnchanged(FilePosition position) {
    return findFile(position)
        .map(FilePositions::getVersion)
        .equals(Optional.of(position.getCompletedVersion()));
  }

  private Optional<ObjectMetadata> findFile(FilePosition position) {
    return directory.store().getMetadata(directory.uri() + "/" + position.getName());
  }
}
