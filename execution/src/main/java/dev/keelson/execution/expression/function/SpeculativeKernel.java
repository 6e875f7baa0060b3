package dev.keelson.execution.expression.function;

/** A kernel that never fails and costs about a nanosecond per row. */
@FunctionalInterface
interface SpeculativeKernel extends Kernel {
  @Override
  default boolean isSpeculative() {
    return true;
  }
}
