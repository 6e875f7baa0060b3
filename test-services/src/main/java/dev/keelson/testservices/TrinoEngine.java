package dev.keelson.testservices;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Trino's own engine, in a separate process. {@code scripts/install-test-jars trino-engine}
 * installs it.
 */
public final class TrinoEngine {
  private static final Supplier<EngineProcess> PROCESS =
      Suppliers.memoize(TrinoEngine::startProcess);

  private TrinoEngine() {}

  /**
   * Returns the names of the query's types, and then its rows. A value other than a number or a
   * boolean is in single quotes.
   *
   * @throws EngineException if the query fails
   */
  public static List<List<@Nullable String>> runQuery(String timeZone, String sql) {
    return PROCESS.get().sendRequest(List.of(timeZone, sql));
  }

  private static EngineProcess startProcess() {
    try {
      return new EngineProcess(
          "trino",
          List.of(
              Path.of(System.getProperty("java.home"), "bin", "java").toString(),
              "-Xmx2g",
              "-XX:TieredStopAtLevel=1",
              "-XX:ReservedCodeCacheSize=256m",
              "--add-modules=jdk.incubator.vector",
              "--class-path",
              Programs.findCachedFile("test-trino-engine/jars") + "/*"),
          "TrinoDriver.java");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
