package dev.keelson.connectors.iceberg.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.base.Suppliers;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ServiceClients;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.util.JsonUtil;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/**
 * Sends authenticated requests to one catalog. It repeats a write only after the server has refused
 * its token, because the outcome of any other failed write is unknown. Thread-safe.
 */
final class RestClient {
  private static final SdkHttpClient HTTP_CLIENT = ServiceClients.createHttpClient();
  private static final Supplier<AwsCredentialsProvider> NODE_CREDENTIALS =
      Suppliers.memoize(ServiceClients::selectCredentials);
  private static final int MAX_READ_ATTEMPT_COUNT = 4;
  private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(100);
  private static final int MAX_RESPONSE_BYTES = 128 << 20;
  private static final long DEFAULT_TOKEN_LIFETIME_SECONDS = 3600;

  private final CatalogOptions options;
  private final RenewedValue<String> accessToken = new RenewedValue<>();

  RestClient(CatalogOptions options) {
    this.options = options;
  }

  RestResponse sendGet(String uri) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        RestResponse response = sendRequest(SdkHttpMethod.GET, uri, "");
        if (!response.isTransientFailure() || attemptCount == MAX_READ_ATTEMPT_COUNT) {
          return response;
        }
      } catch (KeelsonException e) {
        if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE
            || e.getCause() instanceof SocketTimeoutException
            || attemptCount == MAX_READ_ATTEMPT_COUNT) {
          throw e;
        }
      }
      LockSupport.parkNanos(FIRST_RETRY_DELAY.toNanos() << (attemptCount - 1));
      Cancellation.checkInterrupt();
    }
  }

  /** {@code json} is empty for a request without a body. */
  RestResponse sendRequest(SdkHttpMethod method, String uri, String json) {
    RestResponse response = sendAuthenticated(method, uri, json);
    if (response.isUnauthenticated()
        && options.authentication() instanceof CatalogOptions.ClientCredentials) {
      accessToken.discardValue();
      return sendAuthenticated(method, uri, json);
    }
    return response;
  }

  private RestResponse sendAuthenticated(SdkHttpMethod method, String uri, String json) {
    byte[] body = json.getBytes(UTF_8);
    SdkHttpRequest.Builder request =
        createRequest(method, uri, "application/json", body)
            .putHeader("X-Iceberg-Access-Delegation", "vended-credentials");
    options.headers().forEach(request::putHeader);
    return exchangeMessages(
        switch (options.authentication()) {
          case CatalogOptions.Anonymous _ -> request.build();
          case CatalogOptions.BearerToken(String token) ->
              request.putHeader("Authorization", "Bearer " + token).build();
          case CatalogOptions.ClientCredentials credentials ->
              request
                  .putHeader(
                      "Authorization",
                      "Bearer " + accessToken.getValue(() -> requestToken(credentials)))
                  .build();
          case CatalogOptions.SigV4 signing -> signRequest(request.build(), body, signing);
        },
        body);
  }

  private RenewedValue.Lease<String> requestToken(CatalogOptions.ClientCredentials credentials) {
    byte[] form = RESTUtil.encodeFormData(credentials.form()).getBytes(UTF_8);
    SdkHttpRequest.Builder request =
        createRequest(
            SdkHttpMethod.POST, credentials.tokenUri(), "application/x-www-form-urlencoded", form);
    if (credentials.tokenUri().startsWith(options.uri() + "/")) {
      options.headers().forEach(request::putHeader);
    }
    JsonNode response =
        exchangeMessages(request.build(), form)
            .requireSuccess("get an OAuth2 token", ErrorCode.ACCESS_DENIED);
    String token = response.path("access_token").asText();
    if (token.isEmpty() || !CatalogOptions.HEADER_VALUE.matcher(token).matches()) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED,
          "The response of the catalog's OAuth2 server has no valid access_token");
    }
    return new RenewedValue.Lease<>(
        token,
        Duration.ofSeconds(response.path("expires_in").asLong(DEFAULT_TOKEN_LIFETIME_SECONDS)));
  }

  private static SdkHttpRequest signRequest(
      SdkHttpRequest request, byte[] body, CatalogOptions.SigV4 signing) {
    AwsCredentials credentials =
        signing.keys().isPresent()
            ? signing.keys().get()
            : NODE_CREDENTIALS.get().resolveCredentials();
    return AwsV4HttpSigner.create()
        .sign(
            signature ->
                signature
                    .identity(credentials)
                    .request(request)
                    .payload(ContentStreamProvider.fromByteArrayUnsafe(body))
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, signing.serviceName())
                    .putProperty(AwsV4HttpSigner.REGION_NAME, signing.region()))
        .request();
  }

  private static SdkHttpRequest.Builder createRequest(
      SdkHttpMethod method, String uri, String contentType, byte[] body) {
    SdkHttpRequest.Builder request =
        SdkHttpRequest.builder()
            .method(method)
            .uri(URI.create(uri))
            .putHeader("Accept", "application/json");
    return body.length == 0
        ? request
        : request
            .putHeader("Content-Type", contentType)
            .putHeader("Content-Length", Integer.toString(body.length));
  }

  private static RestResponse exchangeMessages(SdkHttpRequest request, byte[] body) {
    HttpExecuteRequest.Builder exchange = HttpExecuteRequest.builder().request(request);
    if (body.length > 0) {
      exchange.contentStreamProvider(ContentStreamProvider.fromByteArrayUnsafe(body));
    }
    try {
      HttpExecuteResponse response = HTTP_CLIENT.prepareRequest(exchange.build()).call();
      try (InputStream content =
          response
              .responseBody()
              .map(InputStream.class::cast)
              .orElseGet(InputStream::nullInputStream)) {
        return new RestResponse(
            response.httpResponse().statusCode(),
            parseBody(content.readNBytes(MAX_RESPONSE_BYTES + 1)));
      }
    } catch (IOException e) {
      Cancellation.checkInterrupt();
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          "Cannot reach the Iceberg catalog at %s:%d: %s"
              .formatted(request.host(), request.port(), e),
          e);
    }
  }

  private static JsonNode parseBody(byte[] content) {
    if (content.length > MAX_RESPONSE_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "A response of the Iceberg catalog exceeds %d bytes; expire the table's snapshots"
              .formatted(MAX_RESPONSE_BYTES));
    }
    try {
      return JsonUtil.mapper().readTree(content);
    } catch (IOException _) {
      // A proxy answers with HTML.
      return MissingNode.getInstance();
    }
  }
}
