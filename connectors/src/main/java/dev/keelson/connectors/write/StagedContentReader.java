package dev.keelson.connectors.write;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** Returns the content of each pending write in order, and downloads the next ones meanwhile. */
public final class StagedContentReader implements Iterator<byte[]>, AutoCloseable {
  private static final int MAX_DOWNLOAD_COUNT = 8;

  private final ObjectStore store;
  private final Iterator<ByteString> writes;
  private final MemoryReservation memory;
  private final Deque<Future<byte[]>> downloads = new ArrayDeque<>();

  public StagedContentReader(ConnectorContext context, Iterable<ByteString> pendingWrites) {
    store = context.objectStore();
    writes = pendingWrites.iterator();
    memory = context.createMemoryReservation();
  }

  @Override
  public boolean hasNext() {
    return !downloads.isEmpty() || writes.hasNext();
  }

  /** The caller reserves the memory of the result. Without spare memory, nothing is read ahead. */
  @Override
  public byte[] next() {
    Future<byte[]> content = downloads.isEmpty() ? startDownload() : downloads.remove();
    memory.resize((long) downloads.size() * StagedContent.MAX_FILE_BYTES);
    while (writes.hasNext()
        && downloads.size() < MAX_DOWNLOAD_COUNT
        && memory.tryResize((downloads.size() + 1L) * StagedContent.MAX_FILE_BYTES)) {
      downloads.add(startDownload());
    }
    return ParallelRequests.getResult(content);
  }

  private Future<byte[]> startDownload() {
    ByteString write = writes.next();
    return StagedContent.listFiles(List.of(write)).isEmpty()
        ? CompletableFuture.completedFuture(RowStagingWriter.readContent(store, write))
        : ParallelRequests.startRequest(() -> RowStagingWriter.readContent(store, write));
  }

  @Override
  public void close() {
    downloads.forEach(download -> download.cancel(true));
    memory.close();
  }
}
