package dev.keelson.protocol.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.transport.NodeAddress;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);
  private static final String GET_REQUEST = "GET / HTTP/1.1\r\nConnection: close\r\n\r\n";

  /** More than the socket buffers of both sides hold. */
  private static final int LARGE_BODY_BYTES = 48 << 20;

  private record Exchange(ServerRequest request, CompletableFuture<ServerResponse> response) {
    void sendText(String text) {
      response.complete(ServerResponse.createText(200, text));
    }
  }

  private final BlockingQueue<Exchange> exchanges = new LinkedBlockingQueue<>();
  private HttpServer server;

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 8192, 8193, 5_000_000})
  void echoesBodiesOnOneConnection(int byteCount) throws Exception {
    startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    byte[] body = new byte[byteCount];
    new Random(byteCount).nextBytes(body);
    URI uri = URI.create("http://127.0.0.1:%d/a%%20b?key=x%%26y".formatted(getPort()));
    try (HttpClient client = HttpClient.newHttpClient()) {
      for (boolean isChunked : new boolean[] {false, true}) {
        HttpRequest.BodyPublisher publisher = BodyPublishers.ofByteArray(body);
        var response =
            client.sendAsync(
                HttpRequest.newBuilder(uri)
                    .expectContinue(isChunked)
                    .POST(isChunked ? BodyPublishers.fromPublisher(publisher) : publisher)
                    .build(),
                BodyHandlers.ofByteArray());
        Exchange exchange = exchanges.take();
        assertThat(exchange.request().getPath()).isEqualTo("/a b");
        assertThat(exchange.request().findParameter("key")).hasValue("x&y");
        ByteString received = ByteString.readFrom(exchange.request().getBody());
        exchange.response().complete(new ServerResponse(200, "text/plain", received));

        assertThat(response.get().body()).isEqualTo(body);
      }
    }
  }

  @Test
  void answersPipelinedRequestsInOrderAndOmitsBodyForHead() throws Exception {
    startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    try (Socket client = sendText("GET / HTTP/1.1\r\n\r\nHEAD / HTTP/1.1\r\n\r\n" + GET_REQUEST)) {
      exchanges.take().sendText("first");
      exchanges.take().sendText("omitted");
      exchanges.take().sendText("third");

      assertThat(readText(client))
          .containsSubsequence("first", "Content-Length: 7", "third")
          .doesNotContain("omitted");
    }
  }

  @Test
  void reportsClosedOutputAsDisconnectAndStillAnswers() throws Exception {
    startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    try (Socket client = sendText("GET / HTTP/1.1\r\n\r\n")) {
      Exchange exchange = exchanges.take();
      assertThat(exchange.request().isDisconnected()).isFalse();

      client.shutdownOutput();
      waitForDisconnect(exchange);
      exchange.sendText("answer");

      assertThat(readText(client)).endsWith("answer");
    }
  }

  @Test
  void countsResetConnectionUntilItsHandlerEnds() throws Exception {
    startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    Exchange exchange;
    try (Socket client = sendText(GET_REQUEST)) {
      exchange = exchanges.take();
      client.setSoLinger(true, 0);
    }
    waitForDisconnect(exchange);
    try (Socket refusedClient = sendText("")) {
      assertThat(readText(refusedClient)).isEmpty();
    }

    sendLargeResponse(exchange).await();

    try (Socket client = sendText(GET_REQUEST)) {
      exchanges.take().sendText("answer");
      assertThat(readText(client)).endsWith("answer");
    }
  }

  @Test
  void disconnectsClientThatStopsReadingAndReleasesTheResponse() throws Exception {
    startServer(1, LONG_TIMEOUT, SHORT_TIMEOUT);
    try (Socket client = sendText(GET_REQUEST)) {
      sendLargeResponse(exchanges.take()).await();

      assertThat(readText(client).length()).isBetween(1, LARGE_BODY_BYTES);
    }
  }

  @Test
  void failsReadOfBodyThatDoesNotArrive() throws Exception {
    startServer(1, Duration.ofSeconds(2), LONG_TIMEOUT);
    try (Socket client = sendText("POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\npart")) {
      assertThatThrownBy(exchanges.take().request().getBody()::readAllBytes)
          .isInstanceOf(EOFException.class);
      assertThat(readText(client)).isEmpty();
    }
  }

  @Test
  void stopsReceivingUnreadBodyAndDiscardsItAfterTheResponse() throws Exception {
    startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    try (Socket client =
        sendText("POST / HTTP/1.1\r\nContent-Length: %d\r\n\r\n".formatted(LARGE_BODY_BYTES))) {
      FutureTask<Void> upload =
          new FutureTask<>(
              () -> {
                client.getOutputStream().write(new byte[LARGE_BODY_BYTES]);
                client.getOutputStream().write(GET_REQUEST.getBytes(UTF_8));
                return null;
              });
      Thread.startVirtualThread(upload);
      assertThatThrownBy(() -> upload.get(1, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);

      exchanges.take().sendText("first");
      exchanges.take().sendText("second");

      assertThat(readText(client)).containsSubsequence("first", "second");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"no request line", "GET /%zz HTTP/1.1", "GET / HTTP/1.1\r\nKey: LONG"})
  void refusesMalformedRequest(String head) throws Exception {
    startServer(1, LONG_TIMEOUT, LONG_TIMEOUT);
    String request = head.replace("LONG", "x".repeat(32 << 10)) + "\r\nConnection: close\r\n\r\n";
    try (Socket client = sendText(request)) {
      assertThat(new String(client.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 400");
      assertThat(exchanges).isEmpty();
    }
  }

  private void startServer(int maxConnectionCount, Duration readTimeout, Duration writeTimeout)
      throws IOException {
    server =
        new HttpServer(
            NodeAddress.createLoopback(0),
            Optional.empty(),
            request -> {
              Exchange exchange = new Exchange(request, new CompletableFuture<>());
              exchanges.add(exchange);
              return exchange.response();
            },
            new HttpServer.Limits(maxConnectionCount, readTimeout, writeTimeout));
  }

  private int getPort() {
    return server.getAddress().getPort();
  }

  private Socket sendText(String text) throws IOException {
    Socket client = new Socket(InetAddress.getLoopbackAddress(), getPort());
    client.getOutputStream().write(text.getBytes(UTF_8));
    return client;
  }

  /** Reads until the server closes the connection. */
  private static String readText(Socket client) throws IOException {
    return new String(client.getInputStream().readAllBytes(), UTF_8);
  }

  /** Returns a latch that opens when the server releases the response's memory. */
  private static CountDownLatch sendLargeResponse(Exchange exchange) {
    CountDownLatch release = new CountDownLatch(1);
    ByteString body = ByteString.copyFrom(new byte[LARGE_BODY_BYTES]);
    exchange.response().complete(new ServerResponse(200, "text/plain", body, release::countDown));
    return release;
  }

  private static void waitForDisconnect(Exchange exchange) throws InterruptedException {
    while (!exchange.request().isDisconnected()) {
      Thread.sleep(5);
    }
  }
}
