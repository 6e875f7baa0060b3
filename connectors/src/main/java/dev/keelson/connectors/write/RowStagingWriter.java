package dev.keelson.connectors.write;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.ResultFile;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.StagedRows;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stages rows for a sink whose committer sends them: inline if small, otherwise in storage. */
public final class RowStagingWriter implements SinkWriter {
  private static final int VERIFICATION_GROUP_SIZE = 32;

  private final StagedContent content;
  private ResultFile.@Nullable Writer encoder;

  public RowStagingWriter(ConnectorContext context, String jobId, String writerName) {
    this.content = new StagedContent(context, jobId, writerName);
  }

  /** Emits the rows of {@code pendingWrites}, in order. */
  public static void readRows(
      ObjectStore store, Iterable<ByteString> pendingWrites, BatchConsumer output) {
    for (ByteString write : pendingWrites) {
      new ResultFile.Reader(new ByteArrayInputStream(readContent(store, write)))
          .readBatches(output);
    }
  }

  /** Returns the content that {@code pendingWrite} holds or refers to. */
  public static byte[] readContent(ObjectStore store, ByteString pendingWrite) {
    StagedRows rows = Messages.parseMessage(StagedRows.parser(), pendingWrite);
    byte[] bytes =
        rows.hasUri()
            ? store.readObject(rows.getUri()).orElseThrow(() -> createMissingError(rows.getUri()))
            : rows.getContent().toByteArray();
    // Only 6661d097 and earlier releases compressed their writes.
    if (rows.getUncompressedByteCount() == 0) {
      return bytes;
    }
    try {
      return Zstd.decompress(bytes, rows.getUncompressedByteCount());
    } catch (ZstdException e) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA,
          "Staged rows %s are corrupt: %s".formatted(rows.getUri(), e.getMessage()),
          e);
    }
  }

  /** Throws if a file that {@code pendingWrites} refer to is missing. */
  public static void verifyRows(ObjectStore store, Iterable<ByteString> pendingWrites) {
    for (List<ByteString> writes : Iterables.partition(pendingWrites, VERIFICATION_GROUP_SIZE)) {
      ParallelRequests.runInParallel(
          Messages.parseMessages(StagedRows.parser(), writes),
          rows -> {
            if (rows.hasUri() && store.getMetadata(rows.getUri()).isEmpty()) {
              throw createMissingError(rows.getUri());
            }
          });
    }
  }

  @Override
  public void setMemoryReservation(MemoryReservation memory) {
    content.setMemoryReservation(memory);
  }

  @Override
  public void addBatch(RowBatch batch) {
    if (batch.getRowCount() == 0) {
      return;
    }

    if (encoder == null) {
      encoder = new ResultFile.Writer(content.getOutput());
    }
    encoder.addBatch(batch);
    if (content.isFull(content.tryReserveMemory(0))) {
      flushRows();
    }
  }

  @Override
  public List<ByteString> prepareCommit() {
    flushRows();
    return content.takeWrites();
  }

  @Override
  public List<String> listTemporaryFiles(List<ByteString> writes) {
    return StagedContent.listFiles(writes);
  }

  @Override
  public void close() {
    content.discardContent();
  }

  private void flushRows() {
    if (encoder == null) {
      return;
    }
    encoder.finish();
    encoder = null;
    content.finishWrite();
  }

  private static KeelsonException createMissingError(String uri) {
    return new KeelsonException(
        ErrorCode.PATH_NOT_FOUND, "Staged rows %s are missing".formatted(uri));
  }
}
