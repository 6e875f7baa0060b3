package dev.keelson.storage;

import java.io.OutputStream;

/** An object that is being written. Closing it before {@link #complete} discards it. */
public abstract class ObjectUpload extends OutputStream {
  /** Makes the object durable and visible. */
  public abstract ObjectMetadata complete();

  /**
   * Like {@link #complete}, for a name that will never have other content. A slow request is then
   * sent twice, and the other one may arrive at any later time.
   */
  public ObjectMetadata completeUniqueName() {
    return complete();
  }

  /**
   * Completes the object unless it exists, atomically. False can also mean that a retried request
   * has created the object, so only its content tells who wrote it.
   */
  public abstract boolean completeIfAbsent();

  @Override
  public abstract void write(byte[] bytes, int offset, int length);

  @Override
  public final void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public abstract void close();
}
