package dev.keelson.worker.shuffle;

import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.shuffle.pull.FilePrefetcher;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outputs, one per map, that answer the reads of one exchange and one set of maps. It is
 * immutable, and reused for every partition.
 */
final class OutputSelection {
  private final List<MapOutput> outputs;
  private final List<MapOutput> ungroupedOutputs = new ArrayList<>();
  private final PartitionMerger.@Nullable SegmentSet groupedSegments;
  private final List<Segment> ungroupedSegments = new ArrayList<>();
  private final int[] groupedMapIndexes;
  private final int nodeIndex;
  // The fewest and the most sub-partitions per partition that an output keeps apart.
  private final IntSummaryStatistics subPartitionCounts;
  private long byteCount;
  private int partitionCount = 1;

  OutputSelection(List<MapOutput> outputs, int nodeIndex) {
    this.outputs = outputs;
    this.nodeIndex = nodeIndex;
    this.subPartitionCounts =
        outputs.stream()
            .mapToInt(output -> output.getSubPartitionCount(nodeIndex))
            .summaryStatistics();
    List<Segment> segments = new ArrayList<>();
    List<MapOutput> groupedOutputs = new ArrayList<>();
    for (MapOutput output : outputs) {
      List<Segment> exchange = output.getSegments(nodeIndex);
      for (Segment segment : exchange) {
        byteCount += segment.getByteCount();
        partitionCount = segment.getPartitionCount();
      }
      if (exchange.size() == 1 && exchange.getFirst().isGrouped()) {
        segments.add(exchange.getFirst());
        groupedOutputs.add(output);
      } else if (!exchange.isEmpty()) {
        ungroupedOutputs.add(output);
        ungroupedSegments.addAll(exchange);
      }
    }
    groupedSegments = segments.isEmpty() ? null : new PartitionMerger.SegmentSet(segments);
    groupedMapIndexes = groupedOutputs.stream().mapToInt(MapOutput::getMapIndex).toArray();
  }

  List<MapOutput> getOutputs() {
    return outputs;
  }

  /** Returns whether some output is not divided finely enough for {@code read}. */
  boolean needsSplit(SliceRead read) {
    return SubPartitioner.needsSplit(read)
        && subPartitionCounts.getMin() < read.getSubPartitioning().getSubPartitionCount();
  }

  /** Returns the outputs that need a split for {@code read}, or those that need none. */
  OutputSelection filterOutputs(SliceRead read, boolean needsSplit) {
    int count = read.getSubPartitioning().getSubPartitionCount();
    if (needsSplit ? subPartitionCounts.getMax() < count : !needsSplit(read)) {
      return this;
    }
    return new OutputSelection(
        outputs.stream()
            .filter(output -> (output.getSubPartitionCount(nodeIndex) < count) == needsSplit)
            .toList(),
        nodeIndex);
  }

  /** Starts to load the sub-partitions of {@code read}, which need no split, from the disk. */
  void prefetchSubPartitions(SliceRead read) {
    SliceData data = new SliceData();
    for (MapOutput output : outputs) {
      output.appendSubPartitions(read, read.getPartitionStart(), read.getPartitionEnd(), data);
    }
    for (Chunk chunk : data.getChunks()) {
      if (chunk instanceof Chunk.InFile(SharedFile file, long position, long length)) {
        FilePrefetcher.prefetchRange(file.getPath(), position, length);
      }
    }
  }

  boolean needsDiskAccess(SliceRead read) {
    return groupedSegments != null
        || ungroupedSegments.stream()
            .anyMatch(
                segment ->
                    segment.needsDiskAccess(read.getPartitionStart(), read.getPartitionEnd()));
  }

  /** Returns the mean size that one map contributes to the partitions of {@code read}. */
  long estimateMapBytes(SliceRead read) {
    if (read.hasSubPartitioning()) {
      long unsplitBytes = estimateMapBytes(SubPartitioner.createUnsplitRead(read));
      SubPartitioning partitioning = read.getSubPartitioning();
      return partitioning.getStoredSubPartitionCount() > 0
          ? unsplitBytes
          : unsplitBytes
              * (read.getPartitionEnd() - read.getPartitionStart())
              / partitioning.getSubPartitionCount();
    }
    int readPartitionCount =
        Math.min(read.getPartitionEnd(), partitionCount) - read.getPartitionStart();
    return (long) ((double) byteCount * readPartitionCount / partitionCount / outputs.size());
  }

  /** Throws {@link InvalidInputException} if it has to merge an output that is not intact. */
  SliceData selectData(SliceRead read, PartitionMerger merger) {
    if (read.getIsDivided()) {
      return selectDividedData(read, merger);
    }
    SliceData data = new SliceData();
    for (MapOutput output : read.getIsWholeFile() ? outputs : ungroupedOutputs) {
      output.appendSlice(read, data);
      data.finishGroup(output.getMapIndex());
    }
    appendGroupedMaps(read, merger, data);
    return data;
  }

  private SliceData selectDividedData(SliceRead read, PartitionMerger merger) {
    SliceData data = new SliceData();
    for (MapOutput output : ungroupedOutputs) {
      for (int index = read.getPartitionStart(); index < read.getPartitionEnd(); index++) {
        if (read.hasSubPartitioning()) {
          output.appendSubPartitions(read, index, index + 1, data);
        } else {
          output.appendPartitions(read.getNodeIndex(), index, index + 1, data);
        }
        data.finishPartition();
      }
      data.finishGroup(output.getMapIndex());
    }
    appendGroupedMaps(read, merger, data);
    return data;
  }

  private void appendGroupedMaps(SliceRead read, PartitionMerger merger, SliceData target) {
    if (groupedSegments != null && !read.getIsWholeFile()) {
      merger.appendPartitions(groupedSegments, read, target);
      target.finishGroup(groupedMapIndexes, 0, groupedMapIndexes.length);
    }
  }
}
