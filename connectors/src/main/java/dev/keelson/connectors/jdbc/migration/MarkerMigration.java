package dev.keelson.connectors.jdbc.migration;

import dev.keelson.connectors.jdbc.checksum.TableStorage;
import java.sql.SQLException;
import java.util.List;

/**
 * The stream markers of f316c2a, 272d3c3b and 6661d097 have no checksum. The first commit after the
 * upgrade computes one from the table's rows, unless those have been rewritten since the marker.
 */
public final class MarkerMigration {
  /** The kinds of entries in which 6661d097 stored samples of the table's rows. */
  public static final List<String> SAMPLE_KINDS = List.of("sample", "append", "prefix", "baseline");

  private MarkerMigration() {}

  /**
   * Returns whether a table that had rows at its marker has been emptied or rewritten since.
   *
   * @param isMarkerRestored a restore loads the marker and the rows in any order
   */
  public static boolean isRewritten(
      TableStorage storage, long markerTransactionId, boolean isMarkerRestored)
      throws SQLException {
    return isMarkerRestored
        ? !storage.session().hasRows(storage.name().getQualifiedName())
        : !storage.hasRowUpTo(markerTransactionId);
  }
}
