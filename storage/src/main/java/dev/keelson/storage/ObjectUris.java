package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Converts between paths and the URIs of {@link ObjectStore}, which are not percent-encoded. */
public final class ObjectUris {
  static final String FILE_PREFIX = "file://";
  static final String S3_PREFIX = "s3://";
  private static final Pattern SCHEME = Pattern.compile("[a-zA-Z][a-zA-Z0-9+.-]*://");

  private ObjectUris() {}

  public static String toUri(Path path) {
    return FILE_PREFIX + path.toAbsolutePath().normalize();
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
      return location.replaceAll("/+$", "");
    }
    return toUri(baseDirectory.resolve(parsePath(location)));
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
