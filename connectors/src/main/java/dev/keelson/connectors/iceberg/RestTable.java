package dev.keelson.connectors.iceberg;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.iceberg.metadata.CatalogTable;
import dev.keelson.connectors.iceberg.rest.CatalogOptions;
import dev.keelson.connectors.iceberg.rest.LoadedTable;
import dev.keelson.connectors.iceberg.rest.RestCatalog;
import dev.keelson.connectors.iceberg.rest.VendedStores;
import dev.keelson.protocol.connector.IcebergTarget;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStore;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** The table or the namespace of a REST catalog that a definition has pinned. */
record RestTable(String name, CatalogOptions options, IcebergTarget target, Runnable readListener)
    implements CatalogTable {
  /** Has an encoded {@link IcebergTarget}, so that no name in it is read as a variable. */
  static final String TARGET_OPTION = "catalog-target";

  static RestTable parseOptions(TableDefinition table, TableOptions options) {
    if (options.findString(TARGET_OPTION).isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Table %s cannot declare the connector 'iceberg'; run CREATE CATALOG name WITH ('type' = 'iceberg', 'uri' = '...'), and use name.schema.table"
              .formatted(table.getName()));
    }
    return new RestTable(
        table.getName(), CatalogOptions.parseOptions(options), decodeTarget(table), () -> {});
  }

  static IcebergTarget decodeTarget(TableDefinition table) {
    return Messages.parseMessage(
        IcebergTarget.parser(),
        ByteString.copyFrom(Base64.getDecoder().decode(table.getOptionsOrThrow(TARGET_OPTION))));
  }

  static TableDefinition.Builder putTarget(
      TableDefinition.Builder table, IcebergTarget.Builder target) {
    return table.putOptions(
        TARGET_OPTION, Base64.getEncoder().encodeToString(target.build().toByteArray()));
  }

  /** {@code listener} runs before each load. */
  RestTable withReadListener(Runnable listener) {
    return new RestTable(name, options, target, listener);
  }

  RestCatalog getCatalog() {
    return RestCatalog.getCatalog(options);
  }

  Namespace getNamespace() {
    return Namespace.of(target.getNamespaceList().toArray(String[]::new));
  }

  TableIdentifier getIdentifier() {
    return TableIdentifier.of(getNamespace(), target.getName());
  }

  /** Returns whether {@code other} has the same server, warehouse and identifier. */
  boolean hasSameCatalogEntry(RestTable other) {
    return getIdentifier().equals(other.getIdentifier())
        && options.uri().equals(other.options.uri())
        && Objects.equals(
            options.properties().get(CatalogOptions.WAREHOUSE),
            other.options.properties().get(CatalogOptions.WAREHOUSE));
  }

  ObjectStore selectStore(ConnectorContext context) {
    return target.getHasVendedCredentials()
        ? VendedStores.getStore(options, target, this::loadCredentials)
        : context.objectStore();
  }

  private LoadedTable loadCredentials() {
    return loadAs(getIdentifier())
        .or(
            () ->
                findStagedTable()
                    .map(
                        staged ->
                            getCatalog()
                                .stageTable(
                                    getIdentifier(),
                                    staged.spec(),
                                    target.getDeclaredPropertiesMap(),
                                    Optional.of(staged.location()))))
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.PATH_NOT_FOUND,
                    "Iceberg table %s has been dropped or renamed".formatted(name)));
  }

  /** Returns nothing unless {@code identifier} names this table. */
  Optional<LoadedTable> loadAs(TableIdentifier identifier) {
    return getCatalog()
        .loadTable(identifier)
        .filter(table -> target.getUuid().equals(table.metadata().uuid()));
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public String getMetadataDirectoryUri() {
    return target.getMetadataDirectoryUri();
  }

  /** For a job that creates the table, any table with its name is a conflict. */
  @Override
  public Optional<TableMetadata> loadTable() {
    readListener.run();
    return (target.getStagedMetadata().isEmpty()
            ? loadAs(getIdentifier())
            : getCatalog().loadTable(getIdentifier()))
        .map(LoadedTable::metadata);
  }

  @Override
  public Optional<TableMetadata> findStagedTable() {
    return Optional.of(target.getStagedMetadata())
        .filter(json -> !json.isEmpty())
        .map(TableMetadataParser::fromJson);
  }

  @Override
  public Map<String, String> getDeclaredProperties() {
    return target.getDeclaredPropertiesMap();
  }

  @Override
  public Optional<TableMetadata> tryCommit(UpdateTableRequest request) {
    return getCatalog().tryCommit(getIdentifier(), request);
  }
}
