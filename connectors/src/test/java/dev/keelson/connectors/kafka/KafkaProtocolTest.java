package dev.keelson.connectors.kafka;

import static dev.keelson.connectors.TestTables.assertFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.kafka.network.FakeBroker;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableSource;
import dev.keelson.testservices.LoopbackPorts;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.message.MetadataResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class KafkaProtocolTest {
  /** A Kafka client takes the first four bytes for a length of 336 MiB. */
  private static final byte[] TLS_ALERT = {0x15, 3, 3, 0, 2, 2, 0x50};

  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"PLAINTEXT", "SASL_PLAINTEXT"})
  void refusesServerOfAnotherProtocol(String securityProtocol) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> sendAlert(server));
      TableDefinition table =
          TestTables.defineTable(
                  List.of(new Field("id", DataType.BIGINT)),
                  "connector",
                  "kafka",
                  "topic",
                  "events")
              .toBuilder()
              .putOptions("properties.bootstrap.servers", "127.0.0.1:" + server.getLocalPort())
              .putOptions("properties.security.protocol", securityProtocol)
              .build();
      var source = (TableSource.Unbounded) new TestTables(directory).createSource(table);

      assertFailure(
          ErrorCode.INVALID_OPTION,
          source::resolveStartPositions,
          "does not answer in Kafka's protocol");
    }
  }

  @Test
  void namesAnAdvertisedAddressOfAnotherService() throws IOException {
    try (ServerSocket broker = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        ServerSocket otherService = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> advertisePort(broker, otherService.getLocalPort()));
      Thread.startVirtualThread(
          () -> {
            while (!otherService.isClosed()) {
              sendAlert(otherService);
            }
          });
      TableDefinition table =
          TestTables.defineTable(
                  List.of(new Field("id", DataType.BIGINT)),
                  "connector",
                  "kafka",
                  "topic",
                  "events")
              .toBuilder()
              .putOptions("properties.bootstrap.servers", "127.0.0.1:" + broker.getLocalPort())
              .putOptions("properties.request.timeout.ms", "4000")
              .putOptions("properties.default.api.timeout.ms", "4000")
              .build();
      var source = (TableSource.Unbounded) new TestTables(directory).createSource(table);

      assertFailure(
          ErrorCode.SERVICE_UNAVAILABLE,
          source::resolveStartPositions,
          otherService.getLocalPort() + " does not answer in Kafka's protocol",
          "advertised.listeners");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "request.timeout.ms",
        "security.protocol",
        "ssl.truststore.location",
        "ssl.protocol",
        "ssl.engine.factory.class"
      })
  void omitsVariableFromErrorOfInvalidProperty(String key) {
    TableDefinition table =
        TestTables.defineTable(
                List.of(new Field("id", DataType.BIGINT)), "connector", "kafka", "topic", "events")
            .toBuilder()
            .putOptions("properties.bootstrap.servers", "127.0.0.1:" + LoopbackPorts.findFreePort())
            .putOptions("properties.security.protocol", "SSL")
            .putOptions("properties." + key, "${env:PASSWORD}")
            .build();
    var source = (TableSource.Unbounded) new TestTables(directory).createSource(table);

    assertThatThrownBy(source::resolveStartPositions)
        .hasMessageContaining("***")
        .extracting(Throwables::getStackTraceAsString)
        .asString()
        .doesNotContain(PostgresServer.PASSWORD);
  }

  /** Answers as a broker without topics whose advertised port is {@code port}. */
  private static void advertisePort(ServerSocket server, int port) {
    MetadataResponseData metadata = new MetadataResponseData().setClusterId("cluster");
    metadata
        .brokers()
        .add(
            new MetadataResponseData.MetadataResponseBroker()
                .setNodeId(1)
                .setHost("127.0.0.1")
                .setPort(port));
    try (Socket client = server.accept()) {
      Thread.startVirtualThread(() -> advertisePort(server, port));
      while (true) {
        FakeBroker.answerRequest(client, metadata);
      }
    } catch (IOException _) {
      // The client has closed the connection.
    }
  }

  private static void sendAlert(ServerSocket server) {
    try (Socket client = server.accept()) {
      client.getOutputStream().write(TLS_ALERT);
      client.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The client has closed the connection.
    }
  }
}
