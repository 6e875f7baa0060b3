package dev.keelson.systemtests;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * Fails a class in which a parameterized test has failed. JUnit would otherwise delete the class's
 * temporary directory with the nodes' logs, because it checks only the direct children.
 */
public final class ClassDirectoryKeeper implements TestWatcher, AfterAllCallback {
  private final Set<Class<?>> failedClasses = ConcurrentHashMap.newKeySet();

  @Override
  public void testFailed(ExtensionContext context, Throwable cause) {
    if (context.getParent().flatMap(ExtensionContext::getTestMethod).isPresent()) {
      failedClasses.add(context.getRequiredTestClass());
    }
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (failedClasses.remove(context.getRequiredTestClass())) {
      throw new AssertionError(
          "A parameterized test has failed; this failure only keeps the class's temporary directory");
    }
  }
}
