package dev.keelson.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/**
 * Makes the SDK retry a response whose XML document is missing or truncated. It would otherwise
 * parse a missing body as an empty listing, and a truncated error as one without a code or with an
 * unchecked exception.
 */
final class S3ResponseVerifier implements ExecutionInterceptor {
  /** The longest document lists 1,000 escaped keys of 1 KiB each. */
  private static final int MAX_DOCUMENT_BYTES = 8 << 20;

  /** Captures the root element's name, and the slash of an empty element. */
  private static final Pattern ROOT_TAG =
      Pattern.compile(
          "[^<]*(?:<[?!][^>]*>\\s*)*<([\\w:]*(?:Result|Output|Response|Error))(?:\\s[^>]*?)?(/?)>");

  @Override
  public Optional<InputStream> modifyHttpResponseContent(
      Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
    boolean requiresDocument = requiresDocument(context);
    if (!requiresDocument
        && (context.httpResponse().isSuccessful() || context.responseBody().isEmpty())) {
      return context.responseBody();
    }
    try (InputStream body = context.responseBody().orElseGet(InputStream::nullInputStream)) {
      byte[] content = body.readNBytes(MAX_DOCUMENT_BYTES + 1);
      if (content.length > MAX_DOCUMENT_BYTES) {
        throw new IOException(
            "the body with status %d has over %d bytes; expected an S3 document"
                .formatted(context.httpResponse().statusCode(), MAX_DOCUMENT_BYTES));
      }
      if (requiresDocument
          && !mayLackDigest(context, content)
          && !isCompleteDocument(new String(content, ISO_8859_1))) {
        throw new EOFException(
            "the body of %d bytes with status %d is not a complete S3 document"
                .formatted(content.length, context.httpResponse().statusCode()));
      }
      return Optional.of(new ByteArrayInputStream(content));
    } catch (IOException | UncheckedIOException e) {
      throw RetryableException.create("Cannot read the response: " + e, e);
    }
  }

  /**
   * {@link S3Writes} repeats an upload with its digest if the server gave no reason to refuse it.
   */
  private static boolean mayLackDigest(Context.ModifyHttpResponse context, byte[] content) {
    return content.length == 0
        && context.httpResponse().statusCode() == HttpURLConnection.HTTP_BAD_REQUEST
        && context.httpRequest().method() == SdkHttpMethod.PUT
        && context.httpRequest().firstMatchingHeader("Content-MD5").isEmpty();
  }

  private static boolean requiresDocument(Context.ModifyHttpResponse context) {
    if (!context.httpResponse().isSuccessful()) {
      // These statuses have several meanings, which only the error code distinguishes.
      int status = context.httpResponse().statusCode();
      return context.httpRequest().method() != SdkHttpMethod.HEAD
          && (status == HttpURLConnection.HTTP_BAD_REQUEST
              || status == HttpURLConnection.HTTP_NOT_FOUND);
    }
    SdkRequest request = context.request();
    return request instanceof ListObjectsV2Request
        || request instanceof ListMultipartUploadsRequest
        || request instanceof DeleteObjectsRequest
        || request instanceof CreateMultipartUploadRequest
        || request instanceof CompleteMultipartUploadRequest;
  }

  private static boolean isCompleteDocument(String text) {
    Matcher root = ROOT_TAG.matcher(text);
    return root.lookingAt()
        && (!root.group(2).isEmpty() || text.stripTrailing().endsWith("</" + root.group(1) + ">"));
  }
}
