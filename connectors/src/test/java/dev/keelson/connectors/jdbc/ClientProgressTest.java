package dev.keelson.connectors.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ThreadActivity;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.DriverManager;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** These clients use their sockets on other threads than the caller's. */
class ClientProgressTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(60)
  void waitForAnUnresponsiveServerIsProgress(boolean isHttp) throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String url =
          "jdbc:postgresql://127.0.0.1:%d/test?loginTimeout=600&sslmode=disable"
              .formatted(server.getLocalPort());
      Thread thread =
          Thread.ofPlatform()
              .daemon()
              .start(
                  new FutureTask<>(
                      () -> isHttp ? sendRequest(server) : DriverManager.getConnection(url)));
      try (Socket _ = server.accept()) {
        while (!thread.getState().name().endsWith("WAITING")) {
          Thread.sleep(10);
        }
        ThreadActivity activity = new ThreadActivity(thread);

        for (int sampleIndex = 0; sampleIndex < 5; sampleIndex++) {
          assertThat(activity.pollProgress()).isTrue();
        }
      }
    }
  }

  private static Object sendRequest(ServerSocket server) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.getLocalPort())).build(),
          HttpResponse.BodyHandlers.discarding());
    }
  }
}
