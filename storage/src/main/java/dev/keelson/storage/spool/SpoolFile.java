package dev.keelson.storage.spool;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The blocks of one upload that did not fit the spool's memory. Thread-safe. */
final class SpoolFile implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpoolFile.class);

  private final UploadSpool spool;
  private final long diskLimitBytes;
  private @Nullable FileChannel channel;
  private long fileBytes;
  private volatile boolean acceptsBlocks = true;
  private boolean isClosed;

  /** The file takes no block while the whole spool has {@code diskLimitBytes} on disk. */
  SpoolFile(UploadSpool spool, long diskLimitBytes) {
    this.spool = spool;
    this.diskLimitBytes = diskLimitBytes;
  }

  /** Returns the reader of the stored block, or nothing if the disk cannot take it. */
  Optional<Supplier<byte[]>> tryAppendBlock(byte[] block, int length) {
    if (!acceptsBlocks || spool.getDiskBytes() + length > diskLimitBytes) {
      return Optional.empty();
    }
    try {
      FileChannel file = openChannel();
      long position = reserveRange(length);
      ByteBuffer buffer = ByteBuffer.wrap(block, 0, length);
      while (buffer.hasRemaining()) {
        var _ = file.write(buffer, position + buffer.position());
      }
      long checksum = computeChecksum(block, length);
      return Optional.of(() -> readBlock(file, position, length, checksum));
    } catch (IOException e) {
      LOGGER.debug("An upload continues without the local disk", e);
      acceptsBlocks = false;
      return Optional.empty();
    }
  }

  private synchronized FileChannel openChannel() throws IOException {
    if (isClosed) {
      throw new IOException("The upload has ended");
    }
    if (channel == null) {
      channel =
          FileChannel.open(
              spool.directory.resolve("upload-" + UUID.randomUUID()),
              CREATE_NEW,
              READ,
              WRITE,
              DELETE_ON_CLOSE);
    }
    return channel;
  }

  private synchronized long reserveRange(int length) {
    if (!isClosed) {
      spool.diskBytes.addAndGet(length);
    }
    fileBytes += length;
    return fileBytes - length;
  }

  private byte[] readBlock(FileChannel file, long position, int length, long checksum) {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    try {
      while (buffer.hasRemaining()) {
        if (file.read(buffer, position + buffer.position()) < 0) {
          throw new EOFException("The file is truncated");
        }
      }
      if (computeChecksum(buffer.array(), length) != checksum) {
        throw new IOException("A block has a wrong checksum");
      }
      return buffer.array();
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.LOCAL_DISK_FAILURE,
          "Cannot read a buffered upload in %s: %s".formatted(spool.directory, e.getMessage()),
          e);
    }
  }

  private static long computeChecksum(byte[] block, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(block, 0, length);
    return checksum.getValue();
  }

  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    spool.diskBytes.addAndGet(-fileBytes);
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot close a buffered upload in {}", spool.directory, e);
    }
  }
}
