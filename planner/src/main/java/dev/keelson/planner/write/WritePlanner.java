package dev.keelson.planner.write;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.dialect.ClientTypes;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.SinkOrdering;
import dev.keelson.planner.optimizer.UniqueKeys;
import dev.keelson.planner.scan.TableDefinitions;
import dev.keelson.planner.scan.TableScans;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ResultDefinition;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.RowRemoval;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.RowIds;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableCommands;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;

/** The sinks and results of a job, which are the roots of its plan. */
public final class WritePlanner {
  private record Sink(Token name, LogicalNode node) {
    SinkDefinition getDefinition() {
      return node.getOperator().getSink().getSink();
    }
  }

  private final ConnectorRegistry connectors;
  private final ColumnAssignment assignment;
  private final Map<String, Sink> sinks = new LinkedHashMap<>();
  private final List<ResultDefinition> results = new ArrayList<>();
  private final List<LogicalNode> roots = new ArrayList<>();
  private final Set<LogicalNode> rootsWithCondition = new HashSet<>();
  private final Set<LogicalNode> rootsWithUpdateFlag = new HashSet<>();

  public WritePlanner(ConnectorRegistry connectors, ScriptScope scope) {
    this.connectors = connectors;
    this.assignment = new ColumnAssignment(scope::convertForColumn);
  }

  public ColumnAssignment getAssignment() {
    return assignment;
  }

  public LogicalPlan getPlan() {
    return new LogicalPlan(roots);
  }

  public List<SinkDefinition> getSinks() {
    return sinks.values().stream().map(Sink::getDefinition).toList();
  }

  public List<ResultDefinition> getResults() {
    return results;
  }

  public void addResult(View query) {
    ResultNode.Builder result = ResultNode.newBuilder().setResultIndex(results.size());
    results.add(
        ResultDefinition.newBuilder()
            .addAllColumns(TypeCodec.encodeFields(query.columns()))
            .addAllClientTypes(ClientTypes.describeResult(query.columns(), query.dialectTypes()))
            .build());
    roots.add(LogicalNode.create(PlanNode.newBuilder().setResult(result), List.of(), query.node()));
  }

  /**
   * Writes {@code query} to a table, which takes the query's columns if it has none.
   *
   * @param columnNames the columns that the query supplies; empty for all
   * @return the rows as they are written
   */
  public View addSink(
      Token name, TableDefinition table, Mode mode, List<Token> columnNames, View query) {
    List<Field> columns =
        table.getColumnsCount() > 0
            ? TypeCodec.decodeFields(table.getColumnsList())
            : ColumnAssignment.nameColumns(name, columnNames, query).columns();
    List<String> allNames = columns.stream().map(Field::name).toList();
    SinkDefinition declaration =
        SinkDefinition.newBuilder()
            .setMode(mode)
            .setKeepsColumnProperties(mode == Mode.REPLACE && table.getColumnsCount() == 0)
            .setHasQueryColumnNames(
                table.getColumnsCount() == 0
                    && columnNames.isEmpty()
                    && !SinkModes.definesSchema(mode))
            .addAllOmittedColumns(
                mode == Mode.APPEND ? listOmittedColumns(table, allNames, columnNames) : List.of())
            .setTable(
                TableDefinitions.withColumns(table, columns).toBuilder()
                    .clearPartitionColumns()
                    .addAllPartitionColumns(
                        table.getPartitionColumnsList().stream()
                            .map(
                                column ->
                                    allNames.get(
                                        ColumnAssignment.findColumn(name, allNames, column)))
                            .toList()))
            .build();
    LogicalNode rows = assignment.assignColumns(name, columns, columnNames, query);
    TableSink declaredSink = name.reportErrors(() -> connectors.createSink(declaration));
    if (!declaredSink.keepsRowOrder() && SinkOrdering.hasUnlimitedOrder(rows)) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "This write to %s cannot keep the order of its rows; remove the ORDER BY"
              .formatted(name.value()));
    }
    String identity = name.reportErrors(declaredSink::getTableIdentity);
    Sink earlier = sinks.get(identity);
    if (earlier != null && earlier.getDefinition().getMode() == Mode.COMMAND) {
      throw createCommandError(name, earlier, identity);
    }
    // After a statement that replaces the table, its stored constraints no longer apply.
    TableSink resolvingSink =
        earlier != null && SinkModes.definesSchema(earlier.getDefinition().getMode())
            ? connectors.createSink(earlier.getDefinition())
            : declaredSink;
    StoredExpressions rules = new StoredExpressions(name, resolvingSink);
    List<String> assignedNames =
        columnNames.isEmpty() ? allNames : Lists.transform(columnNames, Token::value);
    if (mode == Mode.APPEND && table.getPrimaryKeyCount() > 0) {
      rules.validateUpsert(assignedNames);
    }
    // A write that removes rows must not replace the values of an undeclared column by its default.
    List<Field> computedColumns =
        rules.listComputedColumns(assignedNames).stream()
            .filter(
                column ->
                    mode == Mode.APPEND
                        || rules.isGenerated(column)
                        || TableColumns.findName(allNames, column.name()).isPresent())
            .toList();
    if (!computedColumns.isEmpty()) {
      return addComputingSink(name, declaration, rules, assignedNames, computedColumns, rows);
    }
    SinkDefinition definition =
        declaration.toBuilder()
            .addAllDefaultedColumns(
                table.getPrimaryKeyCount() == 0 || mode != Mode.APPEND
                    ? listUnnamedColumns(table, allNames, columnNames)
                    : List.of())
            .addAllPartlyOmittedColumns(
                table.getPrimaryKeyList().stream()
                    .filter(
                        key ->
                            !columnNames.isEmpty()
                                && columnNames.stream()
                                    .map(Token::value)
                                    .noneMatch(key::equalsIgnoreCase))
                    .map(key -> ColumnAssignment.findColumn(name, allNames, key))
                    .toList())
            .setTable(
                name
                    .reportErrors(() -> resolvingSink.resolveColumnNames(declaration.getTable()))
                    .toBuilder()
                    .setWriteFormat(name.reportErrors(resolvingSink::resolveWriteFormat))
                    .addAllRowChecks(rules.compileChecks(declaration.getTable())))
            .build();
    if (earlier != null
        && earlier.getDefinition().getMode() == Mode.ROW_CHANGES
        && mode == Mode.APPEND
        && table.getPrimaryKeyCount() > 0) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "Line %d corrects %s, so this INSERT cannot upsert it; use INSERT INTO ... REPLACE WHERE, or two scripts"
              .formatted(earlier.name().line(), identity));
    }
    if (earlier == null) {
      addNode(
          name,
          identity,
          SinkNode.newBuilder().setSinkIndex(sinks.size()).setSink(definition),
          rows);
    } else if (earlier.node().getOperator().getSink().hasRowRemoval()
        && (mode == Mode.APPEND || mode == Mode.ROW_CHANGES)) {
      // Both nodes have one sink index, so their writes are one commit.
      addNode(
          name,
          identity,
          earlier.node().getOperator().getSink().toBuilder()
              .clearRowRemoval()
              .setSink(definition.toBuilder().setMode(Mode.ROW_CHANGES)),
          rows);
    } else if (mode == Mode.APPEND
        && earlier.getDefinition().getTable().equals(definition.getTable())) {
      if (earlier.getDefinition().getMode() == Mode.OVERWRITE) {
        throw name.createError(
            ErrorCode.UNSUPPORTED,
            "Line %d overwrites %s, so this INSERT would also replace the partitions that it writes; use one statement with UNION ALL"
                .formatted(earlier.name().line(), identity));
      }
      if (!earlier
              .getDefinition()
              .getOmittedColumnsList()
              .equals(definition.getOmittedColumnsList())
          && earlier.getDefinition().getMode() == Mode.APPEND) {
        throw name.createError(
            ErrorCode.UNSUPPORTED,
            "Line %d upserts %s with another column list; expected the same columns in both statements"
                .formatted(earlier.name().line(), identity));
      }
      PlanNode.Builder operator = earlier.node().getOperator().toBuilder();
      mergeDefaultedColumns(operator.getSinkBuilder().getSinkBuilder(), definition);
      earlier.node().setOperator(operator);
      LogicalNode earlierRows = earlier.node().getInput(0);
      List<Expression> values = rows.getColumns();
      if (rootsWithCondition.contains(earlier.node())) {
        // The condition of an earlier REPLACE WHERE does not apply to these rows.
        values.add(Expressions.TRUE);
      } else if (rootsWithUpdateFlag.contains(earlier.node())) {
        values.add(Expressions.FALSE);
      }
      earlier.node().setInput(0, Nodes.createUnion(List.of(earlierRows, rows.addProject(values))));
    } else {
      throw createSecondWriteError(name, earlier, identity);
    }
    return new View(columns, rows);
  }

  /**
   * Adds a sink whose statement also supplies the {@code computedColumns}, which need not be
   * declared.
   */
  private View addComputingSink(
      Token name,
      SinkDefinition declaration,
      StoredExpressions rules,
      List<String> assignedNames,
      List<Field> computedColumns,
      LogicalNode rows) {
    List<Field> columns =
        new ArrayList<>(TypeCodec.decodeFields(declaration.getTable().getColumnsList()));
    List<String> allNames = Lists.transform(columns, Field::name);
    computedColumns.stream()
        .filter(column -> TableColumns.findName(allNames, column.name()).isEmpty())
        .forEachOrdered(columns::add);
    TableDefinition table = TableDefinitions.withColumns(declaration.getTable(), columns);
    List<String> suppliedNames =
        Nodes.concatenate(assignedNames, Lists.transform(computedColumns, Field::name));
    LogicalNode values =
        rules
            .computeColumns(rows, table, assignedNames, false)
            .selectColumns(
                Lists.transform(
                    suppliedNames, column -> ColumnAssignment.findColumn(name, allNames, column)));
    return addSink(
        name,
        table,
        declaration.getMode(),
        Lists.transform(
            suppliedNames,
            column -> new Token(Token.Kind.WORD, column, "", name.line(), name.column())),
        View.createUnnamed(values));
  }

  /**
   * Applies {@code commands} to {@code storedTable}, after those of the same group that earlier
   * statements have added.
   *
   * @param workScanner returns the scan of the work of all the table's commands
   */
  public void addCommands(
      Token name,
      TableDefinition storedTable,
      List<TableCommand> commands,
      Function<List<TableCommand>, LogicalNode> workScanner) {
    SinkDefinition.Builder definition =
        SinkDefinition.newBuilder()
            .setMode(Mode.COMMAND)
            .setTable(storedTable)
            .setPreservesKeys(true);
    String identity =
        name.reportErrors(() -> connectors.createSink(definition.build()).getTableIdentity());
    SinkNode.Builder node = SinkNode.newBuilder().setSinkIndex(sinks.size());
    if (sinks.get(identity) instanceof Sink earlier) {
      List<TableCommand> earlierCommands = earlier.getDefinition().getCommandsList();
      if (!TableCommands.canFollow(earlierCommands, commands.getFirst())) {
        throw createCommandError(name, earlier, identity);
      }
      definition.addAllCommands(earlierCommands);
      node.setSinkIndex(earlier.node().getOperator().getSink().getSinkIndex());
      roots.remove(earlier.node());
    }
    definition.addAllCommands(commands);
    definition
        .getTableBuilder()
        .setWriteFormat(
            name.reportErrors(
                () -> connectors.createSink(definition.build()).resolveWriteFormat()));
    addNode(
        name, identity, node.setSink(definition), workScanner.apply(definition.getCommandsList()));
  }

  private static SqlException createCommandError(Token name, Sink earlier, String identity) {
    return name.createError(
        ErrorCode.UNSUPPORTED,
        "Line %d already changes %s, and a script commits once. Only ALTER TABLE can follow ALTER TABLE, and OPTIMIZE and VACUUM each other; use two scripts"
            .formatted(earlier.name().line(), identity));
  }

  /**
   * Removes the rows with the {@link RowIds} {@code rowIds} from {@code storedTable}. Insertions
   * can follow.
   */
  public void addRemoval(Token name, TableDefinition storedTable, LogicalNode rowIds) {
    SinkDefinition definition =
        SinkDefinition.newBuilder()
            .setMode(Mode.ROW_CHANGES)
            .setTable(storedTable)
            .setPreservesKeys(true)
            .build();
    TableSink sink = name.reportErrors(() -> connectors.createSink(definition));
    // The names are already the stored ones, but this also refuses a table that cannot be written.
    var _ = name.reportErrors(() -> sink.resolveColumnNames(storedTable));
    String identity = name.reportErrors(sink::getTableIdentity);
    if (sinks.get(identity) instanceof Sink earlier) {
      throw createSecondWriteError(name, earlier, identity);
    }
    addNode(
        name,
        identity,
        SinkNode.newBuilder()
            .setSinkIndex(sinks.size())
            .setSink(
                definition.toBuilder()
                    .setTable(
                        storedTable.toBuilder()
                            .setWriteFormat(name.reportErrors(sink::resolveWriteFormat))))
            .setRowRemoval(RowRemoval.getDefaultInstance()),
        rowIds);
  }

  /**
   * Makes the job fail unless a condition is true for each row of the sink that was added last.
   *
   * @param rows the rows of that sink, followed by the value of the condition
   */
  public void requireCondition(LogicalNode rows) {
    roots.getLast().setInput(0, rows);
    rootsWithCondition.add(roots.getLast());
  }

  /**
   * Writes the new rows of an UPDATE or a MERGE. The caller ensures that their primary keys differ.
   *
   * @param rows have the columns of {@code table}, followed by whether the row replaces a removed
   *     one
   */
  public void addChangedRows(Token name, TableDefinition table, LogicalNode rows) {
    View written =
        addSink(
            name,
            table,
            Mode.ROW_CHANGES,
            List.of(),
            View.createUnnamed(rows.selectColumns(Nodes.listRange(0, table.getColumnsCount()))));
    if (written.columns().size() > table.getColumnsCount()) {
      throw name.createError(
          ErrorCode.SCHEMA_MISMATCH,
          "The declaration of %s lacks column %s; declare all columns or none"
              .formatted(name.value(), written.columns().getLast().name()));
    }
    roots.getLast().setInput(0, rows);
    rootsWithUpdateFlag.add(roots.getLast());
  }

  /** Tells that each row of the sink that was added last has the primary key of a removed row. */
  public void markKeysPreserved() {
    PlanNode.Builder operator = roots.getLast().getOperator().toBuilder();
    operator.getSinkBuilder().getSinkBuilder().setPreservesKeys(true);
    roots.getLast().setOperator(operator);
  }

  /**
   * Names the correction with the target {@code name} in its table's history, if it has added a
   * sink.
   */
  public void setStatementName(Token name, String statementName) {
    updateSink(name, sink -> sink.setStatementName(statementName));
  }

  /** Tells that the correction with the target {@code name} neither removes nor updates rows. */
  public void markInsertOnly(Token name) {
    updateSink(name, sink -> sink.setOnlyInserts(true));
  }

  private void updateSink(Token name, Consumer<SinkDefinition.Builder> update) {
    for (Sink sink : sinks.values()) {
      if (sink.name().equals(name)) {
        PlanNode.Builder operator = sink.node().getOperator().toBuilder();
        update.accept(operator.getSinkBuilder().getSinkBuilder());
        sink.node().setOperator(operator);
      }
    }
  }

  /** Returns the position of a statement that corrects a table or applies a command to it. */
  public Optional<Token> findCorrection() {
    return sinks.values().stream()
        .filter(
            sink -> Set.of(Mode.ROW_CHANGES, Mode.COMMAND).contains(sink.getDefinition().getMode()))
        .map(Sink::name)
        .findFirst();
  }

  private void addNode(Token name, String identity, SinkNode.Builder sink, LogicalNode input) {
    LogicalNode node = LogicalNode.create(PlanNode.newBuilder().setSink(sink), List.of(), input);
    sinks.put(identity, new Sink(name, node.setName(name.value())));
    roots.add(node);
  }

  private static SqlException createSecondWriteError(Token name, Sink earlier, String identity) {
    return name.createError(
        ErrorCode.INVALID_SQL,
        "Line %d already writes %s; only INSERT INTO the same table can follow"
            .formatted(earlier.name().line(), identity));
  }

  private static void mergeDefaultedColumns(SinkDefinition.Builder sink, SinkDefinition statement) {
    Set<Integer> earlierIndexes = new TreeSet<>(sink.getDefaultedColumnsList());
    Set<Integer> indexes = new TreeSet<>(statement.getDefaultedColumnsList());
    sink.clearDefaultedColumns()
        .addAllDefaultedColumns(Sets.intersection(earlierIndexes, indexes))
        .addAllPartlyOmittedColumns(Sets.symmetricDifference(earlierIndexes, indexes))
        .addAllPartlyOmittedColumns(statement.getPartlyOmittedColumnsList());
  }

  /** Returns the indexes of the non-key columns that the column list of an upsert omits. */
  private static List<Integer> listOmittedColumns(
      TableDefinition table, List<String> allNames, List<Token> columnNames) {
    return table.getPrimaryKeyCount() == 0
        ? List.of()
        : listUnnamedColumns(table, allNames, columnNames);
  }

  private static List<Integer> listUnnamedColumns(
      TableDefinition table, List<String> allNames, List<Token> columnNames) {
    if (columnNames.isEmpty()) {
      return List.of();
    }
    Set<String> writtenNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    writtenNames.addAll(table.getPrimaryKeyList());
    columnNames.forEach(column -> writtenNames.add(column.value()));
    return Nodes.listRange(0, allNames.size()).stream()
        .filter(index -> !writtenNames.contains(allNames.get(index)))
        .toList();
  }

  /**
   * In an optimized plan, adds the checks of {@link #requireCondition}. The optimizer could have
   * moved a check to rows that a later operator drops.
   */
  public void applyRequiredConditions() {
    for (Sink sink : sinks.values()) {
      if (rootsWithCondition.contains(sink.node())) {
        LogicalNode rows = sink.node().getInput(0);
        List<Expression> columns = rows.getColumns();
        String message =
            "The query of line %d gives a row for which the REPLACE WHERE condition or the PARTITION clause of %s is false or NULL; filter the query by the same condition"
                .formatted(sink.name().line(), sink.name().value());
        Expression check =
            Expressions.createCall(
                BuiltInScalar.REQUIRE_TRUE,
                Expressions.BOOLEAN,
                columns.removeLast(),
                Expressions.createString(message));
        sink.node().setInput(0, rows.addProject(List.of(check), columns));
      }
    }
  }

  /** In an optimized batch job, makes INSERT INTO a table with a primary key an upsert. */
  public void applyPrimaryKeys(TableScans scans) {
    for (Sink sink : sinks.values()) {
      TableDefinition table = sink.getDefinition().getTable();
      if (table.getPrimaryKeyCount() == 0
          || sink.getDefinition().getPreservesKeys()
          || rootsWithUpdateFlag.contains(sink.node())) {
        continue;
      }
      LogicalNode rows = sink.node().getInput(0);
      List<String> names = table.getColumnsList().stream().map(FieldDescriptor::getName).toList();
      List<Integer> keyColumns =
          table.getPrimaryKeyList().stream()
              .map(key -> ColumnAssignment.findColumn(sink.name(), names, key))
              .toList();
      if (!table.getHasGeneratedKey()
          && !UniqueKeys.isUnique(
              rows, keyColumns, new RestoredKeys(sink.getDefinition(), scans)::containsKey)) {
        throw sink.name()
            .createError(
                ErrorCode.INVALID_SQL,
                "The query may give several rows for the primary key %s of %s; group by that key"
                    .formatted(table.getPrimaryKeyList(), table.getName()));
      }
      if (sink.getDefinition().getMode() == Mode.APPEND) {
        PlanNode.Builder operator = sink.node().getOperator().toBuilder();
        operator.getSinkBuilder().getSinkBuilder().setMode(Mode.UPSERT);
        sink.node().setOperator(operator);
        sink.node()
            .setInput(
                0,
                rows.addProject(Nodes.concatenate(rows.getColumns(), List.of(Expressions.FALSE))));
      }
    }
  }

  /**
   * In an optimized plan, makes a value that violates NOT NULL or a declared length fail the job.
   */
  public void applyColumnConstraints(boolean isStream) {
    for (Sink sink : sinks.values()) {
      TableDefinition table = sink.getDefinition().getTable();
      LogicalNode rows = sink.node().getInput(0);
      // These sinks reject a stream's row themselves, which makes it a dead letter.
      if (isStream && Connectors.hasCapability(table, TableCapability.REJECTS_ROWS)) {
        continue;
      }
      List<Expression> checks = new ArrayList<>();
      for (int index = 0; index < table.getColumnsCount(); index++) {
        String name = table.getColumns(index).getName();
        if (table.containsMaxLengths(name)) {
          checks.add(
              Expressions.createCall(
                  BuiltInScalar.REQUIRE_MAX_LENGTH,
                  Expressions.BOOLEAN,
                  rows.getColumn(index),
                  Expressions.createLiteral(table.getMaxLengthsOrThrow(name), Expressions.INTEGER),
                  Expressions.createString(table.getName() + "." + name)));
        }
        // The sink checks that such a column has a default.
        boolean isDefaulted =
            Connectors.hasCapability(table, TableCapability.APPLIES_DEFAULTS_AT_COMMIT)
                && (sink.getDefinition().getDefaultedColumnsList().contains(index)
                    || sink.getDefinition().getOmittedColumnsList().contains(index));
        if (table.getNotNullColumnsList().contains(name) && !isDefaulted) {
          checks.add(
              Expressions.createCall(
                  BuiltInScalar.REQUIRE_NOT_NULL,
                  Expressions.BOOLEAN,
                  rows.getColumn(index),
                  Expressions.createString(table.getName() + "." + name)));
        }
      }
      sink.node().setInput(0, rows.addFilter(checks));
    }
  }
}
