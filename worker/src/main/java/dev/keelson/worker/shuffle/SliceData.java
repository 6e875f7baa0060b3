package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.FetchResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * The bytes that some maps contribute to a slice, as consecutive groups. A group is one map, or
 * several whose rows are merged and cannot be told apart. In <em>divided</em> data, each group also
 * records where its partitions end, so that a reader can select some of them. Not thread-safe while
 * it grows.
 */
public final class SliceData {
  private static final int[] NO_INTS = {};

  private final List<Chunk> chunks = new ArrayList<>();
  private int[] mapIndexes = NO_INTS;
  private final RangeEnds groups = new RangeEnds();
  // Where each group ends in `mapIndexes`.
  private int[] mapEnds = NO_INTS;
  // One range per group and partition, or none if the data is not divided.
  private final RangeEnds partitions = new RangeEnds();
  private int mapCount;
  private long byteCount;
  private long rowCount;

  /** Returns the groups of all {@code parts}, which have different maps. */
  public static SliceData concatenate(List<SliceData> parts) {
    SliceData result = new SliceData();
    BitSet maps = new BitSet();
    for (SliceData part : parts) {
      part.streamMaps().forEach(maps::set);
      result.takeMissingMaps(part, maps);
    }
    return result;
  }

  IntStream streamMaps() {
    return Arrays.stream(mapIndexes, 0, mapCount);
  }

  boolean isDivided() {
    return partitions.getRangeCount() > 0;
  }

  public int getMapCount() {
    return mapCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  public long getRowCount() {
    return rowCount;
  }

  public List<Chunk> getChunks() {
    return chunks;
  }

  /** Returns whether the chunks have all the bytes that {@link #readGroups} announced. */
  boolean isComplete() {
    return byteCount == groups.getByteStart(groups.getRangeCount());
  }

  public void addChunk(Chunk chunk) {
    if (chunk.length() == 0) {
      return;
    }
    byteCount += chunk.length();
    if (chunk instanceof Chunk.InFile next
        && !chunks.isEmpty()
        && chunks.getLast() instanceof Chunk.InFile(SharedFile file, long position, long length)
        && file.equals(next.file())
        && position + length == next.position()) {
      chunks.set(chunks.size() - 1, new Chunk.InFile(file, position, length + next.length()));
    } else {
      chunks.add(chunk);
    }
  }

  public void addRows(long count) {
    rowCount += count;
  }

  /** Assigns the chunks and rows since the previous partition to the group's next partition. */
  public void finishPartition() {
    partitions.addEnd(byteCount, rowCount);
  }

  /** Assigns the chunks and rows since the previous group to one map. */
  void finishGroup(int mapIndex) {
    reserveMaps(1);
    mapIndexes[mapCount++] = mapIndex;
    addGroup(byteCount);
  }

  /** Assigns the chunks and rows since the previous group to the maps {@code maps[start..end)}. */
  public void finishGroup(int[] maps, int start, int end) {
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
      addGroup(groups.getByteStart(groups.getRangeCount()) + part.getByteCounts(group));
    }
    for (int index = 0; index < part.getPartitionByteCountsCount(); index++) {
      partitions.addRange(part.getPartitionByteCounts(index), part.getPartitionRowCounts(index));
    }
  }

  void writeGroups(FetchResponse.Part.Builder part) {
    for (int index = 0; index < mapCount; index++) {
      part.addMapIndexes(mapIndexes[index]);
    }
    for (int group = 0; group < groups.getRangeCount(); group++) {
      part.addMapCounts(mapEnds[group] - getMapStart(group))
          .addByteCounts(groups.getByteCount(group))
          .addRowCounts(groups.getRowCount(group));
    }
    for (int index = 0; index < partitions.getRangeCount(); index++) {
      part.addPartitionByteCounts(partitions.getByteCount(index))
          .addPartitionRowCounts(partitions.getRowCount(index));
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
    int width = source.getPartitionCount();
    for (int group = 0; group < source.groups.getRangeCount(); group++) {
      int start = source.getMapStart(group);
      int end = source.mapEnds[group];
      long groupBytes = source.groups.getByteCount(group);
      int missingCount = 0;
      for (int index = start; index < end; index++) {
        missingCount += missingMaps.get(source.mapIndexes[index]) ? 1 : 0;
      }
      if (missingCount == end - start) {
        addMaps(source.mapIndexes, start, end);
        for (int index = start; index < end; index++) {
          missingMaps.clear(source.mapIndexes[index]);
        }
        pendingBytes += groupBytes;
        rowCount += source.groups.getRowCount(group);
        addGroup(byteCount + pendingBytes);
        addPartitions(source, group * width, (group + 1) * width);
      } else {
        hasTakenAll &= missingCount == 0;
        cursor.takeBytes(pendingBytes, this::addChunk);
        cursor.skipBytes(groupBytes);
        pendingBytes = 0;
      }
    }
    cursor.takeBytes(pendingBytes, this::addChunk);
    return hasTakenAll;
  }

  /**
   * Returns the partitions {@code [start, end)} of divided data, counted from its first partition,
   * with the same groups.
   */
  SliceData selectPartitions(int start, int end, boolean isResultDivided) {
    SliceData result = new SliceData();
    result.reserveMaps(mapCount);
    appendPartitions(
        start,
        end,
        result,
        group -> {
          result.finishGroup(mapIndexes, getMapStart(group), mapEnds[group]);
          if (isResultDivided) {
            int offset = group * getPartitionCount();
            result.addPartitions(this, offset + start, offset + end);
          }
        });
    return result;
  }

  /** Returns the chunks and rows of one partition of divided data, without their groups. */
  public SliceData selectRows(int partition) {
    SliceData result = new SliceData();
    appendPartitions(partition, partition + 1, result, _ -> {});
    return result;
  }

  private void appendPartitions(int start, int end, SliceData target, IntConsumer groupListener) {
    ChunkCursor cursor = new ChunkCursor(chunks);
    int width = getPartitionCount();
    long position = 0;
    for (int group = 0; group < groups.getRangeCount(); group++) {
      int offset = group * width;
      long startByte = partitions.getByteStart(offset + start);
      cursor.skipBytes(startByte - position);
      position = partitions.getByteStart(offset + end);
      cursor.takeBytes(position - startByte, target::addChunk);
      target.addRows(partitions.getRowStart(offset + end) - partitions.getRowStart(offset + start));
      groupListener.accept(group);
    }
  }

  private int getPartitionCount() {
    return partitions.getRangeCount() / Math.max(1, groups.getRangeCount());
  }

  private void addPartitions(SliceData source, int start, int end) {
    for (int index = start; index < end; index++) {
      partitions.addRange(
          source.partitions.getByteCount(index), source.partitions.getRowCount(index));
    }
  }

  private int getMapStart(int group) {
    return group == 0 ? 0 : mapEnds[group - 1];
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
    int group = groups.getRangeCount();
    if (group == mapEnds.length) {
      mapEnds = Arrays.copyOf(mapEnds, 2 * group + 2);
    }
    mapEnds[group] = mapCount;
    groups.addEnd(byteEnd, rowCount);
  }
}
