package dev.keelson.storage;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a temporary file beside the target, and gives it the target's name once it is durable. */
final class FileUpload extends ObjectUpload {
  static final String TEMPORARY_PREFIX = ".keelson-upload-";
  private static final int MAX_OPEN_ATTEMPT_COUNT = 3;
  private static final Logger LOGGER = LoggerFactory.getLogger(FileUpload.class);

  private final String uri;
  private final Path path;
  private final Path directory;
  private final Path temporaryPath;
  private final FileChannel channel;

  FileUpload(String uri) {
    this.uri = uri;
    path = ObjectUris.toPath(uri);
    directory = requireNonNull(path.getParent(), "uri is the root directory");
    temporaryPath = directory.resolve(TEMPORARY_PREFIX + UUID.randomUUID());
    try {
      channel = openTemporaryFile();
    } catch (IOException e) {
      throw LocalFiles.translateFailure("write", uri, e);
    }
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    try {
      for (int writtenCount = 0; writtenCount < length; ) {
        int count = Math.min(length - writtenCount, FileObjectStore.MAX_TRANSFER_BYTES);
        writtenCount += channel.write(ByteBuffer.wrap(bytes, offset + writtenCount, count));
      }
    } catch (IOException e) {
      throw LocalFiles.translateFailure("write", uri, e);
    }
  }

  @Override
  public ObjectMetadata complete() {
    try {
      syncContent();
      BasicFileAttributes attributes =
          Files.readAttributes(temporaryPath, BasicFileAttributes.class);
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
      LocalFiles.syncDirectory(directory);
      return FileObjectStore.toMetadata(uri, attributes);
    } catch (IOException e) {
      throw LocalFiles.translateFailure("write", uri, e);
    }
  }

  /** A rename would replace it, so this uses a link. */
  @Override
  public boolean completeIfAbsent() {
    try {
      syncContent();
      try {
        Files.createLink(path, temporaryPath);
        return true;
      } catch (FileAlreadyExistsException e) {
        return false;
      } finally {
        // Also when the target exists: its writer may have crashed before this step.
        LocalFiles.syncDirectory(directory);
      }
    } catch (IOException e) {
      throw LocalFiles.translateFailure("create", uri, e);
    }
  }

  @Override
  public void close() {
    try {
      channel.close();
      Files.deleteIfExists(temporaryPath);
    } catch (IOException e) {
      LOGGER.warn("Cannot delete temporary file {}", temporaryPath, e);
    }
  }

  private FileChannel openTemporaryFile() throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        LocalFiles.createDirectories(directory);
        return FileChannel.open(
            temporaryPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      } catch (NoSuchFileException e) {
        // A concurrent cleanup can delete the directory while it is still empty.
        if (attempt == MAX_OPEN_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private void syncContent() throws IOException {
    channel.force(true);
    channel.close();
  }
}
