package dev.keelson.execution.stream.state;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.control.StateFile;
import java.nio.file.Path;
import java.util.OptionalInt;

/**
 * A state file, restricted to a range of key groups. Any thread may open a cursor or upload it.
 * Only the task's thread starts lookups and closes it.
 */
final class SortedRun implements AutoCloseable {
  private final RunFile file;
  private final KeyGroupRange keyGroups;
  private final RunLayout layout;
  private final RunIndex index;
  private int idleSnapshotCount;
  private volatile OptionalInt storedChecksum = OptionalInt.empty();

  /** Takes ownership of {@code file}. */
  SortedRun(RunFile file, KeyGroupRange keyGroups) {
    this.file = file;
    this.keyGroups = keyGroups;
    try {
      this.layout = readHeader(file);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
    this.index = new RunIndex(file, layout);
  }

  private static RunLayout readHeader(RunFile file) {
    byte[] header = new byte[RunLayout.MAX_HEADER_BYTES];
    file.readFully(
        0, header, Math.clamp(file.getByteCount(), RunLayout.MIN_HEADER_BYTES, header.length));
    return RunLayout.decodeHeader(header, file.getUri());
  }

  RunFile getFile() {
    return file;
  }

  RunIndex getIndex() {
    return index;
  }

  Path getPath() {
    return file.getPath();
  }

  /** Returns the size of the whole file. */
  long getByteCount() {
    return file.getByteCount();
  }

  /** Returns the share of this run's key groups in the size of the file. */
  long estimateByteCount() {
    return scaleToKeyGroups(file.getByteCount());
  }

  long estimateEntryCount() {
    return scaleToKeyGroups(layout.entryCount());
  }

  private long scaleToKeyGroups(long count) {
    return Math.ceilDiv(count * keyGroups.getGroupCount(), layout.keyGroups().getGroupCount());
  }

  KeyGroupRange getKeyGroups() {
    return keyGroups;
  }

  KeyRanges getKeyRanges() {
    return layout.keyRanges();
  }

  EntryForm getForm() {
    return layout.form();
  }

  ByteString readContent() {
    byte[] content = new byte[Math.toIntExact(file.getByteCount())];
    file.readFully(0, content, content.length);
    verifyChecksums();
    return ByteString.copyFrom(content);
  }

  /**
   * Reads the whole file. A copy of it must not reach a checkpoint unless this passes afterwards.
   */
  void verifyChecksums() {
    var _ = readHeader(file);
    index.verifySections();
    BucketReader buckets = openBuckets(layout.keyGroups());
    while (buckets.readBucket()) {
      // Reading a bucket verifies it.
    }
  }

  /** Sets the CRC32C of the whole object in storage. */
  void setStoredChecksum(int crc32c) {
    storedChecksum = OptionalInt.of(crc32c);
  }

  StateFile describeFile() {
    StateFile.Builder description = StateFile.newBuilder();
    storedChecksum.ifPresent(description::setCrc32C);
    return description
        .setUri(file.getUri())
        .setByteCount(file.getByteCount())
        .setKeyGroupStart(keyGroups.start())
        .setKeyGroupEnd(keyGroups.end())
        .build();
  }

  /** Follows each lookup that has used the index. */
  void recordLookup() {
    idleSnapshotCount = 0;
    if (file.isRemote()) {
      file.startDownloadIfDue(
          estimateByteCount(),
          this::listRequiredRanges,
          keyGroups.equals(layout.keyGroups())
              ? getPath()
              : StateFiles.getPartialCopyPath(getPath(), keyGroups));
    }
  }

  /** Unloads the index once no lookup has used it for {@code maxIdleSnapshotCount} calls. */
  void recordSnapshot(int maxIdleSnapshotCount) {
    if (idleSnapshotCount < maxIdleSnapshotCount && ++idleSnapshotCount == maxIdleSnapshotCount) {
      index.unloadPages();
    }
  }

  private ByteRanges listRequiredRanges() {
    ByteRanges ranges = ByteRanges.ofRange(0, layout.getBucketsOffset());
    ranges.addRange(findBucketsStart(keyGroups), findBucketsEnd(keyGroups));
    return ranges;
  }

  EntryCursor openCursor() {
    return openCursor(keyGroups);
  }

  /** {@code range} is within the key groups of this run. */
  EntryCursor openCursor(KeyGroupRange range) {
    return new RunCursor(openBuckets(range), range);
  }

  /** Requires a form with a word count. */
  WordKeySource openKeyReader() {
    return new RunKeyReader(openBuckets(keyGroups), keyGroups);
  }

  private BucketReader openBuckets(KeyGroupRange range) {
    return new BucketReader(file, findBucketsStart(range), findBucketsEnd(range));
  }

  private long findBucketsStart(KeyGroupRange range) {
    return range.start() == layout.keyGroups().start()
        ? layout.getBucketsOffset()
        : index.readBucketsStart(range);
  }

  private long findBucketsEnd(KeyGroupRange range) {
    return range.end() == layout.keyGroups().end()
        ? file.getByteCount()
        : index.readBucketsEnd(range);
  }

  @Override
  public void close() {
    index.close();
    file.close();
  }
}
