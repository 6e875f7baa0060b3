package dev.keelson.worker.shuffle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** Consecutive bytes of shuffle data. A chunk may start or end inside a block. */
public sealed interface Chunk {
  long length();

  Chunk slice(long offset, long sliceLength);

  /** Passes the bytes to {@code consumer} in pieces. A file is read through {@code buffer}. */
  void readBytes(byte[] buffer, PieceConsumer consumer) throws IOException;

  /** Lets the disk read all of {@code chunks} in parallel, before they are read one by one. */
  static void prefetchChunks(List<Chunk> chunks) {
    for (Chunk chunk : chunks) {
      if (chunk instanceof InFile(SharedFile file, long position, long length)) {
        file.prefetchRange(position, length);
      }
    }
  }

  /** Receives {@code bytes[start..end)}, which is valid only during the call. */
  @FunctionalInterface
  interface PieceConsumer {
    void addPiece(byte[] bytes, int start, int end) throws IOException;
  }

  record InMemory(ByteBuffer bytes) implements Chunk {
    @Override
    public long length() {
      return bytes.remaining();
    }

    @Override
    public Chunk slice(long offset, long sliceLength) {
      return new InMemory(bytes.slice((int) offset, (int) sliceLength));
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // The buffer wraps an array and has position 0.
    public void readBytes(byte[] buffer, PieceConsumer consumer) throws IOException {
      consumer.addPiece(bytes.array(), bytes.arrayOffset(), bytes.arrayOffset() + bytes.limit());
    }
  }

  record InFile(SharedFile file, long position, long length) implements Chunk {
    @Override
    public Chunk slice(long offset, long sliceLength) {
      return new InFile(file, position + offset, sliceLength);
    }

    @Override
    public void readBytes(byte[] buffer, PieceConsumer consumer) throws IOException {
      for (long offset = 0; offset < length; offset += buffer.length) {
        int count = (int) Math.min(buffer.length, length - offset);
        file.readFully(position + offset, ByteBuffer.wrap(buffer, 0, count));
        consumer.addPiece(buffer, 0, count);
      }
    }
  }

  /** A range of a file of another worker on this host, which is open only while it is read. */
  record InPeerFile(String path, long position, long length) implements Chunk {
    @Override
    public Chunk slice(long offset, long sliceLength) {
      return new InPeerFile(path, position + offset, sliceLength);
    }

    @Override
    public void readBytes(byte[] buffer, PieceConsumer consumer) throws IOException {
      SharedFile file = new SharedFile(Path.of(path));
      try {
        new InFile(file, position, length).readBytes(buffer, consumer);
      } finally {
        file.closeFile();
      }
    }
  }
}
