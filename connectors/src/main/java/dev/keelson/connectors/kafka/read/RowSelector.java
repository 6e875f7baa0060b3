package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.protocol.connector.KafkaCopy;
import dev.keelson.spi.Changelog;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Decides which records of a complete copy are the rows of a view. */
record RowSelector(
    TopicCopy copy,
    int fileCount,
    long recordCount,
    boolean hasTombstones,
    MemoryReservation memory,
    Runnable cancellationCheck) {
  private static final long MIN_SORT_BYTES = 1 << 20;
  private static final long MAX_SORT_BYTES = 64 << 20;

  /** Receives a record with its position, which has its file index and its index in that file. */
  private interface PositionConsumer {
    void acceptRecord(RawRecord record, long position);
  }

  void writeSelections(int viewIndex, KafkaCopy.View view) {
    // A BitSet doubles its capacity as it grows.
    long baseBytes = TopicCopy.TARGET_FILE_BYTES + 2 * recordCount / Byte.SIZE;
    List<BitSet> selections = Stream.generate(BitSet::new).limit(fileCount).toList();
    LongConsumer output =
        position -> selections.get((int) (position >>> Integer.SIZE)).set((int) position);
    if (Changelog.hasColumns(view.getTable())) {
      memory.resize(baseBytes);
      scanView(view, (_, position) -> output.accept(position));
    } else if (view.getTable().getPrimaryKeyCount() > 0) {
      selectLatestRecords(view, reserveSortBuffers(memory, baseBytes, recordCount), output);
    } else {
      memory.resize(baseBytes + TopicCopy.TARGET_FILE_BYTES + TombstoneCheck.MAX_BUFFER_BYTES);
      selectAllRecords(view, output);
    }
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      cancellationCheck.run();
      copy.writeSelection(viewIndex, fileIndex, selections.get(fileIndex));
    }
  }

  /** Returns the size of each of the two buffers. */
  static long reserveSortBuffers(MemoryReservation memory, long baseBytes, long recordCount) {
    long sortBytes =
        Math.clamp(2 * recordCount * KeyChange.OVERHEAD_BYTES, MIN_SORT_BYTES, MAX_SORT_BYTES);
    while (sortBytes >= 2 * MIN_SORT_BYTES && !memory.tryResize(baseBytes + 2 * sortBytes)) {
      sortBytes /= 2;
    }
    memory.resize(baseBytes + 2 * sortBytes);
    return sortBytes;
  }

  private void selectLatestRecords(KafkaCopy.View view, long sortBytes, LongConsumer output) {
    UpsertResolver resolver =
        new UpsertResolver(
            copy.table(),
            view.getTable(),
            hasTombstones,
            () -> new KeyChangeSorter(copy.store(), copy.uri(), sortBytes, cancellationCheck));
    scanView(view, resolver::addRecord);
    resolver.emitLivePositions(output);
  }

  private void selectAllRecords(KafkaCopy.View view, LongConsumer output) {
    TombstoneCheck tombstones =
        new TombstoneCheck(
            copy.table(), records -> scanView(view, (record, _) -> records.acceptRecord(record)));
    scanView(
        view,
        (record, position) -> {
          if (record.hasValue()) {
            output.accept(position);
          } else if (!view.getSkipsTombstones()) {
            tombstones.acceptRecord(record);
          }
        });
    tombstones.checkTombstones();
  }

  private void scanView(KafkaCopy.View view, PositionConsumer output) {
    for (int fileIndex = 0; fileIndex < fileCount; fileIndex++) {
      cancellationCheck.run();
      AtomicLong nextPosition = new AtomicLong((long) fileIndex << Integer.SIZE);
      copy.readRecords(
          fileIndex,
          _ -> true,
          record -> {
            long position = nextPosition.getAndIncrement();
            if (record.offset >= view.getStartOffsetsOrDefault(record.partition, 0)
                && record.offset < view.getEndOffsetsOrDefault(record.partition, 0)) {
              output.acceptRecord(record, position);
            }
          });
    }
  }
}
