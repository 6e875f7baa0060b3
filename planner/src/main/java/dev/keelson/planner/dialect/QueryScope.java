package dev.keelson.planner.dialect;

import dev.keelson.columnar.KeelsonException;
import java.util.function.Supplier;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;

/** What a dialect's expressions need from the query around them. */
public interface QueryScope {
  /**
   * Binds a column, a subquery, or a call of a registered aggregate or window function. It passes
   * their operands back to the dialect.
   */
  RexNode bindRelational(SqlNode node);

  boolean isSubquery(SqlCall call);

  RexNode selectField(RexNode row, SqlIdentifier name);

  /**
   * Returns the result of {@code binding}, without the outer references that it has added to the
   * query.
   */
  <T> T probeBinding(Supplier<T> binding);

  /** Keeps {@code value}, the result of the random {@code call}, apart from equal calls. */
  RexNode tagRandomCall(SqlCall call, RexNode value);

  /** Returns the schema of unqualified names, or the empty string. */
  String getSchemaName();

  String getCatalogName();

  RuntimeException createError(SqlParserPos position, KeelsonException cause);
}
