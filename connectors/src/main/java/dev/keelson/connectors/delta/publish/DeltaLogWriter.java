package dev.keelson.connectors.delta.publish;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.delta.metadata.CommitFile;
import dev.keelson.connectors.delta.metadata.DeltaCheckpoint;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.metadata.LogEntries;
import dev.keelson.connectors.file.write.DataFileWriter;
import dev.keelson.connectors.table.format.CommitSummary;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.storage.ChunkBuffer;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.ObjectUris;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Writes commits and checkpoints of any size in bounded memory. */
public final class DeltaLogWriter {

  private final DeltaLog log;
  private final ParquetFormat format;
  private final ObjectStore store;

  public DeltaLogWriter(DeltaLog log, ParquetFormat format) {
    this.log = log;
    this.format = format;
    store = log.getFiles().store();
  }

  /**
   * Tries to create the version after the snapshot's. After false, only a refreshed snapshot tells
   * whether the table has {@code entries}.
   */
  public boolean tryCommit(
      String operation, Map<String, String> parameters, boolean isBlindAppend, LogEntries entries) {
    long timeMillis = System.currentTimeMillis();
    ObjectNode information =
        DeltaJson.createObject()
            .put("timestamp", timeMillis)
            .put("operation", operation)
            .put("isBlindAppend", isBlindAppend)
            .put("engineInfo", CommitSummary.ENGINE_NAME)
            .put("txnId", UUID.randomUUID().toString());
    new TreeMap<>(parameters).forEach(information.putObject("operationParameters")::put);
    if (log.getSnapshot().getTableMetadata().isEnabled(DeltaMetadata.IN_COMMIT_TIMESTAMPS)) {
      long previousMillis =
          log.findLastCommit()
              .map(previous -> previous.readInformation().path("inCommitTimestamp").asLong())
              .orElse(0L);
      information.put("inCommitTimestamp", Math.max(timeMillis, previousMillis + 1));
    }
    try (CommitUpload commit =
        new CommitUpload(log.getFiles().getCommitUri(log.getSnapshot().getVersion() + 1))) {
      commit.addEntry(DeltaJson.createEntry("commitInfo", information));
      entries.forEachEntry(commit::addEntry);
      Optional<CommitFile> created = commit.completeIfAbsent();
      if (created.isEmpty() || log.confirmCommit(created.get())) {
        return created.isPresent();
      }
      withdrawIfTableReplaced(created.get());
      return false;
    }
  }

  /**
   * Deletes {@code commit} if its table was deleted or created again before the write, because it
   * would make the new table unreadable. Its predecessor can also be missing after a cleanup, but
   * then a checkpoint covers that version.
   */
  private void withdrawIfTableReplaced(CommitFile commit) {
    if (!log.getSnapshot().exists()) {
      return;
    }
    DeltaLogFiles files = log.getFiles();
    long version = log.getSnapshot().getVersion();
    JsonNode tableId = log.getSnapshot().getMetadata().path("id");
    String uri = files.getCommitUri(version + 1);
    List<ObjectMetadata> logFiles = files.listFiles(version);
    if (logFiles.isEmpty() || !logFiles.getLast().uri().equals(uri)) {
      return;
    }
    if ((logFiles.size() == 1 || !log.refreshSnapshot().getMetadata().path("id").equals(tableId))
        && commit.isStored()) {
      store.deleteObject(uri);
    }
  }

  /** Writes a checkpoint of the snapshot without the tombstones that match {@code isExpired}. */
  public void writeCheckpoint(Predicate<? super FileAction> isExpired) {
    DeltaSnapshot snapshot = log.getSnapshot();
    String uri = log.getFiles().getCheckpointUri(snapshot.getVersion());
    List<Field> columns = DeltaCheckpoint.ENTRY_TYPE.fields();
    List<DataType> types = columns.stream().map(Field::type).toList();
    ObjectNode hint = DeltaJson.createObject().put("version", snapshot.getVersion());
    boolean isCreated;
    try (DataFileWriter writer =
        new DataFileWriter(store.createUpload(uri), format, columns, uri, List.of())) {
      ChunkBuffer<List<?>> rows =
          new ChunkBuffer<>(
              RowBatch.TARGET_ROW_COUNT,
              chunk -> writer.addBatch(ColumnValues.createBatch(types, chunk)));
      Consumer<JsonNode> output =
          entry ->
              rows.accept(
                  (List<?>) requireNonNull(DeltaJson.toValue(DeltaCheckpoint.ENTRY_TYPE, entry)));
      output.accept(DeltaJson.createEntry("protocol", snapshot.getProtocol()));
      output.accept(DeltaJson.createEntry("metaData", snapshot.getMetadata()));
      snapshot
          .getTransactions()
          .values()
          .forEach(action -> output.accept(DeltaJson.createEntry("txn", action)));
      snapshot
          .getDomains()
          .values()
          .forEach(action -> output.accept(DeltaJson.createEntry("domainMetadata", action)));
      snapshot
          .getFiles()
          .forEachAction(
              action -> {
                if (!isExpired.test(action)) {
                  output.accept(action.createEntry());
                }
              });
      rows.flush();
      hint.put("size", writer.getRowCount());
      checkSnapshotStored(() -> {});
      isCreated = writer.completeIfAbsent();
    }
    // No write can depend on another object, so each one is undone if the table has changed before
    // it.
    checkSnapshotStored(
        () -> {
          if (isCreated) {
            store.deleteObject(uri);
          }
        });
    String hintUri = log.getFiles().getHintUri();
    byte[] hintBytes = hint.toString().getBytes(UTF_8);
    if (ObjectUris.isFileUri(hintUri)) {
      // Hadoop would verify the new hint against its checksum of the old one.
      store.deleteObject(log.getFiles().logUri() + "/._last_checkpoint.crc");
    }
    store.writeObject(hintUri, hintBytes);
    checkSnapshotStored(
        () -> {
          if (Arrays.equals(hintBytes, store.readObject(hintUri).orElse(null))) {
            store.deleteObject(hintUri);
          }
        });
    store.getMetadata(uri).ifPresent(log::restartFromCheckpoint);
  }

  private void checkSnapshotStored(Runnable rollback) {
    if (!log.holdsLastCommit()) {
      rollback.run();
      throw new KeelsonException(
          ErrorCode.INPUT_CHANGED,
          "%s was deleted or replaced while its checkpoint was written"
              .formatted(log.getFiles().getCommitUri(log.getSnapshot().getVersion())));
    }
  }

  /** Buffers a commit, and starts an upload only if it outgrows a single request. */
  private final class CommitUpload implements AutoCloseable {
    private final String uri;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private @Nullable ObjectUpload upload;
    private byte[] head = new byte[0];
    private long length;

    CommitUpload(String uri) {
      this.uri = uri;
    }

    void addEntry(JsonNode entry) {
      buffer.writeBytes((entry + "\n").getBytes(UTF_8));
      if (buffer.size() > CommitFile.MAX_HEAD_BYTES) {
        if (upload == null) {
          upload = store.createUpload(uri);
          head = Arrays.copyOf(buffer.toByteArray(), CommitFile.MAX_HEAD_BYTES);
        }
        flushBuffer(upload);
      }
    }

    Optional<CommitFile> completeIfAbsent() {
      boolean isCreated;
      if (upload == null) {
        head = buffer.toByteArray();
        length = head.length;
        isCreated = store.putIfAbsent(uri, head);
      } else {
        flushBuffer(upload);
        isCreated = upload.completeIfAbsent();
      }
      return isCreated ? Optional.of(new CommitFile(store, uri, length, head)) : Optional.empty();
    }

    @Override
    public void close() {
      if (upload != null) {
        upload.close();
      }
    }

    private void flushBuffer(ObjectUpload output) {
      output.write(buffer.toByteArray(), 0, buffer.size());
      length += buffer.size();
      buffer.reset();
    }
  }
}
