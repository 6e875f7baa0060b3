package dev.keelson.planner.analysis;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.script.CatalogStatement;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.write.ColumnAssignment;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogEntry.Kind;
import dev.keelson.protocol.plan.FieldDescriptor;
import java.util.List;
import java.util.Optional;

/** Creates schemas, and drops, renames, comments on and imports entries of the catalog. */
record CatalogStatementHandler(ScriptAnalysis analysis)
    implements StatementHandler<CatalogStatement> {
  @Override
  public void handleStatement(CatalogStatement statement, WritePlanner writes) {
    statement
        .subject()
        .runAction(() -> applyStatement(statement, new ExternalStatements(analysis, writes)));
  }

  private void applyStatement(CatalogStatement statement, ExternalStatements external) {
    if (analysis.getRequest().resumesSameText()
        && (statement instanceof CatalogStatement.ChangeGrants
            || statement instanceof CatalogStatement.Comment
            || statement instanceof CatalogStatement.ColumnComment
            || statement instanceof CatalogStatement.ImportCatalog
            || statement instanceof CatalogStatement.DropCatalog)) {
      // A repetition would undo the changes since the first run, such as a REVOKE.
      return;
    }
    switch (statement) {
      case CatalogStatement.CreateCatalog creation -> external.createCatalog(creation);
      case CatalogStatement.DropCatalog drop -> external.dropCatalog(drop);
      case CatalogStatement.CreateSchema creation ->
          findExternalSchema(creation.subject())
              .ifPresentOrElse(
                  schema -> external.createSchema(schema, creation), () -> createSchema(creation));
      case CatalogStatement.Drop drop when drop.kind() == Kind.SCHEMA ->
          findExternalSchema(drop.subject())
              .ifPresentOrElse(schema -> external.dropSchema(schema, drop), () -> dropEntry(drop));
      case CatalogStatement.Drop drop ->
          analysis
              .findExternalName(drop.subject().getTableName())
              .ifPresentOrElse(name -> external.dropTable(name, drop), () -> dropEntry(drop));
      case CatalogStatement.Rename rename -> {
        if (analysis.findExternalName(rename.subject().getTableName()).orElse(null)
            instanceof ExternalTables.Name name) {
          external.renameTable(name, rename);
        } else if (!hasTakenEffect(rename.subject(), rename.kind())) {
          findEntry(rename.subject(), rename.kind(), rename.ignoresMissing())
              .ifPresent(entry -> renameEntry(entry, rename.newName()));
        }
      }
      case CatalogStatement.Comment comment
          when comment.kind() == Kind.SCHEMA && findExternalSchema(comment.subject()).isPresent() ->
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED, "COMMENT ON is not supported in an external catalog");
      case CatalogStatement.Comment comment -> {
        CatalogEntry entry = findEntry(comment.subject(), comment.kind(), false).orElseThrow();
        getEditor()
            .putDefinition(
                entry,
                getEditor().readDefinition(entry).toBuilder().setComment(comment.text()).build());
      }
      case CatalogStatement.ColumnComment comment -> commentOnColumn(comment);
      case CatalogStatement.ChangeGrants change -> new GrantHandler(analysis).changeGrants(change);
      case CatalogStatement.ImportCatalog source ->
          new CatalogImporter(analysis).importCatalog(source.subject().value());
    }
  }

  private CatalogEditor getEditor() {
    return analysis.getCatalog().getEditor();
  }

  /**
   * A schema of the cluster's catalog can have a dot in one quoted name, whether or not it exists.
   */
  private Optional<ExternalSchema> findExternalSchema(Token name) {
    String schemaName = analysis.getScope().qualifySchemaName(name.value());
    return name.value().equals(TableName.formatAbsoluteName(schemaName))
            && !getEditor().hasCatalog(TableName.parseCatalogName(schemaName))
        ? Optional.empty()
        : analysis.getExternalTables().findSchema(schemaName);
  }

  private void createSchema(CatalogStatement.CreateSchema statement) {
    TableName name = resolveName(statement.subject(), Kind.SCHEMA).orElseThrow();
    if (Declarations.acceptCatalogName(
        getEditor(),
        name,
        Kind.SCHEMA,
        statement.ignoresExisting() || analysis.getRequest().resume().isPresent()
            ? ConflictPolicy.IGNORE
            : ConflictPolicy.FAIL)) {
      CatalogDefinition.Builder definition = CatalogDefinition.newBuilder();
      statement.comment().ifPresent(definition::setComment);
      getEditor()
          .putDefinition(CatalogEntries.createEntry(name, Kind.SCHEMA).build(), definition.build());
      if (statement.ignoresExisting()) {
        getEditor().markSchemaOptional(name);
      }
    }
  }

  /** The first run of the resumed statements has dropped or renamed {@code name}. */
  private boolean hasTakenEffect(Token name, Kind kind) {
    if (!analysis.getRequest().resumesSameText()) {
      return false;
    }
    // The name stays a dependency, and still needs its privilege. Its entry may have any kind.
    var _ = resolveName(name, kind).flatMap(getEditor()::findEntryToChange);
    return true;
  }

  private void dropEntry(CatalogStatement.Drop statement) {
    if (statement.kind() != Kind.SCHEMA
        && analysis.getScope().isLocal(statement.subject().getTableName())) {
      analysis.getScope().removeLocalRelation(statement.subject().value());
      return;
    }
    if (hasTakenEffect(statement.subject(), statement.kind())) {
      return;
    }
    CatalogEntry entry =
        findEntry(statement.subject(), statement.kind(), statement.ignoresMissing()).orElse(null);
    if (entry == null) {
      return;
    }
    List<CatalogEntry> members =
        entry.getKind() == Kind.SCHEMA
            ? getEditor().getCurrentSnapshot().listMembers(entry.getSchemaName())
            : List.of();
    if (!members.isEmpty() && !statement.cascades()) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "Schema %s is not empty: it has the %s. To drop its tables and views too, add CASCADE"
              .formatted(entry.getSchemaName(), CatalogEntries.describeEntry(members.getFirst())));
    }
    List<CatalogEntry> entries = Nodes.concatenate(members, List.of(entry));
    entries.forEach(analysis.getCatalog()::deleteName);
    analysis.getCatalog().removeTables(entries);
  }

  private void renameEntry(CatalogEntry entry, Token newName) {
    TableName name =
        (newName.getTableName().isQualified()
                ? analysis.getScope().resolveName(newName.getTableName())
                : new TableName(entry.getSchemaName(), newName.value()))
            .toLowerCase();
    var _ =
        newName.reportErrors(
            () ->
                Declarations.acceptCatalogName(
                    getEditor(), name, entry.getKind(), ConflictPolicy.FAIL));
    if (entry.getKind() == Kind.VIEW
        && Users.isRestricted(analysis.getRequest().session().user())) {
      // As with CREATE VIEW, the readers of the new name must get no rows that the user cannot
      // read.
      var _ = analysis.getCatalog().getViews().resolveView(entry);
    }
    analysis.getCatalog().deleteName(entry);
    getEditor()
        .putEntry(
            entry.toBuilder()
                .setSchemaName(name.schemaName())
                .setTableName(name.simpleName())
                .build());
  }

  private void commentOnColumn(CatalogStatement.ColumnComment statement) {
    var _ = analysis.findCatalogName(statement.subject()).flatMap(getEditor()::findEntryToChange);
    CatalogEntry entry = analysis.getCatalogEntry(statement.subject());
    List<String> names =
        Lists.transform(analysis.describeEntry(entry).getColumnsList(), FieldDescriptor::getName);
    String columnName =
        names.get(ColumnAssignment.findColumn(statement.subject(), names, statement.columnName()));
    getEditor()
        .putDefinition(
            entry,
            getEditor().readDefinition(entry).toBuilder()
                .putColumnComments(columnName, statement.text())
                .build());
  }

  private Optional<TableName> resolveName(Token name, Kind kind) {
    return kind == Kind.SCHEMA
        ? Optional.of(TableName.ofSchema(analysis.getScope().qualifySchemaName(name.value())))
        : analysis.findCatalogName(name);
  }

  private Optional<CatalogEntry> findEntry(Token name, Kind kind, boolean ignoresMissing) {
    Optional<CatalogEntry> entry = resolveName(name, kind).flatMap(getEditor()::findEntryToChange);
    if (entry.isEmpty() && !ignoresMissing) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL,
          "%s '%s' not found"
              .formatted(
                  CaseFormat.LOWER_CAMEL.to(
                      CaseFormat.UPPER_CAMEL, CatalogEntries.formatKind(kind)),
                  name.value()));
    }
    entry.ifPresent(found -> CatalogEntries.requireKind(found, kind));
    return entry;
  }
}
