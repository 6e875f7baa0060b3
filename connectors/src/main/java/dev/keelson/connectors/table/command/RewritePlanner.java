package dev.keelson.connectors.table.command;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.protocol.connector.FileGroup;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.connector.PartitionValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Packs the files that OPTIMIZE or VACUUM rewrites into groups of one partition each. Both take the
 * files with a deletion vector, and OPTIMIZE also the small ones. Files keep the order of the log,
 * and so rows the order of their arrival. If dropped fields are to be erased, the other files form
 * groups of their own, whose tasks check each footer.
 */
final class RewritePlanner {
  private static final long OPTIMIZE_GROUP_BYTES = 128 << 20;

  /** A group shrinks when it is rewritten. Its result must not count as small again. */
  private static final long MAX_SMALL_FILE_BYTES = OPTIMIZE_GROUP_BYTES / 2;

  /** VACUUM need not merge files, so it prefers more tasks. */
  private static final long VACUUM_GROUP_BYTES = 4 << 20;

  private static final int MAX_GROUP_FILE_COUNT = 4096;

  /**
   * Bounds the heap for the incomplete groups of many partitions. Exceeding it only makes groups
   * smaller.
   */
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  private static final int GROUP_OVERHEAD_BYTES = 400;
  private static final int ESTIMATED_ROW_BYTES = 20;

  /** The files of one rewrite. */
  static final class Group {
    /** Concatenated messages are one message with the files of all. */
    private final ByteWriter encodedFiles = new ByteWriter(0);

    private final boolean needsFooterCheck;
    private int fileCount;
    private long byteCount;
    private long rowCount;
    private boolean hasDeletedRows;

    private Group(boolean needsFooterCheck) {
      this.needsFooterCheck = needsFooterCheck;
    }

    /** Returns a {@link FileGroup}. */
    byte[] encodeFiles() {
      // A small file that has no other one to be merged with may also store a dropped field.
      return Bytes.concat(
          encodedFiles.toByteArray(),
          FileGroup.newBuilder().setNeedsFooterCheck(!needsRewrite()).build().toByteArray());
    }

    private boolean needsRewrite() {
      return !needsFooterCheck && (fileCount > 1 || hasDeletedRows);
    }

    long getByteCount() {
      return byteCount;
    }

    long getRowCount() {
      return rowCount;
    }

    private long getRetainedBytes() {
      return fileCount == 0 ? 0 : GROUP_OVERHEAD_BYTES + encodedFiles.getArray().length;
    }
  }

  private record GroupKey(List<PartitionValue> partitionValues, boolean needsFooterCheck) {}

  private final boolean mergesSmallFiles;
  private final boolean erasesDroppedFields;
  private final Consumer<Group> output;

  /** In the order of their last use. */
  private final LinkedHashMap<GroupKey, Group> groupsByPartition = new LinkedHashMap<>();

  private long bufferedBytes;

  RewritePlanner(boolean mergesSmallFiles, boolean erasesDroppedFields, Consumer<Group> output) {
    this.erasesDroppedFields = erasesDroppedFields;
    this.mergesSmallFiles = mergesSmallFiles;
    this.output = output;
  }

  void planGroups(TableSnapshot snapshot) {
    snapshot.forEachFile(
        file -> {
          boolean isSelected =
              file.getDeletedRowCount() > 0
                  || (mergesSmallFiles && file.getSize() < MAX_SMALL_FILE_BYTES);
          if (isSelected || erasesDroppedFields) {
            addFile(file, snapshot.getCodec().describeFile(file), !isSelected);
          }
        });
    groupsByPartition.values().forEach(this::emitGroup);
  }

  private void addFile(TableFile tableFile, FileSplit file, boolean needsFooterCheck) {
    GroupKey key = new GroupKey(tableFile.getPartitionValues(), needsFooterCheck);
    Group group =
        Objects.requireNonNullElseGet(
            groupsByPartition.remove(key), () -> new Group(needsFooterCheck));
    bufferedBytes -= group.getRetainedBytes();
    byte[] encodedFile = FileGroup.newBuilder().addFiles(file).build().toByteArray();
    group.encodedFiles.writeBytes(encodedFile, 0, encodedFile.length);
    group.fileCount++;
    group.byteCount += file.getLength();
    group.rowCount += tableFile.findRowCount().orElse(file.getLength() / ESTIMATED_ROW_BYTES);
    group.hasDeletedRows |= file.hasDeletionVector();
    if (group.fileCount == MAX_GROUP_FILE_COUNT
        || group.byteCount >= (mergesSmallFiles ? OPTIMIZE_GROUP_BYTES : VACUUM_GROUP_BYTES)) {
      emitGroup(group);
      return;
    }
    groupsByPartition.put(key, group);
    bufferedBytes += group.getRetainedBytes();
    while (bufferedBytes > MAX_BUFFERED_BYTES) {
      Group oldest = requireNonNull(groupsByPartition.pollFirstEntry()).getValue();
      bufferedBytes -= oldest.getRetainedBytes();
      emitGroup(oldest);
    }
  }

  private void emitGroup(Group group) {
    if (group.needsRewrite() || erasesDroppedFields) {
      output.accept(group);
    }
  }
}
