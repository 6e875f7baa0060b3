package dev.keelson.planner.analysis;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.planner.catalog.ColumnChanges;
import dev.keelson.planner.catalog.DeclaredClauses;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.catalog.Warehouse;
import dev.keelson.planner.metadata.CatalogListing;
import dev.keelson.planner.metadata.ClusterListing;
import dev.keelson.planner.metadata.ExternalListing;
import dev.keelson.planner.metadata.InformationTable;
import dev.keelson.planner.metadata.SystemViews;
import dev.keelson.planner.scan.TableDefinitions;
import dev.keelson.planner.sql.Relation;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogTransaction;
import dev.keelson.protocol.plan.DroppedTable;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.Privilege;
import dev.keelson.protocol.plan.ReadTable;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.StoredTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Resolves the catalog's names for one script. All references to a table share one {@link Table}.
 */
final class CatalogRelations {
  /**
   * A table that OR REPLACE has redefined. {@code insertListener} runs if an INSERT replaces its
   * rows too.
   */
  private record Replacement(Table table, Consumer<CatalogEntry> insertListener) {}

  private final ScriptAnalysis analysis;
  private final CatalogEditor editor;
  private final Warehouse warehouse;
  private final CatalogViews views;
  private final Map<Long, Table> tablesById = new HashMap<>();
  private final Map<Long, Replacement> replacementsById = new HashMap<>();
  private final Map<Long, View> createdRowsById = new HashMap<>();
  private final Map<Long, TableDefinition> alteredSchemasById = new HashMap<>();
  private final ListMultimap<Long, TableCommand> commandsById = ArrayListMultimap.create();

  /** The ALTER and RESTORE commands since the script last defined each table. */
  private final ListMultimap<Long, TableCommand> pendingCommandsById = ArrayListMultimap.create();

  /**
   * Of the entries that need creation, although another writer has created their tables
   * differently.
   */
  private final Map<Long, TableDefinition> unstoredClausesById = new HashMap<>();

  private final Map<Long, List<FieldDescriptor>> repeatedColumnsById = new HashMap<>();
  private final Set<Long> newTableIds = new HashSet<>();
  private final List<Table> replacedInsertTargets = new ArrayList<>();
  private final List<Table> replacedManagedTables = new ArrayList<>();
  private final SetMultimap<Map<String, String>, CatalogEntry> entriesByLocation =
      LinkedHashMultimap.create();

  private final Set<TableName> streamedViewNames = new LinkedHashSet<>();
  private final Set<ReadTable> readTables = new LinkedHashSet<>();
  private boolean readsStreams;

  CatalogRelations(ScriptAnalysis analysis, CatalogEditor editor, Warehouse warehouse) {
    this.analysis = analysis;
    this.editor = editor;
    this.warehouse = warehouse;
    this.views = new CatalogViews(analysis, editor);
  }

  CatalogEditor getEditor() {
    return editor;
  }

  Warehouse getWarehouse() {
    return warehouse;
  }

  CatalogViews getViews() {
    return views;
  }

  /**
   * Makes the later queries read each table together with its future changes, if its connector can.
   */
  void readTablesAsStreams() {
    readsStreams = true;
    tablesById.values().removeIf(table -> !table.isNew() && !replacedManagedTables.contains(table));
    views.clearCompiledViews();
  }

  /** Returns the materialized views that queries have read since {@link #readTablesAsStreams}. */
  Set<TableName> getStreamedViewNames() {
    return streamedViewNames;
  }

  Optional<Relation> findRelation(TableName name) {
    if (editor.isInformationSchema(name.schemaName())) {
      analysis.markMetadataRead();
      return InformationTable.findTable(name.simpleName())
          .map(
              table ->
                  analysis
                      .getInformationScans()
                      .createRelation(table, listCatalogs(name.schemaName())));
    }
    if (name.isSystem()) {
      return SystemViews.findQuery(name).map(sql -> views.compileSystemView(name, sql));
    }
    views.recordRead(name);
    if (analysis.getExternalTables().findName(name).orElse(null)
        instanceof ExternalTables.Name external) {
      return analysis
          .getExternalTables()
          .findRelation(external)
          .map(table -> views.bindInput(name, table, List.of()));
    }
    return editor
        .findEntry(name)
        .map(
            entry ->
                views.bindInput(
                    name, resolveEntry(entry), pendingCommandsById.get(entry.getTableId())));
  }

  /** Returns the catalogs that the information schema {@code schemaName} describes. */
  private List<CatalogListing> listCatalogs(String schemaName) {
    CatalogSnapshot visible = editor.getVisibleSnapshot();
    return editor.listVisibleCatalogNames().stream()
        .filter(
            name ->
                schemaName.equals(TableName.SYSTEM_INFORMATION_SCHEMA)
                    || name.equals(TableName.parseCatalogName(schemaName)))
        .<CatalogListing>map(
            name ->
                name.equals(TableName.CATALOG_NAME)
                    ? new ClusterListing(visible, analysis.getDescriber())
                    : new ExternalListing(
                        name,
                        () -> analysis.getExternalTables().openCatalog(name),
                        editor.createVisibilityFilter(visible)))
        .toList();
  }

  private Relation resolveEntry(CatalogEntry entry) {
    if (entry.getKind() == CatalogEntry.Kind.VIEW) {
      return views.resolveView(entry);
    }
    if (createdRowsById.get(entry.getTableId()) instanceof View rows) {
      return rows;
    }
    Table table = resolveTable(entry);
    readTables.add(
        ReadTable.newBuilder()
            .setName(table.getName().value())
            .setTableId(entry.getTableId())
            .build());
    return table;
  }

  /** Returns the table that a statement changes. */
  Optional<Table> findTarget(TableName name, boolean isInsert, Privilege privilege) {
    editor.checkPrivilege(name.schemaName(), privilege);
    if (analysis.getExternalTables().findName(name).orElse(null)
        instanceof ExternalTables.Name external) {
      return analysis.getExternalTables().findTarget(external);
    }
    return editor
        .findEntry(name)
        .filter(CatalogEntries::hasTable)
        .map(
            entry -> {
              CatalogEntries.requireKind(entry, CatalogEntry.Kind.TABLE);
              // A later read would miss this statement's rows, so it must reach the check of stale
              // reads.
              createdRowsById.remove(entry.getTableId());
              Replacement replacement = replacementsById.get(entry.getTableId());
              if (!isInsert || replacement == null) {
                return resolveTarget(entry);
              }
              replacement.insertListener().accept(entry);
              replacedInsertTargets.add(replacement.table());
              return replacement.table();
            });
  }

  /** A write would create a deleted table again, without the clauses that only its storage had. */
  private Table resolveTarget(CatalogEntry entry) {
    Table table = resolveTable(entry);
    if (!table.isNew()
        && !replacedManagedTables.contains(table)
        && CatalogEntries.readPublicDefinition(entry).hasDeclaredSchema()
        && !table.deriveTable(UnaryOperator.identity()).isStored()) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND,
          "Table %s does not exist in %s, and the catalog does not have its columns, partitioning and key. Restore that directory, or run DROP TABLE and create the table again"
              .formatted(TableName.ofEntry(entry), warehouse.getPath(entry)));
    }
    return table;
  }

  private Table resolveTable(CatalogEntry entry) {
    if (tablesById.get(entry.getTableId()) instanceof Table known) {
      return known;
    }
    CatalogDefinition definition = editor.readDefinition(entry);
    TableDefinition located = warehouse.locateTable(entry, definition.getTable());
    Optional<StoredTable> stored = analysis.getConnectors().findStoredTable(located);
    if (entry.getNeedsCreation()) {
      TableDefinition declared =
          located.toBuilder().mergeFrom(definition.getDeclaredSchema()).build();
      if (newTableIds.contains(entry.getTableId())) {
        return addNewTable(entry, declared);
      }
      createStorage(entry, declared);
    }
    TableDefinition.Builder current = located.toBuilder();
    if (unstoredClausesById.get(entry.getTableId()) instanceof TableDefinition clauses) {
      current.mergeFrom(clauses);
    } else {
      stored.ifPresent(
          storage -> storage.listSupersededOptionKeys().forEach(current::removeOptions));
    }
    TableDefinition bound = ResumedColumns.bindInput(analysis, current.build());
    if (readsStreams && entry.getKind() == CatalogEntry.Kind.MATERIALIZED_VIEW) {
      streamedViewNames.add(TableName.ofEntry(entry));
    }
    Table table =
        createTable(
            entry,
            readsStreams ? Connectors.getConnector(located).defineStream(bound) : bound,
            false);
    if (bound.getColumnsCount() > current.getColumnsCount()) {
      table.markResumedColumns();
    }
    table.keepSinkColumns(analysis.getRequest());
    Optional.ofNullable(repeatedColumnsById.get(entry.getTableId()))
        .ifPresent(table::declareSinkColumns);
    if (stored.isPresent()) {
      table.useStoredLayout();
    }
    tablesById.put(entry.getTableId(), table);
    analysis.trackTable(table);
    return table;
  }

  /**
   * Confirms the creation of {@code entry} only if its storage then has all that is {@code
   * declared}.
   */
  private void createStorage(CatalogEntry entry, TableDefinition declared) {
    StoredTable storage = analysis.getConnectors().findStoredTable(declared).orElseThrow();
    storage.createIfAbsent();
    if (!Warehouse.isManaged(entry)) {
      TableDefinition clauses =
          DeclaredClauses.findUnstoredClauses(
              declared, storage.readSchema().orElse(TableDefinition.getDefaultInstance()));
      if (clauses.getSerializedSize() > 0 || !storage.hasDeclaredOptions()) {
        unstoredClausesById.put(entry.getTableId(), clauses);
        return;
      }
    }
    editor.confirmCreation(entry);
  }

  private Table addNewTable(CatalogEntry entry, TableDefinition declared) {
    Table table = createTable(entry, declared, false);
    table.markNew();
    tablesById.put(entry.getTableId(), table);
    return table;
  }

  private Table createTable(CatalogEntry entry, TableDefinition definition, boolean isReplaced) {
    entriesByLocation.put(Connectors.getLocation(definition), entry);
    return new Table(
        analysis.getPosition().withTableName(TableName.ofEntry(entry)),
        definition,
        isReplaced,
        analysis.getConnectors(),
        analysis.getScans());
  }

  /**
   * Adds or replaces the entry of a table. {@code isNew} tells that no earlier entry had its id.
   */
  void putTable(CatalogEntry entry, CatalogDefinition definition, boolean isNew) {
    editor.putDefinition(entry, definition);
    views.invalidateReaders(TableName.ofEntry(entry));
    Stream.of(
            tablesById, replacementsById, createdRowsById, alteredSchemasById, unstoredClausesById)
        .forEach(map -> map.remove(entry.getTableId()));
    pendingCommandsById.removeAll(entry.getTableId());
    if (isNew || entry.getNeedsCreation()) {
      newTableIds.add(entry.getTableId());
    }
  }

  /** Gives {@code entry} the {@code columns} of a CREATE TABLE that a resumed script repeats. */
  void repeatColumns(CatalogEntry entry, List<FieldDescriptor> columns) {
    tablesById.remove(entry.getTableId());
    repeatedColumnsById.put(entry.getTableId(), columns);
  }

  /** Lets later statements read the {@code rows} that CREATE TABLE AS writes to {@code table}. */
  void addCreatedRows(CatalogEntry entry, TableDefinition table, View rows) {
    var _ = addNewTable(entry, TableDefinitions.withColumns(table, rows.columns()));
    createdRowsById.put(entry.getTableId(), rows);
  }

  /**
   * Lets the script's INSERTs replace the rows of {@code entry}. Without one, a managed table
   * becomes empty.
   */
  void addReplacement(
      CatalogEntry entry, TableDefinition declared, Consumer<CatalogEntry> insertListener) {
    Table table = createTable(entry, declared, true);
    replacementsById.put(entry.getTableId(), new Replacement(table, insertListener));
    if (Warehouse.isManaged(entry)) {
      tablesById.put(entry.getTableId(), table);
      replacedManagedTables.add(table);
    }
  }

  /**
   * Returns the declaration that the script gives to the storage of {@code entry}, if it replaces
   * or creates that.
   */
  Optional<TableDefinition> findPendingSchema(CatalogEntry entry) {
    return Optional.ofNullable(tablesById.get(entry.getTableId()))
        .filter(table -> table.isNew() || replacedManagedTables.contains(table))
        .map(Table::getSinkDefinition)
        .or(() -> Optional.ofNullable(alteredSchemasById.get(entry.getTableId())));
  }

  /**
   * Gives the views of later statements the columns that {@code entry} has after {@code command}.
   */
  void addPendingCommand(CatalogEntry entry, TableCommand command) {
    pendingCommandsById.put(entry.getTableId(), command);
    views.clearCompiledReaders(TableName.ofEntry(entry));
  }

  /** Lets {@code entry} follow a {@code command} that the job applies to its storage. */
  void alterEntry(CatalogEntry entry, TableCommand command) {
    editor.checkPrivilege(entry.getSchemaName(), Privilege.DDL);
    alteredSchemasById.put(
        entry.getTableId(), ColumnChanges.applyCommand(analysis.describeEntry(entry), command));
    CatalogDefinition definition = editor.readDefinition(entry);
    commandsById.put(entry.getTableId(), command);
    CatalogDefinition.Builder current = definition.toBuilder();
    Optional<TableDefinition> unstoredClauses =
        Optional.ofNullable(unstoredClausesById.remove(entry.getTableId()));
    unstoredClauses.ifPresent(current::mergeTable);
    getStorage(entry)
        .listOverridingOptionKeys(command)
        .forEach(key -> current.getTableBuilder().removeOptions(key));
    CatalogDefinition altered = ColumnChanges.applyCommand(current.build(), command);
    if (!altered.equals(definition) || unstoredClauses.isPresent()) {
      editor.putDefinition(entry.toBuilder().clearNeedsCreation().build(), altered);
    }
  }

  private StoredTable getStorage(CatalogEntry entry) {
    return analysis
        .getConnectors()
        .findStoredTable(
            warehouse.locateTable(entry, CatalogEntries.readPublicDefinition(entry).getTable()))
        .orElseThrow();
  }

  /**
   * Returns the definition of {@code entry} with the options that apply, and the properties that
   * its storage has.
   */
  TableDefinition describeOptions(CatalogEntry entry) {
    TableDefinition table = editor.readDefinition(entry).getTable();
    TableDefinition.Builder description = table.toBuilder();
    if (findPendingSchema(entry).isEmpty()
        && analysis
                .getConnectors()
                .findStoredTable(warehouse.locateTable(entry, table))
                .orElse(null)
            instanceof StoredTable storage) {
      storage.listSupersededOptionKeys().forEach(description::removeOptions);
      description.putAllOptions(storage.readStoredOptions());
    }
    return description.build();
  }

  /** Deletes the name of {@code entry}, but not its table. */
  void deleteName(CatalogEntry entry) {
    editor.putEntry(CatalogEntries.createDeletion(entry));
    views.invalidateReaders(TableName.ofEntry(entry));
  }

  /** Records that the tables among {@code entries} have lost their names. */
  void removeTables(List<CatalogEntry> entries) {
    entries.stream().filter(CatalogEntries::hasTable).forEach(editor::addRemovedTable);
    ParallelRequests.mapInParallel(
            entries.stream().filter(Warehouse::isManaged).toList(), this::describeDrop)
        .forEach(editor::addDroppedTable);
  }

  private DroppedTable describeDrop(CatalogEntry entry) {
    Optional<Duration> retention;
    try {
      retention =
          getStorage(entry).readRetention(List.copyOf(commandsById.get(entry.getTableId())));
    } catch (KeelsonException e) {
      if (e.getErrorCode() == ErrorCode.SERVICE_UNAVAILABLE
          || e.getErrorCode() == ErrorCode.CANCELLED) {
        throw e;
      }
      // A damaged table can be dropped too. Its retention may be long, so its files stay.
      retention = Optional.empty();
    }
    return DroppedTable.newBuilder()
        .setDirectoryName(entry.getDirectoryName())
        .setRetentionMillis(retention.map(TimeUnit.MILLISECONDS::convert).orElse(Long.MAX_VALUE))
        .build();
  }

  /** Follows the script's last statement. */
  void emptyReplacedTables(WritePlanner writes) {
    for (Table table : replacedInsertTargets) {
      if (table.getSinkMode(false) == SinkDefinition.Mode.REPLACE) {
        throw table
            .getName()
            .createError(
                ErrorCode.UNSUPPORTED,
                "The only INSERT into %s is under EXPLAIN, but CREATE OR REPLACE would take effect; remove it, or use EXPLAIN CREATE OR REPLACE TABLE ... AS"
                    .formatted(table.getName().value()));
      }
    }
    for (Table table : replacedManagedTables) {
      if (table.getSinkMode(false) == SinkDefinition.Mode.REPLACE) {
        TableDefinition definition = table.getSinkDefinition();
        writes.addSink(
            table.getName(),
            definition,
            SinkDefinition.Mode.REPLACE,
            List.of(),
            View.createEmpty(TypeCodec.decodeFields(definition.getColumnsList())));
      }
    }
  }

  CatalogTransaction buildTransaction(List<SinkDefinition> sinks, boolean isStream) {
    CatalogTransaction.Builder transaction = editor.buildTransaction();
    Set<Long> writtenIds = new LinkedHashSet<>();
    for (SinkDefinition sink : sinks) {
      for (CatalogEntry entry : entriesByLocation.get(Connectors.getLocation(sink.getTable()))) {
        if (writtenIds.add(entry.getTableId())
            && Warehouse.isManaged(entry)
            && newTableIds.contains(entry.getTableId())) {
          transaction.addNewDirectoryNames(entry.getDirectoryName());
        }
      }
    }
    // The names of a stream job appear before its first commit creates their tables.
    for (int index = 0; index < transaction.getChangesCount() && !isStream; index++) {
      long tableId = transaction.getChanges(index).getTableId();
      if (writtenIds.contains(tableId) && !unstoredClausesById.containsKey(tableId)) {
        transaction.setChanges(
            index, transaction.getChanges(index).toBuilder().clearNeedsCreation());
      }
    }
    addDisplacedTables(transaction);
    addReadVersions(transaction);
    if (isStream) {
      transaction.addAllReadTables(readTables);
    }
    return transaction.addAllWrittenTableIds(writtenIds).build();
  }

  /**
   * Locks, like a removed one, each table that the script reads and renames in order to give its
   * name to another table. A concurrent write to that name would be missing from a copy.
   */
  private void addDisplacedTables(CatalogTransaction.Builder transaction) {
    Set<Long> namedIds =
        transaction.getChangesList().stream()
            .map(CatalogEntry::getTableId)
            .collect(Collectors.toSet());
    for (CatalogEntry change : transaction.getChangesList()) {
      analysis
          .getRequest()
          .catalog()
          .snapshot()
          .findEntry(TableName.ofEntry(change))
          .filter(
              former ->
                  CatalogEntries.hasTable(change)
                      && former.getTableId() != change.getTableId()
                      && namedIds.contains(former.getTableId())
                      && tablesById.get(former.getTableId()) instanceof Table table
                      && table.isRead())
          .ifPresent(
              former ->
                  transaction.addRemovedTables(
                      former.toBuilder().clearDefinition().clearSecrets()));
    }
  }

  /**
   * Records the versions that the script reads of the managed tables that it removes, also through
   * their paths.
   */
  private void addReadVersions(CatalogTransaction.Builder transaction) {
    Set<String> removedNames =
        transaction.getRemovedTablesList().stream()
            .map(CatalogEntry::getDirectoryName)
            .collect(Collectors.toSet());
    for (Table table : analysis.getTables()) {
      Warehouse.findDirectoryName(table.getPath())
          .filter(removedNames::contains)
          .ifPresent(
              name ->
                  table
                      .findReadVersion()
                      .ifPresent(version -> transaction.putReadVersionsByDirectory(name, version)));
    }
  }
}
