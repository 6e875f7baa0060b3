package dev.keelson.connectors.file.read;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.read.ContentChecksums.Prefix;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectMetadata;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a changed file still has all text before its position. Of a large local file that has
 * only grown and has kept its inode, it rereads just the end of that text, which any insertion or
 * deletion before it would change. Only the scanner's thread calls it.
 */
final class GrowthVerifier {
  private static final long WINDOW_BYTES = 1 << 20;

  private record VerifiedPrefix(Map<String, Object> inode, Prefix prefix) {}

  private record ChunkStart(String key, ObjectMetadata file, Prefix prefix) {}

  private final MonitoredPath directory;
  private final Map<String, VerifiedPrefix> prefixesByKey = new HashMap<>();
  private @Nullable ChunkStart lastChunkStart;

  GrowthVerifier(MonitoredPath directory) {
    this.directory = directory;
  }

  boolean hasReadText(String key, ObjectMetadata file, FilePosition position) {
    if (directory.files().isSplittable(file) && file.length() < position.getOffset()) {
      return false;
    }
    if (!position.hasContentChecksum()) {
      return true;
    }
    if (!allowsAppends(file) || position.getOffset() < 2 * WINDOW_BYTES) {
      return hasText(file, Prefix.EMPTY, position);
    }
    Map<String, Object> inode = LocalFiles.readUnixAttributes(file.uri(), "ino");
    VerifiedPrefix verified = prefixesByKey.remove(key);
    Prefix start =
        verified != null && verified.inode.equals(inode) && file.length() > position.getOffset()
            ? verified.prefix
            : Prefix.EMPTY;
    Prefix windowStart =
        ContentChecksums.readPrefix(directory, file, start, position.getOffset() - WINDOW_BYTES);
    boolean hasText = hasText(file, windowStart, position);
    if (hasText) {
      prefixesByKey.put(key, new VerifiedPrefix(inode, windowStart));
    }
    return hasText;
  }

  /**
   * Throws if the chunk that has just been read from {@code position} may be of another file. A
   * read that allows appends also succeeds on a file that has replaced the listed one.
   */
  void verifyChunk(String key, ObjectMetadata file, FilePosition position) {
    if (!allowsAppends(file)) {
      return;
    }
    ChunkStart previous = lastChunkStart;
    boolean hasText =
        previous != null && previous.key.equals(key) && previous.file.equals(file)
            ? hasText(file, previous.prefix, position)
            : hasReadText(key, file, position);
    if (!hasText || !FileHead.readHead(directory, file).matchesPosition(position)) {
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED, file.uri() + " was replaced during a read");
    }
    lastChunkStart =
        new ChunkStart(
            key, file, new Prefix(position.getOffset(), position.getContentChecksum(), true));
  }

  void removeKeys(Set<String> keys) {
    prefixesByKey.keySet().removeAll(keys);
  }

  private boolean allowsAppends(ObjectMetadata file) {
    return !directory.getReadableVersion(file).equals(file);
  }

  private boolean hasText(ObjectMetadata file, Prefix start, FilePosition position) {
    return ContentChecksums.readPrefix(directory, file, start, position.getOffset())
        .matchesPosition(position);
  }
}
