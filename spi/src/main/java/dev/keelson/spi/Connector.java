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
   * Returns {@link TableSink#resolveOverlapIdentities} for a table that is read or written. This
   * may ask the server. The default suits tables that have a path, or store nothing.
   */
  default List<String> resolveOverlapIdentities(TableDefinition table, ConnectorContext context) {
    return table.containsOptions(TableOptions.PATH)
        ? List.of(ObjectUris.resolveCanonicalUri(new TableOptions(table, context).getPathUri()))
        : List.of();
  }
}
