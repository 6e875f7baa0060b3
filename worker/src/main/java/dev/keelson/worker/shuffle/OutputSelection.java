package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.SliceRead;
import java.util.ArrayList;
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
  private long byteCount;
  private int partitionCount = 1;

  OutputSelection(List<MapOutput> outputs, int nodeIndex) {
    this.outputs = outputs;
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
      return estimateMapBytes(SubPartitioner.createUnsplitRead(read));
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
          output.appendSubPartition(read, index, data);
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
