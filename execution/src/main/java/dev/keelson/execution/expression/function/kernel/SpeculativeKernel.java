package dev.keelson.execution.expression.function.kernel;

/** A kernel that never fails and costs about a nanosecond per row. */
@FunctionalInterface
public interface SpeculativeKernel extends ArenaKernel {
  @Override
  default boolean isSpeculative() {
    return true;
  }
}
