package dev.keelson.protocol.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;

/** Passes a request's body from the I/O thread to the thread that reads it. Thread-safe. */
final class RequestBody extends InputStream {
  private static final int FULL_BUFFER_BYTES = 8 << 10;

  private final Runnable drainListener;
  private final ByteBuf buffer = Unpooled.buffer(0);
  private boolean isComplete;
  private boolean isAborted;

  /** {@code drainListener} runs on the reader's thread when {@link #isFull} becomes false. */
  RequestBody(Runnable drainListener) {
    this.drainListener = drainListener;
  }

  synchronized void addContent(ByteBuf content, boolean isLast) {
    if (!isAborted) {
      buffer.discardReadBytes().writeBytes(content);
      isComplete = isLast;
      notifyAll();
    }
  }

  /** Drops the content that has yet to arrive. A read that needs it fails. */
  synchronized void abortTransfer() {
    isAborted = true;
    notifyAll();
  }

  /** Returns whether the connection must stop reading until this body's reader has caught up. */
  synchronized boolean isFull() {
    return !isAborted && !isComplete && buffer.readableBytes() >= FULL_BUFFER_BYTES;
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(target[0]);
  }

  @Override
  public synchronized int read(byte[] target, int offset, int length) throws IOException {
    while (length > 0 && !buffer.isReadable()) {
      if (isComplete) {
        return -1;
      }
      if (isAborted) {
        throw new EOFException("the connection closed before the end of the request body");
      }
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the request body");
      }
    }
    boolean wasFull = isFull();
    int byteCount = Math.min(length, buffer.readableBytes());
    buffer.readBytes(target, offset, byteCount);
    if (wasFull && !isFull()) {
      drainListener.run();
    }
    return byteCount;
  }
}
