package dev.keelson.master.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.keelson.storage.LocalFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.jspecify.annotations.Nullable;

/**
 * Repairs and syncs a member's directory where Ratis does not. Ratis never syncs a directory or an
 * installed snapshot, and leaves the files of interrupted snapshots; see journal/raft.md.
 */
final class RatisFiles {
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-\\d+)?");

  private final Path logDirectory;
  private final Path snapshotDirectory;
  private final Path transferDirectory;
  // Only Ratis's log writer thread accesses it.
  private @Nullable FileTime syncedModificationTime;

  RatisFiles(RaftStorageDirectory directory) throws IOException {
    logDirectory = directory.getCurrentDir().toPath();
    snapshotDirectory = directory.getStateMachineDir().toPath();
    transferDirectory = directory.getTmpDir().toPath();
    Path root = directory.getRoot().toPath();
    String replacedGlob = snapshotDirectory.getFileName() + ".tmp*";
    // An installation first renames the snapshot directory, and cuts the log only after replacing
    // it.
    try (DirectoryStream<Path> replacedDirectories = Files.newDirectoryStream(root, replacedGlob)) {
      for (Path replacedDirectory : replacedDirectories) {
        if (Files.notExists(snapshotDirectory)) {
          Files.move(replacedDirectory, snapshotDirectory);
        }
      }
    }
    // Ratis creates it only when it formats, and backup tools drop empty directories.
    Files.createDirectories(snapshotDirectory);
    deleteEntries(root, "{%s,%s}".formatted(transferDirectory.getFileName(), replacedGlob));
    deleteEntries(snapshotDirectory, "*.tmp");
    LocalFiles.syncDirectory(root);
    LocalFiles.syncDirectory(root.resolve(".."));
  }

  /**
   * Without this check, Ratis would spin on the first missing entry, and could still be elected.
   */
  void checkLogStart(long snapshotIndex) throws IOException {
    try (Stream<Path> entries = Files.list(logDirectory)) {
      long startIndex =
          entries
              .map(entry -> SEGMENT_NAME.matcher(String.valueOf(entry.getFileName())))
              .filter(Matcher::matches)
              .mapToLong(name -> Long.parseLong(name.group(1)))
              .min()
              .orElse(0);
      if (startIndex > snapshotIndex + 1) {
        throw new IOException(
            "the log starts at index %d, and %s has no snapshot of the earlier entries"
                .formatted(startIndex, snapshotDirectory));
      }
    }
  }

  /**
   * Deletes a log that ends before the snapshot. Ratis would keep its open segment, and then refuse
   * every later entry.
   */
  static void deleteSupersededLog(RaftStorage storage, long snapshotIndex) throws IOException {
    List<LogSegmentPath> segments = LogSegmentPath.getLogSegmentPaths(storage);
    if (segments.isEmpty()) {
      return;
    }
    // Ratis handles an empty segment itself.
    AtomicLong lastIndex = new AtomicLong(Long.MAX_VALUE);
    LogSegment.readSegmentFile(
        segments.getLast().getPath().toFile(),
        segments.getLast().getStartEnd(),
        RatisSettings.MAX_ENTRY_SIZE,
        storage.getLogCorruptionPolicy(),
        null,
        entry -> lastIndex.set(entry.getIndex()));
    if (lastIndex.get() < snapshotIndex) {
      for (LogSegmentPath segment : segments) {
        Files.delete(segment.getPath());
      }
    }
  }

  /** Makes new segment files and the renamed term file durable, before an entry is acknowledged. */
  void syncLogDirectory() throws IOException {
    FileTime modificationTime = Files.getLastModifiedTime(logDirectory);
    if (!modificationTime.equals(syncedModificationTime)) {
      LocalFiles.syncDirectory(logDirectory);
      syncedModificationTime = modificationTime;
    }
  }

  /** Makes a snapshot durable, because the log before it is deleted. */
  void syncSnapshot(Path file) throws IOException {
    syncPath(file);
    LocalFiles.syncDirectory(snapshotDirectory);
    LocalFiles.syncDirectory(snapshotDirectory.resolve(".."));
  }

  /** Makes a received snapshot durable, before it replaces the previous one and the log. */
  void syncReceivedSnapshots() throws IOException {
    try (Stream<Path> paths = Files.walk(transferDirectory)) {
      for (Path path : paths.toList()) {
        syncPath(path);
      }
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static void deleteEntries(Path directory, String glob) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
      for (Path entry : entries) {
        MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }
}
