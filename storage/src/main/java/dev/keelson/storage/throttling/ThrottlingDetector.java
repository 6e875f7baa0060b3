package dev.keelson.storage.throttling;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.Optional;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;

/** Passes a throttled request to {@link BackpressureClient} instead of the SDK's few retries. */
public final class ThrottlingDetector implements ExecutionInterceptor {
  private static final int TOO_MANY_REQUESTS = 429;

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    int status = context.httpResponse().statusCode();
    if (status != HttpURLConnection.HTTP_UNAVAILABLE && status != TOO_MANY_REQUESTS) {
      return context.responseBody();
    }
    try (InputStream body = context.responseBody().orElseGet(InputStream::nullInputStream)) {
      byte[] content = body.readAllBytes();
      // The response to HEAD has no body that could name another cause.
      if (status == TOO_MANY_REQUESTS
          || context.httpRequest().method() == SdkHttpMethod.HEAD
          || new String(content, ISO_8859_1).contains("<Code>SlowDown</Code>")) {
        throw new ThrottledException("status " + status);
      }
      return Optional.of(new ByteArrayInputStream(content));
    } catch (IOException | UncheckedIOException e) {
      throw RetryableException.create("Cannot read the response: " + e, e);
    }
  }
}
