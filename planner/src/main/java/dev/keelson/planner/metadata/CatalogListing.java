package dev.keelson.planner.metadata;

import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** What the information schema shows of one catalog. Schema names lack the catalog's name. */
public interface CatalogListing {
  /** A schema, a table or a view. Any thread may call the suppliers. */
  record Item(
      String name,
      CatalogEntry.Kind kind,
      Supplier<String> comment,
      Supplier<TableDefinition> description,
      Supplier<String> viewSql) {
    static Item createWithoutText(
        String name, CatalogEntry.Kind kind, Supplier<TableDefinition> description) {
      return new Item(name, kind, () -> "", description, () -> "");
    }

    static Item createSchema(String name) {
      return createWithoutText(name, CatalogEntry.Kind.SCHEMA, TableDefinition::getDefaultInstance);
    }
  }

  String getCatalogName();

  /** {@code knownNames} are schemas that a query names, which a listing may otherwise omit. */
  List<Item> listSchemas(Set<String> knownNames);

  /** Returns the tables and views of a result of {@link #listSchemas}, ordered by name. */
  List<Item> listMembers(String schemaName);
}
