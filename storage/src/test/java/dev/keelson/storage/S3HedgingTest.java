package dev.keelson.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpExchange;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.hedging.HedgingHttpClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The socket timeout of 30 s must not be what ends a request. */
@Timeout(25)
class S3HedgingTest extends FakeS3Fixture {
  private static final String URI = "s3://bucket/key";

  @Test
  void answersReadsAndWritesOfUniqueNamesWithTheirHedges() throws IOException {
    List<String> bodies = new CopyOnWriteArrayList<>();
    startServer(
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            bodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          }
          if (isHedge(exchange)) {
            exchange.getResponseHeaders().add("ETag", "tag");
            sendResponse(exchange, 200, exchange.getRequestMethod().equals("GET") ? "abc" : "");
          }
        });

    assertThat(store.readObject(URI)).contains("abc".getBytes(UTF_8));
    assertThat(uploadObject().version()).isEqualTo("tag");

    assertThat(bodies).hasSize(2).containsOnly(bodies.getFirst());
    assertThat(bodies.getFirst()).contains("content");
  }

  /** Like MinIO, the server loses an object whose overwrite is aborted. */
  @Test
  void hedgeDoesNotOverwriteTheObjectOfTheFirstRequest() throws IOException {
    AtomicInteger writeCount = new AtomicInteger();
    startServer(
        exchange -> {
          if (exchange.getRequestMethod().equals("HEAD")) {
            exchange.getResponseHeaders().add("ETag", "first");
            exchange.getResponseHeaders().add("Content-Length", "7");
            sendResponse(exchange, 200, "");
          } else if (!isHedge(exchange)) {
            writeCount.incrementAndGet();
          } else if (exchange.getRequestHeaders().containsKey("If-None-Match")) {
            sendError(exchange, 412, "PreconditionFailed");
          } else {
            writeCount.incrementAndGet();
            sendResponse(exchange, 200, "");
          }
        });

    assertThat(uploadObject()).isEqualTo(new ObjectMetadata(URI, 7, "first"));
    assertThat(writeCount).hasValue(1);
  }

  /** The slower request could replace the content of a later write. */
  @Test
  void neverHedgesWriteThatMayReplaceAnObject() throws IOException {
    List<Boolean> hedges = new CopyOnWriteArrayList<>();
    startServer(
        exchange -> {
          hedges.add(isHedge(exchange));
          LockSupport.parkNanos(Duration.ofMillis(1200).toNanos());
          sendResponse(exchange, 200, "");
        });

    store.writeObject(URI, new byte[1]);
    store.deleteObject(URI);

    assertThat(hedges).containsExactly(false, false);
  }

  @Test
  void ignoresFailureOfHedge() throws IOException {
    CompletableFuture<Boolean> hedgeFailure = new CompletableFuture<>();
    startServer(
        exchange -> {
          if (isHedge(exchange)) {
            sendError(exchange, 403, "AccessDenied");
            hedgeFailure.completeOnTimeout(true, 100, TimeUnit.MILLISECONDS);
          } else {
            hedgeFailure.join();
            sendResponse(exchange, 200, "abc");
          }
        });

    assertThat(store.readObject(URI)).contains("abc".getBytes(UTF_8));
  }

  @Test
  void leavesRefusedWriteInDoubtWhileItsHedgeIsPending() throws IOException {
    CompletableFuture<Boolean> hedgeArrival = new CompletableFuture<>();
    startServer(
        exchange -> {
          if (isHedge(exchange)) {
            hedgeArrival.complete(true);
          } else {
            hedgeArrival.join();
            sendError(exchange, 403, "AccessDenied");
          }
        });

    KeelsonException failure = catchThrowableOfType(KeelsonException.class, this::uploadObject);

    assertThat(failure).hasMessageContaining("403");
    assertThat(WriteFailures.isFinal(URI, failure)).isFalse();
  }

  private ObjectMetadata uploadObject() {
    try (ObjectUpload upload = store.createUpload(URI)) {
      upload.write("content".getBytes(UTF_8), 0, 7);
      return upload.completeUniqueName();
    }
  }

  private static boolean isHedge(HttpExchange exchange) {
    return exchange.getRequestHeaders().containsKey(HedgingHttpClient.HEDGE_HEADER);
  }
}
