package dev.keelson.planner.analysis;

import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.dialect.TrinoSession;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.ComputedColumn;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.Optional;

/** Adds a table to the catalog, or declares it for the later statements of the script. */
record CreateTableHandler(ScriptAnalysis analysis)
    implements StatementHandler<Statement.CreateTable> {
  @Override
  public void handleStatement(Statement.CreateTable declaration, WritePlanner writes) {
    Optional<TableName> catalogName =
        Declarations.findCatalogName(
            analysis.getScope(), declaration.subject(), declaration.isTemporary());
    if (declaration
            .subject()
            .reportErrors(() -> catalogName.flatMap(analysis.getExternalTables()::findName))
            .orElse(null)
        instanceof ExternalTables.Name external) {
      declaration
          .subject()
          .runAction(
              () ->
                  new ExternalStatements(analysis, writes).createEmptyTable(external, declaration));
      return;
    }
    Declarations.rejectTransforms(declaration);
    Statement.CreateTable statement =
        DeclaredColumns.resolveTypes(
            declaration,
            DeclaredColumns.createCompiler(analysis, catalogName.isEmpty()),
            column -> catalogName.map(name -> selectTrinoZone(name, column)).orElse(""));
    if (catalogName.isPresent()) {
      statement
          .subject()
          .runAction(
              () -> new CatalogTableCreator(analysis, catalogName.get(), statement).createTable());
      return;
    }
    if (!Declarations.acceptRelationName(
        analysis.getScope(), statement.subject(), statement.conflictPolicy())) {
      return;
    }
    ScriptRequest request = analysis.getRequest();
    TableDefinition declared =
        statement.subject().reportErrors(() -> Declarations.resolveLocalTable(statement, request));
    TableDefinition bound =
        statement.subject().reportErrors(() -> ResumedColumns.bindInput(analysis, declared));
    Table table =
        new Table(
            statement.subject(),
            bound,
            statement.conflictPolicy() == ConflictPolicy.REPLACE && !request.resumesSameText(),
            analysis.getConnectors(),
            analysis.getScans());
    statement.decimalWithoutPrecision().ifPresent(table::setDecimalWithoutPrecision);
    if (bound.getColumnsCount() > declared.getColumnsCount()) {
      table.markResumedColumns();
    }
    table.keepSinkColumns(request);
    analysis.addTable(table);
  }

  /**
   * Release e39a200f gave each computed column Keelson's dialect. A resumed script that repeats
   * such a column keeps that meaning.
   */
  private String selectTrinoZone(TableName tableName, ComputedColumn column) {
    return analysis
        .getScope()
        .findDialect()
        .filter(
            _ ->
                analysis.getRequest().resume().isEmpty() || !isStoredWithoutZone(tableName, column))
        .map(TrinoSession::getZone)
        .orElse("");
  }

  private boolean isStoredWithoutZone(TableName tableName, ComputedColumn column) {
    return analysis.getCatalog().getEditor().findEntry(tableName).stream()
        .flatMap(
            entry ->
                CatalogEntries.readPublicDefinition(entry)
                    .getTable()
                    .getComputedColumnsList()
                    .stream())
        .anyMatch(
            stored ->
                stored.getTrinoTimeZone().isEmpty()
                    && stored.getSql().equals(column.getSql())
                    && stored.getColumn().getName().equals(column.getColumn().getName()));
  }
}
