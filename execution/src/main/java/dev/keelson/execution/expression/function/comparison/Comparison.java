package dev.keelson.execution.expression.function.comparison;

/** The comparison operators. */
enum Comparison {
  EQUAL(false, true, false),
  NOT_EQUAL(true, false, true),
  LESS(true, false, false),
  LESS_OR_EQUAL(true, true, false),
  GREATER(false, false, true),
  GREATER_OR_EQUAL(false, true, true);

  /** Bits 0, 1 and 2 are the results for a left operand that is less, equal and greater. */
  private final int resultBits;

  Comparison(boolean ifLess, boolean ifEqual, boolean ifGreater) {
    this.resultBits = (ifLess ? 1 : 0) | (ifEqual ? 2 : 0) | (ifGreater ? 4 : 0);
  }

  /** Returns 1 or 0 for the result {@code order} of a comparator. */
  long getResult(int order) {
    return ((long) resultBits >>> (Integer.signum(order) + 1)) & 1;
  }

  Comparison swapOperands() {
    return switch (this) {
      case EQUAL, NOT_EQUAL -> this;
      case LESS -> GREATER;
      case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
      case GREATER -> LESS;
      case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
    };
  }
}
