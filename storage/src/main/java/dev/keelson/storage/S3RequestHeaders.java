package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/** Adds the headers that a bucket's policy may require: its encryption, and who pays. */
final class S3RequestHeaders implements ExecutionInterceptor {
  private static final String ENCRYPTION = "AWS_S3_ENCRYPTION";
  private static final String KMS_KEY_ID = "AWS_S3_KMS_KEY_ID";
  private static final String REQUESTER_PAYS = "AWS_S3_REQUESTER_PAYS";

  private final Optional<String> encryption;
  private final Optional<String> keyId;
  private final boolean isRequesterPaying;

  S3RequestHeaders(Map<String, String> environment) {
    keyId = S3Clients.findVariable(environment, KMS_KEY_ID);
    encryption =
        keyId.isPresent()
            ? findChoice(environment, ENCRYPTION, "aws:kms", "aws:kms:dsse")
                .or(() -> Optional.of("aws:kms"))
            : findChoice(environment, ENCRYPTION, "AES256", "aws:kms", "aws:kms:dsse");
    isRequesterPaying =
        findChoice(environment, REQUESTER_PAYS, "true", "false").equals(Optional.of("true"));
  }

  private static Optional<String> findChoice(
      Map<String, String> environment, String name, String... choices) {
    Optional<String> value = S3Clients.findVariable(environment, name);
    if (value.isPresent() && !List.of(choices).contains(value.get())) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The variable %s of this node is '%s'; expected one of %s"
              .formatted(name, value.get(), String.join(", ", choices)));
    }
    return value;
  }

  @Override
  public SdkHttpRequest modifyHttpRequest(
      Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
    SdkHttpRequest.Builder request = context.httpRequest().toBuilder();
    if (isRequesterPaying) {
      request.putHeader("x-amz-request-payer", "requester");
    }
    // S3 refuses these headers in any request that does not create an object.
    if (context.request() instanceof PutObjectRequest
        || context.request() instanceof CreateMultipartUploadRequest) {
      encryption.ifPresent(value -> request.putHeader("x-amz-server-side-encryption", value));
      keyId.ifPresent(id -> request.putHeader("x-amz-server-side-encryption-aws-kms-key-id", id));
    }
    return request.build();
  }
}
