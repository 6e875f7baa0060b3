package dev.keelson.planner.binder;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.dialect.QueryScope;
import dev.keelson.planner.relational.RexNodes;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/** Gives a dialect's expressions the columns, subqueries and aggregates of one clause. */
record DialectScope(Scope scope) implements QueryScope {
  @Override
  public RexNode bindRelational(SqlNode node) {
    return switch (node) {
      case BoundValue bound -> bound.getValue();
      case SqlIdentifier name when !name.isStar() -> scope.resolveName(name);
      default ->
          scope
              .context()
              .converter()
              .convertExpression(new ExpressionBinder(scope).bindStandardLeaves(node));
    };
  }

  @Override
  public boolean isSubquery(SqlCall call) {
    return SubqueryBinder.isSubqueryOrQuantifier(call);
  }

  @Override
  public RexNode selectField(RexNode row, SqlIdentifier name) {
    return ScalarConverter.selectField(row, name);
  }

  @Override
  public <T> T probeBinding(Supplier<T> binding) {
    Runnable rollback = scope.context().parameters().createRollback();
    T result = binding.get();
    rollback.run();
    return result;
  }

  @Override
  public RexNode tagRandomCall(SqlCall call, RexNode value) {
    return RexNodes.addTag(scope.context().registerRandomCall(call.getParserPosition()), value);
  }

  @Override
  public String getSchemaName() {
    String name = scope.context().environment().getSchemaName();
    return getCatalogName().equals(TableName.CATALOG_NAME)
        ? name
        : name.substring(getCatalogName().length() + 1);
  }

  @Override
  public String getCatalogName() {
    return scope.context().environment().getCatalogName();
  }

  @Override
  public RuntimeException createError(SqlParserPos position, KeelsonException cause) {
    // An invalid literal is an error in the request.
    boolean isLiteralError =
        Set.of(ErrorCode.INVALID_CAST, ErrorCode.INVALID_ARGUMENT).contains(cause.getErrorCode());
    return cause instanceof SqlException
        ? cause
        : new BindException(
            isLiteralError ? ErrorCode.INVALID_SQL : cause.getErrorCode(),
            position,
            cause.getMessage());
  }
}
