package dev.keelson.formats.parquet;

import com.google.common.collect.AbstractIterator;
import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.Field;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.spi.read.FieldPath;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The row groups of a list of reads, in order. It fetches remote footers ahead of their use. */
final class RowGroupSequence extends AbstractIterator<RowGroupSequence.Entry> {
  private static final int FOOTER_READ_AHEAD_COUNT = 8;

  private final ObjectStore store;
  private final Function<ObjectMetadata, ParquetFooter> footerReader;
  private final List<FileRead> reads;
  private final Deque<Future<List<Entry>>> openedFiles = new ArrayDeque<>();
  private final Deque<Entry> entries = new ArrayDeque<>();
  private int nextReadIndex;
  private @Nullable Entry lastEntryOfFile;

  /** The {@code columns} of one row group, which belongs to the read at {@code readIndex}. */
  record Entry(
      int readIndex,
      ParquetFooter footer,
      int rowGroupIndex,
      List<Field> columns,
      PageCache.CachedFile cachedFile) {
    /** A reader requests an omitted chunk itself if it needs that after all. */
    List<ByteRange> listUncachedChunks(Set<FieldPath> unreadFields) {
      Set<List<String>> unreadPaths = new HashSet<>();
      for (Field column : columns) {
        unreadFields.stream()
            .filter(field -> field.columnName().equals(column.name()))
            .forEach(field -> unreadPaths.add(field.listNames(column)));
      }
      return footer.getChunks(rowGroupIndex, columns).stream()
          .filter(
              chunk -> !hasPrefix(Objects.requireNonNull(chunk.getPath_in_schema()), unreadPaths))
          .map(ParquetFooter::getRange)
          .filter(chunk -> !cachedFile.containsChunk(chunk))
          .toList();
    }
  }

  RowGroupSequence(
      ObjectStore store,
      Function<ObjectMetadata, ParquetFooter> footerReader,
      List<FileRead> reads) {
    this.footerReader = footerReader;
    this.store = store;
    this.reads = reads;
  }

  @Override
  protected @Nullable Entry computeNext() {
    while (entries.isEmpty() && (nextReadIndex < reads.size() || !openedFiles.isEmpty())) {
      openNextFiles();
      entries.addAll(ParallelRequests.getResult(openedFiles.remove()));
      lastEntryOfFile = entries.peekLast();
    }
    return entries.isEmpty() ? endOfData() : entries.remove();
  }

  /**
   * Returns whether {@code entry}, which must be the latest one, ends its file. It never blocks.
   */
  boolean endsFile(Entry entry) {
    return entry.equals(lastEntryOfFile);
  }

  private void openNextFiles() {
    while (openedFiles.size() < FOOTER_READ_AHEAD_COUNT && nextReadIndex < reads.size()) {
      int startIndex = nextReadIndex;
      ObjectMetadata file = reads.get(startIndex).file();
      while (nextReadIndex < reads.size() && reads.get(nextReadIndex).file().equals(file)) {
        nextReadIndex++;
      }
      int endIndex = nextReadIndex;
      FutureTask<List<Entry>> task = new FutureTask<>(() -> openFile(file, startIndex, endIndex));
      openedFiles.add(task);
      if (ObjectUris.isFileUri(file.uri())) {
        task.run();
        break;
      }
      BackgroundThreads.startTask("parquet-footer", task);
    }
  }

  /** Returns the row groups of the reads from {@code startIndex} to {@code endIndex}. */
  private List<Entry> openFile(ObjectMetadata file, int startIndex, int endIndex) {
    ParquetFooter footer = footerReader.apply(file);
    PageCache.CachedFile cachedFile =
        PageCache.getProcessCache()
            .openFile(
                store,
                file,
                reads.subList(startIndex, endIndex).stream()
                    .flatMap(
                        read ->
                            footer.findRowGroups(read.start(), read.end()).stream()
                                .flatMap(index -> listChunks(footer, index, read.columns())))
                    .toList());
    List<Entry> fileEntries = new ArrayList<>();
    for (int readIndex = startIndex; readIndex < endIndex; readIndex++) {
      FileRead read = reads.get(readIndex);
      for (int index : footer.findRowGroups(read.start(), read.end())) {
        fileEntries.add(new Entry(readIndex, footer, index, read.columns(), cachedFile));
      }
    }
    return fileEntries;
  }

  private static boolean hasPrefix(List<String> path, Set<List<String>> prefixes) {
    return !prefixes.isEmpty()
        && IntStream.rangeClosed(1, path.size())
            .anyMatch(length -> prefixes.contains(path.subList(0, length)));
  }

  private static Stream<ByteRange> listChunks(
      ParquetFooter footer, int rowGroupIndex, List<Field> columns) {
    return footer.getChunks(rowGroupIndex, columns).stream().map(ParquetFooter::getRange);
  }
}
