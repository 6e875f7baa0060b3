package dev.keelson.planner.catalog;

import com.google.common.base.Ascii;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * The directories of the managed tables. Entries name them relative to the storage, which can
 * therefore move.
 */
public record Warehouse(String storageUri) {

  private static final int MAX_PREFIX_LENGTH = 64;
  private static final Pattern DIRECTORY_NAME = Pattern.compile("[\\w.]+-\\p{XDigit}{16}");

  private static final Pattern DIRECTORY_URI =
      Pattern.compile("/warehouse/(" + DIRECTORY_NAME + ")");

  /** The table's first name is only a hint for a reader of the storage. */
  public static String createDirectoryName(TableName name, long tableId) {
    return "%s-%016x"
        .formatted(
            Ascii.truncate(name.toString().replaceAll("[^\\w.]", "_"), MAX_PREFIX_LENGTH, ""),
            tableId);
  }

  /**
   * Returns the directory of a managed table, or the one in a warehouse that an external table's
   * path is in.
   */
  public static Optional<String> findDirectoryName(CatalogEntry entry) {
    return isManaged(entry)
        ? Optional.of(entry.getDirectoryName())
        : findDirectoryName(entry.getPath());
  }

  /** Ignores the storage's own path, which links and mounts can spell in several ways. */
  public static Optional<String> findDirectoryName(String uri) {
    return DIRECTORY_URI.matcher(uri).results().findFirst().map(match -> match.group(1));
  }

  public static boolean isManaged(CatalogEntry entry) {
    return !entry.getDirectoryName().isEmpty();
  }

  /**
   * Throws unless {@code directoryName}, which may come from an imported file, is that of a managed
   * table.
   */
  public String getUri(String directoryName) {
    if (!DIRECTORY_NAME.matcher(directoryName).matches()) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "'%s' is not the directory of a managed table".formatted(directoryName));
    }
    return storageUri + "/warehouse/" + directoryName;
  }

  /** Returns the path of a managed or external table, or the empty string. */
  public String getPath(CatalogEntry entry) {
    return isManaged(entry) ? getUri(entry.getDirectoryName()) : entry.getPath();
  }

  /** Returns {@code table} with the name and the location of {@code entry}. */
  public TableDefinition locateTable(CatalogEntry entry, TableDefinition table) {
    TableDefinition named = table.toBuilder().setName(TableName.ofEntry(entry).toString()).build();
    return isManaged(entry) ? Connectors.locateManagedTable(named, getPath(entry)) : named;
  }
}
