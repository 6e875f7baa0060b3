package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.UncheckedIOException;
import java.util.function.Supplier;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.exception.AbortedException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The bucket and key of an {@code s3://} URI. */
record S3Location(String bucket, String key) {
  static S3Location parseUri(String uri) {
    String[] parts = uri.substring(ObjectUris.S3_PREFIX.length()).split("/", 2);
    if (parts[0].isEmpty()) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "URI '%s' has no bucket; expected s3://bucket/key".formatted(uri));
    }
    return new S3Location(parts[0], parts.length == 2 ? parts[1] : "");
  }

  String getUri() {
    return ObjectUris.S3_PREFIX + bucket + "/" + key;
  }

  /** Returns the prefix of the keys below this location. */
  String getDirectoryPrefix() {
    return key.isEmpty() || key.endsWith("/") ? key : key + "/";
  }

  /** Sends a GET, because its error response has a body that names the error. */
  void requestFirstByte(S3Client client) {
    var _ =
        client.getObject(
            request -> request.bucket(bucket).key(key).range("bytes=0-0"), (headers, _) -> headers);
  }

  /** Runs {@code request} and translates its failure into an error that names this location. */
  <T> T executeRequest(String operation, Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException e) {
      // The SDK wraps what a response handler throws.
      for (Throwable cause = e.getCause(); cause != null; cause = cause.getCause()) {
        if (cause instanceof KeelsonException error
            && error.getErrorCode() == ErrorCode.LIMIT_EXCEEDED) {
          throw error;
        }
      }
      throw new KeelsonException(
          classifyFailure(e), "Cannot %s %s: %s".formatted(operation, getUri(), e.getMessage()), e);
    }
  }

  private static ErrorCode classifyFailure(RuntimeException failure) {
    if (failure instanceof S3Exception response) {
      AwsErrorDetails details = response.awsErrorDetails();
      return response.isRetryableException()
          ? ErrorCode.SERVICE_UNAVAILABLE
          : classifyResponse(
              response.statusCode(), details == null ? "" : String.valueOf(details.errorCode()));
    }
    return failure instanceof AbortedException
        ? ErrorCode.CANCELLED
        : ErrorCode.SERVICE_UNAVAILABLE;
  }

  private static ErrorCode classifyResponse(int status, String errorName) {
    return switch (errorName) {
      case S3CredentialMonitor.OUTAGE_ERROR_NAME -> ErrorCode.SERVICE_UNAVAILABLE;
      case "InvalidToken" -> ErrorCode.ACCESS_DENIED;
      // The connection broke, or an upload was completed by a request whose response was lost.
      case "IncompleteBody", "RequestTimeout", "NoSuchUpload" -> ErrorCode.SERVICE_UNAVAILABLE;
      default ->
          switch (status) {
            case 301, 400 -> ErrorCode.INVALID_ARGUMENT;
            case 401, 403 -> ErrorCode.ACCESS_DENIED;
            case 404 -> ErrorCode.PATH_NOT_FOUND;
            case 405, 501 -> ErrorCode.UNSUPPORTED;
            default -> ErrorCode.SERVICE_UNAVAILABLE;
          };
    };
  }
}
