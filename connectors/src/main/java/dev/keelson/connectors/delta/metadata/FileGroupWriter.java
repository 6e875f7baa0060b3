package dev.keelson.connectors.delta.metadata;

import dev.keelson.formats.FileRange;
import dev.keelson.protocol.connector.FileGroup;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.Split;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUpload;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes the files of a large scan to a manifest, in groups that each become one split. The plan,
 * which the leader holds in memory, then does not grow with the number of files.
 */
public final class FileGroupWriter implements AutoCloseable {
  /** A scan of up to this many files needs no manifest. */
  public static final int MAX_SPLIT_COUNT = 16_384;

  /**
   * A group ends at a file count or at a size. These limits rise for scans that would get too many
   * groups.
   */
  private static final int GROUP_FILE_COUNT = 128;

  private static final long GROUP_BYTES = 32 << 20;

  private final ObjectUpload manifest;
  private final long maxFileCount;
  private final long maxBytes;
  private final double rowsPerByte;
  private final double expansionFactor;
  private final List<FileRange> ranges = new ArrayList<>();
  private final FileGroup.Builder group = FileGroup.newBuilder();
  private long groupBytes;

  /** {@code sampleSplits} are those of the files of {@code sample}. */
  public FileGroupWriter(
      ObjectUpload manifest,
      FileSample sample,
      List<Split> sampleSplits,
      List<Expression> conditions) {
    this.manifest = manifest;
    maxFileCount = Math.max(GROUP_FILE_COUNT, 2 * sample.getFileCount() / MAX_SPLIT_COUNT);
    maxBytes = Math.max(GROUP_BYTES, sample.getByteCount() / MAX_SPLIT_COUNT);
    double sampleBytes = (double) sample.listFiles().stream().mapToLong(FileSplit::getLength).sum();
    rowsPerByte = sampleSplits.stream().mapToDouble(Split::rowCount).sum() / sampleBytes;
    expansionFactor = sampleSplits.stream().mapToDouble(Split::byteCount).sum() / sampleBytes;
    conditions.forEach(condition -> group.addConditions(condition.toByteString()));
  }

  public void addFile(FileSplit file) {
    group.addFiles(file);
    groupBytes += file.getLength();
    if (group.getFilesCount() >= maxFileCount || groupBytes >= maxBytes) {
      flushGroup();
    }
  }

  /** Completes the manifest. {@code tableUri} names the splits in errors. */
  public List<Split> completeSplits(String tableUri) {
    if (group.getFilesCount() > 0) {
      flushGroup();
    }
    ObjectMetadata object = manifest.complete();
    FileSplit.Builder split =
        FileSplit.newBuilder()
            .setIsFileGroup(true)
            .setUri(object.uri())
            .setLength(object.length())
            .setVersion(object.version());
    return ranges.stream()
        .map(
            range ->
                new Split(
                    split.setStart(range.start()).setEnd(range.end()).build().toByteString(),
                    range.rowCount(),
                    range.byteCount(),
                    tableUri))
        .toList();
  }

  @Override
  public void close() {
    manifest.close();
  }

  private void flushGroup() {
    byte[] content = group.build().toByteArray();
    manifest.write(content, 0, content.length);
    long start = ranges.isEmpty() ? 0 : ranges.getLast().end();
    ranges.add(
        new FileRange(
            start,
            start + content.length,
            (long) Math.ceil(groupBytes * rowsPerByte),
            (long) Math.ceil(groupBytes * expansionFactor)));
    group.clearFiles();
    groupBytes = 0;
  }
}
