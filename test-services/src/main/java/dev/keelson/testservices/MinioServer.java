package dev.keelson.testservices;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;

/** A MinIO process on a loopback port, with one empty bucket, {@link #BUCKET}. */
public final class MinioServer implements AutoCloseable {
  public static final String BUCKET = "keelson";
  public static final String ACCESS_KEY = "test-access-key";
  public static final String SECRET_KEY = "test-secret-key";
  public static final String REGION = "us-east-1";

  private final ServiceProcess process = new ServiceProcess("minio");
  private final int port = LoopbackPorts.findFreePort();

  private MinioServer() throws IOException {}

  public static MinioServer start() throws IOException {
    MinioServer server = new MinioServer();
    // On a single drive, MinIO serves each top-level directory as a bucket.
    Files.createDirectories(server.process.getDirectory().resolve("data").resolve(BUCKET));
    server.restart();
    return server;
  }

  /** Returns the endpoint, which needs path-style requests. */
  public URI getEndpoint() {
    return URI.create("http://127.0.0.1:" + port);
  }

  /** Returns the standard AWS variables that direct a process to this server. */
  public Map<String, String> getClientEnvironment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        getEndpoint().toString(),
        "AWS_ACCESS_KEY_ID",
        ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET_KEY,
        "AWS_REGION",
        REGION,
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  /** Kills the process and keeps its data. */
  public void kill() {
    process.kill();
  }

  /** Starts the process after {@link #kill}, with the same port and data. */
  public void restart() throws IOException {
    process.start(
        List.of(
            Programs.findProgram("minio").toString(),
            "server",
            "--quiet",
            "--address",
            "127.0.0.1:" + port,
            "--certs-dir",
            "certs",
            "data"),
        Map.of(
            "MINIO_UPDATE",
            "off",
            "MINIO_BROWSER",
            "off",
            "MINIO_CALLHOME_ENABLE",
            "off",
            "MINIO_ROOT_USER",
            ACCESS_KEY,
            "MINIO_ROOT_PASSWORD",
            SECRET_KEY),
        () -> getEndpoint().resolve("/minio/health/cluster").toURL().openStream().close());
  }

  @Override
  public void close() {
    process.close();
  }
}
