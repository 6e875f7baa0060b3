package dev.keelson.cli.client;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.error.CommandException;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.analysis.StatementRegistry;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.script.CatalogStatement;
import dev.keelson.planner.script.Correction;
import dev.keelson.planner.script.CreatedColumns;
import dev.keelson.planner.script.MetadataQuery;
import dev.keelson.planner.script.QueryText;
import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.TableStatement;
import dev.keelson.planner.script.ViewStatement;
import dev.keelson.planner.sql.RelationNames;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.CommonOptions;
import dev.keelson.spi.option.JobOptions;
import dev.keelson.spi.option.SqlDialect;
import dev.keelson.spi.option.StreamOptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The statements of an interactive session. A script is one job, so the definitions entered so far
 * precede every later statement.
 */
final class ShellScript {
  private static final Pattern JOB_KIND_ERROR =
      Pattern.compile("has no effect on this job, which is a (stream|batch) job");
  private static final Pattern POSITION =
      Pattern.compile("(?i)\\b(line )(\\d{1,9})(, column \\d+)");

  /**
   * A statement that precedes later ones.
   *
   * @param text empty for the placeholder of a table that must be declared again
   * @param relationName null unless it defines a table or a view
   * @param isReplacementPending whether the next INSERT into the table replaces the stored table
   * @param schemaName the schema that was in use when a view was entered
   */
  private record Definition(
      String text,
      @Nullable String relationName,
      boolean isReplacementPending,
      Optional<String> schemaName) {
    Definition(String text, @Nullable String relationName, boolean isReplacementPending) {
      this(text, relationName, isReplacementPending, Optional.empty());
    }

    boolean hasName(@Nullable String name) {
      return name != null && name.equalsIgnoreCase(relationName);
    }
  }

  private final Map<String, String> commandOptions;
  private final Map<String, String> sessionOptions = new HashMap<>();
  private final List<Definition> definitions = new ArrayList<>();

  private final PendingReplacements catalogReplacements = new PendingReplacements();

  /** Keeps a request from parsing a query once for each view. Each request starts without it. */
  private final Map<String, Set<String>> relationNamesBySql = new HashMap<>();

  private long definitionLineCount;

  /** The number of leading definitions that existed when a table was last replaced. */
  private int staleDefinitionCount;

  /** Creates a session whose {@code -D} options and variables are {@code commandOptions}. */
  ShellScript(Map<String, String> commandOptions) {
    this.commandOptions = commandOptions;
  }

  /** Returns the {@code -D} keys that are not job options. */
  List<String> getVariableNames() {
    return commandOptions.keySet().stream()
        .filter(key -> !JobOptions.isOption(key))
        .sorted()
        .toList();
  }

  /**
   * Returns a request that runs {@code text}, or only validates it if it is a definition. A SET
   * needs no job, and is validated here.
   */
  Optional<SubmitJobRequest> buildRequest(String text) {
    definitionLineCount = 0;
    relationNamesBySql.clear();
    Statement statement = parseStatement(text);
    if (statement instanceof Statement.SetOption option) {
      rejectLoadKey(option.subject().value());
      JobOptions.validateOption(option.subject().value(), option.value());
      rejectDialectChange(option);
      return Optional.empty();
    }
    if (dropsLocalName(statement)) {
      rejectDropOfInput(statement.subject().value());
    }
    commandOptions.keySet().forEach(ShellScript::rejectLoadKey);
    List<Definition> precedingDefinitions = selectDefinitions(text);
    String lastStatement = text;
    if (isReplacingDeclaration(statement)) {
      // The planner accepts OR REPLACE only together with an INSERT.
      precedingDefinitions = List.of();
      lastStatement = keepMeaning(StatementText.extractDeclaration(text), Optional.empty());
    }
    StringBuilder script = new StringBuilder();
    for (Definition definition : precedingDefinitions) {
      boolean isReplaced =
          definition.isReplacementPending() && definition.hasName(findInsertTarget(statement));
      script
          .append(
              keepMeaning(
                  isReplaced
                      ? definition.text().replaceFirst("CREATE", "CREATE OR REPLACE")
                      : definition.text(),
                  definition.schemaName()))
          .append('\n');
    }
    findCatalogTarget(statement)
        .flatMap(name -> catalogReplacements.findDeclaration(name, statement))
        .ifPresent(declaration -> script.append(declaration).append('\n'));
    definitionLineCount = script.toString().lines().count();
    script.append(lastStatement).append(isDefinition(text) ? "\nSELECT 1;" : "");
    Map<String, String> options = selectOptions(script.toString());
    if (statement instanceof ViewStatement) {
      // A materialized view has a freshness instead.
      options.remove(StreamOptions.CHECKPOINT_INTERVAL.key());
    }
    return Optional.of(SubmitJobRequest.forScript(script.toString()).withOptions(options));
  }

  /** Each request has one dialect, in which it repeats the definitions. */
  private void rejectDialectChange(Statement.SetOption option) {
    String key = CommonOptions.DIALECT.key();
    if (!option.subject().value().equals(key)
        || commandOptions.containsKey(key)
        || CommonOptions.DIALECT.getValue(Map.of(key, option.value()))
            == CommonOptions.DIALECT.getValue(sessionOptions)) {
      return;
    }
    List<String> names =
        definitions.stream()
            .filter(this::hasExpressions)
            .map(Definition::relationName)
            .distinct()
            .toList();
    if (!names.isEmpty()) {
      throw CommandException.createUsageError(
          "Setting '%s' to '%s' would change the meaning of the local definitions %s; drop them first"
              .formatted(key, option.value(), names));
    }
  }

  private boolean hasExpressions(Definition definition) {
    return isView(definition)
        || (!definition.text().isEmpty()
            && parseStatement(definition.text()) instanceof Statement.CreateTable declaration
            && declaration.table().getComputedColumnsCount() > 0);
  }

  /**
   * Without the definition of {@code name}, its readers would read the catalog's table of that
   * name.
   */
  private void rejectDropOfInput(String name) {
    // A view can still depend on a definition that has been replaced, so those count as inputs too.
    Set<Definition> readers = new HashSet<>();
    Deque<Definition> unvisited =
        definitions.stream()
            .skip(findIndex(name))
            .filter(definition -> !definition.hasName(name) && readsView(definition, name))
            .collect(Collectors.toCollection(ArrayDeque::new));
    while (unvisited.poll() instanceof Definition reader) {
      if (readers.add(reader)) {
        String viewName = Objects.requireNonNull(reader.relationName());
        definitions.stream()
            .filter(other -> !other.hasName(name) && readsView(other, viewName))
            .forEach(unvisited::add);
      }
    }
    Set<String> readerNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Definition definition : definitions) {
      if (definition.relationName() instanceof String viewName) {
        // The last definition of a name decides.
        readerNames.remove(viewName);
        if (readers.contains(definition)) {
          readerNames.add(viewName);
        }
      }
    }
    if (!readerNames.isEmpty()) {
      throw CommandException.createUsageError(
          "The local views %s read %s; drop or replace them first".formatted(readerNames, name));
    }
  }

  /** Returns the index of the first definition of {@code name}, or the number of definitions. */
  private int findIndex(@Nullable String name) {
    return (int) definitions.stream().takeWhile(earlier -> !earlier.hasName(name)).count();
  }

  private static void rejectLoadKey(String optionKey) {
    if (optionKey.equals(BatchOptions.LOAD_KEY.key())) {
      throw CommandException.createUsageError(
          "With '%s', the shell would skip every statement after its first write; run the load with 'keelson run'"
              .formatted(optionKey));
    }
  }

  /**
   * Returns the definitions that precede {@code text}. Replacing a table can invalidate an earlier
   * view, so such a view is included only if {@code text} or an included view may refer to it.
   */
  private List<Definition> selectDefinitions(String text) {
    NavigableMap<Integer, Definition> selected = new TreeMap<>();
    int previousCount;
    do {
      previousCount = selected.size();
      for (int index = definitions.size() - 1; index >= 0; index--) {
        Definition definition = definitions.get(index);
        if (definition.text().isEmpty()) {
          continue;
        }
        // The readers of a view see its replacement, even if they precede it.
        if (index >= staleDefinitionCount
            || selected.headMap(index).values().stream()
                .anyMatch(earlier -> earlier.hasName(definition.relationName()))
            || !(parseStatement(definition.text()) instanceof Statement.CreateView view)
            || isViewReferenced(
                view.subject().value(), selected.tailMap(index, false).values(), text)) {
          selected.put(index, definition);
        }
      }
    } while (selected.size() > previousCount);
    return List.copyOf(selected.values());
  }

  private boolean isViewReferenced(
      String name, Collection<Definition> laterDefinitions, String text) {
    for (Definition definition : laterDefinitions) {
      if (parseStatement(definition.text()) instanceof Statement.CreateView view) {
        if (containsReference(definition.text(), name)) {
          return true;
        }
        if (definition.hasName(name) && view.conflictPolicy() == Statement.ConflictPolicy.REPLACE) {
          return false;
        }
      }
    }
    return containsReference(text, name);
  }

  /** Returns whether {@code text} may refer to {@code name}, except as the target of OR REPLACE. */
  private boolean containsReference(String text, String name) {
    Statement statement = parseStatement(text);
    if (statement instanceof Statement.Explain explain) {
      statement = explain.statement();
    }
    boolean isSubject = statement.subject().value().equalsIgnoreCase(name);
    return switch (statement) {
      case Statement.Select select -> readsRelation(select.query(), name);
      case Statement.CreateView view ->
          (isSubject && !isReplacingView(view)) || readsRelation(view.query(), name);
      case Statement.CreateTableAs table ->
          (isSubject && !isReplacingDeclaration(table.declaration()))
              || readsRelation(table.query(), name);
      case ViewStatement.Create creation ->
          isSubject || readsRelation(creation.view().query(), name);
      case Statement.Insert insert -> isSubject || readsRelation(insert.query(), name);
      case Correction correction ->
          isSubject
              || RelationNames.listQueries(correction).stream()
                  .anyMatch(query -> readsRelation(query, name));
      default -> StatementText.containsIdentifier(text, name);
    };
  }

  private boolean readsRelation(QueryText query, String name) {
    return relationNamesBySql
        .computeIfAbsent(query.getSql(), _ -> RelationNames.collectNames(query))
        .contains(name);
  }

  /**
   * Returns the job options and the variables that {@code script} uses. An unused key with the
   * prefix of an option is included, so that the planner refuses a misspelled option.
   */
  private Map<String, String> selectOptions(String script) {
    Set<String> variableNames = new HashSet<>();
    var _ =
        StatementRegistry.parseScript(
            script,
            name -> {
              variableNames.add(name);
              return findVariable(name);
            });
    Map<String, String> options = new HashMap<>(sessionOptions);
    options.putAll(commandOptions);
    findSchemaName().ifPresent(name -> options.put(CommonOptions.SCHEMA.key(), name));
    options
        .keySet()
        .removeIf(key -> !JobOptions.hasOptionPrefix(key) && !variableNames.contains(key));
    return options;
  }

  /**
   * A session has options for batch and stream jobs, and only the planner knows the kind of a job.
   * Returns {@code request} without the other kind's options if {@code errorMessage} refuses one.
   */
  static Optional<SubmitJobRequest> removeInapplicableOptions(
      SubmitJobRequest request, String errorMessage) {
    Matcher error = JOB_KIND_ERROR.matcher(errorMessage);
    if (!error.find()) {
      return Optional.empty();
    }
    boolean isStream = error.group(1).equals("stream");
    Map<String, String> options = new HashMap<>(request.options());
    options.keySet().removeIf(key -> JobOptions.isForOtherJobKind(key, isStream));
    return Optional.of(request.withOptions(options));
  }

  void recordStatement(String text) {
    recordStatement(text, List.of());
  }

  /**
   * Keeps what the successful statement {@code text} defined, in a form that writes nothing.
   *
   * @param logMessages the log of the statement's job, needed if {@link #createsUntypedTable} holds
   */
  void recordStatement(String text, List<String> logMessages) {
    Statement statement = parseStatement(text);
    String name = statement.subject().value();
    catalogReplacements.recordStatement(statement, findCatalogTarget(statement), text);
    if (hasNoEffect(statement)) {
      return;
    }
    if (statement instanceof Statement.SetOption option) {
      sessionOptions.put(name, option.value());
      if (name.equals(CommonOptions.DIALECT.key())
          && CommonOptions.DIALECT.getValue(sessionOptions) != SqlDialect.TRINO) {
        // The planner refuses a time zone in any other dialect.
        sessionOptions.remove(CommonOptions.TIME_ZONE.key());
      }
    } else if (statement instanceof Statement.Use) {
      sessionOptions.put(
          CommonOptions.SCHEMA.key(), name.contains(".") ? name : resolveSchemaName(name));
      staleDefinitionCount = definitions.size();
    } else if (changesCatalog(statement) || dropsLocalName(statement)) {
      if (dropsLocalName(statement)) {
        definitions.removeIf(definition -> definition.hasName(name));
      }
      staleDefinitionCount = definitions.size();
    } else if (statement instanceof Statement.CreateTableAs || isReplacingDeclaration(statement)) {
      // The table takes the index of its predecessor, because later views may read it.
      int index = findIndex(name);
      definitions.removeIf(earlier -> earlier.hasName(name));
      boolean hasLaterDefinitions = index < definitions.size();
      Optional<String> declaration =
          createsUntypedTable(text)
              ? declareColumns(text, logMessages)
              : Optional.of(StatementText.extractDeclaration(text));
      if (declaration.isPresent()) {
        definitions.add(
            index, new Definition(declaration.get(), name, isReplacingDeclaration(statement)));
      } else if (hasLaterDefinitions) {
        definitions.add(index, new Definition("", name, false));
      }
      if (hasLaterDefinitions) {
        staleDefinitionCount = definitions.size();
      }
    } else if (isDefinition(text)) {
      boolean isRelation =
          statement instanceof Statement.CreateTable || statement instanceof Statement.CreateView;
      Definition definition =
          new Definition(
              text,
              isRelation ? name : null,
              false,
              findSchemaName().filter(_ -> statement instanceof Statement.CreateView));
      List<Definition> predecessors =
          definitions.stream().filter(earlier -> earlier.hasName(name)).toList();
      if (statement instanceof Statement.CreateTable
          && !predecessors.isEmpty()
          && predecessors.getLast().text().isEmpty()) {
        definitions.set(definitions.indexOf(predecessors.getLast()), definition);
      } else if (!isReplacingView(statement) || !tryReplaceStaleView(definition)) {
        definitions.add(definition);
      }
    } else {
      String target = findInsertTarget(statement);
      definitions.replaceAll(
          definition ->
              definition.hasName(target)
                  ? new Definition(definition.text(), target, false, definition.schemaName())
                  : definition);
    }
  }

  /** Returns whether {@code statement} has IF NOT EXISTS, and a local name that exists. */
  private boolean hasNoEffect(Statement statement) {
    Statement.ConflictPolicy policy =
        switch (statement) {
          case Statement.CreateView view -> view.conflictPolicy();
          case Statement.CreateTable table -> table.conflictPolicy();
          case Statement.CreateTableAs table -> table.declaration().conflictPolicy();
          default -> Statement.ConflictPolicy.FAIL;
        };
    return policy == Statement.ConflictPolicy.IGNORE
        && !changesCatalog(statement)
        && isLocalName(statement.subject().getTableName());
  }

  /** Returns the entry of the catalog that {@code statement} writes or changes. */
  private Optional<TableName> findCatalogTarget(Statement statement) {
    if (statement instanceof Statement.Explain explain && explain.isAnalysis()) {
      return findCatalogTarget(explain.statement());
    }
    TableName name = statement.subject().getTableName();
    boolean isTarget =
        switch (statement) {
          case Statement.Insert _,
              Correction _,
              TableStatement.Change _,
              TableStatement.Restore _,
              CatalogStatement.Rename _,
              CatalogStatement.ColumnComment _ ->
              !isLocalName(name);
          case CatalogStatement.Comment comment ->
              comment.kind() != CatalogEntry.Kind.SCHEMA && !isLocalName(name);
          case CatalogStatement.Drop drop ->
              drop.kind() != CatalogEntry.Kind.SCHEMA && !isLocalName(name);
          case Statement.CreateTable _, Statement.CreateTableAs _ -> changesCatalog(statement);
          default -> false;
        };
    return Optional.of(
            new TableName(
                name.isQualified()
                    ? resolveSchemaName(name.schemaName())
                    : findSchemaName()
                        .map(
                            current -> TableName.resolveSchemaName(current, TableName.CATALOG_NAME))
                        .orElse(""),
                name.simpleName()))
        .filter(qualified -> isTarget && qualified.isQualified())
        .map(TableName::toLowerCase);
  }

  /**
   * Returns whether the next INSERT replaces the rows of the table that {@code text} has declared.
   */
  boolean defersReplacement(String text) {
    Statement statement = parseStatement(text);
    return changesCatalog(statement) && PendingReplacements.defersReplacement(statement);
  }

  /**
   * Removes a view that a replaced table may have invalidated, and appends {@code replacement} and
   * then the view's readers. Fails if {@code replacement} may depend on the view or on a reader.
   */
  private boolean tryReplaceStaleView(Definition replacement) {
    String name = replacement.relationName();
    if (definitions.stream().limit(staleDefinitionCount).noneMatch(other -> other.hasName(name))) {
      return false;
    }
    List<Definition> dependents = new ArrayList<>(List.of(replacement));
    for (int index = 0; index < dependents.size(); index++) {
      String viewName = Objects.requireNonNull(dependents.get(index).relationName());
      if (containsReference(replacement.text(), viewName)) {
        return false;
      }
      for (Definition other : definitions) {
        if (!dependents.contains(other)
            && (other.hasName(viewName) || readsView(other, viewName))) {
          dependents.add(other);
        }
      }
    }
    List<Definition> readers =
        definitions.stream()
            .filter(other -> dependents.contains(other) && !other.hasName(name))
            .toList();
    if (readers.stream().anyMatch(this::readsHiddenName)) {
      return false;
    }
    definitions.removeAll(dependents);
    definitions.add(replacement);
    definitions.addAll(readers);
    staleDefinitionCount = definitions.size();
    return true;
  }

  /**
   * Returns whether {@code view} reads a name of the catalog that a later local definition hides.
   */
  private boolean readsHiddenName(Definition view) {
    int viewIndex = definitions.indexOf(view);
    return definitions.stream()
        .map(Definition::relationName)
        .anyMatch(name -> name != null && findIndex(name) >= viewIndex && readsView(view, name));
  }

  private boolean isView(Definition definition) {
    return !definition.text().isEmpty()
        && parseStatement(definition.text()) instanceof Statement.CreateView;
  }

  private boolean readsView(Definition definition, String viewName) {
    return !definition.text().isEmpty()
        && parseStatement(definition.text()) instanceof Statement.CreateView view
        && readsRelation(view.query(), viewName);
  }

  private static boolean isReplacingView(Statement statement) {
    return statement instanceof Statement.CreateView view
        && view.conflictPolicy() == Statement.ConflictPolicy.REPLACE;
  }

  private String resolveSchemaName(String writtenName) {
    return TableName.resolveSchemaName(
        writtenName,
        TableName.parseCatalogName(findSchemaName().orElse("").toLowerCase(Locale.ROOT)));
  }

  /** USE overrides the {@code -D} option, which only gives the session's first schema. */
  private Optional<String> findSchemaName() {
    return CommonOptions.SCHEMA
        .getValue(sessionOptions)
        .or(() -> CommonOptions.SCHEMA.getValue(commandOptions));
  }

  /**
   * Keeps the local definition {@code text} out of the schema that is now in use, and in its own.
   */
  private String keepMeaning(String text, Optional<String> viewSchemaName) {
    String schemaName = findSchemaName().orElse(null);
    if (schemaName == null) {
      return text;
    }
    String ownSchemaName = viewSchemaName.orElse(schemaName);
    String temporary = StatementText.addTemporaryKeyword(text);
    return ownSchemaName.equals(schemaName)
        ? temporary
        : StatementText.formatUse(ownSchemaName) + temporary + StatementText.formatUse(schemaName);
  }

  private boolean changesCatalog(Statement statement) {
    boolean hasSchema =
        findSchemaName().isPresent() || statement.subject().getTableName().isQualified();
    return switch (statement) {
      case Statement.CreateTable table -> hasSchema && !table.isTemporary();
      case Statement.CreateTableAs table -> changesCatalog(table.declaration());
      case Statement.CreateView view -> hasSchema && !view.isTemporary();
      case CatalogStatement _ -> !dropsLocalName(statement);
      default -> false;
    };
  }

  private boolean dropsLocalName(Statement statement) {
    return statement instanceof CatalogStatement.Drop drop
        && drop.kind() != CatalogEntry.Kind.SCHEMA
        && isLocalName(drop.subject().getTableName());
  }

  private boolean isLocalName(TableName name) {
    return !name.isQualified()
        && definitions.stream()
            .anyMatch(
                definition ->
                    definition.hasName(name.simpleName()) && !definition.text().isEmpty());
  }

  private Statement parseStatement(String text) {
    List<Statement> statements = StatementRegistry.parseScript(text, this::findVariable);
    if (statements.size() != 1 || StatementText.startsStatementSet(text)) {
      throw CommandException.createUsageError(
          "The shell runs each statement as its own job; run a statement set with 'keelson sql -f'");
    }
    return statements.getFirst();
  }

  private Optional<String> findVariable(String name) {
    return Optional.ofNullable(commandOptions.get(name));
  }

  private boolean isReplacingDeclaration(Statement statement) {
    return statement instanceof Statement.CreateTable table
        && !changesCatalog(table)
        && table.conflictPolicy() == Statement.ConflictPolicy.REPLACE;
  }

  private static @Nullable String findInsertTarget(Statement statement) {
    return switch (statement) {
      case Statement.Insert _, Correction _ -> statement.subject().value();
      case Statement.Explain explain when explain.isAnalysis() ->
          findInsertTarget(explain.statement());
      default -> null;
    };
  }

  /** Rewrites the line numbers in {@code message} so that they count from the last statement. */
  String adjustPositions(String message) {
    return POSITION
        .matcher(message)
        .replaceAll(
            match -> {
              long line = Long.parseLong(match.group(2)) - definitionLineCount;
              return line > 0 ? "$1" + line + "$3" : "$0 of the earlier definitions";
            });
  }

  /** Returns whether {@code text} omits a column list that a read of its table needs. */
  boolean createsUntypedTable(String text) {
    return parseStatement(text) instanceof Statement.CreateTableAs creation
        && !changesCatalog(creation)
        && !hasNoEffect(creation)
        && creation.declaration().table().getColumnsCount() == 0
        && CreatedColumns.requiresColumnList(creation.declaration().table());
  }

  /**
   * Returns the declaration in {@code text} with the column list in {@code logMessages}, if any.
   */
  Optional<String> declareColumns(String text, List<String> logMessages) {
    String declaration = StatementText.extractDeclaration(text);

    Optional<String> columnList =
        CreatedColumns.findColumnList(parseStatement(text).subject().value(), logMessages);
    if (columnList.isEmpty()) {
      return Optional.empty();
    }
    String typedDeclaration = StatementText.insertColumnList(declaration, columnList.get());
    try {
      var _ = parseStatement(typedDeclaration);
      return Optional.of(typedDeclaration);
    } catch (KeelsonException e) {
      // An invalid definition would fail every later statement.
      return Optional.empty();
    }
  }

  /** Returns whether {@code text} changes neither a table nor the session. */
  boolean isQuery(String text) {
    return switch (parseStatement(text)) {
      case Statement.Select _, MetadataQuery _, TableStatement.DescribeHistory _ -> true;
      case Statement.Explain explain ->
          !explain.isAnalysis() || explain.statement() instanceof Statement.Select;
      default -> false;
    };
  }

  boolean isDefinition(String text) {
    Statement statement = parseStatement(text);
    return switch (statement) {
      case Statement.Executable _, Statement.Explain _, MetadataQuery _ -> false;
      default -> !changesCatalog(statement);
    };
  }
}
