package dev.keelson.planner.write;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.planner.script.QueryText;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.QueryCompiler;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.planner.sql.ScriptScope;
import dev.keelson.planner.sql.StreamFindings;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.protocol.plan.RowCheck;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.RowRules;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableSink;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Supplier;

/** Compiles the {@link RowRules} of a table that a statement writes. */
public final class StoredExpressions {
  private final Token name;
  private final RowRules rules;

  /** Errors are reported at {@code name}. */
  public StoredExpressions(Token name, TableSink sink) {
    this.name = name;
    rules = name.reportErrors(sink::resolveRowRules);
  }

  /**
   * Returns the stored columns with a generated value or a default that are not among {@code
   * assignedNames}.
   */
  List<Field> listComputedColumns(List<String> assignedNames) {
    return rules.columns().stream()
        .filter(
            column ->
                isGenerated(column) || rules.defaultValuesByColumn().containsKey(column.name()))
        .filter(column -> TableColumns.findName(assignedNames, column.name()).isEmpty())
        .toList();
  }

  boolean isGenerated(Field column) {
    return rules.generatedValuesByColumn().containsKey(column.name());
  }

  /**
   * Returns {@code rows} with the defaults and the generated values of the columns of {@code table}
   * other than {@code assignedNames}. No name stands for all columns. The rows start with the
   * table's columns, or lack the last ones.
   *
   * @param isUpdate whether the rows have stored values in those columns, which a default must not
   *     replace
   */
  public LogicalNode computeColumns(
      LogicalNode rows, TableDefinition table, List<String> assignedNames, boolean isUpdate) {
    List<Field> computedColumns =
        assignedNames.isEmpty() ? List.of() : listComputedColumns(assignedNames);
    if (computedColumns.isEmpty()) {
      return rows;
    }
    List<String> names = Lists.transform(table.getColumnsList(), FieldDescriptor::getName);
    List<Expression> values = rows.getColumns();
    table.getColumnsList().stream()
        .skip(values.size())
        .forEachOrdered(column -> values.add(Expressions.createNull(column.getType())));
    // A generated value can read a default, but no other generated value.
    for (Field column :
        computedColumns.stream().sorted(Comparator.comparing(this::isGenerated)).toList()) {
      OptionalInt index = TableColumns.findName(names, column.name());
      if (index.isEmpty() || (isUpdate && !isGenerated(column))) {
        continue;
      }
      if (isUpdate && TableColumns.findName(table.getPrimaryKeyList(), column.name()).isPresent()) {
        throw name.createError(
            ErrorCode.UNSUPPORTED,
            "An update cannot compute column %s, because it is part of the primary key of %s"
                .formatted(column.name(), name.value()));
      }
      Supplier<String> sql =
          requireNonNull(
              (isGenerated(column)
                      ? rules.generatedValuesByColumn()
                      : rules.defaultValuesByColumn())
                  .get(column.name()));
      Expression value =
          bindColumns(compileExpression("value of column " + column.name(), sql), names, values);
      values.set(
          index.getAsInt(),
          Coercions.castImplicitly(value, table.getColumns(index.getAsInt()).getType()));
    }
    return rows.addProject(values);
  }

  /**
   * Returns the conditions for the rows of {@code table}. The stored columns that it lacks are
   * NULL.
   */
  List<RowCheck> compileChecks(TableDefinition table) {
    List<String> names = Lists.transform(table.getColumnsList(), FieldDescriptor::getName);
    List<Expression> columns =
        Lists.transform(
            Nodes.listRange(0, names.size()),
            index -> Expressions.createColumn(index, table.getColumns(index).getType()));
    List<RowCheck> checks = new ArrayList<>();
    rules
        .conditionsByDescription()
        .forEach(
            (description, sql) ->
                checks.add(
                    RowCheck.newBuilder()
                        .setDescription(description)
                        .setCondition(
                            bindColumns(compileExpression(description, sql), names, columns))
                        .build()));
    return checks;
  }

  /**
   * An upsert keeps the stored values of the columns other than {@code assignedNames}, so it cannot
   * apply their rules.
   */
  void validateUpsert(List<String> assignedNames) {
    BitSet requiredColumns = new BitSet();
    rules
        .conditionsByDescription()
        .forEach(
            (description, sql) ->
                requiredColumns.or(Expressions.findColumns(compileExpression(description, sql))));
    for (int index = 0; index < rules.columns().size(); index++) {
      Field column = rules.columns().get(index);
      if ((requiredColumns.get(index) || rules.defaultValuesByColumn().containsKey(column.name()))
          && !isGenerated(column)
          && TableColumns.findName(assignedNames, column.name()).isEmpty()) {
        throw name.createError(
            ErrorCode.UNSUPPORTED,
            "An upsert of %s must write column %s, because it has a default, or a constraint or a generated column reads it"
                .formatted(name.value(), column.name()));
      }
    }
  }

  /**
   * Replaces each stored column in {@code expression} by the one of {@code values} that has its
   * name, or else by NULL.
   */
  private Expression bindColumns(
      Expression expression, List<String> names, List<Expression> values) {
    List<Expression> storedValues = new ArrayList<>();
    for (Field column : rules.columns()) {
      TypeDescriptor type = TypeCodec.encodeType(column.type());
      OptionalInt index = TableColumns.findName(names, column.name());
      storedValues.add(
          index.isPresent() ? values.get(index.getAsInt()) : Expressions.createNull(type));
    }
    return Expressions.substituteColumns(expression, storedValues::get);
  }

  /** Returns an expression over the stored columns. */
  private Expression compileExpression(String description, Supplier<String> sql) {
    QueryText query =
        QueryText.restoreQuery("SELECT " + name.reportErrors(sql) + " FROM stored_rows", name);
    View input = View.createEmpty(rules.columns());
    ScriptScope scope = new ScriptScope(() -> false, PlanningRules.CURRENT);
    scope.putRelation("stored_rows", input);
    LogicalNode node;
    try {
      node = QueryCompiler.compileQuery(query, name.value(), scope, 0, new StreamFindings()).node();
    } catch (SqlException e) {
      throw name.createError(
          ErrorCode.UNSUPPORTED,
          "Cannot add rows to %s: its %s cannot be compiled. %s"
              .formatted(name.value(), description, e.getMessage()));
    }
    Expression value = node.getColumn(0);
    for (; !node.equals(input.node()); node = node.getInput(0)) {
      ProjectNode project = node.getOperator().getProject();
      Preconditions.checkState(
          node.getOperator().hasProject() && Nodes.listConjuncts(project).isEmpty(),
          "%s is not a scalar expression",
          description);
      value = Expressions.substituteColumns(value, project::getProjections);
    }
    return value;
  }
}
