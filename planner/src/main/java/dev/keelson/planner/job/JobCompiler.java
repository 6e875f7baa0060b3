package dev.keelson.planner.job;

import com.google.common.base.Splitter;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.ConnectorRegistry;
import dev.keelson.execution.stream.SourceFilter;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.logical.CallVersions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.PlanPrinter;
import dev.keelson.planner.optimizer.Optimizer;
import dev.keelson.planner.script.JobOptions;
import dev.keelson.planner.script.QueryText;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Statement.ConflictPolicy;
import dev.keelson.planner.script.StatementParser;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Catalog;
import dev.keelson.planner.sql.QueryCompiler;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.sql.StreamFindings;
import dev.keelson.planner.stage.RemainingPlan;
import dev.keelson.planner.stage.StageProfiles;
import dev.keelson.planner.stream.StreamPlanner;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.ReadSet;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.planner.PinnedSplit;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.function.SqlVersions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies the statements of one script in order, and plans the job that they define. */
public final class JobCompiler {
  private final ScriptRequest request;

  private final ConnectorRegistry connectors;
  private final Map<String, String> environment;
  private final Catalog catalog;
  private final List<Table> tables = new ArrayList<>();
  private final Map<LogicalNode, TableSource> scanSources = new HashMap<>();
  private final JobSettings.Builder settings = JobSettings.newBuilder();
  private final JobOutputs outputs;
  private final UserJars jars;
  private final StaleReadCheck staleReads;
  private final ScriptOptions options = new ScriptOptions();

  private final StreamFindings streamFindings = new StreamFindings();

  private @Nullable Token analyzedStatement;

  /** EXPLAIN is a batch job even if its statement would be a stream job. */
  private boolean hasExplain;

  public JobCompiler(ScriptRequest request, ConnectorContext context) {
    this.request = request;
    this.environment = context.environment();
    this.catalog = new Catalog(this::readsUnboundedTable, request.sqlVersion());
    this.jars = new UserJars(context.objectStore(), context.getJobDirectory(request.jobId()));

    this.connectors = new ConnectorRegistry(context.withPlannedJob(request.jobId()));
    this.outputs = new JobOutputs(connectors);
    this.staleReads = new StaleReadCheck(connectors, scanSources);
  }

  public JobPlan compileJob() {
    try (jars) {
      return compileStatements();
    }
  }

  private JobPlan compileStatements() {
    Set<String> variableKeys = new HashSet<>();
    List<Statement> statements =
        StatementParser.parseScript(
            request.script(),
            key -> {
              variableKeys.add(key);
              return Optional.ofNullable(request.definitions().get(key));
            },
            !request.resumesUnchangedScript());
    Map<String, String> overrides = new TreeMap<>(request.definitions());
    overrides.keySet().removeIf(key -> variableKeys.contains(key) && !JobOptions.isOption(key));
    overrides.forEach(options::addOverride);
    // The resumed job has already stored the locations of an unchanged script.
    if (!request.resumesUnchangedScript()) {
      LocationVariableCheck.checkStatements(statements, overrides, environment);
    }

    statements.forEach(statement -> applyStatement(statement, outputs));
    if (options.getValues().get(JobOptions.DEAD_LETTER_TABLE) instanceof String name
        && catalog.findRelation(name).orElse(null) instanceof Table deadLetterTable) {
      deadLetterTable.markUsed();
    }
    tables.forEach(Table::validateIfUnused);
    settings
        .putAllOptions(options.getValues())
        .setSubmissionTimeMicros(request.submissionTimeMicros());
    return planJob();
  }

  private void applyStatement(Statement statement, JobOutputs target) {
    Token subject = statement.subject();
    switch (statement) {
      case Statement.SetOption option -> options.addStatement(option);
      case Statement.CreateTable declaration -> {
        if (acceptName(subject, declaration.conflictPolicy())) {
          Table table =
              new Table(
                  subject,
                  addRequestedColumns(resolvePaths(declaration)),
                  declaration.conflictPolicy() == ConflictPolicy.REPLACE
                      && !request.resumesUnchangedScript(),
                  connectors,
                  scanSources);
          tables.add(table);
          declaration.decimalWithoutPrecision().ifPresent(table::setDecimalWithoutPrecision);
          catalog.putRelation(subject.value(), table);
        }
      }
      case Statement.CreateTableAs create -> createTableAs(create, target);
      case Statement.CreateView view -> createView(view);
      case Statement.Insert insert -> insertRows(insert, target);
      case Statement.Select select ->
          target.addResult(compileOutput(subject, select.query(), "query"));
      case Statement.Explain explain when explain.isAnalysis() -> {
        analyzedStatement = subject;
        applyStatement(explain.statement(), target);
      }
      case Statement.Explain explain -> target.addResult(explainStatement(explain.statement()));
      case Statement.AddJar _ -> {
        catalog.setUserClassLoader(
            subject.reportErrors(
                () -> jars.addJar(subject.value(), Path.of(request.baseDirectory()))));
        settings.clearJarUris().addAllJarUris(jars.getUris());
      }
      case Statement.CreateFunction function -> createFunction(function);
    }
  }

  private void createFunction(Statement.CreateFunction statement) {
    Token name = statement.subject();
    if (acceptName(name, statement.conflictPolicy(), catalog.hasFunction(name.value()))) {
      name.reportErrors(
          () ->
              catalog.putFunction(
                  name.value(), statement.className(), statement.isDeterministic()));
    }
  }

  /** Returns whether a CREATE statement takes effect, and throws if its name is taken. */
  private boolean acceptName(Token name, ConflictPolicy policy) {
    return acceptName(name, policy, catalog.findRelation(name.value()).isPresent());
  }

  private static boolean acceptName(Token name, ConflictPolicy policy, boolean isTaken) {
    if (isTaken && policy == ConflictPolicy.FAIL) {
      throw name.createError(ErrorCode.INVALID_SQL, name.value() + " is already defined");
    }
    return !isTaken || policy == ConflictPolicy.REPLACE;
  }

  private TableDefinition addRequestedColumns(TableDefinition table) {
    return table.getColumnsCount() > 0
        ? table
        : table.toBuilder()
            .addAllColumns(request.columnsByTable().getOrDefault(table.getName(), List.of()))
            .build();
  }

  private TableDefinition resolvePaths(Statement.CreateTable declaration) {
    if (declaration.table().getPartitionColumnsCount() > 0
        && !declaration.table().containsOptions(TableOptions.PATH)) {
      throw declaration
          .subject()
          .createError(
              ErrorCode.UNSUPPORTED, "PARTITIONED BY applies only to a table that has a 'path'");
    }
    return declaration
        .subject()
        .reportErrors(
            () ->
                ConnectorRegistry.resolvePaths(
                    declaration.table(), Path.of(request.baseDirectory())));
  }

  private View compileQuery(QueryText query, String name) {
    int modifiedStarCount = catalog.getModifiedStarCount();
    int plainStarCount = catalog.getPlainStarCount();
    View view =
        QueryCompiler.compileQuery(
            query, name, catalog, request.submissionTimeMicros(), streamFindings);
    if (catalog.getModifiedStarCount() > modifiedStarCount) {
      listScannedSources(view).forEach(TableSource::requireCompleteSchema);
    } else if (catalog.getPlainStarCount() > plainStarCount) {
      listScannedSources(view).forEach(TableSource::recordStar);
    }
    return view;
  }

  private List<TableSource> listScannedSources(View view) {
    return new LogicalPlan(List.of(view.node()))
        .listNodes().stream().map(scanSources::get).filter(Objects::nonNull).toList();
  }

  /** Compiles the query of a statement that returns or writes rows. */
  private View compileOutput(Token statement, QueryText query, String name) {
    View rows = compileQuery(query, name);
    staleReads.checkQuery(statement, rows.node());
    return rows;
  }

  private void createView(Statement.CreateView statement) {
    Token name = statement.subject();
    if (acceptName(name, statement.conflictPolicy())) {
      // A resumed job of an earlier release keeps the meaning that its script had.
      boolean updatesDependentViews =
          catalog.findRelation(name.value()).isPresent()
              && !(request.resumesUnchangedScript()
                  && catalog.getSqlVersion() == SqlVersions.INITIAL);
      catalog.putView(
          name.value(),
          statement.query().getSql(),
          () ->
              JobOutputs.nameColumns(
                  name, statement.columnNames(), compileQuery(statement.query(), name.value())));
      if (updatesDependentViews) {
        catalog.updateDependentViews(name.value());
      }
    }
  }

  /** Later statements read the table's new rows, although the job has not committed them. */
  private void createTableAs(Statement.CreateTableAs statement, JobOutputs target) {
    Token name = statement.subject();
    ConflictPolicy policy = statement.declaration().conflictPolicy();
    if (policy == ConflictPolicy.IGNORE) {
      throw name.createError(
          ErrorCode.UNSUPPORTED, "CREATE TABLE IF NOT EXISTS ... AS is not supported");
    }
    acceptName(name, policy);
    View rows =
        target.addSink(
            name,
            resolvePaths(statement.declaration()),
            policy == ConflictPolicy.REPLACE ? Mode.REPLACE : Mode.CREATE,
            List.of(),
            compileOutput(name, statement.query(), name.value()));
    if (target.equals(outputs)) {
      catalog.putRelation(name.value(), rows);
      staleReads.addWrite(name, resolvePaths(statement.declaration()));
      staleReads.addCreatedTable(rows.node());
    }
  }

  private void insertRows(Statement.Insert insert, JobOutputs target) {
    Token name = insert.subject();
    if (!(catalog.findRelation(name.value()).orElse(null) instanceof Table table)) {
      throw name.createError(
          ErrorCode.INVALID_SQL,
          "%s is not a table that CREATE TABLE ... WITH has declared".formatted(name.value()));
    }
    Mode mode = table.getSinkMode(insert.isOverwrite());
    TableDefinition definition = table.getSinkDefinition();
    target.addSink(
        name,
        definition,
        mode,
        insert.columnNames(),
        compileOutput(name, insert.query(), name.value()));
    if (target.equals(outputs)) {
      table.markWritten();
      staleReads.addWrite(name, definition);
    }
  }

  private View explainStatement(Statement statement) {
    hasExplain = true;
    JobOutputs explained = new JobOutputs(connectors);
    applyStatement(statement, explained);
    // The optimizer changes nodes in place, and the job may also use the statement's views.
    LogicalPlan plan =
        explained
            .getPlan()
            .copyPlan((node, copy) -> scanSources.compute(copy, (_, _) -> scanSources.get(node)));
    optimizePlan(plan, LinkedHashMultimap.create());
    return new View(
        List.of(new Field("plan", DataType.VARCHAR)),
        Nodes.createValues(
            List.of(Expressions.VARCHAR),
            PlanPrinter.printPlan(plan).stream()
                .map(line -> List.of(Expressions.createString(line).getLiteral()))
                .toList()));
  }

  private boolean readsUnboundedTable() {
    return scanSources.values().stream().anyMatch(TableSource.Unbounded.class::isInstance);
  }

  /** Returns the splits of each scan of a bounded table. */
  private Map<LogicalNode, List<PinnedSplit>> optimizePlan(
      LogicalPlan plan, SetMultimap<Integer, ReadSet.Scan> checkedScans) {
    new CallVersions(catalog.getSqlVersion()).markPlan(plan);
    // A stream job keeps its scans, because its checkpoints retain the rows of each.
    if (!readsUnboundedTable()) {
      SplitListing.mergeNondeterministicScans(plan, scanSources);
    }
    Optimizer.simplifyPlan(plan, readsUnboundedTable());
    if (!readsUnboundedTable()
        && !"keep".equals(options.getValues().get(JobOptions.UNWRITTEN_PARTITIONS))
        && new EmptiedPartitionCheck(connectors, scanSources, checkedScans).addChecks(plan)) {
      Optimizer.simplifyPlan(plan, false);
    }
    Map<LogicalNode, List<PinnedSplit>> splits =
        SplitListing.listSplits(plan, scanSources, request);
    boolean isBounded =
        plan.listNodes().stream()
            .allMatch(node -> !node.getOperator().hasScan() || splits.containsKey(node));
    Optimizer.finishPlan(
        plan, isBounded ? Optional.of(new SplitStatistics(splits, scanSources)) : Optional.empty());
    return splits;
  }

  private JobPlan planJob() {
    LogicalPlan plan = outputs.getPlan();
    SetMultimap<Integer, ReadSet.Scan> checkedScans = LinkedHashMultimap.create();
    Map<LogicalNode, List<PinnedSplit>> splits = optimizePlan(plan, checkedScans);
    JobPlan.Builder job =
        JobPlan.newBuilder().setSettings(settings).addAllResults(outputs.getResults());
    outputs.applyPrimaryKeys();

    boolean isStream =
        plan.listNodes().stream()
            .anyMatch(node -> scanSources.get(node) instanceof TableSource.Unbounded);
    outputs.applyColumnConstraints(isStream);
    if (analyzedStatement != null && (isStream || plan.roots().size() > 1)) {
      throw analyzedStatement.createError(
          ErrorCode.UNSUPPORTED,
          "EXPLAIN ANALYZE expects bounded tables, and no other query or output in its script");
    }
    for (Runnable check : listClauseChecks(plan, isStream)) {
      try {
        check.run();
      } catch (KeelsonException e) {
        if (!request.resumesUnchangedScript()) {
          throw e;
        }
        // A refusal would strand the state of a job that an earlier version accepted.
        job.addWarnings(
            "The job resumes, but a new job with this script is refused: " + e.getMessage());
      }
    }
    if (isStream) {
      if (plan.listNodes().stream().anyMatch(node -> node.getOperator().hasRecursion())) {
        throw new KeelsonException(ErrorCode.UNSUPPORTED, "A stream job cannot use WITH RECURSIVE");
      }
      job.addAllTableCopies(SplitListing.listTableCopies(splits.keySet(), scanSources, isStream));
      StreamPlanner planner =
          new StreamPlanner(
              plan, scanSources, splits, settings.getOptionsMap(), addDeadLetterSink());
      job.setStream(planner.planStream(request.resumedOperatorIds(), request.resumedSourceIds()));
      job.getStreamBuilder()
          .getSettingsBuilder()
          .addAllUnprunedTableNames(request.columnsByTable().keySet())
          .setMixesTextWithNumbers(streamFindings.mixesTextWithNumbers());
      return job.addAllSinks(outputs.getSinks()).build();
    }
    job.addAllWarnings(catalog.getRandomCalls().listWarnings());
    ReadSets readSets = new ReadSets(plan, scanSources);
    for (SinkDefinition sink : outputs.getSinks()) {
      TableSink table = connectors.createSink(sink);
      job.addSinks(readSets.addReadSet(sink, table, checkedScans.get(job.getSinksCount())))
          .addAllWarnings(table.listWarnings());
    }
    job.addAllTableCopies(SplitListing.listTableCopies(splits.keySet(), scanSources, isStream));
    Optimizer.closeRecursions(plan);
    RemainingPlan state =
        new RemainingPlan(plan, splits, JobOptions.getStageOptions(settings.getOptionsMap()));
    if (analyzedStatement != null) {
      state.startAnalysis();
      job.clearResults()
          .addResultsBuilder()
          .addAllColumns(TypeCodec.encodeFields(StageProfiles.RESULT_COLUMNS));
    }
    return job.setBatchPlannerState(state.encodeState()).build();
  }

  /**
   * A stream job never sees a change of a bounded table, so the script must say that it means that.
   */
  private void validateSnapshotTables(LogicalPlan plan) {
    Set<String> snapshotNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    Splitter.on(',')
        .trimResults()
        .split(settings.getOptionsOrDefault(JobOptions.SNAPSHOT_TABLES, ""))
        .forEach(snapshotNames::add);
    Set<TableSource> scannedSources =
        plan.listNodes().stream()
            .map(scanSources::get)
            .filter(Objects::nonNull)
            .collect(Collectors.toSet());
    for (Table table : tables) {
      Token name = table.getName();
      if (table.isReadAsSnapshot(scannedSources) && !snapshotNames.contains(name.value())) {
        throw name.createError(
            ErrorCode.UNSUPPORTED,
            ("A stream job reads the bounded table %s once, at submission, and never sees a later change. "
                    + "If that is intended, list the table in SET '%s' = '%1$s'")
                .formatted(name.value(), JobOptions.SNAPSHOT_TABLES));
      }
    }
  }

  /** Each check throws if a clause would not have the effect that its author expects. */
  private List<Runnable> listClauseChecks(LogicalPlan plan, boolean isStream) {
    List<Runnable> checks = new ArrayList<>();
    if (!hasExplain) {
      checks.add(() -> options.validateJobKind(isStream));
      tables.forEach(table -> checks.add(table::validateUse));
    }
    if (isStream) {
      for (KeelsonException error : streamFindings.getErrors()) {
        checks.add(
            () -> {
              throw error;
            });
      }
      checks.add(() -> validateSnapshotTables(plan));
    }
    return checks;
  }

  /** Adds the sink of the dead-letter table to the outputs, if the job has one, and returns it. */
  private Optional<LogicalNode> addDeadLetterSink() {
    String name = settings.getOptionsMap().get(JobOptions.DEAD_LETTER_TABLE);
    if (name == null) {
      return Optional.empty();
    }
    int sinkCount = outputs.getSinks().size();
    if (catalog.findRelation(name).orElse(null) instanceof Table table
        && table.getSinkDefinition().getPrimaryKeyCount() == 0
        && List.of(List.of(), SourceFilter.DEAD_LETTER_COLUMNS)
            .contains(TypeCodec.decodeFields(table.getSinkDefinition().getColumnsList()))) {
      View deadLetters =
          new View(SourceFilter.DEAD_LETTER_COLUMNS, StreamPlanner.createDeadLetterNode());
      outputs.addSink(
          table.getName(), table.getSinkDefinition(), Mode.APPEND, List.of(), deadLetters);
    }
    if (outputs.getSinks().size() == sinkCount) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' is '%s'; expected a declared table that has no column list and no INSERT"
              .formatted(JobOptions.DEAD_LETTER_TABLE, name));
    }
    return Optional.of(outputs.getPlan().roots().getLast());
  }
}
