package dev.keelson.planner.metadata;

import com.google.common.collect.Lists;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ExternalCatalog;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The schemas and tables of another system's catalog. It omits the comments of tables, which would
 * take a request each.
 *
 * @param isVisible tests a schema name that has the catalog's name
 */
public record ExternalListing(
    String catalogName, Supplier<ExternalCatalog> catalog, Predicate<String> isVisible)
    implements CatalogListing {
  @Override
  public String getCatalogName() {
    return catalogName;
  }

  /** A nested schema is listed only if a query names it. */
  @Override
  public List<Item> listSchemas(Set<String> knownNames) {
    ExternalCatalog server = catalog.get();
    return Stream.concat(
            server.listSchemas().stream(),
            knownNames.stream()
                .filter(
                    name ->
                        name.matches("[^./]+(\\.[^./]+)+")
                            && isSchemaVisible(name)
                            && server.hasSchema(name)))
        .filter(this::isSchemaVisible)
        .distinct()
        .map(Item::createSchema)
        .toList();
  }

  private boolean isSchemaVisible(String schemaName) {
    return isVisible.test(catalogName + "." + schemaName);
  }

  @Override
  public List<Item> listMembers(String schemaName) {
    ExternalCatalog server = catalog.get();
    return Lists.transform(
        server.listTables(schemaName),
        name ->
            Item.createWithoutText(
                name,
                CatalogEntry.Kind.TABLE,
                () ->
                    server
                        .describeTable(schemaName, name)
                        .orElse(TableDefinition.getDefaultInstance())));
  }
}
