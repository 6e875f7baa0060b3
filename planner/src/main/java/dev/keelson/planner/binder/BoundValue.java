package dev.keelson.planner.binder;

import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.validate.SqlValidator;
import org.apache.calcite.sql.validate.SqlValidatorScope;
import org.apache.calcite.util.Litmus;
import org.jspecify.annotations.Nullable;

/** A leaf of a syntax tree that stands for an expression that is already bound. */
final class BoundValue extends SqlIdentifier {
  private final RexNode value;

  BoundValue(RexNode value, SqlParserPos position) {
    super("value", position.withQuoting(true));
    this.value = value;
  }

  RexNode getValue() {
    return value;
  }

  @Override
  public SqlNode clone(SqlParserPos position) {
    return new BoundValue(value, position);
  }

  @Override
  public boolean equalsDeep(@Nullable SqlNode other, Litmus litmus) {
    return other instanceof BoundValue bound && value.equals(bound.value);
  }

  @Override
  public void validate(SqlValidator validator, SqlValidatorScope scope) {}

  @Override
  public void validateExpr(SqlValidator validator, SqlValidatorScope scope) {}
}
