package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.shuffle.OutputFooter;
import dev.keelson.protocol.shuffle.SliceRead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A complete output file and the index of its partitions. Thread-safe. */
public final class MapOutput {
  private final SharedFile file;
  private final long fileBytes;
  private final AttemptResult result;
  private final List<Segment> segments = new ArrayList<>();
  private final long dataBytes;
  private final long rowCount;
  private volatile boolean isApproved;

  MapOutput(Path path, long fileBytes, OutputFooter footer) {
    this.file = new SharedFile(path);
    this.fileBytes = fileBytes;
    this.result = footer.getResult();
    this.isApproved = !footer.getRequiresApproval();
    long position = 0;
    long totalRowCount = 0;
    for (OutputFooter.Segment description : footer.getSegmentsList()) {
      Segment segment = new Segment(description, position);
      segments.add(segment);
      position += segment.byteOffsets[segment.partitionCount];
      totalRowCount += segment.rowOffsets[segment.partitionCount];
    }
    this.dataBytes = position;
    this.rowCount = totalRowCount;
  }

  public AttemptResult getResult() {
    return result;
  }

  int getMapIndex() {
    return result.getAttempt().getTaskIndex();
  }

  SharedFile getFile() {
    return file;
  }

  long getFileBytes() {
    return fileBytes;
  }

  long getDataBytes() {
    return dataBytes;
  }

  void markApproved() {
    isApproved = true;
  }

  boolean isServable(SliceRead read) {
    return isApproved && (read.getIncludesCopies() || result.getKind() == Assignment.Kind.COMPUTE);
  }

  Chunk getWholeFile() {
    return new Chunk.InFile(file, 0, fileBytes);
  }

  /** Appends this map's part of {@code read}, unless the file lacks the exchange. */
  void appendSlice(SliceRead read, SliceData target) {
    if (read.getIsWholeFile()) {
      target.addChunk(getWholeFile());
      target.addMap(getMapIndex(), fileBytes, rowCount);
      return;
    }
    boolean hasExchange = false;
    long sliceBytes = 0;
    long sliceRowCount = 0;
    for (Segment segment : segments) {
      if (segment.nodeIndex == read.getNodeIndex()) {
        int end = Math.min(read.getPartitionEnd(), segment.partitionCount);
        int start = Math.min(read.getPartitionStart(), end);
        int byteCount = segment.byteOffsets[end] - segment.byteOffsets[start];
        if (byteCount > 0) {
          target.addChunk(
              new Chunk.InFile(file, segment.position + segment.byteOffsets[start], byteCount));
        }
        hasExchange = true;
        sliceBytes += byteCount;
        sliceRowCount += segment.rowOffsets[end] - segment.rowOffsets[start];
      }
    }
    if (hasExchange) {
      target.addMap(getMapIndex(), sliceBytes, sliceRowCount);
    }
  }

  /** Throws {@link InvalidInputException} unless the bytes that {@code read} selects are intact. */
  void verifySlice(SliceRead read) {
    if (read.getIsWholeFile()) {
      verifyFile();
      return;
    }
    verifyLength();
    SliceData data = new SliceData();
    appendSlice(read, data);
    BlockReader.verifyRows(data);
  }

  /** Throws {@link InvalidInputException} unless the whole file is intact. */
  void verifyFile() {
    verifyLength();
    OutputFiles.readFooter(file.getPath());
    SliceData data = new SliceData();
    data.addChunk(new Chunk.InFile(file, 0, dataBytes));
    data.addMap(getMapIndex(), dataBytes, rowCount);
    BlockReader.verifyRows(data);
  }

  private void verifyLength() {
    try {
      long actualBytes = Files.size(file.getPath());
      if (actualBytes != fileBytes) {
        throw new InvalidInputException(
            "%s has %d bytes; expected %d".formatted(file.getPath(), actualBytes, fileBytes), null);
      }
    } catch (IOException e) {
      throw new InvalidInputException(e.toString(), e);
    }
  }

  /** A segment's position, and the prefix sums of its partitions' sizes. */
  private static final class Segment {
    final int nodeIndex;
    final long position;
    final int partitionCount;
    final int[] byteOffsets;
    final int[] rowOffsets;

    Segment(OutputFooter.Segment description, long position) {
      this.nodeIndex = description.getNodeIndex();
      this.position = position;
      this.partitionCount = description.getByteCountsCount();
      this.byteOffsets = new int[partitionCount + 1];
      this.rowOffsets = new int[partitionCount + 1];
      for (int index = 0; index < partitionCount; index++) {
        byteOffsets[index + 1] =
            Math.addExact(byteOffsets[index], description.getByteCounts(index));
        rowOffsets[index + 1] = Math.addExact(rowOffsets[index], description.getRowCounts(index));
      }
    }
  }
}
