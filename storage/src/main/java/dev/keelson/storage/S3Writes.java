package dev.keelson.storage;

import dev.keelson.columnar.BackgroundThreads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  }

  /** Runs {@link #sendBody} in the background. */
  <T> Future<T> startRequest(
      S3Location location, RequestBody body, Function<AwsRequestOverrideConfiguration, T> request) {
    FutureTask<T> task = new FutureTask<>(() -> sendBody(location, body, request));
    BackgroundThreads.startTask("s3-write", task);
    return task;
  }

  /** A socket has no write timeout, so each attempt gets a time limit. */
  private AwsRequestOverrideConfiguration configureRequest(RequestBody body, boolean hasDigest) {
    AwsRequestOverrideConfiguration.Builder configuration =
        AwsRequestOverrideConfiguration.builder()
            .apiCallAttemptTimeout(
                attemptTimeout.apply(body.optionalContentLength().orElseThrow()));
    if (hasDigest) {
      try {
        configuration.putHeader(
            "Content-MD5", Md5Utils.md5AsBase64(body.contentStreamProvider().newStream()));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return configuration.build();
  }

  /** A response that arrives before the request's body is sent may lack its own body. */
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
}
