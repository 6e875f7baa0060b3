package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;

/** A function that is bound to its argument types and computes a whole column per call. */
@FunctionalInterface
public interface Kernel {
  /** Returns its first argument. The compiler removes a call that binds to it. */
  Kernel IDENTITY = (arguments, _) -> arguments[0];

  /**
   * Returns {@code rowCount} results. An {@link ArithmeticException} stands for a result that is
   * out of range.
   */
  Column computeColumn(Column[] arguments, int rowCount);

  /** Like {@link #computeColumn(Column[], int)}; a fixed-width result may be in {@code arena}. */
  default Column computeColumn(Column[] arguments, int rowCount, ArrayArena arena) {
    return computeColumn(arguments, rowCount);
  }

  /** Returns whether the kernel never fails and costs about a nanosecond per row. */
  default boolean isSpeculative() {
    return false;
  }

  /** Returns false for a constant that the kernel has bound, which the caller then omits. */
  default boolean readsArgument(int argumentIndex) {
    return true;
  }
}
