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
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Map;

/** Durable directory operations on a POSIX file system, and the error codes of their failures. */
public final class LocalFiles {
  private LocalFiles() {}

  /** An access to a path that throws {@link NoSuchFileException} if the path does not exist. */
  @FunctionalInterface
  interface PathLookup<T> {
    T lookUp(Path path) throws IOException;
  }

  /**
   * Applies {@code lookup} so that it finds a {@code path} that another machine has just created.
   * An NFS client remembers a missing name for up to a minute, but forgets it when the directory is
   * opened and has changed.
   */
  static <T> T lookUpUncached(Path path, PathLookup<T> lookup) throws IOException {
    try {
      return lookup.lookUp(path);
    } catch (NoSuchFileException e) {
      Path parent = path.getParent();
      if (parent == null) {
        throw e;
      }
      try {
        lookUpUncached(parent, Files::newDirectoryStream).close();
      } catch (IOException _) {
        // The parent is missing or unreadable, so the first answer stands.
        throw e;
      }
      return lookup.lookUp(path);
    }
  }

  static BasicFileAttributes readAttributes(Path path) throws IOException {
    return lookUpUncached(path, _ -> Files.readAttributes(path, BasicFileAttributes.class));
  }

  /**
   * Returns the attributes with the comma-separated {@code names}, or none if {@code uri} names no
   * local file.
   */
  public static Map<String, Object> readUnixAttributes(String uri, String names) {
    try {
      return ObjectUris.isFileUri(uri)
          ? Files.readAttributes(ObjectUris.toPath(uri), "unix:" + names)
          : Map.of();
    } catch (NoSuchFileException _) {
      return Map.of();
    } catch (IOException e) {
      throw translateFailure("read", uri, e);
    }
  }

  /**
   * Returns attributes that tell a local file from a successor with the same length and
   * modification time, and that also change with its permissions. It returns none if there is no
   * such file.
   */
  public static Map<String, Object> readChangeAttributes(String uri) {
    return readUnixAttributes(uri, "ino,ctime");
  }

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
      if (!readAttributes(directory).isDirectory()) {
        throw new NotDirectoryException(directory.toString());
      }
    }
    syncDirectory(parent);
  }

  /** The exception has no error number, and its reason is in the language of the locale. */
  private static boolean isOnReadOnlyMount(Path path) {
    try {
      return Files.getFileStore(path).isReadOnly();
    } catch (NoSuchFileException e) {
      Path parent = path.getParent();
      return parent != null && isOnReadOnlyMount(parent);
    } catch (IOException e) {
      return false;
    }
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
      case FileSystemException e
          when e.getFile() != null && isOnReadOnlyMount(Path.of(e.getFile())) ->
          new KeelsonException(ErrorCode.ACCESS_DENIED, prefix + "read-only file system", cause);
      case ClosedByInterruptException _ ->
          new KeelsonException(ErrorCode.CANCELLED, prefix + "interrupted", cause);
      default -> new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, prefix + cause, cause);
    };
  }
}
