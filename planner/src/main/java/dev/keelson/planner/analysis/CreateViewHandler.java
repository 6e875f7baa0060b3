package dev.keelson.planner.analysis;

import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.planner.write.ColumnAssignment;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.spi.function.SqlVersions;
import java.util.Optional;

/** Defines a view, and updates the views that read an earlier definition of its name. */
record CreateViewHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<Statement.CreateView> {
  @Override
  public void handleStatement(Statement.CreateView statement, WritePlanner writes) {
    Token name = statement.subject();
    ScriptScope scope = analysis.getScope();
    Optional<TableName> catalogName =
        Declarations.findCatalogName(scope, name, statement.isTemporary());
    if (catalogName.isPresent()) {
      name.runAction(
          () -> analysis.getCatalog().getViews().createView(catalogName.get(), statement));
      return;
    }
    if (!Declarations.acceptRelationName(scope, name, statement.conflictPolicy())) {
      return;
    }
    // A resumed job of an earlier release keeps the meaning that its script had.
    boolean updatesDependentViews =
        scope.findLocalRelation(name.value()).isPresent()
            && !(analysis.getRequest().resumesUnchangedScript()
                && scope.getSqlVersion() == SqlVersions.INITIAL);
    scope.putView(
        name.value(),
        statement.query().getSql(),
        () ->
            ColumnAssignment.nameColumns(
                name,
                statement.columnNames(),
                queries.compileQuery(statement.query(), name.value())));
    if (updatesDependentViews) {
      scope.updateDependentViews(name.value());
    }
  }
}
