package dev.keelson.connectors.write;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.FixedReservation;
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
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Stages rows for a sink whose committer sends them: inline if small, otherwise in storage. */
public final class RowStagingWriter implements SinkWriter {
  private static final int MAX_INLINE_BYTES = 512 * 1024;
  public static final int MAX_FILE_BYTES = 4 << 20;
  private static final int COMPRESSION_LEVEL = 1;
  private static final int VERIFICATION_GROUP_SIZE = 32;

  private final ObjectStore store;
  private final String uriPrefix;
  private final UnaryOperator<RowBatch> preparer;
  private final boolean isCompressed;
  private final List<ByteString> pendingWrites = new ArrayList<>();
  private MemoryReservation memory = new FixedReservation();
  private ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private ResultFile.@Nullable Writer encoder;

  /** Creates a writer that stages rows as they are. */
  public RowStagingWriter(ConnectorContext context, String jobId, String writerName) {
    this(context, jobId, writerName, UnaryOperator.identity(), false);
  }

  /** Creates a writer that converts rows to text with {@code encoder}, and compresses its files. */
  public static RowStagingWriter createForText(
      ConnectorContext context, String jobId, String writerName, UnaryOperator<RowBatch> encoder) {
    return new RowStagingWriter(context, jobId, writerName, encoder, true);
  }

  private RowStagingWriter(
      ConnectorContext context,
      String jobId,
      String writerName,
      UnaryOperator<RowBatch> preparer,
      boolean isCompressed) {
    this.isCompressed = isCompressed;
    this.store = context.objectStore();
    this.uriPrefix = "%s/staged-rows/%s-".formatted(context.getJobDirectory(jobId), writerName);
    this.preparer = preparer;
  }

  /** Emits the rows of {@code pendingWrites}, in order. */
  public static void readRows(
      ObjectStore store, Iterable<ByteString> pendingWrites, BatchConsumer output) {
    for (ByteString write : pendingWrites) {
      new ResultFile.Reader(new ByteArrayInputStream(readContent(store, write)))
          .readBatches(output);
    }
  }

  /** Returns the {@link ResultFile} that {@code pendingWrite} holds or refers to. */
  public static byte[] readContent(ObjectStore store, ByteString pendingWrite) {
    StagedRows rows = Messages.parseMessage(StagedRows.parser(), pendingWrite);
    byte[] bytes =
        rows.hasUri()
            ? store.readObject(rows.getUri()).orElseThrow(() -> createMissingError(rows.getUri()))
            : rows.getContent().toByteArray();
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
    this.memory = memory;
  }

  @Override
  public void addBatch(RowBatch batch) {
    if (batch.getRowCount() == 0) {
      return;
    }

    if (encoder == null) {
      encoder = new ResultFile.Writer(buffer);
    }
    encoder.addBatch(preparer.apply(batch));
    // The buffer doubles as it grows. Flushing an inline write would free nothing.
    boolean isReserved = memory.tryResize(2L * buffer.size());
    if (buffer.size() >= MAX_FILE_BYTES || (!isReserved && buffer.size() > MAX_INLINE_BYTES)) {
      flushRows();
    }
  }

  @Override
  public List<ByteString> prepareCommit() {
    flushRows();
    List<ByteString> writes = List.copyOf(pendingWrites);
    pendingWrites.clear();
    return writes;
  }

  @Override
  public List<String> listTemporaryFiles(List<ByteString> writes) {
    return Messages.parseMessages(StagedRows.parser(), writes).stream()
        .filter(StagedRows::hasUri)
        .map(StagedRows::getUri)
        .toList();
  }

  @Override
  public void close() {
    buffer.reset();
  }

  private void flushRows() {
    if (encoder == null) {
      return;
    }
    encoder.finish();
    encoder = null;
    StagedRows.Builder rows = StagedRows.newBuilder();
    if (buffer.size() <= MAX_INLINE_BYTES) {
      rows.setContent(ByteString.copyFrom(buffer.toByteArray()));
    } else {
      rows.setUri(uriPrefix + UUID.randomUUID());
      byte[] content = buffer.toByteArray();
      rows.setUncompressedByteCount(isCompressed ? content.length : 0);
      store.writeObject(
          rows.getUri(), isCompressed ? Zstd.compress(content, COMPRESSION_LEVEL) : content);
    }
    buffer = new ByteArrayOutputStream();
    memory.resize(0);
    pendingWrites.add(rows.build().toByteString());
  }

  private static KeelsonException createMissingError(String uri) {
    return new KeelsonException(
        ErrorCode.PATH_NOT_FOUND, "Staged rows %s are missing".formatted(uri));
  }
}
