package dev.keelson.testservices;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * The REST catalog of Iceberg's own tests, over SQLite, in a process on a loopback port. It has no
 * authentication.
 */
public final class IcebergCatalogServer implements AutoCloseable {
  private static final String DRIVER_NAME = "IcebergCatalogDriver.java";

  private final ServiceProcess process = new ServiceProcess("iceberg-catalog");
  private final int port = LoopbackPorts.findFreePort();

  private IcebergCatalogServer() throws IOException {}

  /** Starts a catalog whose tables are in a local directory. */
  public static IcebergCatalogServer start() throws IOException {
    IcebergCatalogServer server = new IcebergCatalogServer();
    server.startProcess("file://" + server.process.getDirectory().resolve("warehouse"), Map.of());
    return server;
  }

  /** Starts a catalog whose tables are in {@code storage}. */
  public static IcebergCatalogServer start(MinioServer storage) throws IOException {
    IcebergCatalogServer server = new IcebergCatalogServer();
    server.startProcess("s3://" + MinioServer.BUCKET + "/lake", storage.getClientEnvironment());
    return server;
  }

  private void startProcess(String warehouseUri, Map<String, String> environment)
      throws IOException {
    Files.write(
        process.getDirectory().resolve(DRIVER_NAME),
        Resources.toByteArray(Resources.getResource(getClass(), DRIVER_NAME)));
    process.start(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx384m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "--class-path",
            Programs.findCachedFile("test-iceberg-catalog/jars") + "/*",
            DRIVER_NAME,
            Integer.toString(port),
            warehouseUri),
        environment,
        () -> getUri().resolve("/v1/config").toURL().openStream().close());
  }

  public URI getUri() {
    return URI.create("http://127.0.0.1:" + port);
  }

  /**
   * Makes this the catalog {@code name} of {@link SparkSql#runIcebergStatement}. Its tables must be
   * local.
   */
  public void registerInSpark(String name) {
    SparkSql.defineIcebergCatalog(name, Map.of("type", "rest", "uri", getUri().toString()));
  }

  @Override
  public void close() {
    process.close();
  }
}
