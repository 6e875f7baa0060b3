package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.hedging.HedgingHttpClient;
import dev.keelson.storage.throttling.BackpressureClient;
import dev.keelson.storage.throttling.ThrottlingDetector;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.auth.credentials.WebIdentityTokenFileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.profiles.ProfileFileSupplier;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.AttributeMap;

/**
 * Configures S3 clients from the standard {@code AWS_*} variables. Region and defaults mode are
 * always explicit, because the SDK would otherwise ask the instance metadata service for them.
 */
final class S3Clients {
  private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);

  /** A server closes an idle connection, and a request that is sent on it then fails. */
  private static final Duration MAX_CONNECTION_IDLE_TIME = Duration.ofSeconds(5);

  private static final long MIN_WRITE_BYTES_PER_SECOND = 200_000;
  private static final int MAX_ATTEMPT_COUNT = 6;

  /**
   * The delays add up to over 2 s, after which the pool validates an idle connection. After a
   * restart of the server, all attempts could otherwise fail on connections that it has closed.
   */
  private static final BackoffStrategy RETRY_BACKOFF =
      BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(135), Duration.ofSeconds(20));

  /** Throttling counts as an outage once no request to its bucket has succeeded for this long. */
  static final Duration THROTTLING_TIMEOUT = Duration.ofSeconds(60);

  private S3Clients() {}

  static BackpressureClient createClient(
      Map<String, String> environment,
      S3CredentialMonitor credentialMonitor,
      Duration throttlingTimeout) {
    return createClient(
        environment, selectCredentials(environment), credentialMonitor, throttlingTimeout);
  }

  static BackpressureClient createClient(
      Map<String, String> environment,
      AwsCredentialsProvider credentials,
      S3CredentialMonitor credentialMonitor,
      Duration throttlingTimeout) {
    String region =
        findVariable(environment, "AWS_REGION", "AWS_DEFAULT_REGION").orElse("us-east-1");
    S3ClientBuilder builder =
        S3Client.builder()
            .region(Region.of(region))
            .defaultsMode(DefaultsMode.STANDARD)
            .credentialsProvider(credentials)
            .httpClientBuilder(new HttpClientBuilder())
            // Waiting for "100 Continue" costs a round trip, which only a large body is worth.
            .serviceConfiguration(
                configuration -> configuration.expectContinueThresholdInBytes(1L << 20))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            // DeleteObjects needs a checksum, and many compatible servers know only Content-MD5.
            .addPlugin(LegacyMd5Plugin.create())
            .overrideConfiguration(
                configuration ->
                    configuration
                        .addExecutionInterceptor(new S3ResponseVerifier())
                        .addExecutionInterceptor(new ThrottlingDetector())
                        .addExecutionInterceptor(new S3RequestHeaders(environment))
                        .addExecutionInterceptor(credentialMonitor)
                        .retryStrategy(
                            AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MAX_ATTEMPT_COUNT)
                                .backoffStrategy(RETRY_BACKOFF)
                                // With the breaker, one outage would end all retries until requests
                                // succeed again.
                                .circuitBreakerEnabled(false)
                                .retryOnException(S3Clients::isConditionalWriteConflict)
                                .build()));
    findVariable(environment, "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
        .ifPresentOrElse(
            endpoint -> builder.endpointOverride(URI.create(endpoint)).forcePathStyle(true),
            () -> builder.crossRegionAccessEnabled(true));
    return new BackpressureClient(builder.build(), throttlingTimeout);
  }

  /** Apache's client can abort a blocked request, which the JDK's HttpURLConnection cannot. */
  private static final class HttpClientBuilder implements SdkHttpClient.Builder<HttpClientBuilder> {
    @Override
    public SdkHttpClient buildWithDefaults(AttributeMap serviceDefaults) {
      return new InterruptibleHttpClient(
          new HedgingHttpClient(configureHttpClient().buildWithDefaults(serviceDefaults)));
    }
  }

  static Apache5HttpClient.Builder configureHttpClient() {
    return Apache5HttpClient.builder()
        .connectionTimeout(CONNECTION_TIMEOUT)
        .socketTimeout(SOCKET_TIMEOUT)
        // The callers and BackpressureClient limit the concurrency.
        .maxConnections(Integer.MAX_VALUE)
        .connectionMaxIdleTime(MAX_CONNECTION_IDLE_TIME)
        .expectContinueEnabled(false);
  }

  static Duration getWriteTimeout(long bodyLength) {
    return SOCKET_TIMEOUT.plusSeconds(bodyLength / MIN_WRITE_BYTES_PER_SECOND);
  }

  /** S3 answers 409 to a conditional write that overlaps another write, and expects a retry. */
  private static boolean isConditionalWriteConflict(Throwable failure) {
    return failure instanceof S3Exception response
        && response.statusCode() == HttpURLConnection.HTTP_CONFLICT;
  }

  static AwsCredentialsProvider selectCredentials(Map<String, String> environment) {
    Optional<String> keyId = findVariable(environment, "AWS_ACCESS_KEY_ID");
    Optional<String> secretKey = findVariable(environment, "AWS_SECRET_ACCESS_KEY");
    if (keyId.isPresent() && secretKey.isPresent()) {
      return StaticCredentialsProvider.create(
          findVariable(environment, "AWS_SESSION_TOKEN")
              .<AwsCredentials>map(
                  token -> AwsSessionCredentials.create(keyId.get(), secretKey.get(), token))
              .orElseGet(() -> AwsBasicCredentials.create(keyId.get(), secretKey.get())));
    }
    if ("false".equalsIgnoreCase(environment.get("AWS_EC2_METADATA_DISABLED"))) {
      return DefaultCredentialsProvider.builder().build();
    }
    Optional<String> tokenFile = findVariable(environment, "AWS_WEB_IDENTITY_TOKEN_FILE");
    Optional<String> roleArn = findVariable(environment, "AWS_ROLE_ARN");
    if (tokenFile.isPresent() && roleArn.isPresent()) {
      return WebIdentityTokenFileCredentialsProvider.builder()
          .webIdentityTokenFile(Path.of(tokenFile.get()))
          .roleArn(roleArn.get())
          .roleSessionName(findVariable(environment, "AWS_ROLE_SESSION_NAME").orElse("keelson"))
          .build();
    }
    return findVariable(environment, "AWS_PROFILE")
        // This supplier reads the profile's files again when they change.
        .map(
            name ->
                ProfileCredentialsProvider.builder()
                    .profileName(name)
                    .profileFile(ProfileFileSupplier.defaultSupplier())
                    .build())
        .orElseThrow(
            () ->
                new KeelsonException(
                    ErrorCode.ACCESS_DENIED,
                    "No S3 credentials on this node; set AWS_ACCESS_KEY_ID and"
                        + " AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or"
                        + " AWS_WEB_IDENTITY_TOKEN_FILE and AWS_ROLE_ARN, or"
                        + " AWS_EC2_METADATA_DISABLED=false to use the instance role"));
  }

  static Optional<String> findVariable(Map<String, String> environment, String... names) {
    return Arrays.stream(names)
        .map(environment::get)
        .filter(Objects::nonNull)
        .filter(value -> !value.isBlank())
        .findFirst();
  }
}
