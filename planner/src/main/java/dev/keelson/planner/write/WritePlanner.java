package dev.keelson.planner.write;

import com.google.common.collect.Sets;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.optimizer.SinkOrdering;
import dev.keelson.planner.optimizer.UniqueKeys;
import dev.keelson.planner.scan.TableDefinitions;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ResultDefinition;
import dev.keelson.protocol.plan.ResultNode;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.SinkNode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorRegistry;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.SinkModes;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The sinks and results of a job, which are the roots of its plan. */
public final class WritePlanner {
  private record Sink(Token name, LogicalNode node) {
    SinkDefinition getDefinition() {
      return node.getOperator().getSink().getSink();
    }
  }

  private final ConnectorRegistry connectors;
  private final Map<String, Sink> sinks = new LinkedHashMap<>();
  private final List<ResultDefinition> results = new ArrayList<>();
  private final List<LogicalNode> roots = new ArrayList<>();

  public WritePlanner(ConnectorRegistry connectors) {
    this.connectors = connectors;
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
            : nameColumns(name, columnNames, query).columns();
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
                            .map(column -> allNames.get(findColumn(name, allNames, column)))
                            .toList()))
            .build();
    LogicalNode rows = assignColumns(name, columns, columnNames, query);
    TableSink declaredSink = name.reportErrors(() -> connectors.createSink(declaration));
    if (!declaredSink.keepsRowOrder() && SinkOrdering.hasUnlimitedOrder(rows)) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "This write to %s cannot keep the order of its rows; remove the ORDER BY"
              .formatted(name.value()));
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
                    .map(key -> findColumn(name, allNames, key))
                    .toList())
            .setTable(
                name.reportErrors(() -> declaredSink.resolveColumnNames(declaration.getTable())))
            .build();
    String identity = name.reportErrors(declaredSink::getTableIdentity);
    Sink earlier = sinks.get(identity);
    if (earlier == null) {
      SinkNode.Builder sink = SinkNode.newBuilder().setSinkIndex(sinks.size()).setSink(definition);
      LogicalNode node = LogicalNode.create(PlanNode.newBuilder().setSink(sink), List.of(), rows);
      sinks.put(identity, new Sink(name, node.setName(name.value())));
      roots.add(node);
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
      earlier.node().setInput(0, Nodes.createUnion(List.of(earlier.node().getInput(0), rows)));
    } else {
      throw name.createError(
          ErrorCode.INVALID_SQL,
          "Line %d already writes %s; only INSERT INTO the same table can follow"
              .formatted(earlier.name().line(), identity));
    }
    return new View(columns, rows);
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

  /** Applies a column list, if there is one, and refuses duplicate names. */
  public static View nameColumns(Token name, List<Token> columnNames, View query) {
    View named =
        columnNames.isEmpty()
            ? query
            : name.reportErrors(
                () -> query.renameColumns(columnNames.stream().map(Token::value).toList()));
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Field column : named.columns()) {
      if (!names.add(column.name())) {
        throw name.createError(
            ErrorCode.INVALID_SQL,
            "%s has more than one column named %s".formatted(name.value(), column.name()));
      }
    }
    return named;
  }

  private static LogicalNode assignColumns(
      Token name, List<Field> columns, List<Token> columnNames, View query) {
    List<String> allNames = columns.stream().map(Field::name).toList();
    List<Integer> targets =
        columnNames.isEmpty()
            ? Nodes.listRange(0, columns.size())
            : columnNames.stream()
                .map(column -> findColumn(column, allNames, column.value()))
                .distinct()
                .toList();
    if (targets.size() != query.columns().size()) {
      throw name.createError(
          ErrorCode.SCHEMA_MISMATCH,
          "The query has %d columns; expected %d for %s"
              .formatted(query.columns().size(), targets.size(), name.value()));
    }
    List<Expression> values = new ArrayList<>();
    for (Field column : columns) {
      int sourceIndex = targets.indexOf(values.size());
      values.add(
          sourceIndex < 0
              ? Expressions.createNull(TypeCodec.encodeType(column.type()))
              : castToColumn(name, query.node().getColumn(sourceIndex), column));
    }
    return query.node().addProject(values);
  }

  private static Expression castToColumn(Token name, Expression value, Field column) {
    DataType type = Coercions.getType(value);
    if (!Coercions.isAssignable(type, column.type())) {
      throw name.createError(
          ErrorCode.SCHEMA_MISMATCH,
          "Column %s of %s has type %s, but the query gives %s"
              .formatted(column.name(), name.value(), column.type(), type));
    }
    return Coercions.castImplicitly(value, TypeCodec.encodeType(column.type()));
  }

  private static int findColumn(Token position, List<String> names, String name) {
    for (int index = 0; index < names.size(); index++) {
      if (names.get(index).equalsIgnoreCase(name)) {
        return index;
      }
    }
    throw position.createError(
        ErrorCode.INVALID_SQL, "Column %s is unknown; expected one of %s".formatted(name, names));
  }

  /** In an optimized batch job, makes INSERT INTO a table with a primary key an upsert. */
  public void applyPrimaryKeys() {
    for (Sink sink : sinks.values()) {
      TableDefinition table = sink.getDefinition().getTable();
      if (table.getPrimaryKeyCount() == 0) {
        continue;
      }
      LogicalNode rows = sink.node().getInput(0);
      List<String> names = table.getColumnsList().stream().map(FieldDescriptor::getName).toList();
      List<Integer> keyColumns =
          table.getPrimaryKeyList().stream()
              .map(key -> findColumn(sink.name(), names, key))
              .toList();
      if (!UniqueKeys.isUnique(rows, keyColumns)) {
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
        if (table.getNotNullColumnsList().contains(name)) {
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
