package dev.keelson.connectors.file.read;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectMetadata;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The positions of one reader's files after the queued events. A file belongs to the reader that
 * its first line selects, so it keeps its reader under any name. Only the scanner's thread calls
 * it.
 *
 * <p>A position without a first-line checksum is keyed by its file's name, and every reader holds
 * it until it has seen the file. Only the owner then writes it, with the checksum.
 */
final class FilePositions {
  /** All missing files are remembered for this long, in case they return. */
  private static final Duration MIN_RETENTION = Duration.ofHours(1);

  /** The most recently missing files of all readers together that are remembered for longer. */
  private static final int RETAINED_MISSING_FILE_COUNT = 1024;

  /**
   * Starts the key under which a position that is keyed by name is recorded as missing. Under its
   * own key, that record could overwrite the progress of an owner that has just found the file.
   */
  private static final String MISSING_KEY_PREFIX = "/missing/";

  private static final int MAX_HEAD_CHECKSUM_COUNT = 16_384;

  private final int readerIndex;
  private final int readerCount;
  private final Consumer<ScanEvent> events;
  private final Map<String, FilePosition> positions = new HashMap<>();
  private final SetMultimap<Integer, String> keysByFirstLine = LinkedHashMultimap.create();

  /** By name, the version of each file that is known to belong to another reader. */
  private final Map<String, String> foreignVersions = new HashMap<>();

  /** The checksums of the latest full heads with several lines, of all readers' files. */
  private final SequencedSet<Integer> headChecksums = new LinkedHashSet<>();

  FilePositions(
      int readerIndex,
      int readerCount,
      Map<String, ByteString> checkpoint,
      Consumer<ScanEvent> events) {
    this.readerIndex = readerIndex;
    this.readerCount = readerCount;
    this.events = events;
    Set<String> presentNames = new HashSet<>();
    Map<String, FilePosition> positionsByName = new HashMap<>();
    checkpoint.forEach(
        (key, bytes) -> {
          FilePosition position = Messages.parseMessage(FilePosition.parser(), bytes);
          if (!position.hasFirstLineChecksum()) {
            positionsByName.put(key, position);
            return;
          }
          recordHead(position);
          if (isAssigned(position.getFirstLineChecksum())) {
            putPosition(key, position);
          }
          if (!position.hasMissingSinceMillis()) {
            presentNames.add(position.getName());
          }
        });
    positionsByName.forEach(
        (name, position) -> {
          if (!name.startsWith(MISSING_KEY_PREFIX)) {
            FilePosition.Builder named = position.toBuilder().setName(name);
            // Release 272d3c3b did not record that such a file was missing when another took its
            // name.
            if (positionsByName.containsKey(MISSING_KEY_PREFIX + name)
                || presentNames.contains(name)) {
              named.setMissingSinceMillis(
                  positionsByName
                      .getOrDefault(MISSING_KEY_PREFIX + name, position)
                      .getMissingSinceMillis());
            }
            putPosition(name, named.build());
          }
        });
  }

  static String getVersion(ObjectMetadata file) {
    return file.length() + ":" + file.version();
  }

  /** Returns what a rename keeps and a copy does not, or an empty string for an S3 object. */
  static String readIdentity(ObjectMetadata file) {
    // A file system reuses the inode number of a deleted file at once.
    Map<String, Object> attributes = LocalFiles.readUnixAttributes(file.uri(), "ino,creationTime");
    return attributes.isEmpty() ? "" : attributes.get("ino") + ":" + attributes.get("creationTime");
  }

  /** Returns whether the file of {@code position} was in one of the latest listings. */
  static boolean mayBeMoving(FilePosition position) {
    return !position.hasMissingSinceMillis() || position.getRemainingMoveListingCount() > 0;
  }

  /** Returns whether {@code position} stands for a file that disappeared while it waited. */
  static boolean isUnread(FilePosition position) {
    return position.getOffset() == 0 && position.hasFirstLineChecksum();
  }

  /** Returns whether the file of {@code position} still exists and ends at that position. */
  static boolean isUnchanged(MonitoredPath directory, FilePosition position) {
    return directory
        .store()
        .getMetadata(directory.uri() + "/" + position.getName())
        .map(FilePositions::getVersion)
        .equals(Optional.of(position.getCompletedVersion()));
  }

  /** Returns a key that no other file has, also in another reader. */
  static String createKey() {
    return "/" + Long.toHexString(ThreadLocalRandom.current().nextLong());
  }

  List<String> listKeys() {
    return List.copyOf(positions.keySet());
  }

  boolean containsKey(String key) {
    return positions.containsKey(key);
  }

  FilePosition getPosition(String key) {
    return requireNonNull(positions.get(key));
  }

  /** Returns the keys of the positions of files that began like {@code head}. */
  List<String> findKeys(FileHead head) {
    // A position without a first-line checksum is indexed under 0.
    return Stream.of(head.getFirstLineChecksum(), 0)
        .distinct()
        .flatMap(checksum -> keysByFirstLine.get(checksum).stream())
        .filter(key -> head.matchesPosition(getPosition(key)))
        .toList();
  }

  /** Returns the keys of the positions of files that {@code head} may be a short part of. */
  List<String> findLongerKeys(FileHead head) {
    return keysByFirstLine.get(head.getFirstLineChecksum()).stream()
        .filter(key -> head.mayBeStartOf(getPosition(key)))
        .toList();
  }

  Stream<FilePosition> listPositions(int firstLineChecksum) {
    return keysByFirstLine.get(firstLineChecksum).stream().map(this::getPosition);
  }

  /** Skips this version of the file in later listings. */
  void ignoreFile(String name, ObjectMetadata file) {
    foreignVersions.put(name, getVersion(file));
  }

  boolean isKnownAsForeign(String name, ObjectMetadata file) {
    return getVersion(file).equals(foreignVersions.get(name));
  }

  /** Returns whether the file belongs to this reader, and remembers it if it does not. */
  boolean claimFile(String name, ObjectMetadata file, FileHead head) {
    recordHead(head.applyToPosition(FilePosition.getDefaultInstance()).build());
    boolean isAssigned = isAssigned(head.getFirstLineChecksum());
    if (!isAssigned) {
      ignoreFile(name, file);
    }
    return isAssigned;
  }

  /** Returns whether the first KiB of a file of any reader has {@code checksum}. */
  boolean containsHead(int checksum) {
    return headChecksums.contains(checksum);
  }

  private void recordHead(FilePosition position) {
    // Producers repeat short texts, and the start of a long record.
    if (position.getHeadLength() == FileHead.MAX_LENGTH && position.getPrefixChecksumsCount() > 0) {
      headChecksums.addLast(position.getHeadChecksum());
      if (headChecksums.size() > MAX_HEAD_CHECKSUM_COUNT) {
        headChecksums.removeFirst();
      }
    }
  }

  /** Sets a position that the caller passes to the reader itself. */
  void putPosition(String key, FilePosition position) {
    positions.put(key, position);
    keysByFirstLine.put(position.getFirstLineChecksum(), key);
  }

  void updatePosition(String key, FilePosition position) {
    putPosition(key, position);
    if (position.hasFirstLineChecksum()) {
      events.accept(new ScanEvent.PositionChange(key, position.toByteString()));
    } else if (readerIndex == 0) {
      events.accept(
          new ScanEvent.PositionChange(MISSING_KEY_PREFIX + key, position.toByteString()));
    }
  }

  /** Drops a position from this reader, and leaves it in the checkpoints. */
  void releasePosition(String key) {
    keysByFirstLine.remove(getPosition(key).getFirstLineChecksum(), key);
    positions.remove(key);
  }

  void removePosition(String key) {
    boolean isKeyedByName = !getPosition(key).hasFirstLineChecksum();
    boolean isOwner = !isKeyedByName || readerCount == 1;
    releasePosition(key);
    if (isOwner) {
      events.accept(new ScanEvent.PositionChange(key, ByteString.EMPTY));
    }
    if (isOwner && isKeyedByName) {
      events.accept(new ScanEvent.PositionChange(MISSING_KEY_PREFIX + key, ByteString.EMPTY));
    }
  }

  /** Bounds what is remembered of files that are not among {@code listedNames}. */
  void expireMissingFiles(Set<String> listedNames, long nowMillis) {
    if (listedNames.isEmpty()) {
      // The directory may be unmounted, and would be read again after its return.
      return;
    }
    foreignVersions.keySet().retainAll(listedNames);
    positions.keySet().stream()
        .filter(key -> getPosition(key).hasMissingSinceMillis())
        .sorted(Comparator.comparingLong(key -> -getPosition(key).getMissingSinceMillis()))
        .skip(RETAINED_MISSING_FILE_COUNT / readerCount)
        .filter(
            key -> nowMillis - getPosition(key).getMissingSinceMillis() > MIN_RETENTION.toMillis())
        .toList()
        .forEach(this::removePosition);
  }

  private boolean isAssigned(int firstLineChecksum) {
    return Math.floorMod(firstLineChecksum, readerCount) == readerIndex;
  }
}
