package dev.keelson.execution;

import org.jspecify.annotations.Nullable;

/**
 * Sets the thread's context class loader during a call of user code. Connectors run on the same
 * thread, and their libraries must not find a job's classes.
 */
public final class ContextLoaderScope implements AutoCloseable {
  private final @Nullable ClassLoader previousLoader =
      Thread.currentThread().getContextClassLoader();

  public ContextLoaderScope(Class<?> userClass) {
    Thread.currentThread().setContextClassLoader(userClass.getClassLoader());
  }

  @Override
  public void close() {
    Thread.currentThread().setContextClassLoader(previousLoader);
  }
}
