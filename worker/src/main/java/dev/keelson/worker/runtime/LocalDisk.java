package dev.keelson.worker.runtime;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** File operations in the worker's directory. */
public final class LocalDisk {
  private static final Logger logger = LoggerFactory.getLogger(LocalDisk.class);

  private LocalDisk() {}

  /** Returns the error for a failed {@code operation}, such as "write", on {@code path}. */
  public static KeelsonException createFailure(String operation, Path path, IOException cause) {
    return new KeelsonException(
        ErrorCode.LOCAL_DISK_FAILURE, "Cannot %s %s: %s".formatted(operation, path, cause), cause);
  }

  /** Opens {@code path} for writing, and creates its directory again if that was deleted. */
  public static FileChannel openFile(Path path, OpenOption... options) throws IOException {
    try {
      return FileChannel.open(path, options);
    } catch (NoSuchFileException e) {
      Files.createDirectories(Objects.requireNonNull(path.getParent()));
      return FileChannel.open(path, options);
    }
  }

  /** Deletes a file if it exists. A failure is logged, since it only wastes space. */
  public static void deleteFile(Path path) {
    try {
      Files.deleteIfExists(path);
    } catch (IOException e) {
      logger.warn("Cannot delete {}: {}", path, e.toString());
    }
  }

  /** Fills the remainder of {@code destination} from {@code position}. */
  public static void readFully(FileChannel channel, long position, ByteBuffer destination)
      throws IOException {
    long start = position - destination.position();
    while (destination.hasRemaining()) {
      if (channel.read(destination, start + destination.position()) < 0) {
        throw new EOFException("the file ends before byte " + (start + destination.limit()));
      }
    }
  }

  /** Creates or empties {@code directory}. A full disk could not create a deleted one again. */
  public static void prepareEmptyDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)) {
      deleteFile(directory);
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      entries.forEach(LocalDisk::deleteRecursively);
    }
  }

  /** Deletes a file or a directory tree. A failure is logged, since it only wastes space. */
  public static void deleteRecursively(Path root) {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (NoSuchFileException e) {
      logger.debug("{} is already deleted", root);
    } catch (IOException | UncheckedIOException e) {
      logger.warn("Cannot delete {}: {}", root, e.toString());
    }
  }
}
