package dev.keelson.execution.expression.function.arithmetic;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;

/** The binary arithmetic operators. */
public enum Arithmetic {
  ADD("+"),
  SUBTRACT("-"),
  MULTIPLY("*"),
  DIVIDE("/"),
  MODULO("%");

  private final String symbol;

  Arithmetic(String symbol) {
    this.symbol = symbol;
  }

  boolean isDivision() {
    return this == DIVIDE || this == MODULO;
  }

  public KeelsonException createOverflowError(Object left, Object right, DataType type) {
    return new KeelsonException(
        ErrorCode.NUMERIC_OVERFLOW,
        "%s %s %s is out of range for %s".formatted(left, symbol, right, type));
  }

  public KeelsonException createDivisionByZeroError(Object left) {
    return new KeelsonException(
        ErrorCode.DIVISION_BY_ZERO, "Division by zero: %s %s 0".formatted(left, symbol));
  }
}
