package dev.keelson.connectors.delta.publish;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import dev.keelson.connectors.file.publish.StagedFiles;
import dev.keelson.connectors.publish.CommitMarker;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the staged files of a commit exist. A publication usually follows its verification
 * within milliseconds, and then does not list thousands of files a second time. Not thread-safe.
 */
final class StagedFileVerifier {
  /** About as long as a large commit takes from the check of its first file to its log entry. */
  private static final Duration MAX_RESULT_AGE = Duration.ofSeconds(3);

  /** Fewer files take only one round of parallel requests, so they are always checked again. */
  private static final int MIN_REMEMBERED_FILE_COUNT = 32;

  private record Result(String ownerId, CommitMarker marker, long endNanos) {}

  private final ObjectStore store;
  private final Ticker ticker;
  private @Nullable Result lastResult;

  StagedFileVerifier(ObjectStore store, Ticker ticker) {
    this.store = store;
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
    AtomicLong fileCount = new AtomicLong();
    Iterable<StagedFile> files =
        Iterables.transform(
            StagedFiles.parseFiles(commit.pendingWrites()),
            file -> {
              fileCount.incrementAndGet();
              return file;
            });
    StagedFiles.verifyFiles(store, files, !commit.isStream());
    if (!commit.isStream() && fileCount.get() > MIN_REMEMBERED_FILE_COUNT) {
      long endNanos = ticker.read();
      lastResult = new Result(commit.ownerId(), CommitMarker.ofCommit(commit), endNanos);
    }
  }
}
