package dev.keelson.connectors.delta.publish;

import dev.keelson.connectors.delta.metadata.AddedFile;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.plan.SinkDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges the small files of a stream's commits. Files are rewritten in the background, and the
 * result follows a later commit, so that a compaction delays none. One thread calls it.
 */
final class DeltaCompactor {
  private static final int MIN_FILE_COUNT = 16;
  private static final int MAX_FILE_COUNT = 256;
  private static final long MAX_INPUT_BYTES = 256 << 20;

  /** Files are merged with others of about their size, so a row is rewritten only a few times. */
  private static final List<Long> TIER_LIMIT_BYTES = List.of(64L << 10, 1L << 20, 16L << 20);

  private final DeltaTarget target;
  private final RewrittenFiles rewrittenFiles;
  private @Nullable Future<FileChanges> rewrite;

  private record Tier(List<PartitionValue> partitionValues, long index) {}

  DeltaCompactor(DeltaTarget target, RewrittenFiles rewrittenFiles) {
    this.target = target;
    this.rewrittenFiles = rewrittenFiles;
  }

  boolean isIdle() {
    return rewrite == null;
  }

  /** Returns the result of a rewrite that has ended, or throws its failure. */
  Optional<FileChanges> takeResult() {
    Future<FileChanges> endedRewrite = rewrite;
    if (endedRewrite == null || !endedRewrite.isDone()) {
      return Optional.empty();
    }
    rewrite = null;
    return Optional.of(ParallelRequests.getResult(endedRewrite));
  }

  /** Starts to rewrite the largest tier of small files, if there are enough. */
  void startRewrite(DeltaSnapshot snapshot) {
    // An upsert rewrites every file that has a changed key, so large files would slow it down.
    long limitBytes = TIER_LIMIT_BYTES.get(target.mode() == SinkDefinition.Mode.UPSERT ? 1 : 2);
    snapshot.getFiles().stream()
        .filter(file -> file.getSize() < limitBytes)
        .collect(Collectors.groupingBy(DeltaCompactor::getTier))
        .values()
        .stream()
        .filter(files -> files.size() >= MIN_FILE_COUNT)
        .max(Comparator.comparingInt(List::size))
        .map(DeltaCompactor::selectBoundedPrefix)
        .ifPresent(
            files -> {
              FutureTask<FileChanges> task = new FutureTask<>(() -> rewriteFiles(files));
              rewrite = task;
              // Seconds of computation would occupy a carrier of the leader's virtual threads.
              Thread.ofPlatform().daemon().name("delta-compaction").start(task);
            });
  }

  /** Discards the rewrite. A later leader deletes what an interrupted one has completed. */
  void cancelRewrite() {
    if (rewrite != null && !rewrite.cancel(true)) {
      takeResult().ifPresent(changes -> changes.deleteAddedFiles(target.getStore()));
    }
    rewrite = null;
  }

  private FileChanges rewriteFiles(List<AddedFile> files) {
    try (PartitionedWriter writer = rewrittenFiles.createWriter()) {
      new DeltaFileReader(target).readFiles(files, writer);
      return new FileChanges(writer.completeFiles(), files);
    }
  }

  private static Tier getTier(AddedFile file) {
    long index = 0;
    for (long limitBytes : TIER_LIMIT_BYTES) {
      index += file.getSize() >= limitBytes ? 1 : 0;
    }
    return new Tier(file.getPartitionValues(), index);
  }

  private static List<AddedFile> selectBoundedPrefix(List<AddedFile> files) {
    long byteCount = 0;
    int fileCount = 0;
    while (fileCount < Math.min(files.size(), MAX_FILE_COUNT) && byteCount < MAX_INPUT_BYTES) {
      byteCount += files.get(fileCount++).getSize();
    }
    return files.subList(0, fileCount);
  }
}
