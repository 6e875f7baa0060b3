package dev.keelson.planner.analysis;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogEditor;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.metadata.DdlText;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.script.ViewStatement;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.write.ColumnAssignment;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.plan.CatalogDefinition;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.CatalogEntry.Kind;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Privilege;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.ViewDefinition;
import dev.keelson.protocol.plan.ViewJob;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.option.CommonOptions;
import dev.keelson.spi.option.StreamOptions;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Adds the sink of the stream job that fills or maintains a materialized view; see
 * journal/materialized-views.md.
 */
record MaterializedViewHandler(ScriptAnalysis analysis, QueryAnalyzer queries)
    implements StatementHandler<ViewStatement> {

  private static final List<Field> KEY_COLUMNS =
      List.of(
          new Field("_keelson_row_id", DataType.BIGINT),
          new Field("_keelson_row_copy", DataType.BIGINT));

  private static final Set<PlanNode.KindCase> APPENDING_KINDS =
      Set.of(
          PlanNode.KindCase.SCAN,
          PlanNode.KindCase.PROJECT,
          PlanNode.KindCase.UNION,
          PlanNode.KindCase.EXPAND,
          PlanNode.KindCase.UNNEST);

  @Override
  public void handleStatement(ViewStatement statement, WritePlanner writes) {
    Token name = statement.subject();
    if (!writes.equals(analysis.getWrites()) || analysis.findViewJob().isPresent()) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "A script can create or refresh only one materialized view, and not under EXPLAIN");
    }
    name.runAction(
        () -> {
          switch (statement) {
            case ViewStatement.Create creation -> createView(creation);
            case ViewStatement.Refresh refresh -> refreshView(refresh);
          }
        });
  }

  private CatalogEditor getEditor() {
    return analysis.getCatalog().getEditor();
  }

  private void createView(ViewStatement.Create statement) {
    TableName name =
        Declarations.findCatalogName(analysis.getScope(), statement.subject(), false)
            .orElseThrow(
                () ->
                    new KeelsonException(
                        ErrorCode.INVALID_SQL,
                        "A materialized view needs a schema, by its name or by USE"));
    if (!Declarations.acceptCatalogName(
        getEditor(), name, Kind.MATERIALIZED_VIEW, statement.view().conflictPolicy())) {
      analysis.getOptions().allowStreamOptions();
      return;
    }
    TableDefinition table =
        TableDefinition.newBuilder()
            .setName(name.toString())
            .putAllOptions(statement.options())
            .build();
    if (Connectors.hasConnector(table) || Connectors.hasPath(table)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "A materialized view is a managed table, so it has no 'connector' and no 'path'");
    }
    Map<String, String> jobOptions = analysis.getOptions().getValues();
    if (jobOptions.containsKey(StreamOptions.CHECKPOINT_INTERVAL.key())) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' does not apply to a materialized view; use WITH ('%s' = ...)"
              .formatted(StreamOptions.CHECKPOINT_INTERVAL, DdlText.FRESHNESS_OPTION));
    }
    analysis.getCatalog().readTablesAsStreams();
    CatalogDefinition.Builder definition = CatalogDefinition.newBuilder();
    View rows = analysis.getCatalog().getViews().defineView(name, statement.view(), definition);
    new TableOptions(table, analysis.getContext())
        .findPositiveDuration(DdlText.FRESHNESS_OPTION)
        .ifPresent(
            freshness ->
                definition.getViewBuilder().setFreshnessMillis(Math.max(1, freshness.toMillis())));
    definition.getViewBuilder().putAllJobOptions(jobOptions);
    UserIdentity user = analysis.getRequest().session().user();
    if (!user.equals(Users.UNNAMED)) {
      definition.getViewBuilder().setOwner(createOwner(user));
    }
    getEditor()
        .findEntry(name)
        .map(replaced -> CatalogEntries.readPublicDefinition(replaced).getView())
        .ifPresent(
            replaced ->
                definition
                    .getViewBuilder()
                    .putAllStartsBySourceId(replaced.getStartsBySourceIdMap()));
    definition.getViewBuilder().setHasRecordedStarts(true);
    definition.setTable(table.toBuilder().clearName().removeOptions(DdlText.FRESHNESS_OPTION));
    fillNewTable(name, definition, rows);
  }

  /** Only the creation time can order a token without an issue time among the user's others. */
  private UserIdentity createOwner(UserIdentity user) {
    ScriptRequest request = analysis.getRequest();
    return user.hasIssueTimeMillis()
        ? Users.removeIssueTime(user)
        : user.toBuilder().setViewCreationTimeMillis(request.submissionTimeMicros() / 1000).build();
  }

  private void refreshView(ViewStatement.Refresh statement) {
    CatalogEntry entry = analysis.getCatalogEntry(statement.subject());
    getEditor().checkPrivilege(entry.getSchemaName(), Privilege.MODIFY);
    CatalogEntries.requireKind(entry, Kind.MATERIALIZED_VIEW);
    if (!statement.isFull() && analysis.getRequest().resume().isEmpty()) {
      analysis.setViewJob(describeJob(entry).setIsUnresolved(true).build());
      return;
    }
    CatalogDefinition definition = getEditor().readDefinition(entry);
    Map<String, String> jobOptions = definition.getView().getJobOptionsMap();
    ViewFill.findDeadLetterName(definition.getView())
        .ifPresent(
            name -> analysis.getOptions().addDefault(StreamOptions.DEAD_LETTER_TABLE.key(), name));
    jobOptions.forEach(analysis.getOptions()::addDefault);
    // The stored rows must not depend on the session that refreshes them.
    analysis.getScope().setTimeZone(CommonOptions.TIME_ZONE.getValue(jobOptions).orElse("UTC"));
    analysis.getCatalog().readTablesAsStreams();
    View rows = analysis.getCatalog().getViews().resolveView(entry);
    if (statement.isFull()) {
      CatalogDefinition.Builder filled = definition.toBuilder();
      filled.getViewBuilder().addAllInputs(entry.getUpgradedViewInputsList());
      fillNewTable(TableName.ofEntry(entry), filled, rows);
      analysis.setViewJob(
          analysis.findViewJob().orElseThrow().toBuilder()
              .setRefreshedTableId(entry.getTableId())
              .build());
    } else {
      addSink(entry, definition, rows);
    }
  }

  /** The name refers to the new table only once the job has succeeded. */
  private void fillNewTable(TableName name, CatalogDefinition.Builder definition, View rows) {
    Set<TableName> inputViewNames = analysis.getCatalog().getStreamedViewNames();
    checkAcyclic(name, inputViewNames, new HashSet<>());
    List<FieldDescriptor> columns = TypeCodec.encodeFields(rows.columns());
    definition.getTableBuilder().clearColumns().addAllColumns(columns);
    ViewDefinition.Builder view =
        definition.getViewBuilder().clearColumns().addAllColumns(columns).clearInputViews();
    inputViewNames.forEach(
        input ->
            view.addInputViewsBuilder()
                .setSchemaName(input.schemaName())
                .setTableName(input.simpleName()));
    TableDefinition.Builder schema =
        definition.getDeclaredSchemaBuilder().clear().addAllColumns(columns);
    if (!isAppendOnly(rows)) {
      schema
          .addAllColumns(TypeCodec.encodeFields(KEY_COLUMNS))
          .addAllPrimaryKey(Lists.transform(KEY_COLUMNS, Field::name))
          .setHasGeneratedKey(true)
          .putAllOptions(Connectors.getManagedUpsertOptions());
    }
    CatalogEntry entry =
        CatalogTableCreator.createEntry(name, Kind.MATERIALIZED_VIEW, true).build();
    addSink(entry, definition.build(), rows);
    analysis.getCatalog().removeTables(getEditor().findEntryToChange(name).stream().toList());
    getEditor().putDefinition(entry, definition.build());
    getEditor().addNewDirectory(entry);
  }

  private void checkAcyclic(
      TableName name, Collection<TableName> inputNames, Set<TableName> visitedNames) {
    if (inputNames.contains(name)) {
      throw new KeelsonException(
          ErrorCode.INVALID_SQL, "Materialized view %s would read itself".formatted(name));
    }
    for (TableName inputName : inputNames) {
      if (visitedNames.add(inputName)) {
        getEditor()
            .findEntryIgnoringGrants(inputName)
            .map(entry -> CatalogEntries.readPublicDefinition(entry).getView().getInputViewsList())
            .ifPresent(
                reads ->
                    checkAcyclic(name, Lists.transform(reads, TableName::ofRead), visitedNames));
      }
    }
  }

  private boolean isAppendOnly(View rows) {
    return new LogicalPlan(List.of(rows.node()))
        .listNodes().stream()
            .allMatch(
                node ->
                    APPENDING_KINDS.contains(node.getKind())
                        && !(analysis.getScans().getSource(node)
                                instanceof TableSource.Unbounded source
                            && source.emitsRetractions()));
  }

  private void addSink(CatalogEntry entry, CatalogDefinition definition, View rows) {
    checkInputs(rows);
    Token name = analysis.getPosition();
    queries.checkOutput(name, rows, name.value());
    TableDefinition table =
        analysis
            .getCatalog()
            .getWarehouse()
            .locateTable(
                entry,
                definition.getDeclaredSchema().toBuilder()
                    .putAllOptions(definition.getTable().getOptionsMap())
                    .build());
    List<Expression> values = rows.node().getColumns();
    values.addAll(
        Collections.nCopies(
            table.getPrimaryKeyCount(), Expressions.createLiteral(0, Expressions.BIGINT)));
    View storedRows =
        ColumnAssignment.nameColumns(
            name,
            List.of(),
            new View(
                Nodes.concatenate(
                    rows.columns(), KEY_COLUMNS.subList(0, table.getPrimaryKeyCount())),
                rows.node().addProject(values)));
    var _ =
        analysis
            .getWrites()
            .addSink(name, table, SinkDefinition.Mode.APPEND, List.of(), storedRows);
    analysis.setViewJob(describeJob(entry).build());
  }

  private void checkInputs(View rows) {
    LogicalPlan plan = new LogicalPlan(List.of(rows.node()));
    for (LogicalNode node : plan.listNodes()) {
      TableDefinition table = node.getOperator().getScan().getTable();
      TableSource source = analysis.getScans().getSource(node);
      if (node.getOperator().getStream().hasTemporalJoin()) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "A materialized view cannot use FOR SYSTEM_TIME AS OF, because it would lack the events that wait for versions; use a stream job");
      }
      if (source instanceof EmptySource) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "A materialized view cannot read table %s, which the same script creates; use two scripts"
                .formatted(table.getName()));
      }
      if (source instanceof TableSource.Bounded
          && !(Connectors.hasConnector(table)
              && Connectors.hasCapability(table, TableCapability.IS_IMMUTABLE))) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "A materialized view cannot follow the changes of table %s; expected the latest version of a Delta table, a topic, a monitored directory or a view"
                .formatted(table.getName()));
      }
    }
    if (analysis.readsMetadata()) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "A materialized view cannot follow the changes of the information schema");
    }
    if (!analysis.getScans().readsUnboundedTable(plan)) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The query reads no table that can change; use CREATE TABLE ... AS");
    }
  }

  private static ViewJob.Builder describeJob(CatalogEntry entry) {
    return ViewJob.newBuilder()
        .setSchemaName(entry.getSchemaName())
        .setTableName(entry.getTableName())
        .setTableId(entry.getTableId());
  }
}
