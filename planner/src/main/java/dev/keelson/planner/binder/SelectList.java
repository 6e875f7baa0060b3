package dev.keelson.planner.binder;

import dev.keelson.columnar.Cancellation;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.calcite.rex.RexFieldAccess;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNumericLiteral;
import org.apache.calcite.sql.SqlStarExclude;
import org.apache.calcite.sql.SqlStarReplace;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.validate.SqlValidatorUtil;

/** Binds and names the outputs of one SELECT, and expands its stars. */
final class SelectList {
  private final Scope scope;
  private final ExpressionBinder expressions;
  private final List<Column> outputs = new ArrayList<>();
  private final Set<String> usedNames = new HashSet<>();

  private SelectList(Scope scope) {
    this.scope = scope;
    this.expressions = new ExpressionBinder(scope);
  }

  static List<Column> bindItems(List<SqlNode> items, Scope scope) {
    SelectList list = new SelectList(scope);
    items.forEach(list::addItem);
    if (list.outputs.isEmpty()) {
      throw new BindException(items.getFirst(), "The select list has no columns");
    }
    return list.outputs;
  }

  /** Returns the output that {@code key} refers to if it is a number, as in {@code ORDER BY 1}. */
  static Optional<RexNode> findByOrdinal(List<Column> outputs, SqlNode key) {
    if (!(key instanceof SqlNumericLiteral number)) {
      return Optional.empty();
    }
    double ordinal = number.getValueAs(BigDecimal.class).doubleValue();
    if (!number.isInteger() || ordinal < 1 || ordinal > outputs.size()) {
      throw new BindException(
          key,
          "The ordinal is %s; expected an integer from 1 to %d".formatted(key, outputs.size()));
    }
    return Optional.of(outputs.get((int) ordinal - 1).value());
  }

  private void addItem(SqlNode item) {
    switch (item) {
      case SqlIdentifier star when star.isStar() -> addStarColumns(expandStar(star));
      case SqlStarExclude exclude -> {
        List<Column> columns = expandStar(exclude.getStarIdentifier());
        Set<Column> excluded = new HashSet<>();
        exclude
            .getExcludeList()
            .forEach(name -> excluded.addAll(matchColumns(columns, (SqlIdentifier) name)));
        addStarColumns(columns.stream().filter(column -> !excluded.contains(column)).toList());
      }
      case SqlStarReplace replace ->
          addStarColumns(
              replaceColumns(expandStar(replace.getStarIdentifier()), replace.getReplaceList()));
      default -> {
        RexNode value = expressions.bindExpression(SqlUtil.stripAs(item));
        String name = SqlValidatorUtil.alias(item, outputs.size());
        outputs.add(
            new Column(
                item instanceof SqlIdentifier ? findDeclaredName(name, value) : name, value));
        usedNames.add(outputs.getLast().name());
      }
    }
  }

  /** An output without an alias has the letter case of its column's declaration. */
  private String findDeclaredName(String name, RexNode value) {
    if (value instanceof RexFieldAccess access) {
      return access.getField().getName();
    }
    return scope.namespace().listAllColumns().stream()
        .filter(column -> column.hasName(name) && column.value().equals(value))
        .map(Column::name)
        .findFirst()
        .orElse(name);
  }

  /** A repeated name gets a numeric suffix, so that a view can select all columns of a join. */
  private void addStarColumns(List<Column> columns) {
    for (Column column : columns) {
      Cancellation.checkInterrupt();
      String name =
          SqlValidatorUtil.uniquify(column.name(), usedNames, SqlValidatorUtil.EXPR_SUGGESTER);
      outputs.add(new Column(name, column.value()));
    }
  }

  /** Returns the columns of {@code *}, {@code table.*} or {@code row.*}. */
  private List<Column> expandStar(SqlIdentifier star) {
    if (star.names.size() == 1) {
      return referenceColumns(scope.namespace().columns(), star);
    }
    SqlIdentifier prefix = star.skipLast(1);
    Optional<List<Column>> tableColumns =
        prefix.isSimple() ? findTableColumns(scope, star) : Optional.empty();
    if (tableColumns.isPresent()) {
      return tableColumns.get();
    }
    RexNode row = scope.resolveName(prefix);
    if (!row.getType().isStruct()) {
      throw new BindException(star, "'%s' is neither a table nor a ROW".formatted(prefix));
    }
    return row.getType().getFieldList().stream()
        .map(
            field ->
                new Column(
                    field.getName(),
                    ScalarConverter.BUILDER.makeFieldAccess(row, field.getIndex())))
        .toList();
  }

  private static Optional<List<Column>> findTableColumns(Scope scope, SqlIdentifier star) {
    Optional<Namespace.Table> table = scope.namespace().findTable(star.names.getFirst());
    Scope outerScope = scope.context().outerScope();
    if (table.isPresent() || outerScope == null) {
      return table.map(found -> referenceColumns(found.columns(), star));
    }
    Parameters parameters = scope.context().parameters();
    return findTableColumns(outerScope, star)
        .map(
            columns ->
                columns.stream()
                    .map(
                        column ->
                            new Column(column.name(), parameters.addParameter(column.value())))
                    .toList());
  }

  private static List<Column> referenceColumns(List<Column> columns, SqlIdentifier star) {
    List<Column> references = new ArrayList<>();
    for (Column column : columns) {
      SqlIdentifier name = new SqlIdentifier(column.name(), star.getParserPosition());
      references.add(
          new Column(column.name(), ColumnReference.attachIdentifier(column.value(), name)));
    }
    return references;
  }

  private List<Column> replaceColumns(List<Column> columns, List<SqlNode> replacements) {
    Map<Column, RexNode> newValues = new HashMap<>();
    for (SqlNode replacement : replacements) {
      SqlIdentifier name = ((SqlCall) replacement).operand(1);
      for (Column column : matchColumns(columns, name)) {
        if (newValues.put(column, expressions.bindExpression(SqlUtil.stripAs(replacement)))
            != null) {
          throw new BindException(name, "Column '%s' is replaced twice".formatted(name));
        }
      }
    }
    return columns.stream()
        .map(column -> new Column(column.name(), newValues.getOrDefault(column, column.value())))
        .toList();
  }

  /** An unqualified name matches the columns of that name in all tables. */
  private List<Column> matchColumns(List<Column> columns, SqlIdentifier name) {
    List<Column> matches =
        columns.stream()
            .filter(
                column ->
                    name.isSimple()
                        ? column.hasName(name.getSimple())
                        : column.value().equals(scope.resolveName(name)))
            .toList();
    if (matches.isEmpty()) {
      throw Column.createNotFoundError(name);
    }
    return matches;
  }
}
