package dev.keelson.connectors.write;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.StagedRows;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * The bytes that a sink's writer stages for its committer. Each pending write has them inline if
 * they are few, and otherwise refers to a file in storage.
 */
public final class StagedContent {
  public static final int MAX_FILE_BYTES = 4 << 20;
  private static final int MAX_INLINE_BYTES = 512 * 1024;

  private final ObjectStore store;
  private final String uriPrefix;
  private final List<ByteString> pendingWrites = new ArrayList<>();
  private MemoryReservation memory = new FixedReservation();
  private ByteString.Output buffer = ByteString.newOutput();

  /** The last file is uploaded while the writer fills the next one. */
  private Future<?> upload = CompletableFuture.completedFuture(true);

  private long uploadBytes;

  public StagedContent(ConnectorContext context, String jobId, String writerName) {
    this.store = context.objectStore();
    this.uriPrefix = "%s/staged-rows/%s-".formatted(context.getJobDirectory(jobId), writerName);
  }

  public void setMemoryReservation(MemoryReservation memory) {
    this.memory = memory;
  }

  /** Returns the content of the current write. It is valid until {@link #finishWrite}. */
  public ByteString.Output getOutput() {
    return buffer;
  }

  /** Reserves memory for the current write, and for {@code otherBytes} of the caller. */
  public boolean tryReserveMemory(long otherBytes) {
    // finishWrite copies the buffer.
    return memory.tryResize(2L * buffer.size() + (upload.isDone() ? 0 : uploadBytes) + otherBytes);
  }

  /** Returns whether the current write should end, after a call of {@link #tryReserveMemory}. */
  public boolean isFull(boolean isMemoryReserved) {
    // Finishing an inline write would free nothing.
    return buffer.size() >= MAX_FILE_BYTES
        || (!isMemoryReserved && buffer.size() > MAX_INLINE_BYTES);
  }

  /** Ends the current write unless it is empty, and releases the memory that it no longer needs. */
  public void finishWrite() {
    if (buffer.size() == 0) {
      return;
    }
    byte[] content = buffer.toByteString().toByteArray();
    buffer = ByteString.newOutput();
    var _ = ParallelRequests.getResult(upload);
    StagedRows.Builder rows = StagedRows.newBuilder();
    if (content.length <= MAX_INLINE_BYTES) {
      rows.setContent(ByteString.copyFrom(content));
    } else {
      rows.setUri(uriPrefix + UUID.randomUUID());
      startUpload(rows.getUri(), content);
    }
    var _ = tryReserveMemory(0);
    pendingWrites.add(rows.build().toByteString());
  }

  private void startUpload(String uri, byte[] content) {
    if (content.length >= MAX_FILE_BYTES && memory.tryResize(2L * content.length)) {
      uploadBytes = content.length;
      upload =
          ParallelRequests.startRequest(Executors.callable(() -> store.writeObject(uri, content)));
    } else {
      store.writeObject(uri, content);
    }
  }

  /**
   * Returns the writes that were finished since the previous call, once their files are durable.
   */
  public List<ByteString> takeWrites() {
    var _ = ParallelRequests.getResult(upload);
    memory.resize(0);
    List<ByteString> writes = List.copyOf(pendingWrites);
    pendingWrites.clear();
    return writes;
  }

  /** Discards the current write, and interrupts an unfinished upload. */
  public void discardContent() {
    buffer.reset();
    upload.cancel(true);
  }

  public static List<String> listFiles(List<ByteString> writes) {
    return Messages.parseMessages(StagedRows.parser(), writes).stream()
        .filter(StagedRows::hasUri)
        .map(StagedRows::getUri)
        .toList();
  }
}
