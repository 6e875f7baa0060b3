package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.sql.Relation;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ExternalCatalog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Resolves the names of other systems' catalogs for one script. All references to a table share one
 * {@link Table}.
 */
final class ExternalTables {
  record Name(ExternalSchema schema, String simpleName) {
    TableName getTableName() {
      return new TableName(schema.getQualifiedName(), simpleName);
    }

    /** Asks the catalog, and ignores the script's changes. */
    Optional<TableDefinition> findStoredTable() {
      return schema.catalog().findTable(schema.name(), simpleName);
    }
  }

  private final ScriptAnalysis analysis;
  private final CatalogEditor editor;
  private final Map<CatalogEntry, ExternalCatalog> catalogsByEntry = new HashMap<>();
  private final Map<Name, Optional<Table>> tablesByName = new LinkedHashMap<>();
  private final Map<Name, View> createdRowsByName = new HashMap<>();

  /** The names that the script drops, renames or gives to a renamed table. */
  private final Set<Name> changedNames = new HashSet<>();

  ExternalTables(ScriptAnalysis analysis, CatalogEditor editor) {
    this.analysis = analysis;
    this.editor = editor;
  }

  ExternalCatalog openCatalog(String catalogName) {
    return catalogsByEntry.computeIfAbsent(
        editor.findCatalog(catalogName).orElseThrow(() -> createCatalogError(catalogName)),
        entry -> analysis.getConnectors().openCatalog(editor.readDefinition(entry).getTable()));
  }

  static KeelsonException createCatalogError(String catalogName) {
    return new KeelsonException(
        ErrorCode.INVALID_SQL,
        "Catalog '%s' not found; SHOW CATALOGS lists them".formatted(catalogName));
  }

  /**
   * Returns nothing for a name of the cluster's own catalog, whose schemas can have dots too, and
   * for an information schema. Checks that the user may read the schema.
   */
  Optional<ExternalSchema> findSchema(String schemaName) {
    if (!schemaName.contains(".")
        || editor.isInformationSchema(schemaName)
        || TableName.ofSchema(schemaName).isSystem()) {
      return Optional.empty();
    }
    boolean hasEntry = editor.findEntry(TableName.ofSchema(schemaName)).isPresent();
    String catalogName = TableName.parseCatalogName(schemaName);
    return hasEntry && !editor.hasCatalog(catalogName)
        ? Optional.empty()
        : Optional.of(
            new ExternalSchema(
                catalogName,
                openCatalog(catalogName),
                schemaName.substring(catalogName.length() + 1)));
  }

  Optional<Name> findName(TableName name) {
    return findSchema(name.schemaName()).map(schema -> new Name(schema, name.simpleName()));
  }

  Optional<Relation> findRelation(Name name) {
    return Optional.<Relation>ofNullable(createdRowsByName.get(name)).or(() -> findTable(name));
  }

  /**
   * Returns the table that a statement changes. A later read then reaches the check of stale reads.
   */
  Optional<Table> findTarget(Name name) {
    createdRowsByName.remove(name);
    return findTable(name);
  }

  Optional<Table> findTable(Name name) {
    if (changedNames.contains(name)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The script drops or renames %s, which takes effect at its end; use CREATE OR REPLACE TABLE, or two scripts"
              .formatted(name.getTableName()));
    }
    return tablesByName.computeIfAbsent(
        name, _ -> name.findStoredTable().map(definition -> openStoredTable(name, definition)));
  }

  private Table openStoredTable(Name name, TableDefinition definition) {
    TableDefinition bound = ResumedColumns.bindInput(analysis, definition);
    Table table = createTable(name, bound);
    if (bound.getColumnsCount() > 0) {
      table.markResumedColumns();
    }
    table.keepSinkColumns(analysis.getRequest());
    table.useStoredLayout();
    analysis.trackTable(table);
    return table;
  }

  private Table createTable(Name name, TableDefinition definition) {
    return new Table(
        analysis.getPosition().withTableName(name.getTableName()),
        definition,
        false,
        analysis.getConnectors(),
        analysis.getScans());
  }

  /**
   * Lets later statements insert into a table that the script creates or replaces, and read its
   * {@code rows}.
   */
  Table addCreatedTable(Name name, TableDefinition definition, Optional<View> rows) {
    Table table = createTable(name, definition);
    table.markNew();
    tablesByName.put(name, Optional.of(table));
    rows.ifPresent(view -> createdRowsByName.put(name, view));
    analysis.getCatalog().getViews().invalidateReaders(name.getTableName());
    return table;
  }

  /**
   * Follows the script's last statement. Creates the tables that have a column list and no INSERT.
   */
  void createEmptyTables(WritePlanner writes) {
    for (Table table : tablesByName.values().stream().flatMap(Optional::stream).toList()) {
      table
          .findPendingCreation()
          .ifPresent(
              mode ->
                  writes.addSink(
                      table.getName(),
                      table.getSinkDefinition(),
                      mode,
                      List.of(),
                      View.createEmpty(table.getColumns())));
    }
  }

  /** Refuses later uses of {@code name}, which the script's commit drops or renames. */
  void markChanged(Name name) {
    changedNames.add(name);
    analysis.getCatalog().getViews().invalidateReaders(name.getTableName());
  }
}
