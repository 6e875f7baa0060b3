package dev.keelson.testservices;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** A PgBouncer process on a loopback port that pools one server's sessions per transaction. */
public final class PgBouncerServer implements AutoCloseable {
  private final ServiceProcess process = new ServiceProcess("pgbouncer");
  private final int port = LoopbackPorts.findFreePort();

  private PgBouncerServer() throws IOException {}

  public static PgBouncerServer start(PostgresServer database) throws IOException {
    PgBouncerServer server = new PgBouncerServer();
    Path directory = server.process.getDirectory();
    Files.writeString(
        directory.resolve("users"),
        "\"%s\" \"%s\"\n".formatted(PostgresServer.USERNAME, PostgresServer.PASSWORD));
    Files.writeString(
        directory.resolve("pgbouncer.ini"),
        """
        [databases]
        pooled = host=127.0.0.1 port=%d dbname=postgres
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %d
        unix_socket_dir =
        auth_type = scram-sha-256
        auth_file = users
        pool_mode = transaction
        server_round_robin = 1
        """
            .formatted(database.getPort(), server.port));
    PostgresServer.grantDirectory(directory);
    server.process.start(
        PostgresServer.buildCommand("pgbouncer", "pgbouncer.ini"),
        Map.of(),
        () -> new Socket(InetAddress.getLoopbackAddress(), server.port).close());
    return server;
  }

  public String getJdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/pooled";
  }

  @Override
  public void close() {
    process.close();
  }
}
