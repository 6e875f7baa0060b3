package dev.keelson.connectors.kafka.read;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** An external merge sort by {@link KeyChange#ORDER}, whose runs are objects in storage. */
final class KeyChangeSorter {
  /** A merge holds one block of each of this many runs, which together fill the buffer. */
  private static final int MAX_MERGED_RUN_COUNT = 32;

  private record Block(long position, int length, int checksum) {}

  private record Run(ObjectMetadata object, List<Block> blocks) {}

  private final ObjectStore store;
  private final String directoryUri;
  private final long maxBufferBytes;
  private final Runnable cancellationCheck;
  private final List<KeyChange> buffer = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();
  private long bufferBytes;

  KeyChangeSorter(
      ObjectStore store, String directoryUri, long maxBufferBytes, Runnable cancellationCheck) {
    this.store = store;
    this.directoryUri = directoryUri;
    this.maxBufferBytes = maxBufferBytes;
    this.cancellationCheck = cancellationCheck;
  }

  void addChange(KeyChange change) {
    buffer.add(change);
    bufferBytes += change.getRetainedBytes();
    if (bufferBytes >= maxBufferBytes) {
      drainBuffer(this::writeRun);
    }
  }

  /** Removes all changes, and passes them to {@code output} in order. */
  void drainChanges(Consumer<Iterator<KeyChange>> output) {
    if (runs.isEmpty()) {
      drainBuffer(output);
      return;
    }
    if (!buffer.isEmpty()) {
      drainBuffer(this::writeRun);
    }
    while (runs.size() > MAX_MERGED_RUN_COUNT) {
      mergeFirstRuns(MAX_MERGED_RUN_COUNT, this::writeRun);
    }
    mergeFirstRuns(runs.size(), output);
  }

  private void drainBuffer(Consumer<Iterator<KeyChange>> output) {
    buffer.sort(KeyChange.ORDER);
    output.accept(buffer.iterator());
    buffer.clear();
    bufferBytes = 0;
  }

  private void mergeFirstRuns(int runCount, Consumer<Iterator<KeyChange>> output) {
    List<Run> mergedRuns = List.copyOf(runs.subList(0, runCount));
    runs.subList(0, runCount).clear();
    output.accept(
        Iterators.mergeSorted(Lists.transform(mergedRuns, this::readRun), KeyChange.ORDER));
    store.deleteObjects(Lists.transform(mergedRuns, run -> run.object().uri()));
  }

  private void writeRun(Iterator<KeyChange> changes) {
    try (ObjectUpload upload =
        store.createUpload(directoryUri + "/" + UUID.randomUUID() + ".run")) {
      List<Block> blocks = new ArrayList<>();
      ByteWriter block = new ByteWriter(0);
      for (long position = 0; changes.hasNext(); position += block.getSize()) {
        cancellationCheck.run();
        block.setSize(0);
        while (changes.hasNext() && block.getSize() < maxBufferBytes / MAX_MERGED_RUN_COUNT) {
          changes.next().writeChange(block);
        }
        upload.write(block.getArray(), 0, block.getSize());
        blocks.add(
            new Block(
                position,
                block.getSize(),
                BatchCodec.computeChecksum(block.getArray(), 0, block.getSize())));
      }
      runs.add(new Run(upload.complete(), blocks));
    }
  }

  private Iterator<KeyChange> readRun(Run run) {
    Iterator<Block> blocks = run.blocks().iterator();
    return new Iterator<>() {
      private ByteReader input = new ByteReader(new byte[0]);

      @Override
      public boolean hasNext() {
        return input.hasRemaining() || blocks.hasNext();
      }

      @Override
      public KeyChange next() {
        if (!input.hasRemaining()) {
          input = readBlock(run.object(), blocks.next());
        }
        return KeyChange.readChange(input);
      }
    };
  }

  private ByteReader readBlock(ObjectMetadata object, Block block) {
    cancellationCheck.run();
    byte[] bytes = new byte[block.length()];
    store.readRange(object, block.position(), ByteBuffer.wrap(bytes));
    if (BatchCodec.computeChecksum(bytes, 0, bytes.length) != block.checksum()) {
      throw ByteReader.createCorruptionError(
          "a block of %s has a wrong checksum".formatted(object.uri()));
    }
    return new ByteReader(bytes);
  }
}
