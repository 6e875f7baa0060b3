package dev.keelson.spi;

import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.Optional;

/**
 * Creates the source or sink that a table's {@code connector} option selects, without I/O. The plan
 * cache overrides each method whose result can change, in order to record it.
 */
public class ConnectorRegistry {
  private final ConnectorContext context;

  public ConnectorRegistry(ConnectorContext context) {
    this.context = context;
  }

  public TableSource createSource(TableDefinition table) {
    TableSource source = Connectors.getConnector(table).createSource(table, context);
    return table.getIsFinite() ? createFiniteStream(table, (TableSource.Bounded) source) : source;
  }

  /**
   * Returns the stream of a definition with {@code is_finite}, whose rows are those of {@code
   * source}.
   */
  public FiniteStream createFiniteStream(TableDefinition table, TableSource.Bounded source) {
    String pinName =
        Connectors.hasCapability(table, TableCapability.HAS_HISTORY)
            ? resolveReadIdentities(table).getFirst()
            : "";
    return new FiniteStream(source, table.getFiniteSplitsList(), pinName);
  }

  public TableSink createSink(SinkDefinition sink) {
    return Connectors.getConnector(sink.getTable()).createSink(sink, context);
  }

  /** See {@link Connector#resolveWrittenIdentities}. */
  public List<String> resolveWrittenIdentities(TableDefinition table) {
    return Connectors.getConnector(table).resolveWrittenIdentities(table, context);
  }

  /** See {@link Connector#resolveReadIdentities}. */
  public List<String> resolveReadIdentities(TableDefinition table) {
    return Connectors.getConnector(table).resolveReadIdentities(table, context);
  }

  /** See {@link Connector#excludesIdentity}. */
  public boolean excludesIdentity(TableDefinition table, String identity) {
    return Connectors.getConnector(table).excludesIdentity(table, context, identity);
  }

  /** See {@link Connector#rejectDiscoveredSink}. */
  public void rejectDiscoveredSink(TableDefinition table, TableDefinition writtenTable) {
    Connectors.getConnector(table).rejectDiscoveredSink(table, writtenTable, context);
  }

  /** See {@link Connector#findStoredTable}. */
  public Optional<StoredTable> findStoredTable(TableDefinition table) {
    return Connectors.getConnector(table).findStoredTable(table, context);
  }

  /** {@code catalog} is a result of {@link Connectors#defineCatalog}. */
  public ExternalCatalog openCatalog(TableDefinition catalog) {
    return Connectors.getConnector(catalog).openCatalog(catalog, context).orElseThrow();
  }
}
