package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.planner.binder.HiddenNames;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.TableVersions;
import dev.keelson.planner.dialect.TrinoSession;
import dev.keelson.planner.script.QueryBuilder;
import dev.keelson.planner.script.TableStatement;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.Privilege;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableVersion;
import dev.keelson.spi.TableCommands;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Handles the {@link TableStatement}s. They apply to the stored columns, whichever the script
 * declares.
 */
record TableStatementHandler(HandlerContext context) {
  void handleChange(TableStatement.Change statement, WritePlanner writes) {
    Token name = statement.subject();
    boolean changesContent =
        TableCommands.getGroup(statement.commands().getFirst()) != TableCommands.Group.MAINTENANCE;
    Table table =
        changesContent
            ? getStoredTable(name, Privilege.MODIFY)
            : getTableOrViewStorage(name, Privilege.MODIFY);
    writes.addCommands(
        name,
        table.getStoredDefinition(),
        statement.commands(),
        commands ->
            table
                .deriveTable(
                    definition ->
                        definition.addAllPlannedCommands(
                            Lists.transform(commands, TableCommand::toByteString)))
                .getNode());
    if (changesContent && writes.equals(context.analysis().getWrites())) {
      context.queries().getStaleReads().addWrite(name, table.getStoredDefinition());
      statement.commands().forEach(command -> alterCatalogEntry(name, command));
    }
  }

  private void alterCatalogEntry(Token name, TableCommand command) {
    ScriptAnalysis analysis = context.analysis();
    if (analysis.getScope().isLocal(name.getTableName())) {
      return;
    }
    if (analysis.findExternalName(name.getTableName()).orElse(null)
        instanceof ExternalTables.Name external) {
      name.runAction(
          () ->
              analysis
                  .getCatalog()
                  .getEditor()
                  .checkPrivilege(external.getTableName().schemaName(), Privilege.DDL));
      return;
    }
    CatalogEntry entry = analysis.getCatalogEntry(name);
    analysis.getCatalog().addPendingCommand(entry, command);
    if (TableCommands.getGroup(command) == TableCommands.Group.ALTER) {
      name.runAction(() -> analysis.getCatalog().alterEntry(entry, command));
    }
  }

  void handleRestore(TableStatement.Restore statement, WritePlanner writes) {
    Token name = statement.subject();
    TableVersion selector = applyDialect(statement);
    long version =
        name.reportErrors(
            () -> getStoredTable(name, Privilege.MODIFY).resolveVersionNumber(selector));
    handleChange(
        new TableStatement.Change(
            name, List.of(TableCommand.newBuilder().setRestoredVersion(version).build())),
        writes);
  }

  private TableVersion applyDialect(TableStatement.Restore statement) {
    return statement.time().orElse(null) instanceof Token time
            && context.analysis().getScope().findDialect().orElse(null)
                instanceof TrinoSession dialect
        ? time.reportErrors(() -> TableVersions.parseTime(dialect.convertVersionTime(time.value())))
        : statement.version();
  }

  void handleHistory(TableStatement.DescribeHistory statement, WritePlanner writes) {
    Token name = statement.subject();
    String historyName = HiddenNames.createName("history");
    QueryBuilder query =
        new QueryBuilder(name)
            .addSyntax("SELECT * FROM")
            .addIdentifier(historyName)
            .addSyntax("ORDER BY 1 DESC");
    statement.limit().ifPresent(limit -> query.addSyntax("LIMIT " + limit));
    writes.addResult(
        context
            .analysis()
            .getScope()
            .compileWithRelation(
                historyName,
                getTableOrViewStorage(name, Privilege.SELECT)
                    .deriveTable(definition -> definition.setIsHistory(true)),
                () -> context.queries().compileOutput(name, query.buildQuery(), name.value())));
  }

  private Table getStoredTable(Token name, Privilege privilege) {
    Table table = context.analysis().getTable(name, privilege);
    return name.reportErrors(() -> table.deriveTable(UnaryOperator.identity()));
  }

  /** A materialized view accepts the statements that change neither its rows nor its columns. */
  private Table getTableOrViewStorage(Token name, Privilege privilege) {
    ScriptAnalysis analysis = context.analysis();
    CatalogEditor editor = analysis.getCatalog().getEditor();
    if (!analysis.getScope().isLocal(name.getTableName())
        && analysis.findCatalogName(name).flatMap(editor::findEntry).orElse(null)
            instanceof CatalogEntry entry
        && entry.getKind() == CatalogEntry.Kind.MATERIALIZED_VIEW) {
      editor.checkPrivilege(entry.getSchemaName(), privilege);
      return ((Table) analysis.getScope().findRelation(name.getTableName()).orElseThrow())
          .deriveTable(UnaryOperator.identity());
    }
    return getStoredTable(name, privilege);
  }
}
