package dev.keelson.connectors.table.publish;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashCode;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the staged files of a commit exist. A publication usually follows its verification
 * within milliseconds, and then does not list thousands of files a second time. Not thread-safe.
 */
final class StagedFileVerifier {
  /** About as long as a large commit takes from the check of its first file to its log entry. */
  private static final Duration MAX_RESULT_AGE = Duration.ofSeconds(3);

  /** This many files take only one round of parallel requests, so they are always checked again. */
  private static final int MAX_SMALL_COMMIT_FILE_COUNT = 32;

  private record Result(String ownerId, CommitMarker marker, long endNanos) {}

  private final ConnectorContext context;
  private final ObjectStore store;
  private final UnaryOperator<String> stagingUriOfJob;
  private final Ticker ticker;
  private @Nullable Result lastResult;

  StagedFileVerifier(
      ConnectorContext context,
      ObjectStore store,
      UnaryOperator<String> stagingUriOfJob,
      Ticker ticker) {
    this.context = context;
    this.store = store;
    this.stagingUriOfJob = stagingUriOfJob;
    this.ticker = ticker;
  }

  /** Throws like {@link StagedFiles#verifyFiles}. */
  void verifyFiles(SinkCommit commit) {
    if (lastResult != null
        && lastResult.ownerId().equals(commit.ownerId())
        && lastResult.marker().equals(CommitMarker.ofCommit(commit))
        && ticker.read() - lastResult.endNanos() <= MAX_RESULT_AGE.toNanos()) {
      return;
    }
    Iterable<StagedFile> files = StagedFiles.parseFiles(commit.pendingWrites());
    // The staging directory of a stream job also has the files of all its earlier commits.
    if (commit.isStream()
        || Iterables.isEmpty(Iterables.skip(files, MAX_SMALL_COMMIT_FILE_COUNT))) {
      StagedFiles.verifyFiles(store, files);
      return;
    }
    try (FingerprintMap listedFiles = new FingerprintMap(context.createMemoryReservation(), 0)) {
      String stagingUri = stagingUriOfJob.apply(commit.ownerId());
      if (!ObjectUris.isFileUri(stagingUri)) {
        // One request lists 1,000 files, whatever their partitions.
        store.visitObjectsInParallel(
            stagingUri, object -> listedFiles.addKey(hashFile(object.uri(), object.length())));
      }
      StagedFiles.verifyFiles(
          store,
          Iterables.filter(
              files, file -> !listedFiles.containsKey(hashFile(file.getUri(), file.getLength()))));
    }
    lastResult = new Result(commit.ownerId(), CommitMarker.ofCommit(commit), ticker.read());
  }

  private static HashCode hashFile(String uri, long length) {
    return FingerprintMap.hashText(length + " " + uri);
  }
}
