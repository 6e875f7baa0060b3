package dev.keelson.connectors.jdbc.migration;

import dev.keelson.connectors.jdbc.checksum.TableStorage;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import java.sql.SQLException;
import java.util.List;

/**
 * The stream markers of f316c2a, 272d3c3b and 6661d097 have no checksum. The first commit after the
 * upgrade computes one from the table's rows, unless those have been rewritten since the marker.
 */
public final class MarkerMigration {
  /** The kinds of entries in which 6661d097 stored samples of the table's rows. */
  public static final List<String> SAMPLE_KINDS = List.of("sample", "append", "prefix", "baseline");

  /** An entry of f316c2a or 272d3c3b, which identified its sink by OID instead of by name. */
  public record OidEntry(String kind, String ownerId, long counter, long digest, boolean hadRows) {}

  private MarkerMigration() {}

  /**
   * Deletes and returns the entries of {@code sinkName}, which the caller stores under its name.
   */
  public static List<OidEntry> removeOidEntries(
      SqlSession session, String markerTableName, String sinkName) throws SQLException {
    return session
        .execute(
            "DELETE FROM %s WHERE table_id = to_regclass(?) RETURNING kind, owner_id, counter, digest, had_rows"
                .formatted(markerTableName),
            sinkName)
        .stream()
        .map(
            row ->
                new OidEntry(
                    row.get(0),
                    row.get(1),
                    Long.parseLong(row.get(2)),
                    Long.parseLong(row.get(3)),
                    row.get(4).startsWith("t")))
        .toList();
  }

  /** Deletes the entries whose OIDs belong to dropped tables. */
  public static void deleteOrphanedOidEntries(SqlSession session, String markerTableName)
      throws SQLException {
    session.execute(
        "DELETE FROM %s WHERE table_id > 0 AND NOT EXISTS (SELECT FROM pg_class WHERE oid = table_id)"
            .formatted(markerTableName));
  }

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
