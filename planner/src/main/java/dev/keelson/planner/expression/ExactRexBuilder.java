package dev.keelson.planner.expression;

import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexBuilder;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.parser.SqlParserPos;

/**
 * Marks the casts that Calcite adds as implicit, so that they fail instead of rounding. It also
 * keeps Calcite from casting literals itself, with other rules than the kernels'.
 */
public final class ExactRexBuilder extends RexBuilder {
  private static final SqlOperator IMPLICIT_CAST =
      new SqlSpecialOperator("IMPLICIT_CAST", SqlKind.CAST);

  public ExactRexBuilder() {
    super(TypeMapping.TYPE_FACTORY);
  }

  static boolean isImplicitCast(RexNode node) {
    return node instanceof RexCall call && call.getOperator().equals(IMPLICIT_CAST);
  }

  @Override
  public RexNode makeCast(
      SqlParserPos position,
      RelDataType type,
      RexNode operand,
      boolean matchesNullability,
      boolean isSafe,
      RexLiteral format) {
    if (!RexLiteral.isNullLiteral(operand)
        && !TypeMapping.toDataType(type).equals(TypeMapping.toDataType(operand.getType()))) {
      return createImplicitCast(position, type, operand);
    }
    // Calcite may retype a literal, but a call of CAST would apply the length of the type.
    RexNode cast = super.makeCast(position, type, operand, matchesNullability, isSafe, format);
    return cast instanceof RexLiteral ? cast : createImplicitCast(position, type, operand);
  }

  public RexNode createImplicitCast(SqlParserPos position, RelDataType type, RexNode operand) {
    return makeCall(position, type, IMPLICIT_CAST, List.of(operand));
  }
}
