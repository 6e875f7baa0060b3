package dev.keelson.storage.hedging;

import dev.keelson.columnar.BackgroundThreads;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/**
 * Sends a request a second time if its response is late, and returns the first response. See
 * journal/hedged-requests.md.
 *
 * <p>The slower of the two can still arrive at any later time. Besides reads, only conditional
 * writes are therefore hedged, since they replace no object.
 */
public final class HedgingHttpClient implements SdkHttpClient {
  /** Marks the second request in the server's log. */
  public static final String HEDGE_HEADER = "Keelson-Hedge";

  /** The latency of a larger request is mostly the time to send it. */
  private static final int MAX_BODY_BYTES = 1 << 20;

  private static final int TOO_MANY_REQUESTS = 429;

  private final SdkHttpClient delegate;
  private final HedgingPolicy policy = new HedgingPolicy();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1,
          Thread.ofPlatform().name("s3-hedge-timer").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  public HedgingHttpClient(SdkHttpClient delegate) {
    this.delegate = delegate;
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest request) {
    return new Exchange(request);
  }

  @Override
  public String clientName() {
    return delegate.clientName();
  }

  @Override
  public void close() {
    timer.shutdownNow();
    delegate.close();
  }

  private static boolean isRepeatable(SdkHttpRequest request) {
    return switch (request.method()) {
      case GET, HEAD -> true;
      case PUT ->
          request.firstMatchingHeader("If-None-Match").isPresent()
              && request
                  .firstMatchingHeader("Content-Length")
                  .filter(length -> Long.parseLong(length) < MAX_BODY_BYTES)
                  .isPresent();
      default -> false;
    };
  }

  private HttpExecuteResponse sendRequest(ExecutableHttpRequest request) throws IOException {
    HttpExecuteResponse response = request.call();
    int status = response.httpResponse().statusCode();
    if (status == HttpURLConnection.HTTP_UNAVAILABLE || status == TOO_MANY_REQUESTS) {
      policy.recordThrottling();
    }
    return response;
  }

  /** The original request runs on the caller's thread, and the hedge in the background. */
  private final class Exchange implements ExecutableHttpRequest {
    private HttpExecuteRequest request;

    // Guarded by this exchange.
    private @Nullable ExecutableHttpRequest original;
    private @Nullable ExecutableHttpRequest hedge;
    private @Nullable HttpExecuteResponse hedgeResponse;
    private boolean hasEnded;

    Exchange(HttpExecuteRequest request) {
      this.request = request;
    }

    @Override
    public HttpExecuteResponse call() throws IOException {
      if (!isRepeatable(request.httpRequest())) {
        return sendRequest(prepareOriginal());
      }
      bufferBody();
      long startNanos = System.nanoTime();
      ExecutableHttpRequest first = prepareOriginal();
      Future<?> timeout =
          timer.schedule(this::startHedge, policy.getDelayNanos(), TimeUnit.NANOSECONDS);
      HttpExecuteResponse response;
      try {
        response = selectResponse(sendRequest(first));
      } catch (IOException | RuntimeException e) {
        response = endExchange();
        if (response == null) {
          throw e;
        }
      } finally {
        timeout.cancel(false);
      }
      if (isDefinitive(response)) {
        policy.recordResponse(System.nanoTime() - startNanos);
      }
      return response;
    }

    /** The streams of a signed body share their signer, so they cannot be read concurrently. */
    private void bufferBody() throws IOException {
      if (request.contentStreamProvider().isPresent()) {
        try (InputStream body = request.contentStreamProvider().get().newStream()) {
          request =
              HttpExecuteRequest.builder()
                  .request(request.httpRequest())
                  .contentStreamProvider(
                      ContentStreamProvider.fromByteArrayUnsafe(body.readAllBytes()))
                  .build();
        }
      }
    }

    private synchronized ExecutableHttpRequest prepareOriginal() throws IOException {
      if (hasEnded) {
        throw new IOException("the request was aborted");
      }
      original = delegate.prepareRequest(request);
      return original;
    }

    private HttpExecuteResponse selectResponse(HttpExecuteResponse response) throws IOException {
      HttpExecuteResponse earlierResponse = endExchange();
      if (earlierResponse != null) {
        return earlierResponse;
      }
      // The SDK must count a second attempt, because the hedge may still succeed; see
      // WriteFailures.
      if (isHedged()
          && request.httpRequest().method() == SdkHttpMethod.PUT
          && response.httpResponse().statusCode() / 100 == 4
          && !isDefinitive(response)) {
        response.responseBody().ifPresent(AbortableInputStream::abort);
        throw new IOException("a hedged write has status " + response.httpResponse().statusCode());
      }
      return response;
    }

    private synchronized boolean isHedged() {
      return hedge != null;
    }

    /** Returns the hedge's response if it has won, and otherwise aborts the hedge. */
    private synchronized @Nullable HttpExecuteResponse endExchange() {
      hasEnded = true;
      if (hedge != null && hedgeResponse == null) {
        hedge.abort();
      }
      return hedgeResponse;
    }

    private synchronized void startHedge() {
      if (hasEnded || !policy.tryAcquireToken()) {
        return;
      }
      ExecutableHttpRequest second =
          delegate.prepareRequest(
              HttpExecuteRequest.builder()
                  .request(request.httpRequest().toBuilder().putHeader(HEDGE_HEADER, "1").build())
                  .contentStreamProvider(request.contentStreamProvider().orElse(null))
                  .build());
      hedge = second;
      BackgroundThreads.startDetachedTask("s3-hedge", () -> runHedge(second));
    }

    private void runHedge(ExecutableHttpRequest second) {
      try {
        HttpExecuteResponse response = sendRequest(second);
        if (!isDefinitive(response) || !tryWin(response)) {
          second.abort();
        }
      } catch (IOException | RuntimeException _) {
        // The original request determines the outcome.
      }
    }

    private synchronized boolean tryWin(HttpExecuteResponse response) {
      if (hasEnded || original == null) {
        return false;
      }
      hedgeResponse = response;
      original.abort();
      return true;
    }

    /** Returns whether the other request of a pair could not change what this one has shown. */
    private boolean isDefinitive(HttpExecuteResponse response) {
      int status = response.httpResponse().statusCode();
      return response.httpResponse().isSuccessful()
          || status == HttpURLConnection.HTTP_PRECON_FAILED
          || (status == HttpURLConnection.HTTP_NOT_FOUND
              && request.httpRequest().method() != SdkHttpMethod.PUT);
    }

    @Override
    public synchronized void abort() {
      hasEnded = true;
      if (original != null) {
        original.abort();
      }
      if (hedge != null) {
        hedge.abort();
      }
    }
  }
}
