package dev.keelson.connectors.delta.publish;

import dev.keelson.connectors.delta.integrity.DetachedCommits;
import dev.keelson.connectors.delta.metadata.CommitSummarizer;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the log files before the latest checkpoint whose commit is not after {@code
 * cutoffMillis}. It deletes one file at a time, oldest first, which {@link
 * dev.keelson.connectors.delta.metadata.DeltaLog} relies on. Any thread may run it.
 *
 * @param deletionListener gets the version of each commit before its file is deleted
 */
public record LogCleaner(DeltaLogFiles files, long cutoffMillis, LongConsumer deletionListener) {

  private static final Logger LOGGER = LoggerFactory.getLogger(LogCleaner.class);

  /** Bounds the memory of a listing. */
  private static final int MAX_FILE_COUNT = 20_000;

  public void deleteExpiredFiles() {
    while (deleteOldestFiles()) {
      LOGGER.debug("Continuing the cleanup of {}", files.logUri());
    }
  }

  /** Returns whether the log may have more expired files. */
  private boolean deleteOldestFiles() {
    List<ObjectMetadata> oldestFiles = new ArrayList<>(files.listOldestFiles(MAX_FILE_COUNT));
    boolean isTruncated = oldestFiles.size() == MAX_FILE_COUNT;
    // These files are the only evidence of lost commits, so the user deletes them.
    for (ObjectMetadata commit : DetachedCommits.findCommits(files, oldestFiles)) {
      LOGGER.warn(DetachedCommits.formatWarning(commit));
      oldestFiles.remove(commit);
    }
    int start = 0;
    for (DeltaLogFiles.Checkpoint checkpoint : files.findCheckpoints(oldestFiles)) {
      Optional<CommitSummary> commit =
          files
              .readCommit(checkpoint.version())
              .map(file -> CommitSummarizer.summarizeCommit(file, 0));
      if (commit.isEmpty()) {
        continue;
      }
      int end = start;
      while (files.getVersion(oldestFiles.get(end)) < checkpoint.version()) {
        end++;
      }
      // A commit without a time never expires.
      if (commit.get().writerTimeMillis().orElse(Long.MAX_VALUE) > cutoffMillis
          || !tryDeleteFiles(oldestFiles.subList(start, end))) {
        return false;
      }
      start = end;
    }
    return start > 0 && isTruncated;
  }

  private boolean tryDeleteFiles(List<ObjectMetadata> expiredFiles) {
    for (ObjectMetadata file : expiredFiles) {
      if (Thread.currentThread().isInterrupted()) {
        return false;
      }
      // After a pause, the name may belong to a table that has been created again.
      Optional<ObjectMetadata> current = files.store().getMetadata(file.uri());
      if (current.isPresent() && !current.get().equals(file)) {
        return false;
      }
      if (files.isCommit(file)) {
        deletionListener.accept(files.getVersion(file));
      }
      current.ifPresent(_ -> files.store().deleteObject(file.uri()));
    }
    return true;
  }
}
