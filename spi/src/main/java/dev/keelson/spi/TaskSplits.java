package dev.keelson.spi;

import dev.keelson.protocol.plan.ScanNode;
import dev.keelson.protocol.plan.ScanSplit;
import dev.keelson.protocol.plan.Task;
import java.util.List;
import java.util.stream.Stream;

/** Resolves what a batch task reads of one scan. */
public final class TaskSplits {
  private TaskSplits() {}

  /** Returns the splits of {@code task} for {@code scan}, with each range of parts expanded. */
  public static List<ScanSplit> listSplits(
      Task task, int nodeIndex, ScanNode scan, TableSource.Bounded source) {
    return task.getSplitsList().stream()
        .filter(split -> split.getNodeIndex() == nodeIndex)
        .flatMap(
            split -> split.getPartEnd() == 0 ? Stream.of(split) : expandParts(split, scan, source))
        .toList();
  }

  private static Stream<ScanSplit> expandParts(
      ScanSplit range, ScanNode scan, TableSource.Bounded source) {
    int[] columns = scan.getColumnsList().stream().mapToInt(Integer::intValue).toArray();
    return source
        .listParts(scan.getDividedSplit(), range.getPartStart(), range.getPartEnd(), columns)
        .stream()
        .map(
            split ->
                ScanSplit.newBuilder()
                    .setSplit(split.descriptor())
                    .setDescription(split.description())
                    .build());
  }
}
