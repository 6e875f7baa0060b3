package dev.keelson.connectors.file.migration;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.keelson.connectors.file.fingerprint.FileIdentities;
import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.connectors.file.fingerprint.RecordHashes;
import dev.keelson.connectors.file.fingerprint.TextPrefix;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Converts the positions of monitored files that releases up to 6661d097 stored. They lack the
 * hashes of the first records, which only the text gives, so a position is converted when a listed
 * file has its text. That of a deleted file stays as it is, and still reveals a copy.
 */
public final class LegacyPositions {
  /** Starts the key under which 6661d097 recorded that a position of f316c2a is missing. */
  private static final String MISSING_KEY_PREFIX = "/missing/";

  /** The positions that the migration reads and replaces. */
  public interface PositionTable {
    Map<String, FilePosition> getPositions();

    void putPosition(String key, FilePosition position);

    void removePosition(String key);
  }

  private final ObjectStore store;
  private final PositionTable table;
  private final SetMultimap<Integer, String> keysByFirstLineChecksum = LinkedHashMultimap.create();

  /** The positions of f316c2a, which have no first-line checksum. */
  private final SetMultimap<Integer, String> keysByHeadChecksum = LinkedHashMultimap.create();

  private final Set<Integer> headLengths = new HashSet<>();
  private final SetMultimap<String, String> listedNamesByVersion = LinkedHashMultimap.create();

  /**
   * Converts what needs no file.
   *
   * @param skipsCopies drops the records of files that were deleted while they waited as copies
   */
  public LegacyPositions(ObjectStore store, PositionTable table, boolean skipsCopies) {
    this.store = store;
    this.table = table;
    Map<String, FilePosition> positions = new HashMap<>(table.getPositions());
    positions.values().removeIf(position -> !isLegacy(position));
    Set<String> presentNames = new HashSet<>();
    positions.values().stream()
        .filter(position -> position.hasFirstLineChecksum() && !position.hasMissingSinceMillis())
        .forEach(position -> presentNames.add(position.getName()));
    positions.forEach(
        (key, position) -> {
          if (key.startsWith(MISSING_KEY_PREFIX) || (skipsCopies && position.getOffset() == 0)) {
            table.removePosition(key);
          } else if (position.hasFirstLineChecksum()) {
            keysByFirstLineChecksum.put(position.getFirstLineChecksum(), key);
          } else {
            FilePosition.Builder named = position.toBuilder().setName(key);
            // 272d3c3b did not record that such a file was missing when another took its name.
            if (positions.containsKey(MISSING_KEY_PREFIX + key) || presentNames.contains(key)) {
              named.setMissingSinceMillis(
                  positions
                      .getOrDefault(MISSING_KEY_PREFIX + key, position)
                      .getMissingSinceMillis());
            }
            table.putPosition(key, named.build());
            keysByHeadChecksum.put(position.getHeadChecksum(), key);
            headLengths.add(position.getHeadLength());
          }
        });
  }

  public static boolean isLegacy(FilePosition position) {
    return position.getHeadLength() > 0;
  }

  public void setListing(List<ListedFile> files) {
    listedNamesByVersion.clear();
    if (!keysByHeadChecksum.isEmpty()) {
      files.forEach(file -> listedNamesByVersion.put(file.getVersion(), file.name()));
    }
  }

  /** Converts the positions whose text {@code file} starts with. */
  public void convertPositions(ListedFile file) {
    if (isFinished() || file.metadata().length() == 0) {
      return;
    }
    LegacyHead head = LegacyHead.readHead(store, file);
    for (String key : listCandidateKeys(head)) {
      FilePosition position = table.getPositions().get(key);
      if (position == null
          || !head.matchesPosition(position)
          || !(position.hasContentChecksum() || isSameFile(position, file))) {
        continue;
      }
      TextPrefix text = TextPrefix.EMPTY.readUpTo(file, position.getOffset());
      if (position.hasContentChecksum()
          ? text.matchesPosition(position)
          : text.offset() >= position.getOffset()) {
        keysByFirstLineChecksum.remove(position.getFirstLineChecksum(), key);
        keysByHeadChecksum.remove(position.getHeadChecksum(), key);
        if (position.getOffset() == 0) {
          table.removePosition(key);
        } else {
          table.putPosition(key, convertPosition(position, file, text));
        }
      }
    }
  }

  /** Returns the name of a file with an unconverted position that {@code file} may be a part of. */
  public Optional<String> findPossibleOriginal(ListedFile file) {
    if (isFinished()) {
      return Optional.empty();
    }
    LegacyHead head = LegacyHead.readHead(store, file);
    return listCandidateKeys(head).stream()
        .flatMap(key -> Stream.ofNullable(table.getPositions().get(key)))
        .filter(position -> head.matchesPosition(position) || head.mayBeStartOf(position))
        .filter(
            position ->
                !position.hasContentChecksum()
                    || TextPrefix.EMPTY.readUpTo(file, position.getOffset()).offset()
                        < position.getOffset())
        .map(FilePosition::getName)
        .findFirst();
  }

  private boolean isFinished() {
    return keysByFirstLineChecksum.isEmpty() && keysByHeadChecksum.isEmpty();
  }

  private List<String> listCandidateKeys(LegacyHead head) {
    return Stream.concat(
            keysByFirstLineChecksum.get(head.getFirstLineChecksum()).stream(),
            headLengths.stream()
                .flatMap(head::listChecksums)
                .flatMap(checksum -> keysByHeadChecksum.get(checksum).stream()))
        .distinct()
        .toList();
  }

  private FilePosition convertPosition(FilePosition position, ListedFile file, TextPrefix text) {
    FilePosition.Builder converted =
        FilePosition.newBuilder()
            .setName(position.getName())
            .setOffset(position.getOffset())
            .setCompletedVersion(position.getCompletedVersion())
            .setIdentity(position.getIdentity())
            .setContentChecksum(text.checksum())
            .addAllHeadRecordHashes(
                RecordHashes.readHead(file, 0).listHashesBefore(position.getOffset()));
    if (position.hasMissingSinceMillis()) {
      converted.setMissingSinceMillis(position.getMissingSinceMillis());
    }
    if (position.getIdentity().isEmpty()
        && ObjectUris.isFileUri(file.metadata().uri())
        && hasVersionOf(position, file)) {
      converted.setIdentity(file.identity());
    }
    return converted.build();
  }

  /**
   * Returns whether a position without a checksum is that of {@code file}. Files can share their
   * first KiB, so the version decides, or else the name, which compression and rotation extend.
   */
  private boolean isSameFile(FilePosition position, ListedFile file) {
    if (isVersionListed(position)) {
      return hasVersionOf(position, file);
    }
    return file.name().equals(position.getName())
        || (!file.isPlainText()
            && file.name().matches(Pattern.quote(position.getName()) + "[.-].*"));
  }

  /**
   * Files that were written within one tick of the clock can have equal versions, so a file that
   * has the version of its own position is no evidence of a rename.
   */
  private boolean isVersionListed(FilePosition position) {
    String version = position.getCompletedVersion();
    Set<String> names = listedNamesByVersion.get(version);
    return names.contains(position.getName())
        || names.stream()
            .map(name -> table.getPositions().get(name))
            .anyMatch(own -> own == null || !own.getCompletedVersion().equals(version));
  }

  /** Releases before 6661d097 stored no inode. A rename keeps the length and modification time. */
  private boolean hasVersionOf(FilePosition position, ListedFile file) {
    String uri = file.metadata().uri();
    String oldUri = uri.substring(0, uri.length() - file.name().length()) + position.getName();
    return position.getCompletedVersion().equals(file.getVersion())
        && (uri.equals(oldUri)
            || store
                .getMetadata(oldUri)
                .filter(other -> FileIdentities.getVersion(other).equals(file.getVersion()))
                .isEmpty());
  }
}
