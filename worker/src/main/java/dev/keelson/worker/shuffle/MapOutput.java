package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.shuffle.OutputFooter;
import dev.keelson.protocol.shuffle.SliceRead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A complete output, in its own file or in a pack, and the index of its partitions. Thread-safe.
 */
public final class MapOutput {
  private final Chunk.InFile content;
  private final AttemptResult result;
  private final List<Segment> segments = new ArrayList<>();
  private final long dataBytes;

  private volatile boolean isApproved;

  /** Creates an output whose indexes are only on disk. */
  MapOutput(Chunk.InFile content, OutputFooter footer, IndexCache indexCache) {
    this(content, footer, indexCache, _ -> null);
  }

  MapOutput(
      Chunk.InFile content,
      OutputFooter footer,
      IndexCache indexCache,
      IntFunction<IndexCache.@Nullable Entry> cacheEntries) {
    this.content = content;
    this.result = footer.getResult();
    this.isApproved = !footer.getRequiresApproval();
    long position = 0;

    for (OutputFooter.Segment description : footer.getSegmentsList()) {
      Segment segment =
          new Segment(
              description,
              content.file(),
              content.position() + position,
              indexCache,
              cacheEntries.apply(segments.size()));
      segments.add(segment);
      position += segment.getFileBytes();
    }
    this.dataBytes = position;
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

  void evictIndexes() {
    segments.forEach(Segment::evictIndex);
  }

  void markApproved() {
    isApproved = true;
  }

  boolean isApproved() {
    return isApproved;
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
    appendPartitions(read.getNodeIndex(), read.getPartitionStart(), read.getPartitionEnd(), target);
  }

  void appendPartitions(int nodeIndex, int start, int end, SliceData target) {
    for (Segment segment : segments) {
      if (segment.getNodeIndex() == nodeIndex) {
        segment.appendPartitions(start, end, target);
      }
    }
  }

  /** Appends one sub-partition of a stored view, which needs no split for {@code read}. */
  void appendSubPartition(SliceRead read, int subPartition, SliceData target) {
    SubPartitioning partitioning = read.getSubPartitioning();
    int width = partitioning.getStoredSubPartitionCount() / partitioning.getSubPartitionCount();
    for (Segment segment : segments) {
      if (segment.getNodeIndex() == read.getNodeIndex()
          && segment.getSubPartition() / width == subPartition) {
        segment.appendPartitions(0, 1, target);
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
    for (Segment segment : segments) {
      segment.readIndex(0, segment.getPartitionCount());
      segment.appendPartitions(0, segment.getPartitionCount(), data);
    }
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
