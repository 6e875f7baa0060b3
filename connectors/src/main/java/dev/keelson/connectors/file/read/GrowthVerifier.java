package dev.keelson.connectors.file.read;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.metadata.MonitoredPath;
import dev.keelson.connectors.file.read.ContentChecksums.Prefix;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.LocalFiles;
import dev.keelson.storage.ObjectMetadata;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a changed file still has all text before its position. Of a large local file that has
 * only grown and has kept its inode, it rereads at once just the end of that text, which any
 * insertion or deletion before it would change, and the whole text at intervals. Only the scanner's
 * thread calls it.
 */
final class GrowthVerifier {
  private static final long WINDOW_BYTES = 1 << 20;
  private static final long MIN_FULL_VERIFICATION_INTERVAL_MILLIS = 10_000;

  /** Limits the average rate at which a file that keeps growing is read again. */
  private static final long VERIFIED_BYTES_PER_MILLISECOND = 10_000;

  private record VerifiedPrefix(
      Map<String, Object> inode,
      Prefix prefix,
      long fullVerificationTimeMillis,
      boolean isPartlyVerified) {}

  private record ChunkStart(String key, ObjectMetadata file, Prefix prefix) {}

  private final MonitoredPath directory;
  private final InstantSource clock;
  private final Map<String, VerifiedPrefix> prefixesByKey = new HashMap<>();
  private @Nullable ChunkStart lastChunkStart;

  GrowthVerifier(MonitoredPath directory, InstantSource clock) {
    this.directory = directory;
    this.clock = clock;
  }

  /** Returns whether the latest {@link #hasReadText} has skipped a part of the text. */
  boolean isPartlyVerified(String key) {
    VerifiedPrefix verified = prefixesByKey.get(key);
    return verified != null && verified.isPartlyVerified;
  }

  /** Returns whether the next {@link #hasReadText} has to read the whole text. */
  boolean isFullVerificationDue(String key) {
    VerifiedPrefix verified = prefixesByKey.get(key);
    return verified == null
        || clock.millis() - verified.fullVerificationTimeMillis
            > Math.max(
                MIN_FULL_VERIFICATION_INTERVAL_MILLIS,
                verified.prefix.offset() / VERIFIED_BYTES_PER_MILLISECOND);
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
    boolean isFull = isFullVerificationDue(key) || file.length() == position.getOffset();
    Optional<VerifiedPrefix> verified =
        Optional.ofNullable(prefixesByKey.remove(key))
            .filter(prefix -> !isFull && prefix.inode.equals(inode));
    Prefix start = verified.map(VerifiedPrefix::prefix).orElse(Prefix.EMPTY);
    Prefix windowStart =
        ContentChecksums.readPrefix(directory, file, start, position.getOffset() - WINDOW_BYTES);
    boolean hasText = hasText(file, windowStart, position);
    if (hasText) {
      prefixesByKey.put(
          key,
          new VerifiedPrefix(
              inode,
              windowStart,
              verified.map(VerifiedPrefix::fullVerificationTimeMillis).orElseGet(clock::millis),
              verified.isPresent()));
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
