package dev.keelson.worker.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.control.DeadLetterCommit;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.publish.RejectedRow;
import dev.keelson.spi.publish.SinkCommit;
import dev.keelson.spi.publish.SinkCommitter;
import dev.keelson.spi.publish.WriteTracker;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows that sinks have rejected to the dead-letter table, exactly once.
 *
 * <p>The rows are known only after their checkpoint is decided, so they get a commit of their own.
 * It is stored with put-if-absent before it is published: every publisher of the checkpoint then
 * publishes the same commit, and the table's marker applies it once.
 */
final class DeadLetterPublisher {
  /** A table keeps one marker per owner, and forgets it after some days without a commit. */
  private static final Duration OWNER_LIFETIME = Duration.ofHours(1);

  private final ConnectorContext context;
  private final ObjectStore store;
  private final JobCommitters committers;
  private final RejectedRowStore rejectedRowStore;

  DeadLetterPublisher(
      ConnectorContext context, JobCommitters committers, RejectedRowStore rejectedRowStore) {
    this.context = context;
    this.store = context.objectStore();
    this.committers = committers;
    this.rejectedRowStore = rejectedRowStore;
  }

  void publishRows(
      PublishRequest request,
      Map<Integer, List<RejectedRow>> rowsBySinkIndex,
      WriteTracker tracker) {
    SinkCommitter committer = committers.getFencedCommitter(request, request.getSinksCount() - 1);
    DeadLetterCommit stored =
        findLastCommit(request.getJobId()).orElse(DeadLetterCommit.getDefaultInstance());
    if (stored.getCheckpointId() < request.getCheckpointId()) {
      stored = storeCommit(request, rowsBySinkIndex, stored);
    }
    SinkCommit commit =
        new SinkCommit(
            stored.getOwnerId(),
            stored.getSequenceNumber(),
            false,
            stored.getPendingWritesList(),
            stored.getSequenceNumber(),
            tracker);
    if (request.getSkipsRejectedRows()) {
      committer.publishAcceptedRows(
          commit,
          rows -> {
            if (!rows.isEmpty()) {
              rejectedRowStore.writeSkippedRows(request, "dead-letters", rows);
            }
          });
    } else {
      committer.publishCommit(commit);
    }
    store.deleteObjects(stored.getTemporaryUrisList());
    store.deleteObject(getCommitUri(request.getJobId(), stored.getCommitIndex() - 1));
  }

  Optional<DeadLetterCommit> findLastCommit(String jobId) {
    return StoredMessages.readLastMessage(store, getDirectoryUri(jobId), DeadLetterCommit.parser());
  }

  private DeadLetterCommit storeCommit(
      PublishRequest request,
      Map<Integer, List<RejectedRow>> rowsBySinkIndex,
      DeadLetterCommit previous) {
    DeadLetterCommit.Builder commit =
        previous.toBuilder()
            .setCommitIndex(previous.getCommitIndex() + 1)
            .setCheckpointId(request.getCheckpointId())
            .setSequenceNumber(previous.getSequenceNumber() + 1);
    long nowMillis = System.currentTimeMillis();
    if (nowMillis - previous.getOwnerStartMillis() > OWNER_LIFETIME.toMillis()) {
      commit
          .setOwnerId("%s-rejected-%d".formatted(request.getJobId(), commit.getCommitIndex()))
          .setOwnerStartMillis(nowMillis)
          .setSequenceNumber(1);
    }
    SinkDefinition sink = request.getSinksList().getLast();
    try (MemoryReservation memory = context.createMemoryReservation();
        SinkWriter writer =
            new ConnectorRegistry(context)
                .createSink(sink)
                .createWriter(request.getJobId(), "rejected-" + UUID.randomUUID())) {
      writer.setMemoryReservation(memory);
      rowsBySinkIndex.forEach(
          (sinkIndex, rows) ->
              writeRows(sink, request.getSinks(sinkIndex).getTable().getName(), rows, writer));
      List<ByteString> writes = writer.prepareCommit();
      commit.clearPendingWrites().addAllPendingWrites(writes);
      commit.clearTemporaryUris().addAllTemporaryUris(writer.listTemporaryFiles(writes));
    }
    String uri = getCommitUri(request.getJobId(), commit.getCommitIndex());
    return store.putIfAbsent(uri, commit.build().toByteArray())
        ? commit.build()
        : StoredMessages.readMessage(store, uri, DeadLetterCommit.parser());
  }

  private static void writeRows(
      SinkDefinition sink, String tableName, List<RejectedRow> rows, SinkWriter writer) {
    List<DataType> types =
        TypeCodec.decodeFields(sink.getTable().getColumnsList()).stream().map(Field::type).toList();
    RowBatchBuilder batch = RowBatchBuilder.forTypes(types, 0);
    for (RejectedRow row : rows) {
      // A result row has no source partition and no offset.
      @Nullable Object[] values = {
        tableName, null, null, row.content().getBytes(UTF_8), row.reason()
      };
      for (int index = 0; index < values.length; index++) {
        ColumnValues.appendObject(batch.getColumnBuilder(index), types.get(index), values[index]);
      }
      batch.finishRow();
      if (batch.isFull()) {
        writer.addBatch(batch.build());
      }
    }
    if (!batch.isEmpty()) {
      writer.addBatch(batch.build());
    }
  }

  private String getCommitUri(String jobId, long commitIndex) {
    return "%s/%020d".formatted(getDirectoryUri(jobId), commitIndex);
  }

  private String getDirectoryUri(String jobId) {
    return context.getJobDirectory(jobId) + "/dead-letter-commits";
  }
}
