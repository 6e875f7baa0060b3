package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.LongFunction;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** Sends requests that have a body, with a timeout and with the digest that a bucket requires. */
final class S3Writes {
  private final S3Client client;
  private final LongFunction<Duration> attemptTimeout;

  /** Buckets with Object Lock require Content-MD5. Other buckets are spared its CPU time. */
  private final Set<String> bucketsRequiringDigest = ConcurrentHashMap.newKeySet();

  /** {@code attemptTimeout} gives the time limit of one attempt from the length of its body. */
  S3Writes(S3Client client, LongFunction<Duration> attemptTimeout) {
    this.client = client;
    this.attemptTimeout = attemptTimeout;
  }

  /** Calls {@code request}, which must send {@code body} with the configuration that it gets. */
  <T> T sendBody(
      S3Location location, RequestBody body, Function<AwsRequestOverrideConfiguration, T> request) {
    return awaitResponse(location, startRequest(location, body, request));
  }

  /**
   * Starts {@link #sendBody} on a virtual thread. A socket has no write timeout, and the SDK ends a
   * late attempt by interrupting its thread. Only on a virtual thread does an interrupt end a
   * blocked write.
   */
  <T> Future<T> startRequest(
      S3Location location, RequestBody body, Function<AwsRequestOverrideConfiguration, T> request) {
    FutureTask<T> task =
        new FutureTask<>(
            () -> {
              boolean hasDigest = bucketsRequiringDigest.contains(location.bucket());
              try {
                return request.apply(configureRequest(body, hasDigest));
              } catch (S3Exception e) {
                if (isUnnamedRefusal(e)) {
                  checkCredentials(location);
                  // The credentials may have been renewed before the check.
                  return request.apply(configureRequest(body, hasDigest));
                }
                if (hasDigest || !isMissingDigestError(e)) {
                  throw e;
                }
                T response = request.apply(configureRequest(body, true));
                bucketsRequiringDigest.add(location.bucket());
                return response;
              }
            });
    Thread.ofVirtual().name("s3-write").start(task);
    return task;
  }

  private AwsRequestOverrideConfiguration configureRequest(RequestBody body, boolean hasDigest)
      throws IOException {

    AwsRequestOverrideConfiguration.Builder configuration =
        AwsRequestOverrideConfiguration.builder()
            .apiCallAttemptTimeout(
                attemptTimeout.apply(body.optionalContentLength().orElseThrow()));
    if (hasDigest) {
      configuration.putHeader(
          "Content-MD5", Md5Utils.md5AsBase64(body.contentStreamProvider().newStream()));
    }
    return configuration.build();
  }

  /** The JDK discards the body of a response that arrives before the request's body is sent. */
  private static boolean isUnnamedRefusal(S3Exception response) {
    return response.statusCode() == HttpURLConnection.HTTP_FORBIDDEN && lacksErrorName(response);
  }

  private static boolean lacksErrorName(S3Exception response) {
    return response.awsErrorDetails() == null || response.awsErrorDetails().errorCode() == null;
  }

  /** Sends a GET, and throws its error if that is an outage, such as expired credentials. */
  private void checkCredentials(S3Location location) {
    try {
      location.requestFirstByte(client);
    } catch (S3Exception e) {
      if (e.statusCode() >= HttpURLConnection.HTTP_INTERNAL_ERROR
          || (e.awsErrorDetails() != null
              && S3CredentialMonitor.OUTAGE_ERROR_NAME.equals(e.awsErrorDetails().errorCode()))) {
        throw e;
      }
    }
  }

  /** S3 uses the general code InvalidRequest, so only the message names the missing header. */
  private static boolean isMissingDigestError(S3Exception response) {
    return response.statusCode() == HttpURLConnection.HTTP_BAD_REQUEST
        && (lacksErrorName(response)
            || String.valueOf(response.getMessage()).matches("(?is).*content-md5.*"));
  }

  static <T> T awaitResponse(S3Location location, Future<T> task) {
    try {
      return task.get();
    } catch (InterruptedException e) {
      task.cancel(true);
      Thread.currentThread().interrupt();
      throw new KeelsonException(
          ErrorCode.CANCELLED, "Cannot write %s: interrupted".formatted(location.getUri()), e);
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case RuntimeException failure -> throw failure;
        case Error error -> throw error;
        case null, default -> throw new IllegalStateException(e);
      }
    }
  }
}
