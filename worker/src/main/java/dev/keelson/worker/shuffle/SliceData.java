package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.FetchResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The bytes that some maps contribute to a slice, map after map. Not thread-safe while it grows.
 */
final class SliceData {
  private final List<Chunk> chunks = new ArrayList<>();
  private int[] mapIndexes = new int[4];
  private long[] byteCounts = new long[4];
  private long[] rowCounts = new long[4];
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

  void addChunk(Chunk chunk) {
    if (chunk.length() > 0) {
      chunks.add(chunk);
    }
  }

  void addMap(int mapIndex, long mapByteCount, long mapRowCount) {
    if (mapCount == mapIndexes.length) {
      mapIndexes = Arrays.copyOf(mapIndexes, 2 * mapCount);
      byteCounts = Arrays.copyOf(byteCounts, 2 * mapCount);
      rowCounts = Arrays.copyOf(rowCounts, 2 * mapCount);
    }
    mapIndexes[mapCount] = mapIndex;
    byteCounts[mapCount] = mapByteCount;
    rowCounts[mapCount++] = mapRowCount;
    byteCount += mapByteCount;
    rowCount += mapRowCount;
  }

  void readMaps(FetchResponse.Part part) {
    for (int index = 0; index < part.getMapIndexesCount(); index++) {
      addMap(part.getMapIndexes(index), part.getByteCounts(index), part.getRowCounts(index));
    }
  }

  void writeMaps(FetchResponse.Part.Builder part) {
    for (int index = 0; index < mapCount; index++) {
      part.addMapIndexes(mapIndexes[index])
          .addByteCounts(byteCounts[index])
          .addRowCounts(rowCounts[index]);
    }
  }

  /** Describes the chunks, which must all be in files. */
  void writeFileRanges(FetchResponse.Part.Builder part) {
    for (Chunk chunk : chunks) {
      Chunk.InFile range = (Chunk.InFile) chunk;
      part.addFileRangesBuilder()
          .setPath(range.file().getPath().toString())
          .setPosition(range.position())
          .setLength(range.length());
    }
  }

  /** Appends the maps of {@code source} that are in {@code missingMaps}, and clears their bits. */
  void takeMissingMaps(SliceData source, BitSet missingMaps) {
    ChunkCursor cursor = new ChunkCursor(source.chunks);
    long pendingBytes = 0;
    for (int index = 0; index < source.mapCount; index++) {
      int mapIndex = source.mapIndexes[index];
      if (missingMaps.get(mapIndex)) {
        missingMaps.clear(mapIndex);
        addMap(mapIndex, source.byteCounts[index], source.rowCounts[index]);
        pendingBytes += source.byteCounts[index];
      } else {
        cursor.takeBytes(pendingBytes, this::addChunk);
        cursor.takeBytes(source.byteCounts[index], _ -> {});
        pendingBytes = 0;
      }
    }
    cursor.takeBytes(pendingBytes, this::addChunk);
  }
}
