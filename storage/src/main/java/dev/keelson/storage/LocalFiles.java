package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Durable directory operations on a POSIX file system, and the error codes of their failures. */
public final class LocalFiles {
  private LocalFiles() {}

  /** Makes the entries of {@code directory} durable. */
  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Creates {@code directory} and its missing ancestors, durably. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    createDirectories(parent);
    try {
      Files.createDirectory(directory);
    } catch (FileAlreadyExistsException e) {
      if (!Files.isDirectory(directory)) {
        throw new NotDirectoryException(directory.toString());
      }
    }
    syncDirectory(parent);
  }

  /** Returns the error for a failed {@code operation}, such as "read", on {@code uri}. */
  public static KeelsonException translateFailure(String operation, String uri, IOException cause) {
    String prefix = "Cannot %s %s: ".formatted(operation, uri);
    return switch (cause) {
      case NoSuchFileException _ ->
          new KeelsonException(ErrorCode.PATH_NOT_FOUND, prefix + "no such file", cause);
      case NotDirectoryException e ->
          new KeelsonException(
              ErrorCode.PATH_NOT_FOUND, prefix + e.getFile() + " is not a directory", cause);
      case AccessDeniedException _ ->
          new KeelsonException(ErrorCode.ACCESS_DENIED, prefix + "permission denied", cause);
      case FileSystemException e when "Read-only file system".equals(e.getReason()) ->
          new KeelsonException(ErrorCode.ACCESS_DENIED, prefix + "read-only file system", cause);
      case ClosedByInterruptException _ ->
          new KeelsonException(ErrorCode.CANCELLED, prefix + "interrupted", cause);
      default -> new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, prefix + cause, cause);
    };
  }
}
