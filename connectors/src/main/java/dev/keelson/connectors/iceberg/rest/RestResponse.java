package dev.keelson.connectors.iceberg.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.net.HttpURLConnection;
import software.amazon.awssdk.http.HttpStatusCode;

/** An HTTP response of a catalog. {@code body} is missing if it is no JSON. */
record RestResponse(int status, JsonNode body) {
  private static final int MAX_MESSAGE_LENGTH = 500;

  boolean isSuccessful() {
    return status / 100 == 2;
  }

  /** Returns whether the same request may succeed later. A write may also have been applied. */
  boolean isTransientFailure() {
    return status >= 500
        || status == HttpURLConnection.HTTP_CLIENT_TIMEOUT
        || status == HttpStatusCode.THROTTLING;
  }

  /** 419 is the specification's status for an expired token. */
  boolean isUnauthenticated() {
    return status == HttpURLConnection.HTTP_UNAUTHORIZED || status == 419;
  }

  /**
   * Returns the body of a successful response.
   *
   * @param action follows "Cannot" in the error
   * @param rejectionCode the code of a refusal that is about neither credentials nor availability
   */
  JsonNode requireSuccess(String action, ErrorCode rejectionCode) {
    if (isSuccessful()) {
      return body;
    }
    ErrorCode code =
        isTransientFailure()
            ? ErrorCode.SERVICE_UNAVAILABLE
            : isUnauthenticated() || status == HttpURLConnection.HTTP_FORBIDDEN
                ? ErrorCode.ACCESS_DENIED
                : rejectionCode;
    // The text of an authentication or authorization error can quote the credentials.
    String reason =
        code == ErrorCode.ACCESS_DENIED
            ? "it does not accept the credentials"
                + (isUnauthenticated() ? "" : " for this request")
            : Ascii.truncate(
                body.at("/error/message").asText(body.path("error").asText()),
                MAX_MESSAGE_LENGTH,
                "...");
    throw new KeelsonException(
        code,
        "Cannot %s: the Iceberg catalog answers with HTTP status %d%s"
            .formatted(action, status, reason.isEmpty() ? "" : ": " + reason));
  }

  /** Omits the body, which can have credentials. */
  @Override
  public String toString() {
    return "RestResponse[status=" + status + "]";
  }
}
