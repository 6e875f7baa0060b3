package dev.keelson.connectors.file.metadata;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses to read the files of a Delta, Hudi or Iceberg table as a plain directory. Only the
 * table's metadata tells its current files from the superseded and the uncommitted ones.
 */
public final class TableFormats {
  record TableRoot(String uri, String description) {
    KeelsonException createError() {
      return new KeelsonException(ErrorCode.INVALID_OPTION, "%s is %s".formatted(uri, description));
    }
  }

  private enum TableFormat {
    DELTA("_delta_log/", "", "a Delta table; read it with 'connector' = 'delta'"),
    HUDI(".hoodie", "(/|_partition_metadata)", "a Hudi table" + EXPORT_ADVICE),
    ICEBERG(
        "metadata/",
        "(v\\d+|\\d+-[^/]+?)(\\.gz)?\\.metadata\\.json(\\.gz)?$",
        "an Iceberg table" + EXPORT_ADVICE);

    /** The start of the path of a metadata file, relative to the table's root. */
    private final String markerPrefix;

    private final Pattern marker;
    private final String description;

    TableFormat(String markerPrefix, String markerSuffixRegex, String description) {
      this.markerPrefix = markerPrefix;
      this.marker = Pattern.compile("/" + Pattern.quote(markerPrefix) + markerSuffixRegex);
      this.description = description;
    }
  }

  private static final String EXPORT_ADVICE =
      ", whose directory also has superseded files; export its current rows to another directory";

  /** A Delta log has the second of these once its first version has been cleaned up. */
  private static final List<String> ROOT_MARKER_PATHS =
      List.of(
          "/_delta_log/00000000000000000000.json",
          "/_delta_log/_last_checkpoint",
          "/.hoodie/hoodie.properties");

  private TableFormats() {}

  /** Throws if the {@code objects} below {@code uri} include the metadata of a table. */
  public static void rejectContainedTables(String uri, List<ObjectMetadata> objects) {
    for (ObjectMetadata object : objects) {
      if (findTableRoot(uri, object).orElse(null) instanceof TableRoot root) {
        throw root.createError();
      }
    }
  }

  /** Returns the table at or below {@code uri} whose metadata includes {@code object}. */
  static Optional<TableRoot> findTableRoot(String uri, ObjectMetadata object) {
    for (TableFormat format : TableFormat.values()) {
      if (object.uri().indexOf(format.markerPrefix, uri.length()) < 0) {
        continue;
      }
      Matcher marker = format.marker.matcher(object.uri());
      if (marker.find(uri.length())
          && !DirectoryListing.isHiddenPath(object.uri().substring(uri.length(), marker.start()))) {
        return Optional.of(
            new TableRoot(object.uri().substring(0, marker.start()), format.description));
      }
    }
    return Optional.empty();
  }

  /** Throws if the directory {@code uri} is a partition of a table, or Iceberg's {@code data}. */
  public static void rejectEnclosingTable(ObjectStore store, String uri) {
    String canonicalUri = ObjectUris.resolveCanonicalUri(uri);
    String rootUri = canonicalUri;
    while (ObjectUris.getFileName(rootUri).contains("=")) {
      rootUri = getParentUri(rootUri);
    }
    try {
      if (!rootUri.equals(canonicalUri)) {
        rejectContainedTables(rootUri, findRootMarkers(store, rootUri));
      }
      if (rootUri.endsWith("/data") && !rootUri.endsWith("//data")) {
        String parentUri = getParentUri(rootUri);
        rejectContainedTables(parentUri, store.listObjects(parentUri + "/metadata"));
      }
    } catch (KeelsonException e) {
      // The credentials may cover only the directory itself.
      if (e.getErrorCode() != ErrorCode.ACCESS_DENIED) {
        throw e;
      }
    }
  }

  private static List<ObjectMetadata> findRootMarkers(ObjectStore store, String rootUri) {
    List<ObjectMetadata> markers = new ArrayList<>();
    ParallelRequests.mapInParallel(ROOT_MARKER_PATHS, path -> store.getMetadata(rootUri + path))
        .forEach(marker -> marker.ifPresent(markers::add));
    return markers;
  }

  private static String getParentUri(String uri) {
    return uri.substring(0, uri.lastIndexOf('/'));
  }
}
