package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.FetchResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The bytes that some maps contribute to a slice, as consecutive groups. A group is one map, or
 * several whose rows are merged and cannot be told apart. Not thread-safe while it grows.
 */
final class SliceData {
  private static final int[] NO_INTS = {};
  private static final long[] NO_LONGS = {};

  private final List<Chunk> chunks = new ArrayList<>();
  private int[] mapIndexes = NO_INTS;
  // Where each group ends in `mapIndexes`, in the bytes and in the rows.
  private int[] mapEnds = NO_INTS;
  private long[] byteEnds = NO_LONGS;
  private long[] rowEnds = NO_LONGS;
  private int groupCount;
  private int mapCount;
  private long byteCount;
  private long rowCount;

  int getMapCount() {
    return mapCount;
  }

  long getByteCount() {
    return byteCount;
  }

  long getRowCount() {
    return rowCount;
  }

  List<Chunk> getChunks() {
    return chunks;
  }

  /** Returns whether the chunks have all the bytes that {@link #readGroups} announced. */
  boolean isComplete() {
    return byteCount == getStart(byteEnds, groupCount);
  }

  void addChunk(Chunk chunk) {
    if (chunk.length() > 0) {
      chunks.add(chunk);
      byteCount += chunk.length();
    }
  }

  void addRows(long count) {
    rowCount += count;
  }

  /** Assigns the chunks and rows since the previous group to one map. */
  void finishGroup(int mapIndex) {
    reserveMaps(1);
    mapIndexes[mapCount++] = mapIndex;
    addGroup(byteCount);
  }

  /** Assigns the chunks and rows since the previous group to the maps {@code maps[start..end)}. */
  void finishGroup(int[] maps, int start, int end) {
    addMaps(maps, start, end);
    addGroup(byteCount);
  }

  /** Adds the groups that {@code part} lists, whose chunks follow. */
  void readGroups(FetchResponse.Part part) {
    reserveMaps(part.getMapIndexesCount());
    int listedIndex = 0;
    for (int group = 0; group < part.getMapCountsCount(); group++) {
      for (int end = listedIndex + part.getMapCounts(group); listedIndex < end; listedIndex++) {
        mapIndexes[mapCount++] = part.getMapIndexes(listedIndex);
      }
      rowCount += part.getRowCounts(group);
      addGroup(getStart(byteEnds, groupCount) + part.getByteCounts(group));
    }
  }

  void writeGroups(FetchResponse.Part.Builder part) {
    for (int index = 0; index < mapCount; index++) {
      part.addMapIndexes(mapIndexes[index]);
    }
    for (int group = 0; group < groupCount; group++) {
      part.addMapCounts(mapEnds[group] - getMapStart(group))
          .addByteCounts(byteEnds[group] - getStart(byteEnds, group))
          .addRowCounts(rowEnds[group] - getStart(rowEnds, group));
    }
  }

  /** Returns whether all chunks are in this worker's files, with {@code minBytes} on average. */
  boolean hasOnlyFileRanges(long minBytes) {
    return byteCount >= minBytes * chunks.size()
        && chunks.stream().allMatch(Chunk.InFile.class::isInstance);
  }

  void writeFileRanges(FetchResponse.Part.Builder part) {
    for (Chunk chunk : chunks) {
      Chunk.InFile range = (Chunk.InFile) chunk;
      part.addFileRangesBuilder()
          .setPath(range.file().getPath().toString())
          .setPosition(range.position())
          .setLength(range.length());
    }
  }

  /**
   * Appends each group of {@code source} whose maps are all in {@code missingMaps}, and clears
   * their bits.
   *
   * @return false if a group was skipped although it has a missing map
   */
  boolean takeMissingMaps(SliceData source, BitSet missingMaps) {
    ChunkCursor cursor = new ChunkCursor(source.chunks);
    boolean hasTakenAll = true;
    long pendingBytes = 0;
    for (int group = 0; group < source.groupCount; group++) {
      int start = source.getMapStart(group);
      int end = source.mapEnds[group];
      long groupBytes = source.byteEnds[group] - getStart(source.byteEnds, group);
      int missingCount = 0;
      for (int index = start; index < end; index++) {
        missingCount += missingMaps.get(source.mapIndexes[index]) ? 1 : 0;
      }
      if (missingCount == end - start) {
        for (int index = start; index < end; index++) {
          missingMaps.clear(source.mapIndexes[index]);
        }
        pendingBytes += groupBytes;
        rowCount += source.rowEnds[group] - getStart(source.rowEnds, group);
        addMaps(source.mapIndexes, start, end);
        addGroup(byteCount + pendingBytes);
      } else {
        hasTakenAll &= missingCount == 0;
        cursor.takeBytes(pendingBytes, this::addChunk);
        cursor.takeBytes(groupBytes, _ -> {});
        pendingBytes = 0;
      }
    }
    cursor.takeBytes(pendingBytes, this::addChunk);
    return hasTakenAll;
  }

  private int getMapStart(int group) {
    return group == 0 ? 0 : mapEnds[group - 1];
  }

  private static long getStart(long[] ends, int group) {
    return group == 0 ? 0 : ends[group - 1];
  }

  private void reserveMaps(int count) {
    if (mapCount + count > mapIndexes.length) {
      mapIndexes = Arrays.copyOf(mapIndexes, Math.max(mapCount + count, 2 * mapCount));
    }
  }

  private void addMaps(int[] maps, int start, int end) {
    reserveMaps(end - start);
    System.arraycopy(maps, start, mapIndexes, mapCount, end - start);
    mapCount += end - start;
  }

  private void addGroup(long byteEnd) {
    if (groupCount == mapEnds.length) {
      int capacity = 2 * groupCount + 2;
      mapEnds = Arrays.copyOf(mapEnds, capacity);
      byteEnds = Arrays.copyOf(byteEnds, capacity);
      rowEnds = Arrays.copyOf(rowEnds, capacity);
    }
    mapEnds[groupCount] = mapCount;
    byteEnds[groupCount] = byteEnd;
    rowEnds[groupCount++] = rowCount;
  }
}
