package dev.keelson.connectors.delta.integrity;

import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the commits that a slow writer has created after cleanup had deleted their versions. That
 * writer reported success, but no reader sees its commit. Cleanup deletes the oldest version first,
 * so a commit that a gap separates from the oldest checkpoint was written later.
 */
public final class DetachedCommits {
  private static final int MAX_FILE_COUNT = 1000;

  private DetachedCommits() {}

  public static List<String> listWarnings(DeltaLogFiles files) {
    return findCommits(files, files.listOldestFiles(MAX_FILE_COUNT)).stream()
        .map(DetachedCommits::formatWarning)
        .toList();
  }

  /**
   * Returns the detached commits among the log's {@code oldestFiles}, except those of Keelson,
   * which notices the cleanup and commits again.
   */
  public static List<ObjectMetadata> findCommits(
      DeltaLogFiles files, List<ObjectMetadata> oldestFiles) {
    NavigableMap<Long, ObjectMetadata> commitsByVersion = new TreeMap<>();
    for (ObjectMetadata file : oldestFiles) {
      if (file.uri().equals(files.getCommitUri(files.getVersion(file)))) {
        commitsByVersion.put(files.getVersion(file), file);
      }
    }
    List<DeltaLogFiles.Checkpoint> checkpoints = files.findCheckpoints(oldestFiles);
    long firstVersion = checkpoints.isEmpty() ? 0 : checkpoints.getFirst().version();
    while (commitsByVersion.containsKey(firstVersion - 1)) {
      firstVersion--;
    }
    List<ObjectMetadata> detachedCommits = new ArrayList<>();
    commitsByVersion
        .headMap(firstVersion)
        .forEach(
            (version, file) -> {
              Optional<CommitFile> commit = files.readCommit(version);
              if (commit.isPresent() && !commit.get().isWrittenByKeelson()) {
                detachedCommits.add(file);
              }
            });
    return detachedCommits;
  }

  public static String formatWarning(ObjectMetadata commit) {
    return "Another writer has created %s after log cleanup had deleted that version, so its commit is not part of the table. Repeat that write, delete the file, and choose a longer 'log.retention'"
        .formatted(commit.uri());
  }
}
