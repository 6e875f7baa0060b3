package dev.keelson.planner.binder;

import dev.keelson.columnar.DataType;
import dev.keelson.parser.SyntaxOperators;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.planner.relational.Operation;
import dev.keelson.planner.relational.RexNodes;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.apache.calcite.rex.RexInputRef;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.rex.RexUtil;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Binds one join. */
final class JoinBinder {
  private final FromBinder from;
  private final SqlJoin join;
  private final ScalarConverter converter;
  private final FromItem left;

  JoinBinder(FromBinder from, SqlJoin join) {
    this.from = from;
    this.join = join;
    this.converter = from.context().converter();
    this.left = from.bindItem(join.getLeft());
  }

  FromItem bindJoin() {
    boolean isCross = join.getJoinType() == JoinType.CROSS || join.getJoinType() == JoinType.COMMA;
    int conditionCount = (join.isNatural() ? 1 : 0) + (join.getCondition() == null ? 0 : 1);
    if (conditionCount != (isCross ? 0 : 1)) {
      throw new BindException(
          join,
          isCross
              ? "CROSS JOIN takes no condition"
              : "A join needs exactly one of NATURAL, ON and USING");
    }
    return switch (join.getJoinType()) {
      case INNER, CROSS, COMMA, ASOF -> joinInputs(JoinNode.Type.INNER);
      case LEFT, LEFT_ASOF -> joinInputs(JoinNode.Type.LEFT);
      case RIGHT -> joinInputs(JoinNode.Type.RIGHT);
      case FULL -> joinInputs(JoinNode.Type.FULL);
      case LEFT_SEMI_JOIN, LEFT_ANTI_JOIN -> filterLeftInput();
    };
  }

  private boolean isAsOf() {
    return join.getJoinType() == JoinType.ASOF || join.getJoinType() == JoinType.LEFT_ASOF;
  }

  /** A semi or anti join is {@code WHERE [NOT] EXISTS (SELECT ... FROM right WHERE condition)}. */
  private FromItem filterLeftInput() {
    if (join.getConditionType() != JoinConditionType.ON) {
      throw BindException.createUnsupported(join, "A semi or anti join without ON");
    }
    return new FromItem(
        new BoundRelation.Filter(
            left.relation(), bindCondition(this::bindMatchTest, left.namespace())),
        left.namespace(),
        left.firstJoinedField());
  }

  private RexNode bindMatchTest(Namespace leftNames) {
    SqlParserPos position = join.getParserPosition();
    QueryContext context = from.context().createScope(leftNames).createInnerContext();
    FromItem right = FromBinder.bindClause(join.getRight(), context);
    RexNode condition =
        bindOnClause(context.createScope(right.namespace().addConflictingColumns(leftNames)));
    RexNode exists =
        RexNodes.createCall(
            position,
            ScalarConverter.BOOLEAN,
            new Operation.Subquery(
                SqlKind.EXISTS,
                RexNodes.isTrueLiteral(condition)
                    ? right.relation()
                    : new BoundRelation.Filter(right.relation(), condition),
                0,
                Optional.empty()),
            context.parameters().getArguments());
    ExpressionBinder.requireScalar(exists, "ON");
    return join.getJoinType() == JoinType.LEFT_ANTI_JOIN
        ? converter.convertCall(SqlStdOperatorTable.NOT, position, List.of(exists))
        : exists;
  }

  private FromItem joinInputs(JoinNode.Type type) {
    boolean isLateral =
        FromBinder.isLateral(join.getRight()) && !join.getJoinType().generatesNullsOnLeft();
    Parameters parameters = new Parameters(from.context().parameters());
    FromBinder rightBinder =
        isLateral
            ? new FromBinder(
                from.context().createScope(Namespace.EMPTY).createInnerContext(parameters),
                from.lateralContext().createScope(left.namespace()).createInnerContext(parameters))
            : from;
    Optional<SqlCall> snapshot =
        findSnapshot().filter(_ -> !join.getJoinType().generatesNullsOnLeft());
    FromItem right =
        snapshot.isPresent()
            ? from.bindVersionedTable(join.getRight(), snapshot.get())
            : rightBinder.bindItem(join.getRight());
    Namespace namespace = left.namespace().appendNamespace(right.namespace());
    List<RexNode> conjuncts = new ArrayList<>();
    if (join.getConditionType() == JoinConditionType.ON) {
      conjuncts.add(
          bindCondition(names -> bindOnClause(from.context().createScope(names)), namespace));
    } else {
      namespace = mergeColumns(namespace, listCommonNames(right.namespace()), conjuncts);
    }
    RexNode condition =
        conjuncts.isEmpty()
            ? ScalarConverter.BUILDER.makeLiteral(true)
            : RexNodes.combineTerms(SqlStdOperatorTable.AND, conjuncts);
    if (isAsOf() && (snapshot.isPresent() || !parameters.getArguments().isEmpty())) {
      throw BindException.createUnsupported(join, "ASOF JOIN with a lateral or temporal table");
    }
    BoundRelation rows;
    if (snapshot.isPresent()) {
      rows =
          new BoundRelation.TemporalJoin(
              type,
              left.relation(),
              ((BoundRelation.Scan) right.relation()).name(),
              bindSystemTime(snapshot.get().operand(1)),
              condition);
    } else if (parameters.getArguments().isEmpty()) {
      rows =
          new BoundRelation.Join(
              type,
              left.relation(),
              left.namespace().fieldCount(),
              right.relation(),
              condition,
              isAsOf());
    } else {
      rows = createLateralJoin(type, right.relation(), condition, parameters);
    }
    return new FromItem(
        rows,
        namespace,
        join.getJoinType() == JoinType.COMMA
            ? left.namespace().fieldCount()
            : left.firstJoinedField());
  }

  /**
   * In standard SQL, ON does not see the tables before a comma. They become visible only if the
   * condition is invalid without them.
   */
  private RexNode bindCondition(Function<Namespace, RexNode> bindInNamespace, Namespace namespace) {
    if (left.firstJoinedField() > 0) {
      Runnable rollback = from.context().parameters().createRollback();
      try {
        return bindInNamespace.apply(namespace.hideFieldsBefore(left.firstJoinedField()));
      } catch (BindException e) {
        rollback.run();
      }
    }
    return bindInNamespace.apply(namespace);
  }

  /** Returns the FOR SYSTEM_TIME AS OF of the right input. */
  private Optional<SqlCall> findSnapshot() {
    SqlNode table =
        join.getRight().getKind() == SqlKind.AS
            ? ((SqlCall) join.getRight()).operand(0)
            : join.getRight();
    return SqlUtil.isCallTo(table, SyntaxOperators.SYSTEM_TIME_AS_OF)
        ? Optional.of((SqlCall) table)
        : Optional.empty();
  }

  private RexNode bindSystemTime(SqlNode syntax) {
    RexNode time =
        ExpressionBinder.requireScalar(
            new ExpressionBinder(from.context().createScope(left.namespace()))
                .bindExpression(syntax),
            "FOR SYSTEM_TIME AS OF");
    DataType type = TypeMapping.toDataType(time.getType());
    if (!List.of(DataType.TIMESTAMP, DataType.TIMESTAMP_TZ, DataType.DATE).contains(type)) {
      throw new BindException(
          syntax,
          "The time of FOR SYSTEM_TIME AS OF has type %s; expected TIMESTAMP, TIMESTAMP_LTZ or DATE"
              .formatted(type));
    }
    if (!RexNodes.isDeterministic(time)) {
      throw BindException.createUnsupported(
          syntax, "A nondeterministic time in FOR SYSTEM_TIME AS OF");
    }
    return time;
  }

  private RexNode bindOnClause(Scope scope) {
    return ExpressionBinder.requireScalar(
        new ExpressionBinder(scope)
            .bindCondition(Objects.requireNonNull(join.getCondition()), "ON"),
        "ON");
  }

  private List<SqlIdentifier> listCommonNames(Namespace right) {
    if (join.getCondition() instanceof SqlNodeList names) {
      return names.stream().map(SqlIdentifier.class::cast).toList();
    }
    List<String> commonNames =
        left.namespace().columns().stream()
            .map(Column::name)
            .filter(name -> join.isNatural() && right.hasColumn(name))
            .toList();
    if (!commonNames.isEmpty() && commonNames.stream().allMatch(SqlUtil::isGeneratedAlias)) {
      throw new BindException(
          join,
          "The inputs of NATURAL JOIN have only the generated names %s in common; give each column an alias"
              .formatted(commonNames));
    }
    return commonNames.stream()
        .filter(name -> !SqlUtil.isGeneratedAlias(name))
        .map(name -> new SqlIdentifier(name, join.getParserPosition()))
        .toList();
  }

  /**
   * Replaces the two columns of each name by one, which precedes the other columns, and adds their
   * equality to {@code conjuncts}. A qualified name still refers to the column of its own table,
   * except in Trino's dialect.
   */
  private Namespace mergeColumns(
      Namespace namespace, List<SqlIdentifier> names, List<RexNode> conjuncts) {
    List<Column> leftColumns = new ArrayList<>(left.namespace().columns());
    List<Column> rightColumns =
        new ArrayList<>(
            namespace.columns().subList(leftColumns.size(), namespace.columns().size()));
    Set<Column> mergedColumns = new HashSet<>();
    List<Column> columns = new ArrayList<>();
    for (SqlIdentifier name : names) {
      Column leftColumn = Column.getColumn(leftColumns, name);
      Column rightColumn = Column.getColumn(rightColumns, name);
      leftColumns.remove(leftColumn);
      rightColumns.remove(rightColumn);
      mergedColumns.addAll(List.of(leftColumn, rightColumn));
      List<RexNode> values = List.of(leftColumn.value(), rightColumn.value());
      // The last column of an ASOF JOIN's USING clause is its time.
      SqlOperator comparison =
          isAsOf() && columns.size() == names.size() - 1
              ? SqlStdOperatorTable.GREATER_THAN_OR_EQUAL
              : SqlStdOperatorTable.EQUALS;
      conjuncts.add(from.context().applyOperator(comparison, name.getParserPosition(), values));
      columns.add(new Column(leftColumn.name(), mergeValues(values, name)));
    }
    columns.addAll(leftColumns);
    columns.addAll(rightColumns);
    List<Namespace.Table> tables =
        !from.context().hasTrinoDialect()
            ? namespace.tables()
            : namespace.tables().stream()
                .map(
                    table ->
                        new Namespace.Table(
                            table.name(),
                            table.columns().stream()
                                .filter(column -> !mergedColumns.contains(column))
                                .toList()))
                .toList();
    return new Namespace(columns, tables, namespace.fieldCount());
  }

  private RexNode mergeValues(List<RexNode> values, SqlIdentifier name) {
    if (join.getJoinType() == JoinType.FULL) {
      return from.context()
          .applyOperator(SqlStdOperatorTable.COALESCE, name.getParserPosition(), values);
    }
    return from.context()
        .castValue(
            join.getJoinType() == JoinType.RIGHT ? values.getLast() : values.getFirst(),
            from.context().findCommonType(RexUtil.types(values), name));
  }

  private BoundRelation createLateralJoin(
      JoinNode.Type type, BoundRelation right, RexNode condition, Parameters parameters) {
    if (type == JoinNode.Type.INNER || RexNodes.isTrueLiteral(condition)) {
      BoundRelation rows =
          new BoundRelation.LateralJoin(type, left.relation(), right, parameters.getArguments());
      return RexNodes.isTrueLiteral(condition) ? rows : new BoundRelation.Filter(rows, condition);
    }
    // The condition of a left join filters the right input, which gets the left row as parameters.
    BoundRelation matches =
        new BoundRelation.Filter(right, moveToRightInput(condition, parameters));
    return new BoundRelation.LateralJoin(type, left.relation(), matches, parameters.getArguments());
  }

  private RexNode moveToRightInput(RexNode condition, Parameters parameters) {
    int leftFieldCount = left.namespace().fieldCount();
    return RexNodes.replaceNodes(
        condition,
        node -> {
          if (node instanceof RexInputRef field && field.getIndex() >= leftFieldCount) {
            return Optional.of(RexNodes.shiftFields(field, -leftFieldCount));
          }
          return node instanceof RexInputRef
                  || RexNodes.findOperation(node) instanceof Operation.Parameter
              ? Optional.of(parameters.addParameter(node))
              : Optional.empty();
        });
  }
}
