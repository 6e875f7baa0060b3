package dev.keelson.connectors.table.publish;

import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.table.format.TableLog;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.storage.ObjectUris;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the files that a job has staged but not committed. They share a directory with its
 * committed files, so it deletes nothing unless the log holds its published commits and has a
 * protocol that this connector can write.
 */
final class StagingCleaner implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagingCleaner.class);

  private final TableTarget target;
  private final TableLog log;
  private final String jobId;
  private final String stagingUri;
  private final FingerprintMap retainedFiles;
  private final List<SinkCommit> publishedCommits;
  private boolean hasReadLog;
  private boolean isLogComplete;

  StagingCleaner(
      TableTarget target, TableLog log, String jobId, List<SinkCommit> publishedCommits) {
    this.publishedCommits = publishedCommits;
    this.target = target;
    this.log = log;
    this.jobId = jobId;
    stagingUri = target.getStagingUri(jobId);
    retainedFiles = new FingerprintMap(target.context().createMemoryReservation(), 0);
  }

  void deleteUnreferencedFiles(Iterable<ByteString> decidedWrites) {
    // The commit of a rewrite may have left out some of its files, which only the log shows.
    if (target.mode() != Mode.COMMAND || publishedCommits.isEmpty()) {
      StagedFiles.parseFiles(decidedWrites).forEach(file -> retainFile(file.getUri()));
    }
    try {
      target.getStore().deleteDirectory(stagingUri, this::isRetained);
      if (target.mode() == Mode.ROW_CHANGES && target.getPlannedFormat().getHasChangeData()) {
        deleteChangeFiles(decidedWrites);
      }
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.UNSUPPORTED
          && e.getErrorCode() != ErrorCode.SINK_CONFLICT) {
        throw e;
      }
      LOGGER.warn("Leaving the files in {}: {}", stagingUri, e.getMessage());
    }
    StagedFiles.deleteEmptyDirectory(target.getTableUri());
  }

  /**
   * A snapshot does not name change files, so without {@code decidedWrites} those of a committed
   * job all stay.
   */
  private void deleteChangeFiles(Iterable<ByteString> decidedWrites) {
    if (!Iterables.isEmpty(decidedWrites)
        || (publishedCommits.isEmpty()
            && !log.refreshSnapshot()
                .getMarkers()
                .hasApplied(new SinkCommit(jobId, 1, false, List.of())))) {
      try (FingerprintMap decidedFiles =
          new FingerprintMap(target.context().createMemoryReservation(), 0)) {
        StagedFiles.parseFiles(decidedWrites, StagedFile.Content.CHANGE_DATA)
            .forEach(file -> findKey(file.getUri()).ifPresent(decidedFiles::addKey));
        target
            .getStore()
            .deleteDirectory(
                target.getChangeStagingUri(jobId),
                uri -> decidedFiles.containsKey(findKey(uri).orElseThrow()));
      }
    }
  }

  /** Deletes only among {@code candidates}, and leaves the uploads of running writers alone. */
  void deleteUnreferencedMatches(Predicate<String> candidates) {
    target
        .getStore()
        .visitObjects(
            stagingUri,
            file -> {
              if (candidates.test(file.uri()) && !isRetained(file.uri())) {
                target.getStore().deleteObject(file.uri());
              }
            });
  }

  @Override
  public void close() {
    retainedFiles.close();
  }

  private boolean isRetained(String uri) {
    HashCode key = findKey(uri).orElseThrow();
    // Most batch jobs leave only their decided files, which spares a replay of the log.
    if (!hasReadLog && !retainedFiles.containsKey(key)) {
      TableSnapshot snapshot = log.refreshSnapshot();
      snapshot.checkWritable();
      snapshot.forEachEntry(entry -> entry.listUris().forEach(this::retainFile));
      hasReadLog = true;
      isLogComplete =
          publishedCommits.stream()
              .filter(commit -> commit.sequenceNumber() > 0)
              .allMatch(
                  commit ->
                      snapshot.getMarkers().hasApplied(commit)
                          && RetentionVacuum.hasAllRequiredTombstones(target, log));
      if (!isLogComplete) {
        LOGGER.warn(
            "Leaving the files in {}, because the log may not name all that were committed",
            stagingUri);
      }
    }
    return retainedFiles.containsKey(key) || !isLogComplete;
  }

  private void retainFile(String uri) {
    findKey(uri).ifPresent(retainedFiles::addKey);
  }

  /** Ignores the table's path, which another engine may spell differently in an absolute URI. */
  private Optional<HashCode> findKey(String uri) {
    int start = uri.lastIndexOf("/" + ObjectUris.getFileName(stagingUri) + "/");
    return start < 0
        ? Optional.empty()
        : Optional.of(FingerprintMap.hashText(uri.substring(start)));
  }
}
