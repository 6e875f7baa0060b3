package dev.keelson.connectors.table.command;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.metadata.DataFile;
import dev.keelson.formats.FileRange;
import dev.keelson.protocol.connector.FileGroup;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.spi.Split;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Stores the groups of a rewrite as length-prefixed {@link FileGroup}s, so that the job's plan does
 * not grow with the number of files.
 */
final class RewriteManifest implements AutoCloseable {
  private static final int MAX_SPLIT_COUNT = 16_384;

  private final ObjectUpload upload;
  private List<FileRange> ranges = new ArrayList<>();
  private long groupsPerRange = 1;
  private long groupCount;

  RewriteManifest(ObjectUpload upload) {
    this.upload = upload;
  }

  /** Emits each group of a result of {@link #completeSplits}. */
  static void readGroups(ObjectStore store, FileSplit split, Consumer<FileGroup> output) {
    ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(split.getEnd() - split.getStart()));
    store.readRange(DataFile.ofSplit(split).object().ignoreVersion(), split.getStart(), content);
    content.rewind();
    while (content.hasRemaining()) {
      output.accept(
          Messages.parseMessage(
              FileGroup.parser(), ByteString.copyFrom(content, content.getInt())));
    }
  }

  void addGroup(RewritePlanner.Group group) {
    byte[] content = group.encodeFiles();
    upload.write(Ints.toByteArray(content.length), 0, Integer.BYTES);
    upload.write(content, 0, content.length);
    long start = ranges.isEmpty() ? 0 : ranges.getLast().end();
    FileRange range =
        new FileRange(
            start,
            start + Integer.BYTES + content.length,
            group.getRowCount(),
            group.getByteCount());
    ranges.add(
        groupCount++ % groupsPerRange == 0
            ? range
            : mergeRanges(List.of(ranges.removeLast(), range)));
    if (ranges.size() > MAX_SPLIT_COUNT) {
      ranges =
          new ArrayList<>(
              Lists.transform(Lists.partition(ranges, 2), RewriteManifest::mergeRanges));
      groupsPerRange *= 2;
    }
  }

  /** Completes the manifest, if it has a group. {@code tableUri} names the splits in errors. */
  List<Split> completeSplits(String tableUri) {
    if (ranges.isEmpty()) {
      return List.of();
    }
    DataFile manifest = new DataFile(upload.complete(), List.of());
    return ranges.stream()
        .map(
            range ->
                new Split(
                    manifest.createSplit(range, FileSplit.getDefaultInstance()).descriptor(),
                    range.rowCount(),
                    range.byteCount(),
                    tableUri))
        .toList();
  }

  @Override
  public void close() {
    upload.close();
  }

  private static FileRange mergeRanges(List<FileRange> adjacentRanges) {
    return new FileRange(
        adjacentRanges.getFirst().start(),
        adjacentRanges.getLast().end(),
        adjacentRanges.stream().mapToLong(FileRange::rowCount).sum(),
        adjacentRanges.stream().mapToLong(FileRange::byteCount).sum());
  }
}
