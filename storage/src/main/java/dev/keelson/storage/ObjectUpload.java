package dev.keelson.storage;

import java.io.OutputStream;

/** An object that is being written. Closing it before {@link #complete} discards it. */
public abstract class ObjectUpload extends OutputStream {
  /** Makes the object durable and visible. */
  public abstract ObjectMetadata complete();

  @Override
  public abstract void write(byte[] bytes, int offset, int length);

  @Override
  public final void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public abstract void close();
}
