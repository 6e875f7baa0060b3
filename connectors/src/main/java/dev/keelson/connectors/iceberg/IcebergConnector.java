package dev.keelson.connectors.iceberg;

import com.google.common.collect.Sets;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.iceberg.metadata.IcebergFormat;
import dev.keelson.connectors.iceberg.rest.CatalogOptions;
import dev.keelson.connectors.iceberg.rest.RestCatalog;
import dev.keelson.connectors.table.TableSources;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ExternalCatalog;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import java.util.Optional;
import java.util.Set;

/** Iceberg tables in a REST catalog. {@link IcebergCatalog} creates their definitions. */
public final class IcebergConnector implements Connector {
  @Override
  public String getName() {
    return "iceberg";
  }

  @Override
  public Set<TableCapability> getCapabilities(TableDefinition table) {
    return Sets.union(TableSources.CAPABILITIES, Set.of(TableCapability.HAS_CATALOG));
  }

  @Override
  public boolean mayHoldSecret(String key) {
    return !key.equals(TableOptions.PATH);
  }

  /** The path has the table's id. */
  @Override
  public boolean affectsStreamRows(String key, String value) {
    return key.equals(TableOptions.PATH);
  }

  @Override
  public Optional<ExternalCatalog> openCatalog(TableDefinition catalog, ConnectorContext context) {
    TableOptions options = new TableOptions(catalog, context);
    CatalogOptions parsed = CatalogOptions.parseOptions(options);
    options.rejectUnknownOptions();
    return Optional.of(
        new IcebergCatalog(
            catalog, RestCatalog.getCatalog(parsed), context.plannedJobId().orElse("")));
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    // The leader sees no storage request for the version, so it must be told to await a
    // publication.
    RestTable stored =
        RestTable.parseOptions(table, options)
            .withReadListener(() -> context.pins().beginCopiedRead(options.getPathUri()));
    return TableSources.createSource(
        table, context, createFormat(stored, options, context), Optional.empty());
  }

  @Override
  public boolean hasValues(
      TableDefinition table, FieldDescriptor column, ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    RestTable stored = RestTable.parseOptions(table, options);
    return stored.loadTable().isPresent()
        && TableSources.hasValues(table, column, context, createFormat(stored, options, context));
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    TableOptions options = new TableOptions(sink.getTable(), context);
    RestTable stored = RestTable.parseOptions(sink.getTable(), options);
    if (stored.target().getIsDropped() || !stored.target().getNewName().isEmpty()) {
      return new NameChangeSink(
          stored, options.findString(TableOptions.PATH).orElse("iceberg:" + stored.name()));
    }
    return new IcebergSink(
        TableTarget.createTarget(context, createFormat(stored, options, context), sink, false));
  }

  private static IcebergFormat createFormat(
      RestTable table, TableOptions options, ConnectorContext context) {
    IcebergFormat format = new IcebergFormat(context, options, table.selectStore(context), table);
    options.rejectUnknownOptions();
    rejectSharedPath(table, options.getPathUri(), context);
    return format;
  }

  /**
   * A job resolves one snapshot per path, but a table that is registered from another's metadata
   * file has the same path and its own snapshots.
   */
  private static void rejectSharedPath(RestTable table, String pathUri, ConnectorContext context) {
    RestTable first = context.inputVersions().resolveOnce(RestTable.class, pathUri, () -> table);
    if (!first.hasSameCatalogEntry(table)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "One script cannot use both %s and %s, because these Iceberg tables have the same UUID %s and location"
              .formatted(first.name(), table.name(), table.target().getUuid()));
    }
  }
}
