package dev.keelson.planner.binder;

import dev.keelson.execution.expression.function.datetime.DateTimeFormats;
import dev.keelson.parser.SyntaxNodes;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.SqlVersions;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCharStringLiteral;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Finds the calls that return an instant. Their kernels give it as a TIMESTAMP in UTC. */
final class InstantFunctions {
  private static final Pattern FUNCTION_NAME =
      Pattern.compile("(?i)NOW|CURRENT_TIMESTAMP|TIMESTAMP_(SECONDS|MILLIS|MICROS)");

  private InstantFunctions() {}

  /** Returns {@code call}, whose leaves are bound, as a TIMESTAMP_LTZ if it returns an instant. */
  static SqlNode castIfInstant(SqlCall call, QueryContext context) {
    return context.environment().getSqlVersion() > SqlVersions.INITIAL
            && returnsInstant(call, context.converter())
        ? createCast(call, SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE)
        : call;
  }

  /**
   * AT TIME ZONE reads a TIMESTAMP as a local time, which the result of TO_TIMESTAMP is not if its
   * text has an offset. This makes such an operand of {@code call} an instant if the pattern
   * requires an offset, and the text itself, which fails for one, if there is no pattern.
   */
  static void convertZoneOperand(SqlCall call, QueryContext context) {
    BuiltInScalar function = BuiltInScalar.getBySqlName(call.getOperator().getName());
    int index = List.of(BuiltInScalar.AT_TIME_ZONE, BuiltInScalar.TIMEZONE).indexOf(function);
    if (index < 0
        || call.operandCount() != 2
        || context.environment().getSqlVersion() == SqlVersions.INITIAL
        || !(call.operand(index) instanceof SqlCall parser)
        || !parser.getOperator().getName().equalsIgnoreCase("TO_TIMESTAMP")) {
      return;
    }
    if (parser.operandCount() == 1
        && SqlTypeUtil.isCharacter(
            context.converter().convertExpression(parser.operand(0)).getType())) {
      call.setOperand(index, parser.operand(0));
    } else if (parser.operandCount() == 2
        && parser.operand(1) instanceof SqlCharStringLiteral pattern
        && DateTimeFormats.requiresZone(pattern.getValueAs(String.class))) {
      call.setOperand(index, createCast(parser, SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE));
    }
  }

  /**
   * Casts the instants in the periods of OVERLAPS to TIMESTAMP, because Calcite refuses a mixture.
   */
  static void convertPeriods(SqlCall call, QueryContext context) {
    if (call.getKind() != SqlKind.OVERLAPS
        || context.environment().getSqlVersion() == SqlVersions.INITIAL) {
      return;
    }
    for (SqlNode operand : call.getOperandList()) {
      if (operand instanceof SqlCall period && period.getKind() == SqlKind.ROW) {
        for (int index = 0; index < period.operandCount(); index++) {
          SqlNode bound = period.operand(index);
          if (!SqlUtil.isNullLiteral(bound, false)
              && context.converter().convertExpression(bound).getType().getSqlTypeName()
                  == SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE) {
            period.setOperand(index, createCast(bound, SqlTypeName.TIMESTAMP));
          }
        }
      }
    }
  }

  private static SqlNode createCast(SqlNode value, SqlTypeName type) {
    return SyntaxNodes.createCast(value, new SqlBasicTypeNameSpec(type, value.getParserPosition()));
  }

  /**
   * TO_TIMESTAMP of a number or with a template is PostgreSQL's function, which returns an instant.
   * Its other forms are Flink's, which return a TIMESTAMP.
   */
  private static boolean returnsInstant(SqlCall call, ScalarConverter converter) {
    String name = call.getOperator().getName();
    if (!name.equalsIgnoreCase("TO_TIMESTAMP") || call.operandCount() == 0) {
      return FUNCTION_NAME.matcher(name).matches();
    }
    RexNode lastArgument = converter.convertExpression(call.getOperandList().getLast());
    if (call.operandCount() == 1) {
      return SqlTypeUtil.isNumeric(lastArgument.getType());
    }
    return isTemplate(lastArgument);
  }

  /** Returns whether the query's text shows that each value of {@code pattern} is a template. */
  private static boolean isTemplate(RexNode pattern) {
    return switch (pattern) {
      case RexLiteral literal ->
          !DateTimeFormats.isJavaPattern(String.valueOf(literal.getValue2()));
      case RexCall call when call.isA(Set.of(SqlKind.CASE, SqlKind.CAST)) ->
          call.getOperands().stream()
              .filter(operand -> !SqlTypeUtil.isBoolean(operand.getType()))
              .allMatch(InstantFunctions::isTemplate);
      default -> false;
    };
  }
}
