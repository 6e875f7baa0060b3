package dev.keelson.connectors.file.manifest;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.encoding.Zlib;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.connectors.file.metadata.FileSample;
import dev.keelson.connectors.file.metadata.RangeEstimate;
import dev.keelson.connectors.file.metadata.SplitPlanner;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.ManifestIndex;
import dev.keelson.protocol.connector.ManifestPage;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Keeps the file list of a large scan in the job's directory, so that the plan has one split, and a
 * task only a range of its parts. See journal/scan-manifests.md.
 *
 * @param fileResolver is {@link FileListing#resolveFiles}, for a worker that has no listing
 */
public record ManifestStore(
    ConnectorContext context, Function<List<FileSplit>, List<DataFile>> fileResolver) {
  /** A scan up to both limits keeps its splits in the plan, which saves each task a request. */
  public static final int MAX_PLANNED_FILE_COUNT = 8192;

  public static final long MAX_PLANNED_BYTES = 1L << 40;

  /** Few enough that their lookup never lists a directory, which could have a million files. */
  private static final int RESOLVED_FILE_COUNT = 32;

  public boolean canWrite() {
    return context.plannedJobId().isPresent();
  }

  /** Returns the split of the files that {@code files} emits, and that {@code sample} has seen. */
  public Split writeManifest(
      Consumer<Consumer<FileSplit>> files,
      FileSample sample,
      SplitPlanner planner,
      FileSplit template,
      List<Expression> conditions) {
    RangeEstimate estimate = planner.sampleRanges(fileResolver.apply(sample.listFiles()));
    String uri =
        context.getJobDirectory(context.plannedJobId().orElseThrow())
            + "/file-groups/"
            + UUID.randomUUID();
    try (ManifestWriter writer =
        new ManifestWriter(
            context.objectStore().createUpload(uri),
            sample.getFileCount(),
            estimate.rowsPerByte() * sample.getByteCount())) {
      files.accept(
          file ->
              writer.addFile(
                  file,
                  planner.coverFile(
                      DataFile.ofSplit(file), estimate, (double) writer.getTargetPartRows())));
      return writer.completeSplit(template, conditions, estimate.getMaxRetainedFraction());
    }
  }

  /** Returns the splits that {@code planner} retains of the parts {@code [start, end)}. */
  public List<Split> listParts(
      FileSplit manifest,
      int start,
      int end,
      SplitPlanner planner,
      Consumer<List<DataFile>> fileVerifier) {
    FileSplit template = manifest.toBuilder().clearManifest().build();
    List<Split> splits = new ArrayList<>();
    for (List<FileSplit> entries :
        Lists.partition(readEntries(manifest, start, end), RESOLVED_FILE_COUNT)) {
      List<DataFile> files = fileResolver.apply(entries);
      fileVerifier.accept(files);
      ParallelRequests.mapInParallel(
              IntStream.range(0, entries.size()).boxed().toList(),
              index ->
                  Lists.transform(
                      planner.pruneRange(
                          files.get(index),
                          entries.get(index).getStart(),
                          entries.get(index).getEnd()),
                      range -> files.get(index).createSplit(range, template)))
          .forEach(splits::addAll);
    }
    return splits;
  }

  private List<FileSplit> readEntries(FileSplit manifest, int start, int end) {
    ManifestIndex index = manifest.getManifest();
    Objects.checkFromToIndex(start, end, index.getPartCount());
    List<FileSplit> entries = new ArrayList<>();
    long position = 0;
    for (int pageIndex = 0; pageIndex * index.getPartsPerPage() < end; pageIndex++) {
      int firstPart = pageIndex * index.getPartsPerPage();
      if (start < firstPart + index.getPartsPerPage()) {
        readPage(manifest, position, index.getPageLengths(pageIndex))
            .getPartsList()
            .subList(
                Math.max(0, start - firstPart), Math.min(index.getPartsPerPage(), end - firstPart))
            .forEach(part -> entries.addAll(part.getEntriesList()));
      }
      position += index.getPageLengths(pageIndex);
    }
    return entries;
  }

  private ManifestPage readPage(FileSplit manifest, long position, int length) {
    byte[] content = new byte[length];
    context
        .objectStore()
        .readRange(DataFile.ofSplit(manifest).object(), position, ByteBuffer.wrap(content));
    return Messages.parseMessage(
        ManifestPage.parser(),
        ByteString.copyFrom(Zlib.decompressBytes(content, "File list " + manifest.getUri())));
  }
}
