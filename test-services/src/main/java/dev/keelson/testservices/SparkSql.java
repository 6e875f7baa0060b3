package dev.keelson.testservices;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Apache Spark with Delta Lake or Iceberg, in a separate process on JDK 17. Its start takes about
 * 10 s, so all tests of a JVM share one session, and a test that changes a setting must {@code
 * RESET} it. The session's time zone is UTC, and ANSI mode is on.
 */
public final class SparkSql {
  private static final List<String> OPENED_PACKAGES =
      List.of(
          "java.lang",
          "java.lang.invoke",
          "java.net",
          "java.nio",
          "java.util",
          "sun.nio.ch",
          "sun.util.calendar");
  private static final Supplier<EngineProcess> DELTA_PROCESS =
      Suppliers.memoize(
          () ->
              startProcess(
                  List.of("test-spark"),
                  "-Dspark.sql.extensions=io.delta.sql.DeltaSparkSessionExtension",
                  "-Dspark.sql.catalog.spark_catalog=org.apache.spark.sql.delta.catalog.DeltaCatalog",
                  "-Dspark.databricks.delta.snapshotPartitions=1"));
  private static final Supplier<EngineProcess> ICEBERG_PROCESS =
      Suppliers.memoize(
          () ->
              startProcess(
                  List.of("test-spark", "test-spark-iceberg"),
                  "-Dspark.sql.extensions=org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions"));

  private SparkSql() {}

  /**
   * Runs one statement, and returns its rows with each value cast to STRING, or null for NULL.
   *
   * @throws EngineException if the statement fails
   */
  public static List<List<@Nullable String>> runStatement(String sql) {
    return DELTA_PROCESS.get().sendRequest(sql);
  }

  /** Like {@link #runStatement}, in a session with Iceberg. */
  public static List<List<@Nullable String>> runIcebergStatement(String sql) {
    return ICEBERG_PROCESS.get().sendRequest(sql);
  }

  /**
   * Defines a catalog of {@link #runIcebergStatement} that caches nothing. {@code name} must be
   * new.
   */
  public static void defineIcebergCatalog(String name, Map<String, String> options) {
    String setting = "SET `spark.sql.catalog.%s%s`=%s";
    runIcebergStatement(setting.formatted(name, "", "org.apache.iceberg.spark.SparkCatalog"));
    runIcebergStatement(setting.formatted(name, ".cache-enabled", false));
    options.forEach((key, value) -> runIcebergStatement(setting.formatted(name, "." + key, value)));
    // With its cache of delete files, Spark returns rows again that it has omitted before.
    runIcebergStatement("SET `spark.sql.iceberg.executor-cache.enabled`=false");
  }

  /** Returns the name by which a statement refers to the Delta table in {@code directory}. */
  public static String formatDeltaTableName(Path directory) {
    return "delta.`" + directory.toString().replace("`", "``") + "`";
  }

  private static EngineProcess startProcess(List<String> jarSets, String... settings) {
    try {
      List<String> classPath = new ArrayList<>();
      for (String jarSet : jarSets) {
        classPath.add(Programs.findCachedFile(jarSet + "/jars") + "/*");
      }
      List<String> command =
          new ArrayList<>(
              List.of(
                  Programs.findCachedFile("test-spark/jdk/bin/java").toString(),
                  "-Xmx1g",
                  "-XX:+UseSerialGC",
                  "-XX:TieredStopAtLevel=1",
                  "-XX:ReservedCodeCacheSize=256m",
                  "-Xlog:disable",
                  "-Duser.timezone=UTC",
                  "--class-path",
                  String.join(":", classPath)));
      command.addAll(List.of(settings));
      OPENED_PACKAGES.forEach(
          name -> command.add("--add-opens=java.base/" + name + "=ALL-UNNAMED"));
      return new EngineProcess("spark", command, "SparkDriver.java");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
