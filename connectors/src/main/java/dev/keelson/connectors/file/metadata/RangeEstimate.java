package dev.keelson.connectors.file.metadata;

import dev.keelson.formats.FileRange;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/**
 * What the metadata of a sample tells about the other files of a scan.
 *
 * @param expansion the decoded bytes of the scanned columns per stored byte
 * @param retainedFraction the share of the sample's rows that the metadata does not exclude
 */
public record RangeEstimate(
    double rowsPerByte,
    double expansion,
    long maxRangeRowCount,
    double retainedFraction,
    int sampledFileCount) {
  private static final double DEFAULT_ROWS_PER_BYTE = 1.0 / 64;

  static RangeEstimate createEstimate(
      List<DataFile> sample, List<FileRange> ranges, List<FileRange> retainedRanges) {
    double length = sample.stream().mapToDouble(file -> (double) file.object().length()).sum();
    LongSummaryStatistics rows = ranges.stream().mapToLong(FileRange::rowCount).summaryStatistics();
    return rows.getSum() == 0
        ? new RangeEstimate(DEFAULT_ROWS_PER_BYTE, 1, 0, 1, sample.size())
        : new RangeEstimate(
            rows.getSum() / length,
            ranges.stream().mapToDouble(FileRange::byteCount).sum() / length,
            rows.getMax(),
            retainedRanges.stream().mapToDouble(FileRange::rowCount).sum() / rows.getSum(),
            sample.size());
  }

  /** Allows for matching rows between two sampled files, since a low estimate costs more. */
  public double getMaxRetainedFraction() {
    return Math.min(1, retainedFraction + 1.0 / sampledFileCount);
  }

  /** Returns equal ranges that cover a file, each of about {@code minRowCount} rows or more. */
  List<FileRange> divideFile(long length, double minRowCount) {
    long count =
        Math.max(
            1, Math.round(length * rowsPerByte / Math.max((double) maxRangeRowCount, minRowCount)));
    long rowCount = (long) Math.ceil(rowsPerByte * length / count);
    long byteCount = (long) Math.ceil(expansion * length / count);
    return LongStream.range(0, count)
        .mapToObj(
            index ->
                new FileRange(
                    length / count * index,
                    index + 1 == count ? length : length / count * (index + 1),
                    rowCount,
                    byteCount))
        .toList();
  }
}
