package dev.keelson.spi;

import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;

/**
 * Gives access to one kind of table. Both factory methods validate the table's options, refuse
 * unknown ones, and perform no I/O.
 */
public interface Connector {
  /** Returns the value of the {@code connector} option that selects this connector. */
  String getName();

  TableSource createSource(TableDefinition table, ConnectorContext context);

  TableSink createSink(SinkDefinition sink, ConnectorContext context);
}
