package dev.keelson.planner.analysis;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.CatalogStatement;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogEntry.Kind;
import dev.keelson.protocol.plan.Privilege;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connectors;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Adds and removes other systems' catalogs, and changes the names in them. Except for CREATE
 * SCHEMA, such a change is a sink of the job, and so takes effect only after the job's commit is
 * decided.
 */
record ExternalStatements(ScriptAnalysis analysis, WritePlanner writes) {
  record Creation(TableDefinition table, Mode mode) {}

  private CatalogEditor getEditor() {
    return analysis.getCatalog().getEditor();
  }

  private ExternalTables getTables() {
    return analysis.getExternalTables();
  }

  private void checkOperator(String action) {
    Users.checkUnrestricted(analysis.getRequest().session().user(), action);
  }

  void createCatalog(CatalogStatement.CreateCatalog statement) {
    checkOperator("create a catalog");
    String name = statement.subject().value();
    if (name.contains(".") || name.equals(TableName.CATALOG_NAME) || name.equals("system")) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "A catalog cannot have the name '%s', which is reserved or has a dot".formatted(name));
    }
    listEntries(name)
        .filter(entry -> entry.getKind() == Kind.SCHEMA)
        .findFirst()
        .ifPresent(
            schema -> {
              throw new KeelsonException(
                  ErrorCode.INVALID_SQL,
                  "Catalog %s would hide the schema \"%s\""
                      .formatted(name, schema.getSchemaName()));
            });
    boolean isRepeated =
        statement.conflictPolicy() == ConflictPolicy.FAIL
            && analysis.getRequest().resume().isPresent();
    if (Declarations.acceptCatalogName(
        getEditor(),
        TableName.ofCatalog(name),
        Kind.CATALOG,
        isRepeated ? ConflictPolicy.IGNORE : statement.conflictPolicy())) {
      TableDefinition catalog = Connectors.defineCatalog(name, statement.options());
      analysis.getConnectors().openCatalog(catalog).checkConnection();
      getEditor()
          .putDefinition(
              CatalogEntries.createEntry(TableName.ofCatalog(name), Kind.CATALOG).build(),
              CatalogDefinition.newBuilder().setTable(catalog).build());
      analysis.getCatalog().getViews().clearCompiledViews();
    }
  }

  /** Removes the options and the grants, and changes nothing in the other system. */
  void dropCatalog(CatalogStatement.DropCatalog statement) {
    checkOperator("drop a catalog");
    String name = statement.subject().value();
    if (getEditor().hasCatalog(name)) {
      listEntries(name)
          .forEach(entry -> getEditor().putEntry(CatalogEntries.createDeletion(entry)));
      analysis.getCatalog().getViews().clearCompiledViews();
    } else if (!statement.ignoresMissing()) {
      throw ExternalTables.createCatalogError(name);
    }
    getEditor().markExternalDdl();
  }

  private Stream<CatalogEntry> listEntries(String catalogName) {
    return getEditor().getCurrentSnapshot().listEntries().stream()
        .filter(entry -> entry.getSchemaName().startsWith(catalogName + "."));
  }

  void createSchema(ExternalSchema schema, CatalogStatement.CreateSchema statement) {
    getEditor().markExternalDdl();
    boolean ignoresExisting =
        statement.ignoresExisting() || analysis.getRequest().resume().isPresent();
    if (ignoresExisting && schema.catalog().hasSchema(schema.name())) {
      return;
    }
    checkOperator("change schema " + schema.getQualifiedName());
    if (!schema.catalog().createSchema(schema.name(), statement.comment()) && !ignoresExisting) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "The schema %s already exists".formatted(schema.getQualifiedName()));
    }
  }

  void dropSchema(ExternalSchema schema, CatalogStatement.Drop statement) {
    checkOperator("change schema " + schema.getQualifiedName());
    if (statement.cascades()) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "CASCADE is not supported in catalog %s; drop the schema's tables first"
              .formatted(schema.catalogName()));
    }
    getEditor()
        .findEntryToChange(TableName.ofSchema(schema.getQualifiedName()))
        .map(CatalogEntries::createDeletion)
        .ifPresent(getEditor()::putEntry);
    if (!statement.ignoresMissing() || schema.catalog().hasSchema(schema.name())) {
      addNameChange(statement.subject(), schema.catalog().defineSchemaDrop(schema.name()));
    }
  }

  /** Returns whether CREATE TABLE takes effect. */
  boolean acceptName(ExternalTables.Name name, Statement.CreateTable declaration) {
    checkDdlPrivilege(name);
    boolean exists = getTables().findTable(name).isPresent();
    // The first run of a resumed script has created the table.
    ConflictPolicy policy =
        analysis.getRequest().resumesSameText()
            ? ConflictPolicy.IGNORE
            : declaration.conflictPolicy();
    if (exists && policy == ConflictPolicy.FAIL) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "The table %s already exists".formatted(name.getTableName()));
    }
    return !exists || policy == ConflictPolicy.REPLACE;
  }

  /** {@code queryColumns} apply if the declaration has no columns. */
  Creation defineTable(
      ExternalTables.Name name,
      Statement.CreateTable declaration,
      Supplier<List<Field>> queryColumns) {
    TableDefinition.Builder table =
        declaration.table().toBuilder().setName(name.getTableName().toString());
    if (table.getColumnsCount() == 0) {
      table.addAllColumns(TypeCodec.encodeFields(queryColumns.get()));
    }
    Optional<Table> existing = getTables().findTable(name);
    if (existing.filter(Table::isNew).isPresent()) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED, "The script already creates or replaces " + name.getTableName());
    }
    return new Creation(
        name.schema()
            .catalog()
            .defineTable(
                name.schema().name(),
                name.simpleName(),
                table.build(),
                existing.map(Table::getLocation)),
        existing.isPresent() ? Mode.REPLACE : Mode.CREATE);
  }

  void createEmptyTable(ExternalTables.Name name, Statement.CreateTable declaration) {
    if (!acceptName(name, declaration)) {
      return;
    }
    Creation creation =
        defineTable(
            name,
            declaration,
            () -> {
              throw new KeelsonException(
                  ErrorCode.INVALID_SQL,
                  "Table %s needs a column list or AS".formatted(name.getTableName()));
            });
    getTables()
        .addCreatedTable(name, creation.table(), Optional.empty())
        .deferCreation(creation.mode());
  }

  void dropTable(ExternalTables.Name name, CatalogStatement.Drop statement) {
    findChangedTable(name, statement.kind(), statement.ignoresMissing())
        .ifPresent(
            table -> {
              // The commit could not tell whether another engine has added rows that a copy lacks.
              if (table.isRead() || table.isNew()) {
                throw new KeelsonException(
                    ErrorCode.UNSUPPORTED,
                    "The script reads or creates %s, and also drops it; use two scripts"
                        .formatted(name.getTableName()));
              }
              addNameChange(
                  statement.subject(),
                  name.schema().catalog().defineTableDrop(table.getLocation()));
              getTables().markChanged(name);
            });
  }

  void renameTable(ExternalTables.Name name, CatalogStatement.Rename statement) {
    findChangedTable(name, statement.kind(), statement.ignoresMissing())
        .ifPresent(
            table -> {
              TableName written = statement.newName().getTableName();
              ExternalTables.Name newName =
                  (written.isQualified()
                          ? analysis.findExternalName(written)
                          : Optional.of(
                              new ExternalTables.Name(
                                  name.schema(), written.toLowerCase().simpleName())))
                      .filter(
                          found -> found.schema().catalogName().equals(name.schema().catalogName()))
                      .orElseThrow(
                          () ->
                              new KeelsonException(
                                  ErrorCode.UNSUPPORTED,
                                  "The new name %s is in another catalog; expected one in %s"
                                      .formatted(written, name.schema().catalogName())));
              checkDdlPrivilege(newName);
              if (getTables().findTable(newName).isPresent()) {
                throw new KeelsonException(
                    ErrorCode.INVALID_SQL,
                    "The table %s already exists".formatted(newName.getTableName()));
              }
              addNameChange(
                  statement.subject(),
                  name.schema()
                      .catalog()
                      .defineRename(
                          table.getLocation(), newName.schema().name(), newName.simpleName()));
              getTables().markChanged(name);
              getTables().markChanged(newName);
            });
  }

  private Optional<Table> findChangedTable(
      ExternalTables.Name name, Kind kind, boolean ignoresMissing) {
    checkDdlPrivilege(name);
    if (kind != Kind.TABLE) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The views of catalog %s are not supported".formatted(name.schema().catalogName()));
    }
    Optional<Table> table = getTables().findTarget(name);
    if (table.isEmpty() && !ignoresMissing) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "Table '%s' not found".formatted(name.getTableName()));
    }
    return table;
  }

  private void checkDdlPrivilege(ExternalTables.Name name) {
    getEditor().checkPrivilege(name.schema().getQualifiedName(), Privilege.DDL);
    getEditor().markExternalDdl();
  }

  /** Every sink has a column. */
  private void addNameChange(Token subject, TableDefinition change) {
    writes.addSink(
        subject,
        change,
        Mode.CREATE,
        List.of(),
        View.createEmpty(List.of(new Field("unused", DataType.BOOLEAN))));
  }
}
