package dev.keelson.testservices;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A PostgreSQL process on a loopback port, with password authentication. */
public final class PostgresServer implements AutoCloseable {
  public static final String USERNAME = "keelson";
  public static final String PASSWORD = "test-password";

  private final ServiceProcess process = new ServiceProcess("postgres");
  private final int port = LoopbackPorts.findFreePort();

  private PostgresServer() throws IOException {}

  public static PostgresServer start() throws IOException {
    PostgresServer server = new PostgresServer();
    Path directory = server.process.getDirectory();
    Files.writeString(directory.resolve("password"), PASSWORD);
    grantDirectory(directory);
    server.process.runCommand(
        buildCommand(
            "initdb",
            "--pgdata=data",
            "--username=" + USERNAME,
            "--pwfile=password",
            "--auth=scram-sha-256",
            "--encoding=UTF8",
            "--locale=C",
            "--no-sync"));
    server.restart();
    return server;
  }

  int getPort() {
    return port;
  }

  public String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres";
  }

  public Connection openConnection() throws SQLException {
    return DriverManager.getConnection(getJdbcUrl(), USERNAME, PASSWORD);
  }

  /** Runs a client such as {@code pg_dump} on the database, in the server's directory. */
  public void runClient(String program, String... arguments) throws IOException {
    List<String> command = buildCommand(program, arguments);
    command.add(
        "--dbname=postgresql://%s:%s@127.0.0.1:%d/postgres".formatted(USERNAME, PASSWORD, port));
    process.runCommand(command);
  }

  /** Stops the server without a checkpoint, as in a crash, and keeps its data. */
  public void kill() throws IOException {
    // SIGKILL would leak the server's shared memory segments.
    process.runCommand(buildCommand("pg_ctl", "stop", "--pgdata=data", "--mode=immediate"));
    process.kill();
  }

  /** Starts the server after {@link #kill}, with the same port and data. */
  public void restart() throws IOException {
    process.start(
        buildCommand(
            "postgres",
            "-D",
            "data",
            "-h",
            "127.0.0.1",
            "-p",
            Integer.toString(port),
            "-k",
            "",
            "-c",
            "wal_level=logical"),
        Map.of(),
        () -> openConnection().close());
  }

  /** PostgreSQL refuses to run as root, so root runs it as the user nobody. */
  static List<String> buildCommand(String program, String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    if (isRoot()) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
    }
    command.add(Programs.findProgram(program).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  /** Gives {@code directory} to the user who runs the commands of {@link #buildCommand}. */
  static void grantDirectory(Path directory) throws IOException {
    if (isRoot()) {
      Files.setOwner(
          directory,
          directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
  }

  private static boolean isRoot() {
    return "root".equals(System.getProperty("user.name"));
  }

  @Override
  public void close() throws IOException {
    try (process) {
      if (process.isAlive()) {
        kill();
      }
    }
  }
}
