package dev.keelson.connectors.jdbc.publish;

import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.connectors.jdbc.metadata.TableName;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Moves stream markers, which are stored by table name, after a table has changed its name or its
 * schema. The OID identifies the table. After a restore from a dump, only the checksum does.
 */
final class RenameResolver {
  /** The table is locked, or it or its schema has just been dropped. */
  private static final Set<String> UNAVAILABLE_TABLE_STATES = Set.of("55P03", "42P01", "3F000");

  /**
   * The second branch finds the markers of earlier releases, which follow a rename by themselves.
   */
  private static final String DISPLACED_MARKERS =
      """
      SELECT substr(kind, 8), coalesce(nspname, ''), coalesce(relname, '') FROM %1$s
        LEFT JOIN pg_class c ON c.oid = CASE WHEN digest = ? THEN counter END LEFT JOIN pg_namespace n ON n.oid = relnamespace
      WHERE kind LIKE 'origin %%' AND CASE WHEN digest = ? THEN (relnamespace, relname) <> (%2$s, substr(kind, 8))
        ELSE NOT EXISTS (SELECT FROM pg_class WHERE relnamespace = %2$s AND relname = CAST(substr(kind, 8) AS name)) END
      UNION ALL
      SELECT '', nspname, relname FROM %1$s JOIN pg_class c ON c.oid = table_id JOIN pg_namespace n ON n.oid = relnamespace
      WHERE kind = 'stream' AND relnamespace <> %2$s
      """;

  @FunctionalInterface
  private interface SchemaFilter {
    boolean containsSchema(String schema) throws SQLException;
  }

  private final SqlSession session;
  private final Map<TableName, TableName> storedNamesByCurrentName = new HashMap<>();

  private final List<TableName> orphanNames = new ArrayList<>();

  /**
   * Returns a resolver for {@code tables} that awaits no lock on a schema that they were never in.
   */
  static RenameResolver createForTables(List<TargetTable> tables) throws SQLException {
    return new RenameResolver(
        tables.getFirst().session(),
        schema -> {
          for (TargetTable table : tables) {
            if (table.name().schema().equals(schema) || table.mayHaveChangedSchema()) {
              return true;
            }
          }
          return false;
        });
  }

  static RenameResolver createForAllSchemas(SqlSession session) throws SQLException {
    return new RenameResolver(session, _ -> true);
  }

  /** Reads the markers of all schemas that the session's role may read. */
  private RenameResolver(SqlSession session, SchemaFilter requiredSchemas) throws SQLException {
    this.session = session;
    String databaseIdentity = TableName.readDatabaseIdentity(session);
    for (CommitTable.Location location : CommitTable.listLocations(session)) {
      if (session
              .tryExecute(
                  "LOCK TABLE %s IN ACCESS SHARE MODE NOWAIT"
                      .formatted(location.getQualifiedName()),
                  UNAVAILABLE_TABLE_STATES)
              .isEmpty()
          && !requiredSchemas.containsSchema(location.schema())) {
        continue;
      }
      long origin = CommitTable.computeOrigin(databaseIdentity, location.tableOid());
      for (List<String> row :
          session.execute(
              DISPLACED_MARKERS.formatted(location.getQualifiedName(), location.schemaOid()),
              origin,
              origin)) {
        TableName storedName = new TableName(location.schema(), row.get(0));
        if (row.get(2).isEmpty()) {
          orphanNames.add(storedName);
        } else {
          storedNamesByCurrentName.put(new TableName(row.get(1), row.get(2)), storedName);
        }
      }
    }
  }

  /**
   * Sets aside the marker of a table that had the name {@code name} before, and stores the marker
   * of the table that has it now under that name. Returns whether the latter had another name.
   */
  boolean followRename(TableName name) throws SQLException {
    for (Map.Entry<TableName, TableName> marker : storedNamesByCurrentName.entrySet()) {
      if (marker.getValue().equals(name)) {
        marker.setValue(new TableName(name.schema(), "renamed " + UUID.randomUUID()));
        locateEntries(marker.getValue()).moveStreamEntriesFrom(locateEntries(name));
      }
    }
    TableName storedName = storedNamesByCurrentName.remove(name);
    if (storedName == null) {
      return false;
    }
    CommitTable commits = locateEntries(name);
    commits.createIfAbsent();
    if (storedName.table().isEmpty()) {
      commits.migrateEntriesFrom(locateEntries(storedName));
    } else {
      commits.moveStreamEntriesFrom(locateEntries(storedName));
    }
    return true;
  }

  /** Returns the restored markers whose names no table has. */
  List<CommitTable> listOrphans() {
    return orphanNames.stream().map(this::locateEntries).toList();
  }

  private CommitTable locateEntries(TableName name) {
    return new CommitTable(new TargetTable(session, name));
  }
}
