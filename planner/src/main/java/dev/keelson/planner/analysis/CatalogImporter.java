package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.CatalogExport;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.catalog.Warehouse;
import dev.keelson.planner.script.Statement;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogEntry.Kind;
import dev.keelson.protocol.plan.DroppedTable;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.storage.ObjectUris;

/**
 * Adds the entries of another cluster's export. Secrets stay encrypted under that cluster's key.
 */
record CatalogImporter(ScriptAnalysis analysis) {
  void importCatalog(String location) {
    Users.checkUnrestricted(analysis.getRequest().session().user(), "import a catalog");
    CatalogEditor editor = analysis.getCatalog().getEditor();
    CatalogExport export =
        new CatalogExport(
            analysis.getContext().objectStore(),
            ObjectUris.resolveUri(
                location, analysis.getRequest().session().getBaseDirectory(location)));
    Warehouse warehouse = export.getWarehouse();
    boolean hasSameStorage =
        ObjectUris.isSameDirectory(warehouse.storageUri(), analysis.getContext().storageUri());
    CatalogExport.Content content = export.readContent();
    editor.addImportedCluster(export.getClusterDirectory());
    for (CatalogEntry entry : content.snapshot().listEntries()) {
      validateEntry(entry, warehouse);
      TableName name = TableName.ofEntry(entry);
      boolean isImported =
          editor
              .findEntryToChange(name)
              .filter(existing -> isSameObject(existing, entry))
              .isPresent();
      if (!isImported
          && Declarations.acceptCatalogName(
              editor, name, entry.getKind(), Statement.ConflictPolicy.FAIL)) {
        editor.putEntry(
            hasSameStorage || !Warehouse.isManaged(entry)
                ? entry
                : convertToExternal(entry, warehouse));
      }
    }
    if (hasSameStorage) {
      for (DroppedTable table : content.droppedTables()) {
        var _ = warehouse.getUri(table.getDirectoryName());
        editor.addDroppedTable(table);
      }
    }
  }

  private static void validateEntry(CatalogEntry entry, Warehouse warehouse) {
    TableName name = TableName.ofEntry(entry);
    if (!name.isQualified()
        || !name.equals(name.toLowerCase())
        || entry.getKind() == Kind.UNRECOGNIZED
        || name.simpleName().isEmpty() != CatalogEntries.isContainer(entry.getKind())) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT, "The exported entry '%s' is malformed".formatted(name));
    }
    var _ = CatalogEntries.readPublicDefinition(entry);
    var _ = warehouse.getPath(entry);
  }

  private static boolean isSameObject(CatalogEntry existing, CatalogEntry entry) {
    return existing.getKind() == entry.getKind()
        && existing.getTableId() == entry.getTableId()
        && (entry.getKind() != Kind.VIEW || existing.getSecrets().equals(entry.getSecrets()));
  }

  /**
   * A cluster deletes files only in its own storage. A materialized view loses its query, which is
   * its only secret.
   */
  private static CatalogEntry convertToExternal(CatalogEntry entry, Warehouse warehouse) {
    CatalogDefinition definition = CatalogEntries.readPublicDefinition(entry);
    TableDefinition table =
        Connectors.locateManagedTable(definition.getTable(), warehouse.getPath(entry));
    return entry.toBuilder()
        .clearDirectoryName()
        .setKind(Kind.TABLE)
        .clearSecrets()
        .setPath(Connectors.getPath(table))
        .setDefinition(definition.toBuilder().clearView().setTable(table).build().toByteString())
        .build();
  }
}
