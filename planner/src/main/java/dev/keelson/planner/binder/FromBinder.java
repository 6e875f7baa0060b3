package dev.keelson.planner.binder;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.parser.SyntaxOperators;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.catalog.TableVersions;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.relational.BoundRelation;
import dev.keelson.protocol.plan.TableVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlPivot;
import org.apache.calcite.sql.SqlTableFunction;
import org.apache.calcite.sql.SqlUnnestOperator;
import org.apache.calcite.sql.SqlUnpivot;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.type.ArraySqlType;
import org.apache.calcite.sql.type.MapSqlType;
import org.jspecify.annotations.Nullable;

/**
 * Binds the items of a FROM clause.
 *
 * @param context what an ordinary item sees
 * @param lateralContext what a lateral item sees: also the tables on its left. It has the same
 *     parameters as {@code context}.
 */
record FromBinder(QueryContext context, QueryContext lateralContext) {
  static FromItem bindClause(@Nullable SqlNode from, QueryContext context) {
    return from == null
        ? new FromItem(BoundRelation.createOneRow(), Namespace.EMPTY, 0)
        : new FromBinder(context, context).bindItem(from);
  }

  /** Returns whether {@code item} may read the tables on its left. */
  static boolean isLateral(SqlNode item) {
    return switch (item.getKind()) {
      case LATERAL, UNNEST, COLLECTION_TABLE -> true;
      case AS, PIVOT, UNPIVOT -> isLateral(((SqlCall) item).operand(0));
      case JOIN -> isLateral(((SqlJoin) item).getLeft()) || isLateral(((SqlJoin) item).getRight());
      default -> false;
    };
  }

  FromItem bindItem(SqlNode item) {
    return switch (item) {
      case SqlJoin join -> new JoinBinder(this, join).bindJoin();
      case SqlIdentifier name -> bindNameWithoutAlias(name);
      case SqlCall version
          when version.getKind() == SqlKind.SNAPSHOT
              && version.operand(0) instanceof SqlIdentifier name ->
          FromItem.createTable(name.getComponent(name.names.size() - 1), bindVersion(version));
      case SqlCall alias when alias.getKind() == SqlKind.AS -> bindAlias(alias);
      default -> FromItem.createTable(null, bindTable(item));
    };
  }

  /** As in PostgreSQL, the alias of a function with one unnamed column also names that column. */
  private FromItem bindAlias(SqlCall call) {
    SqlNode table = call.operand(0);
    SqlIdentifier alias = call.operand(1);
    BoundQuery query = bindTable(table);
    List<SqlNode> names = call.getOperandList().subList(2, call.operandCount());
    if (names.isEmpty()
        && table.getKind() == SqlKind.UNNEST
        && query.columns().size() == 1
        && SqlUtil.isGeneratedAlias(query.columns().getFirst().name())) {
      names = List.of(alias);
    }
    return FromItem.createTable(alias, query.renameColumns(names, alias));
  }

  private BoundQuery bindTable(SqlNode table) {
    return switch (table.getKind()) {
      case IDENTIFIER -> bindName((SqlIdentifier) table);
      case LATERAL ->
          new FromBinder(lateralContext, lateralContext).bindTable(((SqlCall) table).operand(0));
      case SNAPSHOT -> bindVersion((SqlCall) table);
      case UNNEST -> bindUnnest((SqlCall) table);
      case COLLECTION_TABLE -> bindFunction(((SqlCall) table).operand(0));
      case PIVOT -> createPivotBinder(((SqlPivot) table).query).bindPivot((SqlPivot) table);
      case UNPIVOT -> createPivotBinder(((SqlUnpivot) table).query).bindUnpivot((SqlUnpivot) table);
      default -> QueryBinder.bindQuery(table, context);
    };
  }

  private PivotBinder createPivotBinder(SqlNode input) {
    return new PivotBinder(bindItem(input), context);
  }

  private FromItem bindNameWithoutAlias(SqlIdentifier identifier) {
    BoundQuery query = bindName(identifier);
    if (findCommonTable(identifier).isPresent()) {
      return FromItem.createTable(identifier, query);
    }
    List<TableName> qualifiers = context.environment().listQualifiers(parseTableName(identifier));
    return new FromItem(
        query.relation(),
        Namespace.createTables(qualifiers, query.columns(), identifier.getParserPosition()),
        0);
  }

  private Optional<CommonTable> findCommonTable(SqlIdentifier identifier) {
    return identifier.isSimple()
        ? context.findCommonTable(identifier.getSimple())
        : Optional.empty();
  }

  private static TableName parseTableName(SqlIdentifier identifier) {
    try {
      return TableName.parseParts(identifier.names);
    } catch (KeelsonException e) {
      throw new BindException(identifier, String.valueOf(e.getMessage()));
    }
  }

  private BoundQuery bindName(SqlIdentifier identifier) {
    return findCommonTable(identifier)
        .map(table -> table.bindReference().apply(context))
        .or(() -> findScan(parseTableName(identifier)))
        .orElseThrow(
            () -> new BindException(identifier, "Table '%s' not found".formatted(identifier)));
  }

  private Optional<BoundQuery> findScan(TableName name) {
    return context
        .environment()
        .findColumns(name)
        .map(
            fields ->
                createScan(name, Optional.empty(), fields)
                    .retypeColumns(context.environment().listDialectTypes(name)));
  }

  /**
   * Binds {@code item}, which is {@code snapshot} or its alias, as if it had no FOR SYSTEM_TIME AS
   * OF.
   */
  FromItem bindVersionedTable(SqlNode item, SqlCall snapshot) {
    if (!(snapshot.operand(0) instanceof SqlIdentifier name) || findCommonTable(name).isPresent()) {
      throw new BindException(snapshot, "FOR SYSTEM_TIME AS OF applies only to a stored table");
    }
    if (item.getKind() != SqlKind.AS) {
      return bindItem(name);
    }
    List<SqlNode> operands = new ArrayList<>(((SqlCall) item).getOperandList());
    operands.set(0, name);
    return bindItem(SqlStdOperatorTable.AS.createCall(item.getParserPosition(), operands));
  }

  private BoundQuery bindVersion(SqlCall call) {
    if (SqlUtil.isCallTo(call, SyntaxOperators.SYSTEM_TIME_AS_OF)) {
      throw BindException.createUnsupported(
          call, "FOR SYSTEM_TIME outside the right input of an inner or left join");
    }
    if (!(call.operand(0) instanceof SqlIdentifier identifier)
        || findCommonTable(identifier).isPresent()) {
      throw new BindException(
          call, call.getOperator().getName() + " applies only to a stored table");
    }
    String text = call.<SqlLiteral>operand(1).getValueAs(String.class);
    TableVersion version =
        SqlUtil.isCallTo(call, SyntaxOperators.VERSION_AS_OF)
            ? TableVersions.parseNumber(text)
            : TableVersions.parseTime(text);
    TableName name = parseTableName(identifier);
    return context
        .environment()
        .findVersionColumns(name, version)
        .map(fields -> createScan(name, Optional.of(version), fields))
        .orElseThrow(
            () -> new BindException(identifier, "Table '%s' not found".formatted(identifier)));
  }

  private static BoundQuery createScan(
      TableName name, Optional<TableVersion> version, List<Field> fields) {
    return new BoundQuery(
        new BoundRelation.Scan(name, version), listFields(TypeMapping.toRowType(fields)));
  }

  private static List<Column> listFields(RelDataType rowType) {
    return rowType.getFieldList().stream()
        .map(field -> Column.createField(field.getName(), field.getIndex(), field.getType()))
        .toList();
  }

  private BoundQuery bindUnnest(SqlCall call) {
    ExpressionBinder expressions =
        new ExpressionBinder(lateralContext.createScope(Namespace.EMPTY));
    boolean expandsRows = !SqlUtil.isCallTo(call, SyntaxOperators.EXPLODE);
    List<RexNode> collections = new ArrayList<>();
    List<Column> columns = new ArrayList<>();
    for (SqlNode operand : call.getOperandList()) {
      RexNode collection =
          ExpressionBinder.requireScalar(expressions.bindExpression(operand), "UNNEST");
      columns.addAll(
          listElementColumns(collection.getType(), expandsRows, collections.size(), operand));
      collections.add(collection);
    }
    boolean hasOrdinality =
        call.getOperator() instanceof SqlUnnestOperator unnest && unnest.withOrdinality;
    if (hasOrdinality) {
      columns.add(
          Column.createField(
              "ORDINALITY",
              0,
              TypeMapping.toCalciteType(
                  context.hasTrinoDialect() ? DataType.BIGINT : DataType.INTEGER)));
    }
    return BoundQuery.createQuery(
        new BoundRelation.Unnest(collections, expandsRows, hasOrdinality), columns);
  }

  private static List<Column> listElementColumns(
      RelDataType type, boolean expandsRows, int operandIndex, SqlNode operand) {
    return switch (type) {
      case MapSqlType map ->
          List.of(
              Column.createField("KEY", 0, map.getKeyType()),
              Column.createField("VALUE", 1, map.getValueType()));
      case ArraySqlType array when expandsRows && array.getComponentType().isStruct() ->
          listFields(array.getComponentType());
      case ArraySqlType array ->
          List.of(
              Column.createField(
                  SqlUtil.deriveAliasFromOrdinal(operandIndex), 0, array.getComponentType()));
      default ->
          throw new BindException(
              operand,
              "The argument of UNNEST has type %s; expected an ARRAY or a MAP".formatted(type));
    };
  }

  private BoundQuery bindFunction(SqlCall call) {
    if (TimeWindowBinder.isWindowFunction(call)) {
      return new TimeWindowBinder(call, context).bindFunction();
    }
    SqlNode boundCall =
        new ExpressionBinder(lateralContext.createScope(Namespace.EMPTY)).bindLeaves(call);
    RexNode rows =
        ExpressionBinder.requireScalar(context.converter().convertExpression(boundCall), "FROM");
    if (!(rows instanceof RexCall resolved
        && resolved.getOperator() instanceof SqlTableFunction function)) {
      throw new BindException(call, call.getOperator().getName() + " is no table function");
    }
    return new BoundQuery(
        new BoundRelation.Unnest(List.of(rows), true, false),
        listFields(context.converter().deriveRowType(function, (SqlCall) boundCall)));
  }
}
