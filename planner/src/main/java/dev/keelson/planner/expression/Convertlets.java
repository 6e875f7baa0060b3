package dev.keelson.planner.expression;

import com.google.common.base.Throwables;
import dev.keelson.columnar.DataType;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.SqlVersions;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlBasicTypeNameSpec;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlDataTypeSpec;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSpecialOperator;
import org.apache.calcite.sql.SqlUtil;
import org.apache.calcite.sql.fun.SqlLibraryOperators;
import org.apache.calcite.sql.fun.SqlOverlapsOperator;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.fun.SqlSumAggFunction;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql2rel.SqlRexContext;
import org.apache.calcite.sql2rel.SqlRexConvertlet;
import org.apache.calcite.sql2rel.SqlRexConvertletTable;
import org.apache.calcite.sql2rel.StandardConvertletTable;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the calls that Calcite would expand. Its expansions repeat operands, assume millisecond
 * timestamps, or fold casts with other rounding than the kernels'.
 */
public final class Convertlets implements SqlRexConvertletTable {
  /** Calcite rewrites its own SUM instance over a window into two calls and a CASE. */
  private static final SqlOperator WINDOW_SUM =
      new SqlSumAggFunction(TypeMapping.TYPE_FACTORY.createUnknownType());

  private static final SqlOperator OVERLAPS =
      new SqlSpecialOperator(BuiltInScalar.OVERLAPS.name(), SqlKind.OTHER_FUNCTION);

  private static final SqlOperator ROUND_TIME_TEXT =
      new SqlSpecialOperator(BuiltInScalar.ROUND_TIME_TEXT.name(), SqlKind.OTHER_FUNCTION);

  private final int sqlVersion;

  public Convertlets(int sqlVersion) {
    this.sqlVersion = sqlVersion;
  }

  @Override
  public @Nullable SqlRexConvertlet get(SqlCall call) {
    SqlOperator operator = call.getOperator();
    if (call.getKind() == SqlKind.SUM) {
      return (context, sum) -> convertCall(context, sum, WINDOW_SUM);
    }
    if (operator instanceof AdditiveOperator additive) {
      return (context, sum) -> convertCall(context, sum, additive.getStandardOperator());
    }
    if (Comparisons.isComparison(call.getKind())) {
      return Convertlets::convertComparison;
    }
    if (operator instanceof SqlOverlapsOperator) {
      return Convertlets::convertPeriods;
    }
    boolean isKept =
        switch (call.getKind()) {
          case COALESCE, NULLIF, NVL, LEAST, GREATEST -> true;
          case IS_NOT_DISTINCT_FROM, TIMESTAMP_ADD, TIMESTAMP_DIFF, MOD -> true;
          case FLOOR, CEIL -> call.operandCount() == 1;
          case ARRAY_VALUE_CONSTRUCTOR, MAP_VALUE_CONSTRUCTOR -> true;
          default ->
              operator.isAggregator()
                  || operator instanceof LibraryFunction
                  || operator.equals(SqlLibraryOperators.DATE);
        };
    if (isKept && !operator.equals(SqlStdOperatorTable.COUNT)) {
      return (context, keptCall) -> convertCall(context, keptCall, operator);
    }
    boolean isCast = call.getKind() == SqlKind.CAST || call.getKind() == SqlKind.SAFE_CAST;
    return isCast && call.operandCount() == 2 && !(call.operand(1) instanceof SqlIntervalQualifier)
        ? this::convertCast
        : findStandardConvertlet(call);
  }

  /**
   * Calcite wraps a failure, also a cancellation, once per level with the text of that level's
   * call. Those messages are dropped, because their total size is quadratic in the depth.
   */
  private static @Nullable SqlRexConvertlet findStandardConvertlet(SqlCall call) {
    SqlRexConvertlet convertlet = StandardConvertletTable.INSTANCE.get(call);
    if (convertlet == null) {
      return null;
    }
    return (context, node) -> {
      try {
        return convertlet.convertCall(context, node);
      } catch (RuntimeException e) {
        if (e.getCause() instanceof InvocationTargetException wrapper) {
          Throwables.throwIfUnchecked(wrapper.getTargetException());
        }
        throw e;
      }
    };
  }

  private static RexNode convertCall(SqlRexContext context, SqlCall call, SqlOperator operator) {
    List<RexNode> operands =
        call.getOperandList().stream().map(operand -> convertOperand(context, operand)).toList();
    return context
        .getRexBuilder()
        .makeCall(call.getParserPosition(), getType(context, call), operator, operands);
  }

  /** The comparisons that an IN list expands to have no validated type. */
  private static RexNode convertComparison(SqlRexContext context, SqlCall call) {
    return context
        .getRexBuilder()
        .makeCall(
            call.getParserPosition(),
            TypeMapping.toCalciteType(DataType.BOOLEAN),
            call.getOperator(),
            call.getOperandList().stream().map(context::convertExpression).toList());
  }

  /** The operands of the result are the two ends, or the start and the length, of each period. */
  private static RexNode convertPeriods(SqlRexContext context, SqlCall call) {
    List<RexNode> operands = new ArrayList<>();
    for (SqlNode period : call.getOperandList()) {
      if (call.getKind() != SqlKind.OVERLAPS || period.getKind() != SqlKind.ROW) {
        throw Signatures.createError(
            call.getParserPosition(),
            "The only predicate on periods is (start, end) OVERLAPS (start, end)");
      }
      ((SqlCall) period)
          .getOperandList()
          .forEach(end -> operands.add(context.convertExpression(end)));
    }
    return context
        .getRexBuilder()
        .makeCall(
            call.getParserPosition(),
            TypeMapping.toCalciteType(DataType.BOOLEAN),
            OVERLAPS,
            operands);
  }

  private static RexNode convertOperand(SqlRexContext context, SqlNode operand) {
    return operand instanceof SqlIntervalQualifier unit
        ? context.getRexBuilder().makeLiteral(getUnitName(unit))
        : context.convertExpression(operand);
  }

  static String getUnitName(SqlIntervalQualifier unit) {
    return unit.timeFrameName == null
        ? unit.timeUnitRange.name()
        : unit.timeFrameName.toUpperCase(Locale.ROOT);
  }

  private RexNode convertCast(SqlRexContext context, SqlCall call) {
    RelDataType type = getType(context, call);
    if (SqlUtil.isNullLiteral(call.operand(0), false)) {
      return context.getRexBuilder().makeNullLiteral(type);
    }
    RexNode operand = context.convertExpression(call.operand(0));
    if (operand instanceof RexLiteral && operand.getType().equals(type)) {
      return operand;
    }
    // The type of a cast that the validator has added has no position in the query.
    // Floating-point arithmetic rounds its operands, also those that are text.
    boolean mayRound =
        SqlTypeUtil.isCharacter(operand.getType()) && SqlTypeUtil.isApproximateNumeric(type);
    if (sqlVersion > SqlVersions.INITIAL
        && !mayRound
        && call.operand(1).getParserPosition().equals(SqlParserPos.ZERO)) {
      return ((ExactRexBuilder) context.getRexBuilder())
          .createImplicitCast(call.getParserPosition(), type, operand);
    }
    // Only a declared precision rounds. Without one, a cast truncates text as the readers do.
    if (sqlVersion > SqlVersions.INITIAL
        && SqlTypeUtil.isCharacter(operand.getType())
        && SqlTypeSystem.hasFractionalSeconds(type.getSqlTypeName())
        && call.operand(1) instanceof SqlDataTypeSpec target
        && target.getTypeNameSpec() instanceof SqlBasicTypeNameSpec typeName
        && typeName.getPrecision() == SqlTypeSystem.MICROSECOND_PRECISION) {
      operand =
          context
              .getRexBuilder()
              .makeCall(
                  call.getParserPosition(),
                  TypeMapping.toCalciteType(DataType.VARCHAR),
                  ROUND_TIME_TEXT,
                  List.of(operand));
    }
    return context
        .getRexBuilder()
        .makeAbstractCast(
            call.getParserPosition(), type, operand, call.getKind() == SqlKind.SAFE_CAST);
  }

  private static RelDataType getType(SqlRexContext context, SqlCall call) {
    RelDataType type = context.getValidator().getValidatedNodeTypeIfKnown(call);
    return type != null
        ? type
        : Objects.requireNonNull(StandardConvertletTable.INSTANCE.get(call))
            .convertCall(context, call)
            .getType();
  }
}
