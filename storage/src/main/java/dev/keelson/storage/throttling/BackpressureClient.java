package dev.keelson.storage.throttling;

import dev.keelson.columnar.Backoff;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.services.s3.DelegatingS3Client;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Request;

/**
 * Treats throttling as backpressure: it limits a bucket's requests, and repeats a throttled request
 * for as long as the bucket serves others.
 */
public final class BackpressureClient extends DelegatingS3Client {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackpressureClient.class);
  private static final Backoff BACKOFF = new Backoff(20, 2_000);
  private static final Duration MAX_PERMIT_WAIT = Duration.ofSeconds(2);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(1);

  /** In stall timeouts, the limit for a request whose key alone is throttled. */
  private static final int REQUEST_TIMEOUT_FACTOR = 5;

  private static final LongAdder THROTTLED_COUNT = new LongAdder();

  private final Duration stallTimeout;
  private final Supplier<RequestLimiter> limiterFactory;
  private final Map<String, Bucket> bucketsByName = new ConcurrentHashMap<>();

  private static final class Bucket {
    final RequestLimiter limiter;
    volatile long lastSuccessNanos = System.nanoTime();
    volatile long nextWarningNanos = System.nanoTime();

    Bucket(RequestLimiter limiter) {
      this.limiter = limiter;
    }
  }

  /**
   * Wraps a client that has a {@link ThrottlingDetector}.
   *
   * @param stallTimeout how long a request is repeated while none to its bucket succeeds
   */
  public BackpressureClient(S3Client client, Duration stallTimeout) {
    this(client, stallTimeout, () -> new ConcurrencyLimiter(MAX_PERMIT_WAIT));
  }

  private BackpressureClient(
      S3Client client, Duration stallTimeout, Supplier<RequestLimiter> limiterFactory) {
    super(client);
    this.stallTimeout = stallTimeout;
    this.limiterFactory = limiterFactory;
  }

  /** Returns the throttled requests of all clients in this process. */
  public static long getThrottledCount() {
    return THROTTLED_COUNT.sum();
  }

  /** Returns a client on the same connections, whose requests yield to those of this one. */
  public BackpressureClient createLowPriorityClient() {
    return new BackpressureClient(
        (S3Client) delegate(), stallTimeout, () -> new AdaptiveRateLimiter(System::nanoTime));
  }

  @Override
  protected <T extends S3Request, R> R invokeOperation(T request, Function<T, R> operation) {
    String bucketName = request.getValueForField("Bucket", String.class).orElse("");
    Bucket bucket =
        bucketsByName.computeIfAbsent(bucketName, _ -> new Bucket(limiterFactory.get()));
    long startNanos = System.nanoTime();
    try {
      for (int retryIndex = 0; ; retryIndex++) {
        long generation = bucket.limiter.acquirePermit();
        try {
          R response = operation.apply(request);
          bucket.lastSuccessNanos = System.nanoTime();
          bucket.limiter.increaseLimit();
          return response;
        } catch (ThrottledException e) {
          bucket.limiter.decreaseLimit(generation);
          logThrottling(bucket, bucketName);
          checkTimeouts(bucket, startNanos, e);
        } catch (S3Exception e) {
          // WriteFailures must see that an earlier attempt of the write may still arrive.
          throw retryIndex == 0 ? e : e.toBuilder().numAttempts(retryIndex + 1).build();
        } finally {
          bucket.limiter.releasePermit();
        }
        long delayMillis = BACKOFF.getDelayMillis(retryIndex);
        Thread.sleep(ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw AbortedException.create("interrupted while the server throttles requests", e);
    }
  }

  private static void logThrottling(Bucket bucket, String bucketName) {
    long nowNanos = System.nanoTime();
    if (nowNanos - bucket.nextWarningNanos >= 0) {
      bucket.nextWarningNanos = nowNanos + WARNING_INTERVAL.toNanos();
      LOGGER.warn("The server throttles requests to bucket {}; sending fewer", bucketName);
    }
  }

  private void checkTimeouts(Bucket bucket, long startNanos, ThrottledException throttling) {
    long nowNanos = System.nanoTime();
    long elapsedNanos = nowNanos - startNanos;
    if (Math.min(elapsedNanos, nowNanos - bucket.lastSuccessNanos) >= stallTimeout.toNanos()
        || elapsedNanos >= REQUEST_TIMEOUT_FACTOR * stallTimeout.toNanos()) {
      throw SdkClientException.create(
          "the server has throttled the request for %d ms (%s)"
              .formatted(Duration.ofNanos(elapsedNanos).toMillis(), throttling.getMessage()));
    }
  }
}
