package dev.keelson.worker.shuffle;

import com.google.protobuf.Parser;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.shuffle.PushAcknowledgement;
import dev.keelson.protocol.shuffle.PushFrame;
import dev.keelson.protocol.transport.Connection;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.FrameHandler;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.Transport;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A connection that carries one pushed message at a time. Thread-safe. */
final class PushChannel implements FrameHandler<PushAcknowledgement> {
  private static final int MAX_PAYLOAD_BYTES = 512 << 10;

  private final CompletableFuture<Connection> connection;
  private volatile CompletableFuture<@Nullable Void> delivery =
      CompletableFuture.completedFuture(null);
  private volatile boolean isClosed;

  PushChannel(Transport transport, WorkerDescriptor worker) {
    connection =
        transport.connect(NodeAddress.parse(worker.getDataAddress()), ConnectionKind.PUSH, this);
    var _ = connection.exceptionally(_ -> markClosed());
  }

  boolean isClosed() {
    return isClosed;
  }

  boolean isIdle() {
    return delivery.isDone();
  }

  /** Returns a future that completes when the message is acknowledged or the connection closes. */
  CompletableFuture<@Nullable Void> sendMessage(PushFrame firstFrame, List<Chunk> chunks) {
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    delivery = result;
    if (isClosed) {
      result.complete(null);
    }
    var _ =
        connection.thenAccept(
            opened ->
                opened
                    .getExecutor()
                    .execute(() -> sendFrame(opened, firstFrame, new ChunkCursor(chunks))));
    return result;
  }

  private void sendFrame(Connection opened, PushFrame frame, ChunkCursor cursor) {
    List<Chunk> chunks = new ArrayList<>();
    cursor.takeBytes(MAX_PAYLOAD_BYTES, chunks::add);
    try {
      opened
          .sendTracked(frame, ResponsePayload.createParts(chunks, opened.getAllocator()))
          .addListener(
              result -> {
                if (result.isSuccess() && cursor.hasRemaining()) {
                  opened
                      .getExecutor()
                      .execute(() -> sendFrame(opened, PushFrame.getDefaultInstance(), cursor));
                }
              });
    } catch (IOException | RuntimeException | OutOfMemoryError e) {
      // The output was deleted or is damaged. The receiver drops the incomplete message.
      opened.close();
    }
  }

  void closeChannel() {
    connection.cancel(false);
    var _ = connection.thenAccept(Connection::close);
  }

  private @Nullable Connection markClosed() {
    isClosed = true;
    delivery.complete(null);
    return null;
  }

  @Override
  public Parser<PushAcknowledgement> getHeaderParser() {
    return PushAcknowledgement.parser();
  }

  @Override
  public void handleFrame(Connection source, PushAcknowledgement header, ByteBuf payload) {
    delivery.complete(null);
  }

  @Override
  public void handleClose(Connection source, @Nullable Throwable cause) {
    markClosed();
  }
}
