package dev.keelson.connectors.delta.metadata;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.table.metadata.FingerprintMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The file actions of a checkpoint and of the commits after it. Those of the latest log files are
 * cached up to a fixed size; a traversal reads the others from storage. It then needs 21 bytes per
 * action in the commits, and nothing for those in the checkpoint. Not thread-safe.
 */
public final class DeltaFileIndex implements AutoCloseable {
  private static final long MAX_CACHED_BYTES = 16 << 20;

  /** The heap size of a parsed action, besides its path and statistics. */
  private static final int ACTION_OVERHEAD_BYTES = 1000;

  private final String tableUri;
  private final Supplier<MemoryReservation> reservations;
  private final MemoryReservation cacheMemory;

  // Oldest first. Every stored file precedes every cached one.
  private final List<LogFile> storedFiles = new ArrayList<>();
  private final Deque<CachedFile> cachedFiles = new ArrayDeque<>();
  private long cachedBytes;
  private int commitActionCount;

  private record LogFile(LogEntries entries, boolean isCheckpoint) {}

  private record CachedFile(LogFile file, List<FileAction> actions) {}

  DeltaFileIndex(String tableUri, Supplier<MemoryReservation> reservations) {
    this.tableUri = tableUri;
    this.reservations = reservations;
    cacheMemory = reservations.get();
  }

  /** Starts the next log file. {@link #addAction} then gets each of its actions. */
  void addLogFile(LogEntries entries, boolean isCheckpoint) {
    cachedFiles.addLast(new CachedFile(new LogFile(entries, isCheckpoint), new ArrayList<>()));
  }

  /** Starts an empty index with a checkpoint that is known to exceed the cache. */
  void addStoredCheckpoint(LogEntries entries) {
    storedFiles.add(new LogFile(entries, true));
  }

  void addAction(FileAction action, boolean isCheckpoint) {
    commitActionCount += isCheckpoint ? 0 : 1;
    if (cachedFiles.isEmpty()) {
      return;
    }
    cachedFiles.getLast().actions.add(action);
    cachedBytes += estimateBytes(action);
    while (cachedBytes > MAX_CACHED_BYTES || !cacheMemory.tryResize(cachedBytes)) {
      CachedFile oldest = cachedFiles.removeFirst();
      storedFiles.add(oldest.file);
      cachedBytes -= oldest.actions.stream().mapToLong(DeltaFileIndex::estimateBytes).sum();
    }
  }

  /** Returns the number of file actions after the checkpoint. */
  public int getCommitActionCount() {
    return commitActionCount;
  }

  /** Returns false only if the table has no file. It makes no storage request. */
  public boolean mayHaveFiles() {
    return commitActionCount > 0
        || !storedFiles.isEmpty()
        || cachedFiles.stream().anyMatch(file -> !file.actions.isEmpty());
  }

  /** Emits the live files and the tombstones, oldest first. */
  public void forEachAction(Consumer<? super FileAction> output) {
    replayActions(storedFiles, output);
  }

  /** Emits the live files, oldest first. */
  public void forEachFile(Consumer<? super FileAction> output) {
    replayActions(storedFiles, selectAdds(output));
  }

  /** Emits the live files that are known without a storage request, which are the latest ones. */
  public void forEachCachedFile(Consumer<? super FileAction> output) {
    replayActions(List.of(), selectAdds(output));
  }

  @Override
  public void close() {
    cacheMemory.close();
  }

  private void replayActions(List<LogFile> earlierFiles, Consumer<? super FileAction> output) {
    try (FingerprintMap lastOrdinals = new FingerprintMap(reservations.get(), commitActionCount)) {
      AtomicInteger ordinal = new AtomicInteger();
      visitActions(
          earlierFiles,
          false,
          action -> lastOrdinals.putValue(action.getKey(), ordinal.getAndIncrement()));
      visitActions(
          earlierFiles,
          true,
          action -> {
            if (commitActionCount == 0 || !lastOrdinals.containsKey(action.getKey())) {
              output.accept(action);
            }
          });
      ordinal.set(0);
      visitActions(
          earlierFiles,
          false,
          action -> {
            if (lastOrdinals.getValue(action.getKey()) == ordinal.getAndIncrement()) {
              output.accept(action);
            }
          });
    }
  }

  /** Emits every action of the checkpoint, or of the commits. */
  private void visitActions(
      List<LogFile> earlierFiles, boolean isCheckpoint, Consumer<? super FileAction> output) {
    for (LogFile file : earlierFiles) {
      if (file.isCheckpoint == isCheckpoint) {
        file.entries.forEachEntry(
            entry -> FileAction.parseEntry(tableUri, entry).ifPresent(output));
      }
    }
    for (CachedFile cached : cachedFiles) {
      if (cached.file.isCheckpoint == isCheckpoint) {
        cached.actions.forEach(output);
      }
    }
  }

  private static Consumer<FileAction> selectAdds(Consumer<? super FileAction> output) {
    return action -> {
      if (action.isAdd()) {
        output.accept(action);
      }
    };
  }

  private static long estimateBytes(FileAction action) {
    return ACTION_OVERHEAD_BYTES
        + 3L * action.uri().length()
        + action.action().path("stats").asText().length();
  }
}
