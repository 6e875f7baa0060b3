package dev.keelson.planner.metadata;

import com.google.common.collect.Lists;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.plan.CatalogEntry;
import java.util.List;
import java.util.Set;

/** The entries of the cluster's own catalog that {@code snapshot} has. */
public record ClusterListing(CatalogSnapshot snapshot, TableDescriber describer)
    implements CatalogListing {
  @Override
  public String getCatalogName() {
    return TableName.CATALOG_NAME;
  }

  @Override
  public List<Item> listSchemas(Set<String> knownNames) {
    return snapshot.listEntries().stream()
        .filter(entry -> entry.getKind() == CatalogEntry.Kind.SCHEMA)
        .map(entry -> describeEntry(entry.getSchemaName(), entry))
        .toList();
  }

  @Override
  public List<Item> listMembers(String schemaName) {
    return Lists.transform(
        snapshot.listMembers(schemaName).stream()
            .filter(entry -> !entry.getTableName().isEmpty())
            .toList(),
        entry -> describeEntry(entry.getTableName(), entry));
  }

  private Item describeEntry(String name, CatalogEntry entry) {
    return new Item(
        name,
        entry.getKind(),
        () -> CatalogEntries.readPublicDefinition(entry).getComment(),
        () -> describer.describeEntry(entry),
        () -> CatalogEntries.readDefinition(entry, describer.cipher()).getView().getSql());
  }
}
