package dev.keelson.connectors.delta.format;

import dev.keelson.connectors.delta.metadata.DeltaLogFiles;
import dev.keelson.connectors.table.format.TableFormat;
import dev.keelson.storage.ObjectUris;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Matches the URIs of the files that a writer of a Delta table may have created. */
final class DeltaFileFilter implements Predicate<String> {
  private static final Pattern TABLE_FILE_NAME =
      Pattern.compile("[^_.].*\\.parquet|deletion_vector_.*\\.bin");

  /** The directories that writers create. Any other one may hold a user's own files. */
  private static final Pattern TABLE_DIRECTORIES =
      Pattern.compile("(_change_data/)?(job-[^/]+/|merged/(part-[^/]+/)?)?([^/=]+=[^/]*/)*");

  /** Spark's random directories, for deletion vectors and under column mapping. */
  private static final Pattern RANDOM_DIRECTORY = Pattern.compile("(_change_data/)?\\p{Alnum}{2}/");

  private final TableFormat format;
  private final boolean mapsColumns;
  private final Map<String, Boolean> nestedTablesByUri = new HashMap<>();

  DeltaFileFilter(TableFormat format, boolean mapsColumns) {
    this.format = format;
    this.mapsColumns = mapsColumns;
  }

  @Override
  public boolean test(String uri) {
    String name = ObjectUris.getFileName(uri);
    String directories =
        uri.substring(format.getTableUri().length() + 1, uri.length() - name.length());
    boolean allowsRandomDirectory = name.endsWith(".bin") || mapsColumns;
    return TABLE_FILE_NAME.matcher(name).matches()
        && (TABLE_DIRECTORIES.matcher(directories).matches()
            || (allowsRandomDirectory && RANDOM_DIRECTORY.matcher(directories).matches()))
        && Stream.iterate(
                ObjectUris.getParentUri(uri), format::containsUri, ObjectUris::getParentUri)
            .noneMatch(
                directory -> nestedTablesByUri.computeIfAbsent(directory, this::isNestedTable));
  }

  private boolean isNestedTable(String directoryUri) {
    return !DeltaLogFiles.ofTable(format.getStore(), directoryUri).listOldestFiles(1).isEmpty()
        || format.getStore().getMetadata(directoryUri + "/_SUCCESS").isPresent();
  }
}
