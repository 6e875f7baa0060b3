package dev.keelson.connectors.file.monitor;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.formats.RecordDecoder;
import dev.keelson.formats.event.EventDecoder;
import dev.keelson.spi.read.FieldPath;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.spi.read.ScanConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Decodes lines without emitting them, so that any thread can do it for the reader. Not
 * thread-safe.
 */
final class LineDecoder {
  /** Short lines can yield rows or errors that are far larger than their text. */
  private static final long MAX_RESULT_BYTES = 2 << 20;

  private static final int ERROR_OVERHEAD_BYTES = 100;

  /** What a reader emits. */
  sealed interface Item {}

  /** Rows, with the offset of each in its file. */
  @SuppressWarnings("ArrayRecordComponent") // Items are never compared.
  record Rows(RowBatch batch, long[] offsets) implements Item {}

  @SuppressWarnings("ArrayRecordComponent")
  record MalformedRecord(long offset, byte[] text, String reason) implements Item {}

  /** The items of the lines before the one at {@code endIndex}. */
  record Result(List<Item> items, List<String> warnings, int endIndex) {}

  private final EventDecoder decoder;
  private final List<Item> items = new ArrayList<>();
  private long resultBytes;

  LineDecoder(RecordDecoder recordDecoder) {
    decoder =
        new EventDecoder(
            recordDecoder,
            (_, offset, text, reason) -> {
              items.add(new MalformedRecord(offset, text, reason));
              resultBytes += ERROR_OVERHEAD_BYTES + reason.length();
            });
  }

  /** Decodes at least one of {@code lines}, from the line at {@code startIndex} on. */
  Result decodeLines(ScanEvent.Lines lines, int startIndex, Set<FieldPath> unreadFields) {
    ReaderWarnings warnings = new ReaderWarnings();
    int[] endIndex = {0};
    warnings.runTask(() -> endIndex[0] = addItems(lines, startIndex, unreadFields));
    Result result = new Result(List.copyOf(items), warnings.listMessages(), endIndex[0]);
    items.clear();
    resultBytes = 0;
    return result;
  }

  private int addItems(ScanEvent.Lines lines, int startIndex, Set<FieldPath> unreadFields) {
    BatchConsumer output = ScanConsumer.createUnfiltered(this::addRows, unreadFields);
    long chunkOffset = lines.position().getOffset() - lines.length();
    EventDecoder.Chunk records = decoder.startChunk(lines.bytes(), "", output);
    int[] lineEnds = lines.lineEnds();
    int lineIndex = startIndex;
    for (; lineIndex < lineEnds.length && resultBytes < MAX_RESULT_BYTES; lineIndex++) {
      int start = lineIndex == 0 ? 0 : lineEnds[lineIndex - 1] + 1;
      int end = lineEnds[lineIndex];
      if (!ByteSearch.isBlank(lines.bytes(), start, end)) {
        records.addRecord(start, end, chunkOffset + start);
      }
    }
    records.decodeRecords();
    decoder.flushRows(output);
    return lineIndex;
  }

  private void addRows(RowBatch batch) {
    items.add(new Rows(batch, decoder.copyRowOffsets(batch.getRowCount())));
    resultBytes += batch.getRetainedBytes() + (long) Long.BYTES * batch.getRowCount();
  }
}
