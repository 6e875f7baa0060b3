package dev.keelson.connectors.iceberg.metadata;

import java.io.IOException;
import java.util.function.Consumer;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** A file that the library writes in memory, and that {@code writer} stores when it is closed. */
final class BufferedOutputFile extends InMemoryOutputFile {
  private final Consumer<byte[]> writer;

  BufferedOutputFile(String location, Consumer<byte[]> writer) {
    super(location);
    this.writer = writer;
  }

  /** The superclass's {@code create} calls this too. */
  @Override
  public PositionOutputStream createOrOverwrite() {
    PositionOutputStream buffer = super.createOrOverwrite();
    return new PositionOutputStream() {
      private boolean isClosed;

      @Override
      public long getPos() throws IOException {
        return buffer.getPos();
      }

      @Override
      public void write(int value) throws IOException {
        buffer.write(value);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        buffer.write(bytes, offset, length);
      }

      @Override
      public void close() throws IOException {
        if (!isClosed) {
          buffer.close();
          writer.accept(toByteArray());
          isClosed = true;
        }
      }
    };
  }
}
