package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;

/** A kernel that allocates its result in the caller's arena. */
@FunctionalInterface
public interface ArenaKernel extends Kernel {
  @Override
  Column computeColumn(Column[] arguments, int rowCount, ArrayArena arena);

  @Override
  default Column computeColumn(Column[] arguments, int rowCount) {
    return computeColumn(arguments, rowCount, ArrayArena.NO_REUSE);
  }
}
