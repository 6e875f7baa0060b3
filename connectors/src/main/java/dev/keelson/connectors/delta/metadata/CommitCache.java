package dev.keelson.connectors.delta.metadata;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps the parsed commits that this process has last replayed of each table, so that a small job
 * reads only the newer ones. Thread-safe.
 *
 * <p>A table can be replaced within the resolution of its modification times. Cached commits are
 * therefore used only if the listing matches and the latest of them still has the same content.
 */
final class CommitCache {
  /** Measured by the size of the files, which is about a tenth of their size in the heap. */
  private static final long CAPACITY_BYTES =
      MemoryBudget.getProcessBudget().getFooterCacheBytes() / 2;

  private static final int MAX_READ_AHEAD_COUNT = 32;

  private record Entry(ObjectMetadata object, CommitFile.Content content) {}

  private static final Cache<String, List<Entry>> ENTRIES_BY_TABLE_URI =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(CAPACITY_BYTES)
          .<String, List<Entry>>weigher(
              (tableUri, entries) ->
                  tableUri.length()
                      + entries.stream().mapToInt(entry -> (int) entry.object().length()).sum())
          .build();

  private CommitCache() {}

  /** Passes the listed, consecutive {@code commits} to {@code output} in order. */
  static void readCommits(
      ObjectStore store,
      String tableUri,
      List<ObjectMetadata> commits,
      Consumer<CommitFile> output) {
    List<Entry> entries = new ArrayList<>(findValidEntries(store, tableUri, commits));
    entries.forEach(entry -> output.accept(openEntry(store, entry)));
    long byteCount = entries.stream().mapToLong(entry -> entry.object().length()).sum();
    long maxByteCount = Math.min(CAPACITY_BYTES / 2, CommitFile.MAX_HEAD_BYTES);
    // Reading a small file from a file system takes less time than starting a thread for it.
    int concurrency = ObjectUris.isFileUri(tableUri) ? 1 : MAX_READ_AHEAD_COUNT;
    for (List<ObjectMetadata> group :
        Lists.partition(commits.subList(entries.size(), commits.size()), concurrency)) {
      List<CommitFile> files =
          ParallelRequests.mapInParallel(group, object -> CommitFile.readCommit(store, object));
      for (int index = 0; index < files.size(); index++) {
        CommitFile file = files.get(index);
        byteCount += group.get(index).length();
        if (byteCount <= maxByteCount) {
          entries.add(new Entry(group.get(index), file.parseContent()));
          file = openEntry(store, entries.getLast());
        }
        output.accept(file);
      }
    }
    ENTRIES_BY_TABLE_URI.put(tableUri, List.copyOf(entries));
  }

  private static List<Entry> findValidEntries(
      ObjectStore store, String tableUri, List<ObjectMetadata> commits) {
    List<Entry> entries = ENTRIES_BY_TABLE_URI.getIfPresent(tableUri);
    return entries != null
            && !entries.isEmpty()
            && entries.size() <= commits.size()
            && Lists.transform(entries, Entry::object).equals(commits.subList(0, entries.size()))
            && openEntry(store, entries.getLast()).isStored()
        ? entries
        : List.of();
  }

  private static CommitFile openEntry(ObjectStore store, Entry entry) {
    return new CommitFile(store, entry.object().uri(), entry.content());
  }
}
