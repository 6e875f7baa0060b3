package dev.keelson.testservices;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Kafka Connect in its own JVM, whose Debezium connectors publish the changes of PostgreSQL tables.
 */
public final class DebeziumServer implements AutoCloseable {

  private final ServiceProcess process = new ServiceProcess("debezium");
  private final List<String> command = new ArrayList<>();

  private DebeziumServer() throws IOException {}

  /**
   * Returns before the connectors have read their snapshots. The topics must exist.
   *
   * @param propertiesByPrefix the further properties of each connector, by the prefix of its topics
   */
  public static DebeziumServer start(
      PostgresServer postgres, KafkaServer kafka, Map<String, String> propertiesByPrefix)
      throws IOException {
    DebeziumServer server = new DebeziumServer();
    server.command.addAll(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx512m",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-cp",
            Programs.findCachedFile("test-debezium/jars") + "/*",
            "org.apache.kafka.connect.cli.ConnectStandalone"));
    server.addProperties(
        "worker",
"""
bootstrap.servers=%s
listeners=http://127.0.0.1:%d
plugin.discovery=service_load
key.converter=org.apache.kafka.connect.json.JsonConverter
value.converter=org.apache.kafka.connect.json.JsonConverter
offset.storage.file.filename=offsets
offset.flush.interval.ms=2000
"""
            .formatted(kafka.getBootstrapServers(), LoopbackPorts.findFreePort()));
    for (Map.Entry<String, String> connector : propertiesByPrefix.entrySet()) {
      server.addProperties(
          connector.getKey(),
"""
name=%1$s
topic.prefix=%1$s
slot.name=%1$s
publication.name=%1$s
publication.autocreate.mode=filtered
connector.class=io.debezium.connector.postgresql.PostgresConnector
plugin.name=pgoutput
poll.interval.ms=20
database.hostname=127.0.0.1
database.port=%2$d
database.user=%3$s
database.password=%4$s
database.dbname=postgres
"""
                  .formatted(
                      connector.getKey(),
                      postgres.getPort(),
                      PostgresServer.USERNAME,
                      PostgresServer.PASSWORD)
              + connector.getValue());
    }
    server.restart();
    return server;
  }

  private void addProperties(String name, String properties) throws IOException {
    command.add(
        Files.writeString(process.getDirectory().resolve(name + ".properties"), properties)
            .toString());
  }

  /**
   * Kills the process. After a restart, it repeats what it has sent since it stored its offsets.
   */
  public void kill() {
    process.kill();
  }

  /**
   * Returns how many connectors have stored an offset after their snapshots. A restart makes the
   * others take new snapshots.
   */
  public long countResumableConnectors() {
    try {
      Path file = process.getDirectory().resolve("offsets");
      return Files.exists(file)
          ? Pattern.compile("lsn_proc")
              .matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
              .results()
              .count()
          : 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void restart() throws IOException {
    process.start(command, Map.of(), () -> {});
  }

  @Override
  public void close() {
    process.close();
  }
}
