package dev.keelson.connectors.table.format;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.RangeFilter;
import dev.keelson.protocol.connector.TableWriteFormat;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableVersion;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One version of a table. It can have millions of files, so each traversal may read them from
 * storage again, and a caller that collects them must reserve the memory. {@link TableLog} says how
 * long it is valid.
 */
public interface TableSnapshot {
  boolean exists();

  /** Returns -1 if the table does not exist. */
  long getVersion();

  /** Returns an opaque text that changes if the table is deleted and created again. */
  String getTableId();

  /** Returns a hash of the table's id, schema, column mapping and partitioning. */
  long getSchemaFingerprint();

  TableMetadata getMetadata();

  /**
   * Returns false if the metadata has changed after the version's commit, without a new version.
   */
  default boolean hasMetadataOfCommit() {
    return true;
  }

  /**
   * Returns the version that {@code selector} stands for by the format's own records, such as an
   * id. Without a result, the selector is a version, or a time in the {@link TableHistory}.
   */
  default OptionalLong findRecordedVersion(TableVersion selector) {
    return OptionalLong.empty();
  }

  TableMarkers getMarkers();

  /** Throws unless the table exists, and has only features that Keelson can read. */
  void checkReadable();

  /** Throws {@code UNSUPPORTED} unless Keelson may commit to the table and delete its files. */
  void checkWritable();

  /** Emits the live files, oldest first. */
  void forEachFile(Consumer<TableFile> output);

  /**
   * Emits the live files that may have a row which satisfies {@code filter}, oldest first. A format
   * with an index of its files overrides this.
   */
  default void forEachMatchingFile(RangeFilter filter, Consumer<TableFile> output) {
    FileCodec codec = getCodec();
    forEachFile(
        file -> {
          if (codec.canMatch(file, filter)) {
            output.accept(file);
          }
        });
  }

  /** Emits the live files that are known without a storage request, which are the latest ones. */
  void forEachCachedFile(Consumer<TableFile> output);

  /** Emits the live files, and the tombstones of the files that earlier versions may need. */
  void forEachEntry(Consumer<FileEntry> output);

  /** Returns false only if the table has no live file. It makes no storage request. */
  boolean mayHaveFiles();

  boolean allowsNewDeletionVectors();

  /** Returns what tasks need to write files for a commit that leaves {@code metadata}. */
  TableWriteFormat createWriteFormat(TableMetadata metadata);

  /** Returns the metadata with which {@code target} creates or replaces the table. */
  TableMetadata defineMetadata(TableTarget target, boolean isStream);

  /**
   * Returns the metadata after the {@code commands} of ALTER TABLE, or throws if one is invalid.
   */
  TableMetadata alterMetadata(List<TableCommand> commands);

  /**
   * Returns the metadata after a RESTORE to the earlier version {@code restored}.
   *
   * @param errorFactory gets the reason for which the format does not support that
   */
  TableMetadata restoreMetadata(
      TableSnapshot restored, Function<String, KeelsonException> errorFactory);

  default TableSchema getSchema() {
    return getMetadata().getSchema();
  }

  default FileCodec getCodec() {
    return getMetadata().getCodec();
  }
}
