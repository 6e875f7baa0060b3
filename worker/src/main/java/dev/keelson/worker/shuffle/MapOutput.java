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
      Segment segment = new Segment(description, file, position);
      segments.add(segment);
      position += segment.getByteCount();
      totalRowCount += segment.getRowCount();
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

  List<Segment> getSegments(int nodeIndex) {
    return segments.stream().filter(segment -> segment.getNodeIndex() == nodeIndex).toList();
  }

  /** Appends the bytes of {@code read}, whose exchange must not be grouped. */
  void appendSlice(SliceRead read, SliceData target) {
    if (read.getIsWholeFile()) {
      target.addChunk(new Chunk.InFile(file, 0, fileBytes));
      return;
    }
    for (Segment segment : segments) {
      if (segment.getNodeIndex() == read.getNodeIndex()) {
        segment.appendEntries(
            segment.findEntry(read.getPartitionStart()),
            segment.findEntry(read.getPartitionEnd()),
            target);
      }
    }
  }

  /** Throws {@link InvalidInputException} unless the bytes that {@code read} selects are intact. */
  void verifySlice(SliceRead read) {
    if (read.getIsWholeFile()
        || getSegments(read.getNodeIndex()).stream().anyMatch(Segment::isGrouped)) {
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
    data.addRows(rowCount);
    BlockReader.verifyRows(data);
  }

  void verifyLength() {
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
}
