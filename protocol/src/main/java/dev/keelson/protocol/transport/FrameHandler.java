package dev.keelson.protocol.transport;

import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Receives the events of an authenticated connection, in order, on its I/O thread. Methods must not
 * block. An exception closes the connection. One instance may serve many connections.
 *
 * @param <H> the type of the frame headers that the peer sends
 */
public interface FrameHandler<H> {
  Parser<H> getHeaderParser();

  /** Called once, before any other event. */
  default void handleOpen(Connection connection) {}

  /**
   * Handles one frame. {@code payload} is empty if the frame has none. It is released when this
   * method returns, unless the handler has called {@link ByteBuf#retain()}.
   */
  void handleFrame(Connection connection, H header, ByteBuf payload);

  /** Called when {@link Connection#isWritable()} becomes true again. */
  default void handleWritable(Connection connection) {}

  /** Called once, after all other events. {@code cause} is null after an orderly close. */
  default void handleClose(Connection connection, @Nullable Throwable cause) {}
}
