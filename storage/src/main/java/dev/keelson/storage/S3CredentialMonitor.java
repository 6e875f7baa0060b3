package dev.keelson.storage;

import java.util.Set;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Reports expired and revoked credentials as an outage, because their renewal ends it. Credentials
 * that the server has never accepted from this client are a configuration error instead.
 */
final class S3CredentialMonitor implements ExecutionInterceptor {
  /** Replaces the server's name of such an error. */
  static final String OUTAGE_ERROR_NAME = "CredentialsExpired";

  private static final Set<String> EXPIRY_ERROR_NAMES =
      Set.of("ExpiredToken", "TokenRefreshRequired");
  private static final Set<String> AUTHENTICATION_ERROR_NAMES =
      Set.of("InvalidAccessKeyId", "InvalidToken", "InvalidTokenId", "SignatureDoesNotMatch");

  private volatile boolean hasAuthenticated;

  void assumeAuthenticated() {
    hasAuthenticated = true;
  }

  @Override
  public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
    if (context.httpResponse().isSuccessful()) {
      hasAuthenticated = true;
    }
  }

  @Override
  public Throwable modifyException(
      Context.FailedExecution context, ExecutionAttributes attributes) {
    if (context.exception() instanceof S3Exception response && response.awsErrorDetails() != null) {
      String errorName = String.valueOf(response.awsErrorDetails().errorCode());
      if (EXPIRY_ERROR_NAMES.contains(errorName)
          || (hasAuthenticated && AUTHENTICATION_ERROR_NAMES.contains(errorName))) {
        String message =
            "the server no longer accepts this node's S3 credentials (%s); renew them"
                .formatted(errorName);
        return response.toBuilder()
            .message(message)
            .awsErrorDetails(
                response.awsErrorDetails().toBuilder()
                    .errorCode(OUTAGE_ERROR_NAME)
                    .errorMessage(message)
                    .build())
            .build();
      }
    }
    return context.exception();
  }
}
