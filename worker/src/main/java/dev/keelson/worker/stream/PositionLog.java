package dev.keelson.worker.stream;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchCodec;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.PositionEntry;
import dev.keelson.protocol.plan.PositionFile;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.StoredPositions;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the positions of a source in the storage, so that a checkpoint has only the latest changes
 * and the names of a few files. Each file is over twice as large as the next one, which makes their
 * count and the rewrites of an entry logarithmic. Only the source task's thread calls it.
 */
final class PositionLog {
  static final int MAX_RECENT_BYTES = 16 << 10;

  private final ObjectStore store;
  private final String directoryUri;
  private final List<PositionFile> files;
  private final Map<String, ByteString> recentPositions = new TreeMap<>();

  /** Continues {@code restored}, and writes new files to {@code directoryUri}. */
  PositionLog(ObjectStore store, String directoryUri, SourcePositions restored) {
    this.store = store;
    this.directoryUri = directoryUri;
    files = new ArrayList<>(restored.getStoredPositions().getFilesList());
    recentPositions.putAll(restored.getPositionsMap());
    recentPositions.putAll(restored.getStoredPositions().getRecentPositionsMap());
  }

  Map<String, ByteString> readPositions() {
    Map<String, ByteString> positions = new HashMap<>();
    for (PositionFile file : files) {
      readEntries(file)
          .forEachRemaining(entry -> positions.put(entry.getKey(), entry.getPosition()));
    }
    positions.putAll(recentPositions);
    positions.values().removeIf(ByteString::isEmpty);
    return positions;
  }

  /** Returns the positions after {@code changes}. The files of the result are durable. */
  StoredPositions appendChanges(Map<String, ByteString> changes) {
    recentPositions.putAll(changes);
    long recentBytes =
        recentPositions.entrySet().stream()
            .mapToLong(entry -> (long) entry.getKey().length() + entry.getValue().size())
            .sum();
    if (recentBytes > MAX_RECENT_BYTES) {
      flushRecentPositions(recentBytes);
    }
    return StoredPositions.newBuilder()
        .addAllFiles(files)
        .putAllRecentPositions(recentPositions)
        .build();
  }

  private void flushRecentPositions(long recentBytes) {
    Iterator<PositionEntry> entries =
        Iterators.transform(
            recentPositions.entrySet().iterator(),
            entry ->
                PositionEntry.newBuilder()
                    .setKey(entry.getKey())
                    .setPosition(entry.getValue())
                    .build());
    long mergedBytes = recentBytes;
    while (!files.isEmpty() && files.getLast().getByteCount() <= 2 * mergedBytes) {
      PositionFile file = files.removeLast();
      mergedBytes += file.getByteCount();
      entries = mergeEntries(readEntries(file), entries);
    }
    if (files.isEmpty()) {
      entries = Iterators.filter(entries, entry -> !entry.getPosition().isEmpty());
    }
    files.add(writeFile(entries));
    recentPositions.clear();
  }

  private static Iterator<PositionEntry> mergeEntries(
      Iterator<PositionEntry> olderEntries, Iterator<PositionEntry> newerEntries) {
    PeekingIterator<PositionEntry> older = Iterators.peekingIterator(olderEntries);
    PeekingIterator<PositionEntry> newer = Iterators.peekingIterator(newerEntries);
    return new AbstractIterator<>() {
      @Override
      protected @Nullable PositionEntry computeNext() {
        if (!newer.hasNext()) {
          return older.hasNext() ? older.next() : endOfData();
        }
        int order = older.hasNext() ? older.peek().getKey().compareTo(newer.peek().getKey()) : 1;
        if (order == 0) {
          older.next();
        }
        return order < 0 ? older.next() : newer.next();
      }
    };
  }

  private PositionFile writeFile(Iterator<PositionEntry> entries) {
    String uri = directoryUri + "/" + UUID.randomUUID() + ".positions";
    CRC32C checksum = new CRC32C();
    try (ObjectUpload upload = store.createUpload(uri)) {
      OutputStream output = new BufferedOutputStream(new CheckedOutputStream(upload, checksum));
      while (entries.hasNext()) {
        entries.next().writeDelimitedTo(output);
      }
      output.flush();
      return PositionFile.newBuilder()
          .setUri(uri)
          .setByteCount(upload.completeUniqueName().length())
          .setCrc32C((int) checksum.getValue())
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Iterator<PositionEntry> readEntries(PositionFile file) {
    byte[] content =
        store
            .readObject(file.getUri())
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.PATH_NOT_FOUND,
                        "Position file %s of the checkpoint does not exist"
                            .formatted(file.getUri())));
    if (BatchCodec.computeChecksum(content, 0, content.length) != file.getCrc32C()) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA,
          "Position file %s of the checkpoint has a wrong checksum".formatted(file.getUri()));
    }
    InputStream input = new ByteArrayInputStream(content);
    return new AbstractIterator<>() {
      @Override
      protected @Nullable PositionEntry computeNext() {
        try {
          PositionEntry entry = PositionEntry.parseDelimitedFrom(input);
          return entry == null ? endOfData() : entry;
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }
}
