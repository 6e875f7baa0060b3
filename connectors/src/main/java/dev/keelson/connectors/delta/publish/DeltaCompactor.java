package dev.keelson.connectors.delta.publish;

import com.google.common.collect.Lists;
import dev.keelson.connectors.delta.metadata.DeltaCompatibility;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.read.DeltaFileReader;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.plan.SinkDefinition;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Merges the small files of a stream's commits. Files are rewritten in the background, and the
 * result follows a later commit, so that a compaction delays none. One thread calls it.
 */
final class DeltaCompactor {
  private static final int MIN_FILE_COUNT = 16;
  private static final int MAX_FILE_COUNT = 256;
  private static final int MAX_CANDIDATE_COUNT = 10_000;
  private static final int FULL_SEARCH_INTERVAL = 50;
  private static final long MAX_INPUT_BYTES = 256 << 20;

  /** Files are merged with others of about their size, so a row is rewritten only a few times. */
  private static final List<Long> TIER_LIMIT_BYTES = List.of(64L << 10, 1L << 20, 16L << 20);

  private final DeltaTarget target;
  private final RewrittenFiles rewrittenFiles;
  private @Nullable Future<Compaction> rewrite;
  private long searchCount;

  private record Tier(List<PartitionValue> partitionValues, long index) {}

  DeltaCompactor(DeltaTarget target, RewrittenFiles rewrittenFiles) {
    this.target = target;
    this.rewrittenFiles = rewrittenFiles;
  }

  boolean isIdle() {
    return rewrite == null;
  }

  /** Returns the result of a rewrite that has ended, or throws its failure. */
  Optional<Compaction> takeResult() {
    Future<Compaction> endedRewrite = rewrite;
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
    Deque<FileAction> candidates = new ArrayDeque<>();
    Consumer<FileAction> collector =
        file -> {
          if (file.getSize() < limitBytes
              && candidates.add(file)
              && candidates.size() > MAX_CANDIDATE_COUNT) {
            candidates.removeFirst();
          }
        };
    if (searchCount++ % FULL_SEARCH_INTERVAL == 0) {
      snapshot.getFiles().forEachFile(collector);
    } else {
      // Reading the whole checkpoint of a large table at every commit would delay the stream.
      snapshot.getFiles().forEachCachedFile(collector);
    }
    TableLayout layout = DeltaCompatibility.resolveLayout(snapshot, target.layout(), true);
    candidates.stream().collect(Collectors.groupingBy(DeltaCompactor::getTier)).values().stream()
        .filter(files -> files.size() >= MIN_FILE_COUNT)
        .max(Comparator.comparingInt(List::size))
        .map(DeltaCompactor::selectBoundedPrefix)
        .ifPresent(
            files -> {
              FutureTask<Compaction> task = new FutureTask<>(() -> rewriteFiles(files, layout));
              rewrite = task;
              // Seconds of computation would occupy a carrier of virtual threads.
              Thread.ofPlatform().daemon().name("delta-compaction").start(task);
            });
  }

  /** Discards the rewrite. A later committer deletes what an interrupted one has completed. */
  void cancelRewrite() {
    if (rewrite != null && !rewrite.cancel(true)) {
      takeResult().ifPresent(changes -> changes.deleteAddedFiles(target.getStore()));
    }
    rewrite = null;
  }

  private Compaction rewriteFiles(List<FileAction> files, TableLayout layout) {
    try (PartitionedWriter writer = rewrittenFiles.createWriter(layout)) {
      new DeltaFileReader(target.getStore(), target.format(), layout.columns())
          .readFiles(
              Lists.transform(files, DeltaFileReader::describeFile),
              target.context().createMemoryReservation(),
              writer);
      return new Compaction(writer.completeFiles(), files);
    }
  }

  private static Tier getTier(FileAction file) {
    long index = 0;
    for (long limitBytes : TIER_LIMIT_BYTES) {
      index += file.getSize() >= limitBytes ? 1 : 0;
    }
    return new Tier(file.getPartitionValues(), index);
  }

  private static List<FileAction> selectBoundedPrefix(List<FileAction> files) {
    long byteCount = 0;
    int fileCount = 0;
    while (fileCount < Math.min(files.size(), MAX_FILE_COUNT) && byteCount < MAX_INPUT_BYTES) {
      byteCount += files.get(fileCount++).getSize();
    }
    return files.subList(0, fileCount);
  }
}
