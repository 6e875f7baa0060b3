package dev.keelson.connectors.table.publish;

import com.google.common.collect.Lists;
import dev.keelson.connectors.file.write.PartitionedWriter;
import dev.keelson.connectors.table.format.FileCodec;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.connectors.table.metadata.LayoutResolver;
import dev.keelson.connectors.table.write.FileWriterFactory;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.PartitionValue;
import dev.keelson.protocol.plan.SinkDefinition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the small files of a stream's commits. Files are rewritten in the background, and the
 * result follows a later commit, so that a compaction delays none. One thread calls it.
 */
final class StreamCompactor {
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(5);

  private static final int MIN_FILE_COUNT = 16;
  private static final int MAX_FILE_COUNT = 256;
  private static final int MAX_CANDIDATE_COUNT = 10_000;
  private static final int FULL_SEARCH_INTERVAL = 50;
  private static final long MAX_INPUT_BYTES = 256 << 20;

  /** Files are merged with others of about their size, so a row is rewritten only a few times. */
  private static final List<Long> TIER_LIMIT_BYTES = List.of(64L << 10, 1L << 20, 16L << 20);

  /**
   * A file is rewritten once a quarter of its rows are deleted, so a deleted row causes at most
   * three copied ones.
   */
  private static final int MAX_ROWS_PER_DELETED_ROW = 4;

  /**
   * A file with fewer deleted rows waits for its tier, so that a small table is not compacted at
   * every commit.
   */
  private static final int MIN_DELETED_ROW_COUNT = 4096;

  private final TableTarget target;
  private final RewrittenFiles rewrittenFiles;
  private @Nullable Rewrite rewrite;
  private long searchCount;

  /** That of the table when the rewrite began. */
  private long schemaFingerprint;

  /**
   * The last of the consecutive versions since the rewrite began that are this committer's upserts
   * with deletion vectors. Those remove a file only if it has lost all its rows.
   */
  private long lastUpsertVersion;

  private record Rewrite(Future<Compaction> result, Thread thread) {}

  private record Tier(List<PartitionValue> partitionValues, long index) {}

  StreamCompactor(TableTarget target, RewrittenFiles rewrittenFiles) {
    this.target = target;
    this.rewrittenFiles = rewrittenFiles;
  }

  boolean isIdle() {
    return rewrite == null;
  }

  /** Returns the result of a rewrite that has ended, or throws its failure. */
  Optional<Compaction> takeResult() {
    Rewrite endedRewrite = rewrite;
    if (endedRewrite == null || !endedRewrite.result.isDone()) {
      return Optional.empty();
    }
    rewrite = null;
    return Optional.of(ParallelRequests.getResult(endedRewrite.result));
  }

  /** Tells that this committer has created the version of {@code snapshot}. */
  void recordOwnCommit(TableSnapshot snapshot) {
    if (snapshot.getVersion() == lastUpsertVersion + 1 && upsertsWithVectors(snapshot)) {
      lastUpsertVersion++;
    }
  }

  /**
   * Returns the updates that commit the last result after {@code snapshot}, unless it is outdated.
   */
  Optional<List<TableUpdate>> createUpdates(Compaction compaction, TableSnapshot snapshot) {
    return snapshot.getSchemaFingerprint() == schemaFingerprint
        ? compaction.createUpdates(
            snapshot,
            snapshot.getVersion() == lastUpsertVersion,
            rewrittenFiles.getVectorDirectoryUri())
        : Optional.empty();
  }

  private boolean upsertsWithVectors(TableSnapshot snapshot) {
    return target.mode() == SinkDefinition.Mode.UPSERT && snapshot.allowsNewDeletionVectors();
  }

  /**
   * Starts to rewrite the largest tier of small files if there are enough, or else files with many
   * deleted rows.
   */
  void startRewrite(TableSnapshot snapshot) {
    boolean purgesDeletedRows = upsertsWithVectors(snapshot);
    Predicate<TableFile> isSmall = file -> isSmall(file, purgesDeletedRows);
    Predicate<TableFile> needsPurge = file -> purgesDeletedRows && hasManyDeletedRows(file);
    Predicate<TableFile> hasAmbiguousPartition =
        target.format().getPartitionValueCheck().createAmbiguityFilter(snapshot.getMetadata());
    Deque<TableFile> candidates = new ArrayDeque<>();
    Consumer<TableFile> collector =
        file -> {
          if ((isSmall.test(file) || needsPurge.test(file))
              && !hasAmbiguousPartition.test(file)
              && candidates.add(file)
              && candidates.size() > MAX_CANDIDATE_COUNT) {
            candidates.removeFirst();
          }
        };
    if (searchCount++ % FULL_SEARCH_INTERVAL == 0) {
      snapshot.forEachFile(collector);
    } else {
      // Reading the whole checkpoint of a large table at every commit would delay the stream.
      snapshot.forEachCachedFile(collector);
    }
    findLargestGroup(candidates.stream().filter(isSmall), StreamCompactor::getTier)
        .filter(files -> files.size() >= MIN_FILE_COUNT)
        .or(
            () ->
                findLargestGroup(
                    candidates.stream().filter(needsPurge), TableFile::getPartitionValues))
        .ifPresent(files -> startRewrite(snapshot, selectBoundedPrefix(files)));
  }

  private void startRewrite(TableSnapshot snapshot, List<TableFile> files) {
    FileWriterFactory writers =
        new FileWriterFactory(
            target,
            snapshot.createWriteFormat(snapshot.getMetadata()),
            LayoutResolver.resolveLayout(target, snapshot.getSchema(), true));
    FileCodec codec = snapshot.getCodec();
    CompletableFuture<Compaction> result = new CompletableFuture<>();
    Runnable task =
        () -> {
          try {
            Compaction compaction = rewriteFiles(files, writers, codec, result::isCancelled);
            if (!result.complete(compaction)) {
              compaction.deleteOutputs();
            }
          } catch (RuntimeException | Error e) {
            result.completeExceptionally(e);
          }
        };
    schemaFingerprint = snapshot.getSchemaFingerprint();
    lastUpsertVersion = snapshot.getVersion();
    rewrite =
        new Rewrite(result, Thread.ofPlatform().daemon().name("table-compaction").start(task));
  }

  private static Optional<List<TableFile>> findLargestGroup(
      Stream<TableFile> files, Function<TableFile, Object> classifier) {
    return files.collect(Collectors.groupingBy(classifier)).values().stream()
        .max(Comparator.comparingInt(List::size));
  }

  /**
   * An upsert rewrites each file that has a changed key, or that file's deletion vector, so large
   * files would slow it down.
   */
  private boolean isSmall(TableFile file, boolean upsertsWithVectors) {
    if (upsertsWithVectors) {
      return file.getSize() < TIER_LIMIT_BYTES.getLast()
          && file.findRowCount().orElse(0) < UpsertMerger.FILE_ROW_COUNT;
    }
    return file.getSize()
        < TIER_LIMIT_BYTES.get(target.mode() == SinkDefinition.Mode.UPSERT ? 1 : 2);
  }

  private static boolean hasManyDeletedRows(TableFile file) {
    return file.getDeletedRowCount() >= MIN_DELETED_ROW_COUNT
        && file.getDeletedRowCount() * MAX_ROWS_PER_DELETED_ROW >= file.findRowCount().orElse(0);
  }

  /**
   * Discards the rewrite. It is not interrupted, because that could leave a complete file whose
   * name is unknown. A later committer deletes what a failed one has completed.
   */
  void cancelRewrite() {
    if (rewrite instanceof Rewrite running && running.result.cancel(false)) {
      try {
        running.thread.join(CANCELLATION_TIMEOUT);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
    } else {
      takeResult().ifPresent(Compaction::deleteOutputs);
    }
    rewrite = null;
  }

  private Compaction rewriteFiles(
      List<TableFile> files,
      FileWriterFactory writers,
      FileCodec codec,
      BooleanSupplier isCancelled) {
    try (PartitionedWriter writer = rewrittenFiles.createWriter(writers)) {
      writer.assumeSinglePartition();
      if (target.mode() == SinkDefinition.Mode.UPSERT && writers.format().getHasDeletionVectors()) {
        writer.setTargetFileRowCount(UpsertMerger.FILE_ROW_COUNT);
      }
      writers
          .createReader()
          .readFiles(
              Lists.transform(files, codec::describeFile),
              target.context().createMemoryReservation(),
              batch -> {
                if (isCancelled.getAsBoolean()) {
                  throw new CancellationException();
                }
                writer.addBatch(batch);
              });
      return new Compaction(writers, writer.completeFiles(), files);
    }
  }

  private static Tier getTier(TableFile file) {
    long index = 0;
    for (long limitBytes : TIER_LIMIT_BYTES) {
      index += file.getSize() >= limitBytes ? 1 : 0;
    }
    return new Tier(file.getPartitionValues(), index);
  }

  private static List<TableFile> selectBoundedPrefix(List<TableFile> files) {
    long byteCount = 0;
    int fileCount = 0;
    while (fileCount < Math.min(files.size(), MAX_FILE_COUNT) && byteCount < MAX_INPUT_BYTES) {
      byteCount += files.get(fileCount++).getSize();
    }
    return files.subList(0, fileCount);
  }
}
