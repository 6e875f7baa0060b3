package dev.keelson.execution;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import org.jspecify.annotations.Nullable;

/**
 * Sets the thread's context class loader during a call of user code. Connectors run on the same
 * thread, and their libraries must not find a job's classes.
 */
public final class ContextLoaderScope implements AutoCloseable {
  private final @Nullable ClassLoader previousLoader =
      Thread.currentThread().getContextClassLoader();
  private final boolean wasInterrupted = Thread.currentThread().isInterrupted();
  private final Class<?> userClass;

  public ContextLoaderScope(Class<?> userClass) {
    this.userClass = userClass;
    Thread.currentThread().setContextClassLoader(userClass.getClassLoader());
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(previousLoader);
    if (!wasInterrupted && Thread.currentThread().isInterrupted()) {
      // The next write would fail as cancelled, and a cancelled attempt does not count as an error.
      throw new KeelsonException(
          ErrorCode.FUNCTION_FAILED,
          "%s returned with its thread's interrupt flag set".formatted(userClass.getName()));
    }
  }
}
