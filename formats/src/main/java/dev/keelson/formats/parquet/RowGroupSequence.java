package dev.keelson.formats.parquet;

import com.google.common.collect.AbstractIterator;
import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.Field;
import dev.keelson.formats.FileRead;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The row groups of a list of reads, in order. It fetches remote footers ahead of their use. */
final class RowGroupSequence extends AbstractIterator<RowGroupSequence.Entry> {
  private static final int FOOTER_READ_AHEAD_COUNT = 8;

  private final Function<ObjectMetadata, ParquetFooter> footerReader;
  private final List<FileRead> reads;
  private final List<ObjectMetadata> files;
  private final Deque<Future<ParquetFooter>> footers = new ArrayDeque<>();
  private final Deque<Entry> entries = new ArrayDeque<>();
  private int nextFileIndex;
  private int nextReadIndex;
  private @Nullable Entry lastEntryOfFile;

  /** The {@code columns} of one row group, which belongs to the read at {@code readIndex}. */
  record Entry(int readIndex, ParquetFooter footer, int rowGroupIndex, List<Field> columns) {
    List<ByteRange> getChunkRanges() {
      return footer.getChunks(rowGroupIndex, columns).stream()
          .map(ParquetFooter::getRange)
          .toList();
    }
  }

  RowGroupSequence(Function<ObjectMetadata, ParquetFooter> footerReader, List<FileRead> reads) {
    this.footerReader = footerReader;
    this.reads = reads;
    files =
        IntStream.range(0, reads.size())
            .filter(this::startsFile)
            .mapToObj(index -> reads.get(index).file())
            .toList();
  }

  @Override
  protected @Nullable Entry computeNext() {
    while (entries.isEmpty() && nextReadIndex < reads.size()) {
      ParquetFooter footer = takeFooter();
      do {
        FileRead read = reads.get(nextReadIndex);
        for (int index : footer.findRowGroups(read.start(), read.end())) {
          entries.add(new Entry(nextReadIndex, footer, index, read.columns()));
        }
      } while (++nextReadIndex < reads.size() && !startsFile(nextReadIndex));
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

  private boolean startsFile(int readIndex) {
    return readIndex == 0 || !reads.get(readIndex).file().equals(reads.get(readIndex - 1).file());
  }

  private ParquetFooter takeFooter() {
    while (footers.size() < FOOTER_READ_AHEAD_COUNT && nextFileIndex < files.size()) {
      ObjectMetadata file = files.get(nextFileIndex++);
      FutureTask<ParquetFooter> footer = new FutureTask<>(() -> footerReader.apply(file));
      footers.add(footer);
      if (ObjectUris.isFileUri(file.uri())) {
        footer.run();
        break;
      }
      BackgroundThreads.startTask("parquet-footer", footer);
    }
    return ParallelRequests.getResult(footers.remove());
  }
}
