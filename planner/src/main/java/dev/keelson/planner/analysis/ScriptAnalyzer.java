package dev.keelson.planner.analysis;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.ScriptRequest;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.StatementParser;
import dev.keelson.planner.write.WritePlanner;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.ViewInput;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.option.CommonOptions;
import dev.keelson.spi.option.JobOptions;
import dev.keelson.spi.option.SqlDialect;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Parses a script, and passes each statement to its handler. The classes of the script's JARs can
 * be loaded until the analyzer is closed.
 */
public final class ScriptAnalyzer implements AutoCloseable {
  private final ScriptRequest request;
  private Map<String, String> linesByRelation = Map.of();
  private final Map<String, String> environment;
  private final ScriptAnalysis analysis;
  private final HandlerContext handlerContext;

  /** {@code optimizer} optimizes, in place, the plan that an EXPLAIN prints. */
  public ScriptAnalyzer(
      ScriptRequest request,
      ConnectorContext context,
      ConnectorRegistry connectors,
      BiConsumer<ScriptAnalysis, LogicalPlan> optimizer) {
    this.request = request;
    this.environment = context.environment();
    this.analysis = new ScriptAnalysis(request, context, connectors);
    this.handlerContext =
        new HandlerContext(
            analysis,
            new QueryAnalyzer(analysis),
            new UserJars(context.objectStore(), context.getJobDirectory(request.jobId())),
            optimizer,
            this::dispatchStatement);
  }

  public ScriptAnalysis analyzeScript() {
    Set<String> variableKeys = new HashSet<>();
    List<Statement> statements =
        StatementRegistry.parseScript(
            request.script(),
            key -> {
              variableKeys.add(key);
              return Optional.ofNullable(request.session().options().get(key));
            },
            !request.resumesUnchangedScript());
    new ResourceAccessCheck(request.session().user()).checkStatements(statements);
    linesByRelation = StatementLines.mapRelations(statements);
    Map<String, String> overrides = new TreeMap<>(request.session().options());
    overrides.keySet().removeIf(key -> variableKeys.contains(key) && !JobOptions.isOption(key));
    overrides.forEach(analysis.getOptions()::addOverride);
    // The resumed job has already stored the locations of an unchanged script.
    if (!request.resumesUnchangedScript()) {
      LocationVariableCheck.checkStatements(statements, overrides, environment);
    }

    // An option applies to the whole script, also to the statements before its SET.
    Predicate<Statement> isOption = Statement.SetOption.class::isInstance;
    statements.stream()
        .filter(isOption)
        .forEach(statement -> dispatchStatement(statement, analysis.getWrites()));
    applyDialect();
    // Unlike with USE, the schema need not exist, so a session can create its own.
    CommonOptions.SCHEMA
        .getValue(analysis.getOptions().getValues())
        .ifPresent(
            name ->
                analysis
                    .getScope()
                    .setSchemaName(TableName.resolveSchemaName(name, TableName.CATALOG_NAME)));
    statements.stream()
        .filter(isOption.negate())
        .forEach(statement -> dispatchStatement(statement, analysis.getWrites()));
    analysis.getCatalog().emptyReplacedTables(analysis.getWrites());
    analysis.getExternalTables().createEmptyTables(analysis.getWrites());
    analysis.findDeadLetterTable().ifPresent(Table::markUsed);
    analysis.getTables().forEach(Table::validateIfUnused);
    return analysis;
  }

  private void applyDialect() {
    Map<String, String> options = analysis.getOptions().getValues();
    SqlDialect dialect = CommonOptions.DIALECT.getValue(options);
    if (dialect
        != StatementParser.findDialect(
            request.script(), key -> Optional.ofNullable(request.session().options().get(key)))) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' needs a plain SET statement without variables, or -D"
              .formatted(CommonOptions.DIALECT));
    }
    Optional<String> zone = CommonOptions.TIME_ZONE.getValue(options);
    if (zone.isPresent() && dialect != SqlDialect.TRINO) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' has no effect unless '%s' is 'trino'; remove it"
              .formatted(CommonOptions.TIME_ZONE, CommonOptions.DIALECT));
    }
    analysis.getScope().setDialect(dialect);
    zone.ifPresent(analysis.getScope()::setTimeZone);
  }

  /** Replaces {@link #analyzeScript}; see {@link ScriptAnalysis#listViewInputs}. */
  public List<ViewInput> listViewInputs(CatalogEntry view) {
    return analysis.listViewInputs(view);
  }

  /** See {@link StatementLines#mapRelations}. */
  public Map<String, String> getLinesByRelation() {
    return linesByRelation;
  }

  private void dispatchStatement(Statement statement, WritePlanner writes) {
    analysis.setPosition(statement.subject());
    StatementRegistry.handleStatement(statement, handlerContext, writes);
  }

  @Override
  public void close() {
    analysis.getPrefetcher().close();
    handlerContext.jars().close();
  }
}
