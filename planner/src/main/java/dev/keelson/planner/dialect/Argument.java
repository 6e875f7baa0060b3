package dev.keelson.planner.dialect;

import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlLambda;

/** An argument of a function. */
sealed interface Argument {
  record Value(RexNode value) implements Argument {
    @Override
    public String toString() {
      return TrinoType.getType(value).toString();
    }
  }

  /** A lambda, whose body is bound in {@code frame} once its parameters have types. */
  record Lambda(SqlLambda syntax, Frame frame) implements Argument {
    @Override
    public String toString() {
      return "function(%d)".formatted(syntax.getParameters().size());
    }
  }
}
