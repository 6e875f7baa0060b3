package dev.keelson.connectors.file.metadata;

import com.google.common.collect.Lists;
import dev.keelson.formats.FileFormat;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.io.ParallelRequests;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;

/**
 * Divides the files of one scan into ranges. Reading the metadata of thousands of files would take
 * longer than a large cluster needs for their rows, so their ranges are extrapolated from a sample,
 * unless the sample shows that the metadata lets the filter skip something.
 *
 * @param lister reads the metadata of one file
 */
public record SplitPlanner(
    FileFormat format,
    RangeFilter filter,
    BiFunction<DataFile, RangeFilter, List<FileRange>> lister) {
  private static final int MAX_EXACT_FILE_COUNT = 128;
  private static final int SAMPLE_FILE_COUNT = 32;
  private static final int MAX_RANGE_COUNT = 16_384;

  /** Returns the ranges of each of {@code files}. */
  public List<List<FileRange>> listRanges(List<DataFile> files) {
    double totalLength = files.stream().mapToDouble(file -> (double) file.object().length()).sum();
    if (files.size() > MAX_EXACT_FILE_COUNT && format.needsMetadataToSplit()) {
      RangeEstimate estimate = sampleRanges(FileListing.selectSample(files, SAMPLE_FILE_COUNT));
      if (estimate.maxRangeRowCount() > 0 && estimate.retainedFraction() == 1) {
        double minRowCount = totalLength * estimate.rowsPerByte() / MAX_RANGE_COUNT;
        return files.stream().map(file -> coverFile(file, estimate, minRowCount)).toList();
      }
    }
    return ParallelRequests.mapInParallel(
        files,
        file ->
            mergeRanges(
                lister.apply(file, filter),
                (int)
                    Math.ceil(
                        2
                            * MAX_RANGE_COUNT
                            * (file.object().length() / Math.max(1, totalLength)
                                + 1.0 / files.size()))));
  }

  public RangeEstimate sampleRanges(List<DataFile> sample) {
    return RangeEstimate.createEstimate(
        sample, listAllRanges(sample, _ -> true), listAllRanges(sample, filter));
  }

  /** Returns, without I/O, ranges that have all rows of {@code file}. */
  public List<FileRange> coverFile(DataFile file, RangeEstimate estimate, double minRowCount) {
    return format.needsMetadataToSplit()
        ? estimate.divideFile(file.object().length(), minRowCount)
        : lister.apply(file, _ -> true);
  }

  /** Returns what may match of a range that {@link #coverFile} has returned. */
  public List<FileRange> pruneRange(DataFile file, long start, long end) {
    return format.needsMetadataToSplit()
        ? lister.apply(file, filter).stream()
            .filter(range -> range.start() >= start && range.start() < end)
            .toList()
        : List.of(new FileRange(start, end, 0, 0));
  }

  private List<FileRange> listAllRanges(List<DataFile> files, RangeFilter rangeFilter) {
    return ParallelRequests.mapInParallel(files, file -> lister.apply(file, rangeFilter)).stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Bounds the plan of files with very many row groups. A merged range includes pruned ones. */
  private List<FileRange> mergeRanges(List<FileRange> ranges, int maxCount) {
    if (ranges.size() <= maxCount || !format.needsMetadataToSplit()) {
      return ranges;
    }
    List<FileRange> sortedRanges =
        ranges.stream().sorted(Comparator.comparingLong(FileRange::start)).toList();
    return Lists.partition(sortedRanges, Math.ceilDiv(ranges.size(), maxCount)).stream()
        .map(
            run ->
                new FileRange(
                    run.getFirst().start(),
                    run.getLast().end(),
                    run.stream().mapToLong(FileRange::rowCount).sum(),
                    run.stream().mapToLong(FileRange::byteCount).sum()))
        .toList();
  }
}
