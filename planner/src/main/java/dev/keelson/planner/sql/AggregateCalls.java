package dev.keelson.planner.sql;

import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.window.WindowOperator;
import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.expression.TypeMapping;
import dev.keelson.planner.expression.UserOperators;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlAggFunction;
import org.apache.calcite.sql.SqlKind;

/** Maps Calcite's aggregate and window functions to the engine's. */
final class AggregateCalls {

  private AggregateCalls() {}

  /** Returns a call on {@code argumentColumns}, or throws if the engine lacks the function. */
  static AggregateCall createCall(
      SqlAggFunction function,
      RelDataType resultType,
      List<Expression> argumentColumns,
      boolean isOverWindow) {
    String sqlName = function.getName().toLowerCase(Locale.ROOT);
    if (function instanceof UserOperators.Aggregate userFunction) {
      return Nodes.createAggregateCall(
              BuiltInAggregate.NONE, TypeMapping.toDescriptor(resultType), argumentColumns)
          .toBuilder()
          .setFunctionName(sqlName)
          .setClassName(userFunction.getClassName())
          .build();
    }
    BuiltInAggregate builtIn = BuiltInAggregate.getBySqlName(sqlName);
    var argumentTypes = TypeCodec.decodeTypes(Expressions.getTypes(argumentColumns));
    if (!(isOverWindow && WindowOperator.isWindowFunction(builtIn))
        && !AggregateFunctions.isSupported(builtIn, argumentTypes)) {
      throw RelTranslator.createUnsupportedError(
          "The aggregate function %s of %s".formatted(sqlName, argumentTypes));
    }
    TypeDescriptor type =
        selectsFirstArgument(function)
            ? argumentColumns.getFirst().getType()
            : TypeMapping.toDescriptor(resultType);
    return Nodes.createAggregateCall(builtIn, type, argumentColumns);
  }

  /** Replaces the arguments that {@code function} compares by keys whose bytes have their order. */
  static List<Expression> encodeArguments(
      SqlAggFunction function, List<Expression> arguments, int sqlVersion) {
    List<Expression> encoded = new ArrayList<>(arguments);
    if (encodesFirstArgument(function, sqlVersion)) {
      encoded.set(0, Coercions.toReversibleKey(arguments.getFirst()));
    }
    BuiltInAggregate builtIn = BuiltInAggregate.getBySqlName(function.getName());
    if (builtIn == BuiltInAggregate.MIN_BY || builtIn == BuiltInAggregate.MAX_BY) {
      encoded.set(1, Coercions.toOrderKey(arguments.getLast()));
    }
    if (sqlVersion > SqlVersions.INITIAL && AggregateFunctions.isStatistic(builtIn)) {
      // The accumulator's own conversion of a DECIMAL rounds twice.
      encoded.replaceAll(argument -> Expressions.createCast(argument, Expressions.DOUBLE));
    }
    return encoded;
  }

  /** Returns the value of a call from its result on {@linkplain #encodeArguments keys}. */
  static Expression decodeResult(
      SqlAggFunction function, RelDataType type, Expression result, int sqlVersion) {
    return encodesFirstArgument(function, sqlVersion)
        ? Coercions.fromReversibleKey(result, TypeMapping.toDescriptor(type))
        : result;
  }

  private static boolean encodesFirstArgument(SqlAggFunction function, int sqlVersion) {
    return sqlVersion > SqlVersions.INITIAL
        ? selectsFirstArgument(function)
        : function.getKind() == SqlKind.MIN || function.getKind() == SqlKind.MAX;
  }

  /**
   * Returns whether {@code function} compares the values of its first argument, and returns one of
   * them.
   */
  private static boolean selectsFirstArgument(SqlAggFunction function) {
    return switch (BuiltInAggregate.getBySqlName(function.getName())) {
      case MIN, MAX, ANY_VALUE, MIN_BY, MAX_BY -> true;
      default -> false;
    };
  }
}
