package dev.keelson.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class S3ThrottlingTest extends FakeS3Fixture {
  private static final String URI = "s3://bucket/key";

  private final AtomicInteger requestCount = new AtomicInteger();

  @Test
  void repeatsThrottledWriteMoreOftenThanTheSdk() throws IOException {
    List<String> bodies = new CopyOnWriteArrayList<>();
    startServer(
        exchange -> {
          bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          if (bodies.size() <= 6) {
            sendError(exchange, bodies.size() == 1 ? 429 : 503, "SlowDown");
          } else {
            exchange.getResponseHeaders().add("ETag", "tag");
            sendResponse(exchange, 200, "");
          }
        });

    store.writeObject(URI, "content".getBytes(UTF_8));

    assertThat(bodies).hasSize(7).allMatch(body -> body.contains("content"));
  }

  @Test
  void reportsOutageIfNoRequestSucceeds() throws IOException {
    startServer(exchange -> sendResponse(exchange, 503, ""));

    try (S3ObjectStore s3Store =
        new S3ObjectStore(
            S3Clients.createClient(
                environment, new S3CredentialMonitor(), Duration.ofMillis(100)))) {
      assertThatThrownBy(() -> s3Store.getMetadata(URI))
          .hasFieldOrPropertyWithValue("errorCode", ErrorCode.SERVICE_UNAVAILABLE)
          .hasMessageContaining("has throttled the request");
    }
  }

  @Test
  void refusalAfterEarlierAttemptsIsNotFinal() throws IOException {
    startServer(
        exchange -> {
          switch (requestCount.incrementAndGet()) {
            case 1 -> sendError(exchange, 504, "GatewayTimeout");
            case 2 -> sendError(exchange, 503, "SlowDown");
            default -> sendError(exchange, 403, "AccessDenied");
          }
        });

    KeelsonException failure =
        catchThrowableOfType(KeelsonException.class, () -> store.writeObject(URI, new byte[1]));

    assertThat(failure.getErrorCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
    assertThat(WriteFailures.isFinal(URI, failure)).isFalse();
  }

  @Test
  void repeatsDeletionOfThrottledKeysOnly() throws IOException {
    List<String> bodies = new CopyOnWriteArrayList<>();
    startServer(
        exchange -> {
          bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          String error =
              bodies.size() < 3 ? "<Error><Key>b</Key><Code>SlowDown</Code></Error>" : "";
          sendResponse(exchange, 200, "<DeleteResult>" + error + "</DeleteResult>");
        });

    store.deleteObjects(List.of("s3://bucket/a", "s3://bucket/b"));

    assertThat(bodies).hasSize(3);
    assertThat(bodies.getLast()).contains("<Key>b<").doesNotContain("<Key>a<");
  }
}
