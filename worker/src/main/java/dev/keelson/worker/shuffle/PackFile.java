package dev.keelson.worker.shuffle;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.keelson.worker.runtime.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends the small outputs of one stage to a common file, because creating and deleting a file
 * costs more than a small task. A record is a 32-bit length and the content of an output file.
 * Thread-safe.
 */
final class PackFile {
  static final String SUFFIX = ".pack";

  private static final Logger logger = LoggerFactory.getLogger(PackFile.class);

  private final Supplier<SharedFile> fileFactory;
  private @Nullable SharedFile file;
  // Stays open between the records of consecutive tasks.
  private @Nullable FileChannel channel;
  private long fileBytes;

  PackFile(Supplier<SharedFile> fileFactory) {
    this.fileFactory = fileFactory;
  }

  /** Returns the records of {@code file}, up to the first with an invalid length. */
  static List<Chunk.InFile> listRecords(SharedFile file) throws IOException {
    List<Chunk.InFile> records = new ArrayList<>();
    long size = Files.size(file.getPath());
    ByteBuffer header = ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN);
    for (long position = Integer.BYTES; position <= size; ) {
      file.readFully(position - Integer.BYTES, header.clear());
      int length = header.getInt(0);
      if (length <= 0 || length > size - position) {
        break;
      }
      records.add(new Chunk.InFile(file, position, length));
      position += (long) length + Integer.BYTES;
    }
    return records;
  }

  /** Appends the remainder of {@code content}. The caller owns one reference to the file. */
  synchronized Chunk.InFile appendRecord(ByteBuffer content) {
    SharedFile target = file != null && file.tryRetain() ? file : startFile();
    Chunk.InFile record = new Chunk.InFile(target, fileBytes + Integer.BYTES, content.remaining());
    ByteBuffer header =
        ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN).putInt(0, content.remaining());
    try {
      // The interruption of an earlier task's thread closes the channel too.
      if (channel == null || !channel.isOpen()) {
        channel =
            LocalDisk.openFile(
                target.getPath(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.position(fileBytes);
      }
      int end = content.limit();
      while (content.position() < end) {
        content.limit(Math.min(end, content.position() + WriteBufferPool.MIN_BUFFER_BYTES));
        channel.write(new ByteBuffer[] {header, content});
      }
    } catch (IOException e) {
      abandonFile();
      target.releaseFile();
      throw LocalDisk.createFailure("write", target.getPath(), e);
    }
    fileBytes = record.position() + record.length();
    return record;
  }

  /** Makes the next record start a new file, since the current one may be damaged. */
  synchronized void abandonFile() {
    file = null;
    closeChannel();
  }

  /** Closes the descriptor for writing. A further record opens it again. */
  synchronized void closeChannel() {
    try (FileChannel _ = channel) {
      channel = null;
    } catch (IOException e) {
      logger.warn("Cannot close a pack file: {}", e.toString());
    }
  }

  private SharedFile startFile() {
    closeChannel();
    SharedFile newFile = fileFactory.get();
    file = newFile;
    fileBytes = 0;
    return newFile;
  }
}
