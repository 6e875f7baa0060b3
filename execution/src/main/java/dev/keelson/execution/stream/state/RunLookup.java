package dev.keelson.execution.stream.state;

import dev.keelson.columnar.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.ObjIntConsumer;

/**
 * Looks up a batch of keys in runs. Key ranges and then filters rule out most pairs of a key and a
 * run. The buckets of the others are read concurrently, in file order. All runs of a store share
 * one instance and its buffers, because a backlog can create thousands of runs. Not thread-safe.
 */
final class RunLookup {
  /** Copying this many unneeded bytes costs less than another read, and adds no disk page. */
  private static final int MAX_GAP_BYTES = 4096;

  private static final int MAX_READ_BYTES = 64 << 10;
  private static final int MAX_CONCURRENT_RUN_COUNT = 16;

  private final Executor executor;
  private final long maxIndexBytes;
  private final Entry entry = new Entry();
  private final ByteWriter buffer = new ByteWriter(0);
  private final PackedBucket packedBucket = new PackedBucket();
  private final BitSet foundIndexes = new BitSet();

  /** The keys that the current run may have, and the file offsets of their buckets. */
  private int[] candidateIndexes = new int[0];

  private long[] bucketStarts = new long[0];
  private long[] bucketEnds = new long[0];
  private int candidateCount;
  private int searchedCount;

  /** See {@link StoreSizes#maxIndexBytes}. */
  RunLookup(Executor executor, long maxIndexBytes) {
    this.executor = executor;
    this.maxIndexBytes = maxIndexBytes;
  }

  /**
   * Passes the newest entry of each of the keys {@code keyIndexes[0..keyCount)} to {@code matches},
   * and moves the indexes of the keys that no run has to the front, in order.
   *
   * @return the count of those keys
   */
  int findKeys(
      List<SortedRun> newestFirst,
      StateKeys keys,
      int[] keyIndexes,
      int keyCount,
      ObjIntConsumer<Entry> matches) {
    fetchRemoteBuckets(newestFirst, keys, keyIndexes, keyCount);
    int missingCount = keyCount;
    for (int runIndex = 0; runIndex < newestFirst.size() && missingCount > 0; runIndex++) {
      searchRun(newestFirst.get(runIndex), keys, keyIndexes, missingCount, matches);
      if (!foundIndexes.isEmpty()) {
        int previousCount = missingCount;
        missingCount = 0;
        for (int position = 0; position < previousCount; position++) {
          keyIndexes[missingCount] = keyIndexes[position];
          missingCount += foundIndexes.get(keyIndexes[position]) ? 0 : 1;
        }
        foundIndexes.clear();
      }
    }
    return missingCount;
  }

  /**
   * Searches the runs that are not yet downloaded all at once and discards the matches, so that a
   * batch does not wait for three round trips to storage per run.
   */
  private void fetchRemoteBuckets(
      List<SortedRun> runs, StateKeys keys, int[] keyIndexes, int keyCount) {
    List<SortedRun> remoteRuns =
        runs.stream()
            .filter(run -> run.getFile().isRemote() && run.getKeyRanges().mayContainAnyKey(keys))
            .toList();
    if (remoteRuns.size() > 1) {
      Futures.runConcurrently(
          remoteRuns.size(),
          MAX_CONCURRENT_RUN_COUNT,
          executor,
          index ->
              new RunLookup(executor, maxIndexBytes)
                  .searchRun(remoteRuns.get(index), keys, keyIndexes, keyCount, (_, _) -> {}));
    }
  }

  private void searchRun(
      SortedRun run,
      StateKeys keys,
      int[] keyIndexes,
      int keyCount,
      ObjIntConsumer<Entry> matches) {
    if (!run.getKeyRanges().mayContainAnyKey(keys)) {
      return;
    }
    selectCandidates(run, keys, keyIndexes, keyCount);
    if (candidateCount == 0) {
      return;
    }
    RunIndex index = run.getIndex();
    long loadedBytes = index.getLoadedBytes();
    candidateCount = index.filterKeys(keys, candidateIndexes, candidateCount, bucketStarts, buffer);
    if (candidateCount > 0) {
      searchBuckets(run, keys, matches);
    }
    run.recordLookup();
    // The indexes that still grow are those of the largest runs, whose pages are used least often.
    if (index.getLoadedBytes() > loadedBytes && RunIndex.getProcessLoadedBytes() > maxIndexBytes) {
      index.unloadPages();
    }
  }

  private void selectCandidates(SortedRun run, StateKeys keys, int[] keyIndexes, int keyCount) {
    if (candidateIndexes.length < keyCount) {
      candidateIndexes = new int[keys.getKeyCount()];
      bucketStarts = new long[keys.getKeyCount()];
      bucketEnds = new long[keys.getKeyCount()];
    }
    int[] indexes = candidateIndexes;
    System.arraycopy(keyIndexes, 0, indexes, 0, keyCount);
    int inRangeCount = run.getKeyRanges().selectKeys(keys, indexes, keyCount);
    KeyGroupRange keyGroups = run.getKeyGroups();
    int selectedCount = 0;
    for (int position = 0; position < inRangeCount; position++) {
      int keyIndex = indexes[position];
      indexes[selectedCount] = keyIndex;
      selectedCount += keyGroups.containsHash(keys.getHash(keyIndex)) ? 1 : 0;
    }
    candidateCount = selectedCount;
  }

  private void searchBuckets(SortedRun run, StateKeys keys, ObjIntConsumer<Entry> matches) {
    sortCandidates(keys);
    run.getIndex()
        .locateBuckets(keys, candidateIndexes, candidateCount, bucketStarts, bucketEnds, buffer);
    ByteRanges ranges = new ByteRanges(MAX_GAP_BYTES, MAX_READ_BYTES);
    for (int position = 0; position < candidateCount; position++) {
      if (bucketEnds[position] > bucketStarts[position]) {
        ranges.addRange(bucketStarts[position], bucketEnds[position]);
      }
    }
    searchedCount = 0;
    RunFile file = run.getFile();
    file.readRanges(
        ranges, buffer, (data, start, end) -> searchRange(file, data, start, end, keys, matches));
  }

  private void sortCandidates(StateKeys keys) {
    long[] references = bucketStarts;
    for (int position = 0; position < candidateCount; position++) {
      int keyIndex = candidateIndexes[position];
      references[position] =
          (Entry.getPrefix(keys.getHash(keyIndex)) << (Integer.SIZE - 1)) | keyIndex;
    }
    Arrays.sort(references, 0, candidateCount);
    for (int position = 0; position < candidateCount; position++) {
      candidateIndexes[position] = (int) references[position] & Integer.MAX_VALUE;
    }
  }

  /** Searches the buckets in {@code data}, which has the file's bytes {@code [start, end)}. */
  private void searchRange(
      RunFile file,
      byte[] data,
      long start,
      long end,
      StateKeys keys,
      ObjIntConsumer<Entry> matches) {
    int verifiedEnd = 0;
    for (; searchedCount < candidateCount && bucketEnds[searchedCount] <= end; searchedCount++) {
      if (bucketEnds[searchedCount] == bucketStarts[searchedCount]) {
        continue;
      }
      int bucketStart = (int) (bucketStarts[searchedCount] - start);
      int bucketEnd = (int) (bucketEnds[searchedCount] - start);
      int contentStart = bucketStart + RunLayout.BUCKET_HEADER_BYTES;
      boolean isPacked = BucketReader.isPacked(data, bucketStart);
      if (bucketEnd > verifiedEnd) {
        BucketReader.verifyBucket(file, data, bucketStart, bucketEnd);
        verifiedEnd = bucketEnd;
        if (isPacked) {
          packedBucket.loadBucket(data, contentStart, bucketEnd);
        }
      }
      int keyIndex = candidateIndexes[searchedCount];
      if (isPacked
          ? packedBucket.findKey(keys, keyIndex, entry)
          : findEntry(data, contentStart, bucketEnd, keys, keyIndex)) {
        foundIndexes.set(keyIndex);
        matches.accept(entry, keyIndex);
      }
    }
  }

  private boolean findEntry(byte[] data, int start, int end, StateKeys keys, int keyIndex) {
    for (int offset = start; offset < end; offset = entry.end) {
      entry.moveTo(data, offset);
      if (entry.hasKey(keys, keyIndex)) {
        return true;
      }
    }
    return false;
  }
}
