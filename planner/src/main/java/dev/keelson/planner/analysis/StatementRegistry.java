package dev.keelson.planner.analysis;

import static java.util.Objects.requireNonNull;

import dev.keelson.planner.script.CatalogParser;
import dev.keelson.planner.script.CatalogStatement;
import dev.keelson.planner.script.Correction;
import dev.keelson.planner.script.CorrectionParser;
import dev.keelson.planner.script.CreateParser;
import dev.keelson.planner.script.ExplainParser;
import dev.keelson.planner.script.FamilyParser;
import dev.keelson.planner.script.GrantParser;
import dev.keelson.planner.script.InsertParser;
import dev.keelson.planner.script.MergeParser;
import dev.keelson.planner.script.MetadataParser;
import dev.keelson.planner.script.MetadataQuery;
import dev.keelson.planner.script.RefreshParser;
import dev.keelson.planner.script.SelectParser;
import dev.keelson.planner.script.SettingParser;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.StatementParser;
import dev.keelson.planner.script.TableStatement;
import dev.keelson.planner.script.TableStatementParser;
import dev.keelson.planner.script.ViewStatement;
import dev.keelson.planner.write.WritePlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The parser and the handler of each statement that a script can contain. Thread-safe. */
public final class StatementRegistry {
  private static final StatementRegistry INSTANCE = new StatementRegistry();

  private final List<FamilyParser.Factory> parsers = new ArrayList<>();
  private final Map<Class<?>, Function<HandlerContext, StatementHandler<Statement>>> handlers =
      new HashMap<>();

  /** The parsers are tried in this order. */
  private StatementRegistry() {
    addFamily((cursor, _) -> new SelectParser(cursor))
        .addHandler(Statement.Select.class, context -> new SelectHandler(context.queries()));
    addFamily((cursor, _) -> new InsertParser(cursor))
        .addHandler(Statement.Insert.class, InsertHandler::new);
    addFamily((cursor, _) -> new CorrectionParser(cursor))
        .addHandler(Correction.Delete.class, DeleteHandler::new)
        .addHandler(Correction.Update.class, UpdateHandler::new)
        .addHandler(Correction.Replace.class, ReplaceHandler::new);
    addFamily((cursor, _) -> new MergeParser(cursor))
        .addHandler(Correction.Merge.class, MergeHandler::new);
    addFamily((cursor, _) -> new TableStatementParser(cursor))
        .addHandler(
            TableStatement.Change.class,
            context -> new TableStatementHandler(context)::handleChange)
        .addHandler(
            TableStatement.Restore.class,
            context -> new TableStatementHandler(context)::handleRestore)
        .addHandler(
            TableStatement.DescribeHistory.class,
            context -> new TableStatementHandler(context)::handleHistory);
    addFamily((cursor, _) -> new CatalogParser(cursor))
        .addHandler(
            Statement.Use.class,
            context ->
                (use, _) ->
                    use.subject()
                        .runAction(() -> context.analysis().useSchema(use.subject().value())))
        .addHandler(
            CatalogStatement.class, context -> new CatalogStatementHandler(context.analysis()));
    addFamily((cursor, _) -> new GrantParser(cursor));
    addFamily((cursor, _) -> new MetadataParser(cursor))
        .addHandler(MetadataQuery.class, MetadataQueryHandler::new);
    addFamily((cursor, _) -> new CreateParser(cursor))
        .addHandler(
            Statement.CreateTable.class, context -> new CreateTableHandler(context.analysis()))
        .addHandler(Statement.CreateTableAs.class, CreateTableAsHandler::new)
        .addHandler(Statement.CreateView.class, CreateViewHandler::new)
        .addHandler(
            Statement.CreateFunction.class,
            context -> new CreateFunctionHandler(context.analysis().getScope()));
    addFamily((cursor, _) -> new RefreshParser(cursor))
        .addHandler(ViewStatement.class, MaterializedViewHandler::new);
    addFamily((cursor, _) -> new SettingParser(cursor))
        .addHandler(
            Statement.SetOption.class,
            context -> (option, _) -> context.analysis().getOptions().addStatement(option))
        .addHandler(
            Statement.AddJar.class,
            context -> new AddJarHandler(context.analysis(), context.jars()));
    addFamily(ExplainParser::new)
        .addHandler(
            Statement.Explain.class,
            context ->
                new ExplainHandler(context.analysis(), context.dispatcher(), context.optimizer()));
  }

  /** Parses {@code script}, in which {@code variables} gives the value of each {@code ${key}}. */
  public static List<Statement> parseScript(
      String script, Function<String, Optional<String>> variables) {
    return parseScript(script, variables, true);
  }

  /** See {@link StatementParser#parseScript}. */
  public static List<Statement> parseScript(
      String script, Function<String, Optional<String>> variables, boolean validatesVariables) {
    return StatementParser.parseScript(script, variables, validatesVariables, INSTANCE.parsers);
  }

  static void handleStatement(Statement statement, HandlerContext context, WritePlanner writes) {
    requireNonNull(
            INSTANCE.handlers.get(statement.getClass()),
            () -> statement.getClass() + " has no handler")
        .apply(context)
        .handleStatement(statement, writes);
  }

  private StatementRegistry addFamily(FamilyParser.Factory parser) {
    parsers.add(parser);
    return this;
  }

  private <S extends Statement> StatementRegistry addHandler(
      Class<S> type, BiFunction<ScriptAnalysis, QueryAnalyzer, StatementHandler<S>> factory) {
    return addHandler(type, context -> factory.apply(context.analysis(), context.queries()));
  }

  /** The handler of a sealed interface handles all its records. */
  private <S extends Statement> StatementRegistry addHandler(
      Class<S> type, Function<HandlerContext, StatementHandler<S>> factory) {
    for (Class<?> recordType :
        type.isSealed() ? type.getPermittedSubclasses() : new Class<?>[] {type}) {
      handlers.put(
          recordType,
          context ->
              (statement, writes) ->
                  factory.apply(context).handleStatement(type.cast(statement), writes));
    }
    return this;
  }
}
