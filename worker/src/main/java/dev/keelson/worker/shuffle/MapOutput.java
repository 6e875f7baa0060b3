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

/**
 * A complete output, in its own file or in a pack, and the index of its partitions. Thread-safe.
 */
public final class MapOutput {
  private final Chunk.InFile content;
  private final AttemptResult result;
  private final List<Segment> segments = new ArrayList<>();
  private final long dataBytes;
  private final long rowCount;
  private volatile boolean isApproved;

  MapOutput(Chunk.InFile content, OutputFooter footer) {
    this.content = content;
    this.result = footer.getResult();
    this.isApproved = !footer.getRequiresApproval();
    long position = 0;
    long totalRowCount = 0;
    for (OutputFooter.Segment description : footer.getSegmentsList()) {
      Segment segment = new Segment(description, content.file(), content.position() + position);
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
    return content.file();
  }

  long getFileBytes() {
    return content.length();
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
      target.addChunk(content);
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
    OutputFiles.readFooter(content);
    SliceData data = new SliceData();
    data.addChunk(content.slice(0, dataBytes));
    data.addRows(rowCount);
    BlockReader.verifyRows(data);
  }

  void verifyLength() {
    try {
      Path path = content.file().getPath();
      long actualBytes = Files.size(path);
      long expectedBytes = content.position() + content.length();
      if (actualBytes < expectedBytes) {
        throw new InvalidInputException(
            "%s has %d bytes; expected at least %d".formatted(path, actualBytes, expectedBytes),
            null);
      }
    } catch (IOException e) {
      throw new InvalidInputException(e.toString(), e);
    }
  }
}
