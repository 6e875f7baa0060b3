package dev.keelson.connectors.kafka.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each client connects to a loopback server whose reply states a length beyond any heap share. */
@Timeout(60)
class KafkaClientsTest {
  private static final byte[] HTTP_REPLY = "HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(UTF_8);

  @ParameterizedTest
  @CsvSource({
    "admin, PLAINTEXT, false",
    "admin, PLAINTEXT, true",
    "admin, SASL_PLAINTEXT, false",
    "admin, SASL_PLAINTEXT, true",
    "producer, PLAINTEXT, false",
    "producer, SASL_PLAINTEXT, true",
    "fetch, PLAINTEXT, false",
    "fetch, SASL_PLAINTEXT, false"
  })
  void refusesAResponseBeforeAllocatingIt(
      String clientKind, String protocol, boolean answersVersions) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.startVirtualThread(() -> serveConnection(server, answersVersions));
      CompletableFuture<String> refusal = new CompletableFuture<>();
      KafkaClients clients = new KafkaClients(refusal::complete);
      String address = "127.0.0.1:" + server.getLocalPort();
      Map<String, Object> properties =
          Map.of(
              "bootstrap.servers",
              address,
              "security.protocol",
              protocol,
              "enable.metrics.push",
              false,
              "sasl.mechanism",
              "PLAIN",
              "sasl.jaas.config",
              PlainLoginModule.class.getName() + " required username=\"a\" password=\"b\";");

      try (AutoCloseable client =
          switch (clientKind) {
            case "admin" -> clients.createAdmin(properties);
            case "producer" -> clients.createProducer(properties).producer();
            default -> createFetchClient(clients, new AdminClientConfig(properties), server);
          }) {
        while (!refusal.isDone() && client instanceof NetworkClient network) {
          network.poll(10, Time.SYSTEM.milliseconds());
          Thread.sleep(1);
        }

        assertThat(refusal.get())
            .contains(address, answersVersions ? "too little memory" : "advertised.listeners");
      }
    }
  }

  private static NetworkClient createFetchClient(
      KafkaClients clients, AdminClientConfig configuration, ServerSocket server) {
    Metadata metadata =
        new Metadata(10, 10, 1000, new LogContext(), new ClusterResourceListeners());
    metadata.bootstrap(List.of((InetSocketAddress) server.getLocalSocketAddress()));
    return clients.createFetchClient(
        configuration,
        metadata,
        1,
        ResponseAllocator.HEAP,
        new ApiVersions(),
        Time.SYSTEM,
        new LogContext());
  }

  private static void serveConnection(ServerSocket server, boolean answersVersions) {
    try (Socket client = server.accept()) {
      DataInputStream input = new DataInputStream(client.getInputStream());
      if (answersVersions) {
        FakeBroker.answerRequest(client, new MetadataResponseData());
      }
      input.skipNBytes(input.readInt());
      client.getOutputStream().write(HTTP_REPLY);
      input.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // The client has closed the connection.
    }
  }
}
