package dev.keelson.planner.write;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.sql.Relation.View;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;

/** Matches the columns of a query with those of a table or a column list. */
public final class ColumnAssignment {
  private final BiFunction<Expression, DataType, Expression> dialectConversion;

  /**
   * {@code dialectConversion} gets each value, and the type of its column, before the implicit
   * cast.
   */
  ColumnAssignment(BiFunction<Expression, DataType, Expression> dialectConversion) {
    this.dialectConversion = dialectConversion;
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

  /** Returns the rows of {@code query} with the order and the types of {@code columns}. */
  public LogicalNode assignColumns(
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

  /**
   * Returns the new versions of {@code rows}, which start with their old {@code columns}. Each of
   * {@code columnNames} gets the column at the same index of {@code valueIndexes}.
   */
  public LogicalNode updateColumns(
      Token name,
      List<Field> columns,
      List<Token> columnNames,
      LogicalNode rows,
      List<Integer> valueIndexes) {
    List<String> allNames = columns.stream().map(Field::name).toList();
    List<Integer> indexes = new ArrayList<>(Nodes.listRange(0, columns.size()));
    for (int index = 0; index < columnNames.size(); index++) {
      Token column = columnNames.get(index);
      indexes.set(findColumn(column, allNames, column.value()), valueIndexes.get(index));
    }
    return assignColumns(name, columns, List.of(), View.createUnnamed(rows.selectColumns(indexes)));
  }

  private Expression castToColumn(Token name, Expression value, Field column) {
    DataType type = Coercions.getType(value);
    if (!Coercions.isAssignable(type, column.type())) {
      throw name.createError(
          ErrorCode.SCHEMA_MISMATCH,
          "Column %s of %s has type %s, but the query gives %s"
              .formatted(column.name(), name.value(), column.type(), type));
    }
    return Coercions.castImplicitly(
        dialectConversion.apply(value, column.type()), TypeCodec.encodeType(column.type()));
  }

  public static int findColumn(Token position, List<String> names, String name) {
    for (int index = 0; index < names.size(); index++) {
      if (names.get(index).equalsIgnoreCase(name)) {
        return index;
      }
    }
    throw position.createError(
        ErrorCode.INVALID_SQL, "Column %s is unknown; expected one of %s".formatted(name, names));
  }
}
