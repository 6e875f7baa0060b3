package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.ColumnAssignment;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;
import java.util.Optional;

/** Writes a new table. Later statements read its rows, although the job has not committed them. */
record CreateTableAsHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<Statement.CreateTableAs> {
  @Override
  public void handleStatement(Statement.CreateTableAs statement, WritePlanner writes) {
    Token name = statement.subject();
    Optional<TableName> qualifiedName =
        Declarations.findCatalogName(
            analysis.getScope(), name, statement.declaration().isTemporary());
    if (name.reportErrors(() -> qualifiedName.flatMap(analysis.getExternalTables()::findName))
            .orElse(null)
        instanceof ExternalTables.Name external) {
      name.runAction(() -> createExternalTable(external, statement, writes));
      return;
    }
    Declarations.rejectTransforms(statement.declaration());
    qualifiedName.ifPresentOrElse(
        catalogName -> name.runAction(() -> createCatalogTable(catalogName, statement, writes)),
        () -> createLocalTable(statement, writes));
  }

  private void createLocalTable(Statement.CreateTableAs statement, WritePlanner writes) {
    Token name = statement.subject();
    ConflictPolicy policy = statement.declaration().conflictPolicy();
    if (policy == ConflictPolicy.IGNORE) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "CREATE TABLE IF NOT EXISTS ... AS is not supported for a table outside the catalog");
    }
    Declarations.acceptRelationName(analysis.getScope(), name, policy);
    TableDefinition table =
        Declarations.resolveLocalTable(statement.declaration(), analysis.getRequest());
    View rows =
        writeRows(
            statement,
            table,
            policy == ConflictPolicy.REPLACE ? Mode.REPLACE : Mode.CREATE,
            writes);
    if (writes.equals(analysis.getWrites())) {
      analysis.getScope().putRelation(name.value(), rows);
    }
  }

  private void createCatalogTable(
      TableName name, Statement.CreateTableAs statement, WritePlanner writes) {
    CatalogTableCreator creator = new CatalogTableCreator(analysis, name, statement.declaration());
    if (creator.acceptName()) {
      View rows =
          writeRows(
              statement,
              creator.getLocatedTable(),
              creator.replacesStorage() ? Mode.REPLACE : Mode.CREATE,
              writes);
      if (writes.equals(analysis.getWrites())) {
        creator.createTableWithRows(rows);
      }
    }
  }

  /** The catalog needs the columns before it assigns a location, so the query is compiled first. */
  private void createExternalTable(
      ExternalTables.Name target, Statement.CreateTableAs statement, WritePlanner writes) {
    ExternalStatements external = new ExternalStatements(analysis, writes);
    if (!external.acceptName(target, statement.declaration())) {
      return;
    }
    Token name = statement.subject();
    View query = queries.compileOutput(name, statement.query(), name.value());
    ExternalStatements.Creation creation =
        external.defineTable(
            target,
            statement.declaration(),
            () -> ColumnAssignment.nameColumns(name, List.of(), query).columns());
    View rows = writeRows(name, creation.table(), creation.mode(), query, writes);
    if (writes.equals(analysis.getWrites())) {
      analysis.getExternalTables().addCreatedTable(target, creation.table(), Optional.of(rows));
    }
  }

  private View writeRows(
      Statement.CreateTableAs statement, TableDefinition table, Mode mode, WritePlanner writes) {
    Token name = statement.subject();
    return writeRows(
        name, table, mode, queries.compileOutput(name, statement.query(), name.value()), writes);
  }

  private View writeRows(
      Token name, TableDefinition table, Mode mode, View query, WritePlanner writes) {
    View rows = writes.addSink(name, table, mode, List.of(), query);
    if (!writes.equals(analysis.getWrites())) {
      return rows;
    }
    queries.getStaleReads().addWrite(name, table);
    return new View(rows.columns(), queries.getStaleReads().addCreatedTable(rows.node()));
  }
}
