package dev.keelson.planner.logical;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;

/** An expression in the form {@code operand + micros}: a timestamp and a constant interval. */
public record TimeShift(Expression operand, long micros) {
  private static final TypeDescriptor INTERVAL = TypeCodec.encodeType(DataType.INTERVAL_DAY);

  /** Separates the constant intervals from {@code expression}; there may be none. */
  public static TimeShift parseShift(Expression expression) {
    List<Expression> arguments = Expressions.getArguments(expression);
    boolean isSum = Expressions.isCall(expression, BuiltInScalar.ADD);
    if ((isSum || Expressions.isCall(expression, BuiltInScalar.SUBTRACT))
        && isTimestamp(arguments.getFirst())
        && isConstantInterval(arguments.getLast())) {
      TimeShift inner = parseShift(arguments.getFirst());
      long micros = arguments.getLast().getLiteral().getLongValue();
      return new TimeShift(inner.operand(), inner.micros() + (isSum ? micros : -micros));
    }
    return new TimeShift(expression, 0);
  }

  public static boolean isTimestamp(Expression expression) {
    TypeKind kind = Expressions.getTypeKind(expression.getType());
    return kind == TypeKind.TIMESTAMP || kind == TypeKind.TIMESTAMP_TZ;
  }

  public static boolean isConstantInterval(Expression expression) {
    return expression.getLiteral().hasLongValue() && expression.getType().equals(INTERVAL);
  }

  /**
   * Returns the latest time not after {@code time} that is a multiple of the step from the origin.
   */
  public static Expression roundDown(Expression time, long stepMicros, long originMicros) {
    return Expressions.createCall(
        BuiltInScalar.DATE_BIN,
        time.getType(),
        Expressions.createLiteral(stepMicros, INTERVAL),
        time,
        Expressions.createLiteral(originMicros, time.getType()));
  }

  public Expression toExpression() {
    return micros == 0
        ? operand
        : Expressions.createCall(
            BuiltInScalar.ADD,
            operand.getType(),
            operand,
            Expressions.createLiteral(micros, INTERVAL));
  }
}
