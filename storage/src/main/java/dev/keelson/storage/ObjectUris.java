package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Converts between paths and the URIs of {@link ObjectStore}, which are not percent-encoded. */
public final class ObjectUris {
  static final String FILE_PREFIX = "file://";
  static final String S3_PREFIX = "s3://";
  private static final int MAX_LINK_COUNT = 40;
  private static final Pattern SCHEME = Pattern.compile("[a-zA-Z][a-zA-Z0-9+.-]*://");
  private static final Pattern HADOOP_SCHEME = Pattern.compile("^s3[an]:");

  private ObjectUris() {}

  public static String toUri(Path path) {
    return FILE_PREFIX + path.toAbsolutePath().normalize();
  }

  /** Returns whether {@code location} is a URI or an absolute path. */
  public static boolean isAbsolute(String location) {
    return isFileUri(location) || SCHEME.matcher(location).lookingAt() || location.startsWith("/");
  }

  /**
   * Returns the normalized URI, without a trailing slash, of {@code location}: a URI, an absolute
   * path, or a path relative to {@code baseDirectory}.
   */
  public static String resolveUri(String location, Path baseDirectory) {
    if (isFileUri(location)) {
      return toUri(toPath(location));
    }
    if (SCHEME.matcher(location).lookingAt()) {
      return replaceHadoopScheme(location).replaceAll("/+$", "");
    }
    return toUri(baseDirectory.resolve(parsePath(location)));
  }

  /** Replaces Hadoop's schemes {@code s3a} and {@code s3n} by {@code s3}. */
  public static String replaceHadoopScheme(String uri) {
    return HADOOP_SCHEME.matcher(uri).replaceFirst("s3:");
  }

  /**
   * Returns {@code uri} without bind mounts and symbolic links, including links whose target does
   * not exist yet. A path therefore has the same result before and after it is created.
   */
  public static String resolveCanonicalUri(String uri) {
    try {
      return isFileUri(uri)
          ? toUri(
              MountTable.getCurrent()
                  .resolveBindMount(resolveLinks(toPath(uri), MAX_LINK_COUNT).normalize()))
          : uri;
    } catch (IOException e) {
      throw LocalFiles.translateFailure("resolve", uri, e);
    }
  }

  private static Path resolveLinks(Path path, int remainingLinkCount) throws IOException {
    try {
      return path.toRealPath();
    } catch (FileSystemException e) {
      // The path is missing or inaccessible, which the operation that uses it reports.
      Path parent = path.getParent();
      if (parent == null) {
        throw e;
      }
      Path resolved = resolveLinks(parent, remainingLinkCount).resolve(path.getFileName());
      if (!Files.isSymbolicLink(resolved)) {
        return resolved;
      }
      if (remainingLinkCount == 0) {
        throw new KeelsonException(
            ErrorCode.PATH_NOT_FOUND,
            "Cannot resolve %s: its symbolic links form a cycle".formatted(path),
            e);
      }
      return resolveLinks(
          resolved.resolveSibling(Files.readSymbolicLink(resolved)), remainingLinkCount - 1);
    }
  }

  /** Also recognizes a bind mount, which has the same file store as its parent. */
  public static boolean isMountPoint(Path path) throws IOException {
    return MountTable.getCurrent().isMountPoint(path.toRealPath());
  }

  public static boolean isFileUri(String uri) {
    return uri.startsWith(FILE_PREFIX);
  }

  /** Returns the local path of a {@code file://} URI. */
  public static Path toPath(String uri) {
    if (!uri.startsWith(FILE_PREFIX + "/")) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "URI '%s' is not an absolute file URI; expected file:///path".formatted(uri));
    }
    return parsePath(uri.substring(FILE_PREFIX.length()));
  }

  /** Returns whether two URIs are equal, or are paths of one existing directory on this machine. */
  public static boolean isSameDirectory(String firstUri, String secondUri) {
    try {
      return firstUri.equals(secondUri)
          || (isFileUri(firstUri)
              && isFileUri(secondUri)
              && Files.isSameFile(toPath(firstUri), toPath(secondUri)));
    } catch (IOException _) {
      return false;
    }
  }

  public static String getParentUri(String uri) {
    return uri.substring(0, uri.lastIndexOf('/'));
  }

  public static String getFileName(String uri) {
    return uri.substring(uri.lastIndexOf('/') + 1);
  }

  private static Path parsePath(String path) {
    try {
      return Path.of(path);
    } catch (InvalidPathException e) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION, "Path '%s' is invalid: %s".formatted(path, e.getReason()), e);
    }
  }
}
