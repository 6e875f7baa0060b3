package dev.keelson.connectors.file.metadata;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.RangeFilter;
import dev.keelson.formats.ValueRange;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.Literal;
import dev.keelson.spi.function.BuiltInScalar;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * A {@link RangeFilter} for SQL conjuncts. It compares bare columns with their bounds, and
 * evaluates any deterministic condition whose columns are constant. Other conditions may match.
 */
public final class ConditionFilter implements RangeFilter {
  private static final Map<BuiltInScalar, BuiltInScalar> MIRRORED_COMPARISONS =
      Map.of(
          BuiltInScalar.EQUAL, BuiltInScalar.EQUAL,
          BuiltInScalar.NOT_EQUAL, BuiltInScalar.NOT_EQUAL,
          BuiltInScalar.LESS, BuiltInScalar.GREATER,
          BuiltInScalar.LESS_OR_EQUAL, BuiltInScalar.GREATER_OR_EQUAL,
          BuiltInScalar.GREATER, BuiltInScalar.LESS,
          BuiltInScalar.GREATER_OR_EQUAL, BuiltInScalar.LESS_OR_EQUAL);

  private final List<Field> columns;
  private final List<Expression> conditions;
  private final Map<Expression, ConstantCondition> constantConditions = new ConcurrentHashMap<>();

  private final boolean evaluatesConstants;

  public ConditionFilter(List<Field> columns, List<Expression> conditions) {
    this(columns, conditions, true);
  }

  private ConditionFilter(
      List<Field> columns, List<Expression> conditions, boolean evaluatesConstants) {
    this.evaluatesConstants = evaluatesConstants;
    this.columns = columns;
    this.conditions = conditions;
  }

  /** Returns a filter for which only comparisons of bare columns with literals exclude a part. */
  public ConditionFilter restrictToComparisons() {
    return new ConditionFilter(columns, conditions, false);
  }

  public List<Field> columns() {
    return columns;
  }

  public List<Expression> conditions() {
    return conditions;
  }

  @Override
  public boolean canMatch(Function<Field, ValueRange> ranges) {
    return conditions.stream().allMatch(condition -> canBeTrue(condition, ranges));
  }

  private boolean canBeTrue(Expression condition, Function<Field, ValueRange> ranges) {
    return canBeTrueWithinBounds(condition, ranges)
        && (!evaluatesConstants
            || isDecidedByBounds(condition)
            || constantConditions
                .computeIfAbsent(condition, _ -> new ConstantCondition(condition, columns))
                .canBeTrue(ranges));
  }

  /** Returns whether an evaluation of {@code condition} would exclude no further constants. */
  private boolean isDecidedByBounds(Expression condition) {
    BuiltInScalar function = BuiltInScalar.getFunction(condition.getCall());
    List<Expression> arguments = condition.getCall().getArgumentsList();
    if (function != BuiltInScalar.IN && !MIRRORED_COMPARISONS.containsKey(function)) {
      return function == BuiltInScalar.AND || function == BuiltInScalar.OR;
    }
    return arguments.getFirst().hasColumnIndex()
        && !columns.get(arguments.getFirst().getColumnIndex()).type().isFloatingPoint()
        && arguments.stream().skip(1).allMatch(Expression::hasLiteral);
  }

  private boolean canBeTrueWithinBounds(Expression condition, Function<Field, ValueRange> ranges) {
    BuiltInScalar function = BuiltInScalar.getFunction(condition.getCall());
    List<Expression> arguments = condition.getCall().getArgumentsList();
    return switch (function) {
      case AND -> arguments.stream().allMatch(argument -> canBeTrue(argument, ranges));
      case OR -> arguments.stream().anyMatch(argument -> canBeTrue(argument, ranges));
      case IS_NULL -> getRange(arguments.getFirst(), ranges).mayHaveNulls();
      case IS_NOT_NULL -> getRange(arguments.getFirst(), ranges).mayHaveValues();
      case NOT -> canBeFalse(arguments.getFirst(), ranges);
      case IN -> {
        ValueRange range = getRange(arguments.getFirst(), ranges);
        yield arguments.subList(1, arguments.size()).stream()
            .anyMatch(candidate -> canCompareTrue(range, BuiltInScalar.EQUAL, candidate));
      }
      default -> {
        BuiltInScalar mirrored = MIRRORED_COMPARISONS.get(function);
        yield mirrored == null
            || (canCompareTrue(
                    getRange(arguments.getFirst(), ranges), function, arguments.getLast())
                && canCompareTrue(
                    getRange(arguments.getLast(), ranges), mirrored, arguments.getFirst()));
      }
    };
  }

  private boolean canBeFalse(Expression condition, Function<Field, ValueRange> ranges) {
    if (BuiltInScalar.getFunction(condition.getCall()) != BuiltInScalar.IN) {
      return true;
    }
    List<Expression> arguments = condition.getCall().getArgumentsList();
    ValueRange range = getRange(arguments.getFirst(), ranges);
    return arguments.stream()
        .skip(1)
        .allMatch(candidate -> canCompareTrue(range, BuiltInScalar.NOT_EQUAL, candidate));
  }

  private ValueRange getRange(Expression value, Function<Field, ValueRange> ranges) {
    if (value.hasColumnIndex()) {
      Field column = columns.get(value.getColumnIndex());
      ValueRange range = ranges.apply(column);
      // Statistics of floating-point columns omit NaN, which SQL orders above every number.
      return column.type().isFloatingPoint()
          ? new ValueRange(range.mayHaveNulls(), range.mayHaveValues(), null)
          : range;
    }
    boolean isWideningCast =
        BuiltInScalar.getFunction(value.getCall()) == BuiltInScalar.CAST
            && isIntegerWidening(value.getCall().getArguments(0), value);
    return isWideningCast ? getRange(value.getCall().getArguments(0), ranges) : ValueRange.UNKNOWN;
  }

  private static boolean isIntegerWidening(Expression source, Expression target) {
    int sourceBitWidth = IntegerTypes.getBitWidth(TypeCodec.decodeType(source.getType()));
    return sourceBitWidth > 0
        && IntegerTypes.getBitWidth(TypeCodec.decodeType(target.getType())) >= sourceBitWidth;
  }

  private static boolean canCompareTrue(
      ValueRange range, BuiltInScalar comparison, Expression operand) {
    if (!range.mayHaveValues()) {
      return false;
    }
    Column bounds = range.bounds();
    Literal literal = operand.getLiteral();
    if (bounds == null || literal.getValueCase() == Literal.ValueCase.VALUE_NOT_SET) {
      return true;
    }
    int minOrder = compareBound(bounds, 0, literal);
    int maxOrder = compareBound(bounds, 1, literal);
    return switch (comparison) {
      case EQUAL -> minOrder <= 0 && maxOrder >= 0;
      case NOT_EQUAL -> minOrder != 0 || maxOrder != 0;
      case LESS -> minOrder < 0;
      case LESS_OR_EQUAL -> minOrder <= 0;
      case GREATER -> maxOrder > 0;
      default -> maxOrder >= 0;
    };
  }

  private static int compareBound(Column bounds, int index, Literal literal) {
    byte[] bytes = literal.getBytesValue().toByteArray();
    return switch (bounds) {
      case LongColumn longs -> Long.compare(longs.getLong(index), literal.getLongValue());
      case Int128Column decimals -> decimals.getBigInteger(index).compareTo(new BigInteger(bytes));
      case BytesColumn strings -> Arrays.compareUnsigned(strings.getBytes(index), bytes);
    };
  }
}
