package dev.keelson.connectors.file.metadata;

import dev.keelson.formats.FileFormat;
import dev.keelson.formats.FileRange;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.io.ParallelRequests;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Divides files into ranges. Reading the metadata of thousands of files would take longer than a
 * large cluster needs for their rows, so their ranges are extrapolated from a sample, unless the
 * sample shows that the metadata lets the filter skip something.
 */
public final class SplitPlanner {
  private static final int MAX_EXACT_FILE_COUNT = 128;
  private static final int SAMPLE_FILE_COUNT = 32;
  private static final int MAX_RANGE_COUNT = 16_384;

  private SplitPlanner() {}

  /** Returns the ranges of each of {@code files}. {@code lister} reads the metadata of one file. */
  public static List<List<FileRange>> listRanges(
      FileFormat format,
      List<DataFile> files,
      RangeFilter filter,
      BiFunction<DataFile, RangeFilter, List<FileRange>> lister) {
    if (files.size() > MAX_EXACT_FILE_COUNT && format.needsMetadataToSplit()) {
      List<DataFile> sample = FileListing.selectSample(files, SAMPLE_FILE_COUNT);
      List<FileRange> ranges = listAll(sample, file -> lister.apply(file, _ -> true));
      if (!ranges.isEmpty() && ranges.equals(listAll(sample, file -> lister.apply(file, filter)))) {
        return extrapolateRanges(files, sumLengths(sample), ranges);
      }
    }
    return ParallelRequests.mapInParallel(files, file -> lister.apply(file, filter));
  }

  private static List<FileRange> listAll(
      List<DataFile> files, Function<DataFile, List<FileRange>> lister) {
    return ParallelRequests.mapInParallel(files, lister).stream().flatMap(List::stream).toList();
  }

  private static List<List<FileRange>> extrapolateRanges(
      List<DataFile> files, long sampleLength, List<FileRange> sample) {
    double rowsPerByte =
        (double) sample.stream().mapToLong(FileRange::rowCount).sum() / sampleLength;
    double expansion =
        (double) sample.stream().mapToLong(FileRange::byteCount).sum() / sampleLength;
    long maxSampleRowCount = sample.stream().mapToLong(FileRange::rowCount).max().orElseThrow();
    double rangeLength =
        Math.max(maxSampleRowCount / rowsPerByte, (double) sumLengths(files) / MAX_RANGE_COUNT);
    List<List<FileRange>> result = new ArrayList<>();
    for (DataFile file : files) {
      long length = file.object().length();
      long count = Math.max(1, Math.round(length / rangeLength));
      long rowCount = (long) Math.ceil(rowsPerByte * length / count);
      long byteCount = (long) Math.ceil(expansion * length / count);
      result.add(
          LongStream.range(0, count)
              .mapToObj(
                  index ->
                      new FileRange(
                          length / count * index,
                          index + 1 == count ? length : length / count * (index + 1),
                          rowCount,
                          byteCount))
              .toList());
    }
    return result;
  }

  private static long sumLengths(List<DataFile> files) {
    return files.stream().mapToLong(file -> file.object().length()).sum();
  }
}
