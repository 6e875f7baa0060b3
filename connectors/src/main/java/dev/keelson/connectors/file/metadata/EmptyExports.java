package dev.keelson.connectors.file.metadata;

import com.google.common.io.Files;
import dev.keelson.formats.FileFormat;
import dev.keelson.storage.ObjectMetadata;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the empty file that a failed export has left. Hadoop, Spark and Keelson also write empty
 * files, for tasks without rows, but mark the directory of a finished output.
 */
final class EmptyExports {
  private static final String SUCCESS_MARKER = "/_SUCCESS";

  /** Exceeds the length of an empty compressed stream whose header has a file name. */
  private static final int MAX_EMPTY_FILE_BYTES = 320;

  private static final int MAX_READ_FILE_COUNT = 32;

  private final FileFormat format;
  private final Predicate<String> isFinishedDirectory;
  private final Set<String> dataExtensions = new HashSet<>();
  private final List<ObjectMetadata> emptyFiles = new ArrayList<>();
  private int readFileCount;

  EmptyExports(FileFormat format, Predicate<String> isFinishedDirectory) {
    this.format = format;
    this.isFinishedDirectory = isFinishedDirectory;
  }

  /**
   * Returns the directory that {@code object} marks as a finished output, if it is such a marker.
   */
  static Optional<String> findFinishedDirectory(ObjectMetadata object) {
    String uri = object.uri();
    return uri.endsWith(SUCCESS_MARKER)
        ? Optional.of(uri.substring(0, uri.length() - SUCCESS_MARKER.length()))
        : Optional.empty();
  }

  static String getMarkerUri(String directoryUri) {
    return directoryUri + SUCCESS_MARKER;
  }

  /** Adds a file that the scan selects. */
  void addFile(ObjectMetadata file) {
    if (file.length() == 0
        || (file.length() <= MAX_EMPTY_FILE_BYTES
            && readFileCount++ < MAX_READ_FILE_COUNT
            && format.isBlank(file))) {
      emptyFiles.add(file);
    } else {
      dataExtensions.add(Files.getFileExtension(file.uri()));
    }
  }

  private boolean isInFinishedDirectory(String uri) {
    for (int end = uri.indexOf('/'); end > 0; end = uri.indexOf('/', end + 1)) {
      if (isFinishedDirectory.test(uri.substring(0, end))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns an empty file, unless it is unlike the files with data: then it is a marker, or an
   * empty bucket of Hive, which has no extension.
   */
  Optional<String> findEmptyFile() {
    return emptyFiles.stream()
        .map(ObjectMetadata::uri)
        .filter(uri -> dataExtensions.isEmpty() || hasDataExtension(uri))
        .filter(uri -> !isInFinishedDirectory(uri))
        .findFirst();
  }

  private boolean hasDataExtension(String uri) {
    String extension = Files.getFileExtension(uri);
    return !extension.isEmpty() && dataExtensions.contains(extension);
  }
}
