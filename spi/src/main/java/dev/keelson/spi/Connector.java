package dev.keelson.spi;

import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.storage.ObjectUris;
import java.util.List;

/**
 * Gives access to one kind of table. Both factory methods validate the table's options, refuse
 * unknown ones, and perform no I/O.
 */
public interface Connector {
  /** Returns the value of the {@code connector} option that selects this connector. */
  String getName();

  TableSource createSource(TableDefinition table, ConnectorContext context);

  TableSink createSink(SinkDefinition sink, ConnectorContext context);

  /**
   * Returns {@link TableSink#resolveWrittenIdentities} for a table that is written. This may ask
   * the server. The default suits tables that have a path, or store nothing.
   */
  default List<String> resolveWrittenIdentities(TableDefinition table, ConnectorContext context) {
    return table.containsOptions(TableOptions.PATH)
        ? List.of(ObjectUris.resolveCanonicalUri(new TableOptions(table, context).getPathUri()))
        : List.of();
  }

  /** Returns the identities of all tables whose rows a read of {@code table} can depend on. */
  default List<String> resolveReadIdentities(TableDefinition table, ConnectorContext context) {
    return resolveWrittenIdentities(table, context);
  }
}
