package dev.keelson.connectors.file.monitor;

import com.google.common.base.Suppliers;
import dev.keelson.connectors.file.fingerprint.ListedFile;
import dev.keelson.connectors.file.metadata.SparkCommitLog;
import dev.keelson.connectors.file.metadata.UncommittedFile;
import dev.keelson.protocol.connector.FilePosition;
import dev.keelson.storage.ObjectMetadata;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Omits the files that a Spark stream has not committed from each listing, and fails if one may be
 * a batch job's file, which no commit follows. Only the scanner's thread calls it.
 */
final class UncommittedFileFilter {
  /** The maximum age of an uncommitted file while its stream commits nothing. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofHours(1);

  private final MonitoredPath directory;
  private final KnownFiles knownFiles;
  private final FileAccess access;
  private final SparkCommitLog sparkLog;
  private Optional<String> waitCause = Optional.empty();

  UncommittedFileFilter(MonitoredPath directory, KnownFiles knownFiles, FileAccess access) {
    this.directory = directory;
    this.knownFiles = knownFiles;
    this.access = access;
    sparkLog = new SparkCommitLog(directory.store(), directory.uri());
  }

  List<ObjectMetadata> selectFiles(List<ObjectMetadata> listing) {
    waitCause = Optional.empty();
    Supplier<Set<String>> knownNames =
        Suppliers.memoize(
            () ->
                knownFiles.getPositions().values().stream()
                    .map(FilePosition::getName)
                    .collect(Collectors.toSet()));
    return sparkLog.selectCommittedFiles(
        listing,
        uncommitted -> {
          ListedFile file = directory.identifyFile(uncommitted.file());
          // An earlier release has read it, or the stream's retention has removed it from the log.
          if (knownNames.get().contains(file.name())) {
            return true;
          }
          if (!directory.skipsUncommittedFiles() && access.hasTimedOut(file)) {
            checkCommitPending(uncommitted);
          }
          return false;
        });
  }

  /** Names a file of the latest listing whose commit is overdue. */
  Optional<String> getWaitCause() {
    return waitCause;
  }

  private void checkCommitPending(UncommittedFile uncommitted) {
    ObjectMetadata file = uncommitted.file();
    if (uncommitted.predatesLastCommit()
        || access.getListingTimeMillis() - file.modificationTimeMillis()
            > COMMIT_TIMEOUT.toMillis()) {
      throw uncommitted.createError();
    }
    waitCause = Optional.of("the Spark stream has not committed " + file.uri());
  }
}
