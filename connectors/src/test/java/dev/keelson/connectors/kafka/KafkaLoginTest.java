package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.assertFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.security.auth.callback.Callback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;
import org.apache.kafka.common.security.plain.PlainAuthenticateCallback;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A broker refuses logins that it has accepted before, as managed ones do under load. */
@Timeout(120)
class KafkaLoginTest {
  private static final String TOPIC = "scans";
  private static final String LOGIN_MODULE =
      "org.apache.kafka.common.security.plain.PlainLoginModule required";

  @TempDir Path directory;
  private int rowCount;

  /** The password names a file. While that exists, each login is refused and appends a byte. */
  public static final class RefusingHandler implements AuthenticateCallbackHandler {
    @Override
    public void configure(
        Map<String, ?> options, String mechanism, List<AppConfigurationEntry> entries) {}

    @Override
    public void handle(Callback[] callbacks) throws IOException {
      for (Callback callback : callbacks) {
        if (callback instanceof PlainAuthenticateCallback login) {
          Path refusals = Path.of(new String(login.password()));
          login.authenticated(!Files.exists(refusals));
          if (!login.authenticated()) {
            Files.write(refusals, new byte[1], APPEND);
          }
        }
      }
    }

    @Override
    public void close() {}
  }

  @Test
  void readerContinuesAfterRefusedLogins() throws Exception {
    int saslPort = LoopbackPorts.findFreePort();
    Path refusals = directory.resolve("refusals");
    TableDefinition table = defineTable(saslPort, refusals);
    TestTables tables = new TestTables(directory);
    try (KafkaServer broker = KafkaServer.start(port -> configureBroker(port, saslPort))) {
      broker.createTopic(TOPIC, 1);
      sendRecord(broker);
      TableSource.Unbounded source = (TableSource.Unbounded) tables.createSource(table);
      try (StreamReader reader =
          source.openReader(new int[] {0}, 0, 1, Map.of(), (_, _, _, _) -> {})) {
        while (rowCount < 1) {
          pollReader(reader);
        }

        Files.createFile(refusals);
        while (Files.size(refusals) < 5) {
          pollReader(reader);
        }
        assertFailure(
            ErrorCode.SERVICE_UNAVAILABLE, () -> tables.readRows(makeBounded(table)), TOPIC);
        Files.delete(refusals);
        sendRecord(broker);
        while (rowCount < 2) {
          pollReader(reader);
        }
      }

      assertThat(rowCount).isEqualTo(2);
      TableDefinition neverAccepted =
          defineTable(saslPort, Files.createFile(directory.resolve("other")));
      assertFailure(
          ErrorCode.ACCESS_DENIED, () -> tables.readRows(makeBounded(neverAccepted)), TOPIC);
    }
  }

  private void pollReader(StreamReader reader) {
    reader.pollRecords(Duration.ofMillis(10), batch -> rowCount += batch.getRowCount());
  }

  private static String configureBroker(int plaintextPort, int saslPort) {
    return """
        controller.quorum.voters=1@127.0.0.1:%3$d
        listeners=PLAINTEXT://127.0.0.1:%1$d,SASL_PLAINTEXT://127.0.0.1:%2$d,CONTROLLER://127.0.0.1:%3$d
        listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
        sasl.enabled.mechanisms=PLAIN
        connections.max.reauth.ms=1000
        listener.name.sasl_plaintext.plain.sasl.jaas.config=%4$s;
        listener.name.sasl_plaintext.plain.sasl.server.callback.handler.class=%5$s
        """
        .formatted(
            plaintextPort,
            saslPort,
            LoopbackPorts.findFreePort(),
            LOGIN_MODULE,
            RefusingHandler.class.getName());
  }

  private static TableDefinition defineTable(int saslPort, Path password) {
    return TestTables.defineTable(
            List.of(new Field("id", DataType.INTEGER)), "connector", "kafka", "topic", TOPIC)
        .toBuilder()
        .putOptions("scan.startup.mode", "earliest-offset")
        .putOptions("properties.bootstrap.servers", "127.0.0.1:" + saslPort)
        .putOptions("properties.security.protocol", "SASL_PLAINTEXT")
        .putOptions("properties.sasl.mechanism", "PLAIN")
        .putOptions(
            "properties.sasl.jaas.config",
            "%s username=\"reader\" password=\"%s\";".formatted(LOGIN_MODULE, password))
        .build();
  }

  private static TableDefinition makeBounded(TableDefinition table) {
    return table.toBuilder().putOptions("scan.bounded.mode", "latest-offset").build();
  }

  private static void sendRecord(KafkaServer broker) throws Exception {
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.getBootstrapServers()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      producer.send(new ProducerRecord<>(TOPIC, "{\"id\": 1}".getBytes(UTF_8))).get();
    }
  }
}
