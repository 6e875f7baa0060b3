package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** Sends a small object with one request and a large one in parts, buffering one part. */
final class S3Upload extends ObjectUpload {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Upload.class);

  /** Small enough that a block is never a humongous allocation in the G1 collector. */
  private static final int BLOCK_BYTES = 128 * 1024;

  /** S3 requires at least 5 MiB per part. */
  private static final int PART_BYTES = 48 * BLOCK_BYTES;

  private static final int MAX_PART_COUNT = 10_000;

  static final int PRECONDITION_FAILED = 412;

  private final S3Client client;
  private final S3Writes writes;
  private final S3Location location;
  private final Runnable conditionProbe;
  private final List<byte[]> blocks = new ArrayList<>();
  private final List<CompletedPart> parts = new ArrayList<>();
  private int bufferedByteCount;
  private long objectLength;
  private @Nullable String uploadId;

  /** {@code conditionProbe} throws if the server ignores If-None-Match. */
  S3Upload(S3Client client, S3Writes writes, S3Location location, Runnable conditionProbe) {
    this.writes = writes;
    this.conditionProbe = conditionProbe;
    this.client = client;
    this.location = location;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int copiedCount = 0; copiedCount < length; ) {
      if (bufferedByteCount == PART_BYTES) {
        uploadPart();
      }
      int blockIndex = bufferedByteCount / BLOCK_BYTES;
      if (blockIndex == blocks.size()) {
        blocks.add(new byte[BLOCK_BYTES]);
      }
      int blockOffset = bufferedByteCount % BLOCK_BYTES;
      int count = Math.min(length - copiedCount, BLOCK_BYTES - blockOffset);
      System.arraycopy(bytes, offset + copiedCount, blocks.get(blockIndex), blockOffset, count);
      copiedCount += count;
      bufferedByteCount += count;
    }
    objectLength += length;
  }

  @Override
  public ObjectMetadata complete() {
    String entityTag = location.executeRequest("write", () -> sendLastRequest(null));
    return new ObjectMetadata(location.getUri(), objectLength, entityTag);
  }

  @Override
  public boolean completeIfAbsent() {
    conditionProbe.run();
    return location.executeRequest(
        "create",
        () -> {
          try {
            sendLastRequest("*");
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() == PRECONDITION_FAILED
                || "NoSuchUpload".equals(e.awsErrorDetails().errorCode())) {
              return false;
            }
            throw e;
          }
        });
  }

  @Override
  public void close() {
    if (uploadId != null) {
      abortUpload(client, location, uploadId);
      uploadId = null;
    }
  }

  /** Only logs a failure, which leaves parts that no reader sees. */
  static void abortUpload(S3Client client, S3Location location, String uploadId) {
    try {
      location.executeRequest(
          "abort the upload of",
          () ->
              client.abortMultipartUpload(
                  request ->
                      request.bucket(location.bucket()).key(location.key()).uploadId(uploadId)));
    } catch (KeelsonException e) {
      LOGGER.warn(e.getMessage());
    }
  }

  private String sendLastRequest(@Nullable String ifNoneMatch) {
    return uploadId == null ? putObject(ifNoneMatch) : completeParts(ifNoneMatch);
  }

  private String putObject(@Nullable String ifNoneMatch) {
    RequestBody body = createBody();
    return writes
        .sendBody(
            location,
            body,
            configuration ->
                client.putObject(
                    request ->
                        request
                            .bucket(location.bucket())
                            .key(location.key())
                            .ifNoneMatch(ifNoneMatch)
                            .overrideConfiguration(configuration),
                    body))
        .eTag();
  }

  private String completeParts(@Nullable String ifNoneMatch) {
    uploadPart();
    String entityTag =
        client
            .completeMultipartUpload(
                request ->
                    request
                        .bucket(location.bucket())
                        .key(location.key())
                        .uploadId(uploadId)
                        .ifNoneMatch(ifNoneMatch)
                        .multipartUpload(upload -> upload.parts(parts)))
            .eTag();
    uploadId = null;
    return entityTag;
  }

  private void uploadPart() {
    if (parts.size() == MAX_PART_COUNT) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "Cannot write %s: it exceeds %d bytes"
              .formatted(location.getUri(), (long) MAX_PART_COUNT * PART_BYTES));
    }
    parts.add(location.executeRequest("write", this::sendPart));
    bufferedByteCount = 0;
  }

  private CompletedPart sendPart() {
    if (uploadId == null) {
      uploadId =
          client
              .createMultipartUpload(
                  request -> request.bucket(location.bucket()).key(location.key()))
              .uploadId();
    }
    int partNumber = parts.size() + 1;
    RequestBody body = createBody();
    UploadPartRequest.Builder request =
        UploadPartRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .uploadId(uploadId)
            .partNumber(partNumber);
    String entityTag =
        writes
            .sendBody(
                location,
                body,
                configuration ->
                    client.uploadPart(request.overrideConfiguration(configuration).build(), body))
            .eTag();
    return CompletedPart.builder().partNumber(partNumber).eTag(entityTag).build();
  }

  private RequestBody createBody() {
    return RequestBody.fromContentProvider(
        this::openBuffer, bufferedByteCount, "application/octet-stream");
  }

  private InputStream openBuffer() {
    List<InputStream> streams = new ArrayList<>();
    for (int start = 0; start < bufferedByteCount; start += BLOCK_BYTES) {
      int length = Math.min(BLOCK_BYTES, bufferedByteCount - start);
      streams.add(new ByteArrayInputStream(blocks.get(start / BLOCK_BYTES), 0, length));
    }
    return new SequenceInputStream(Collections.enumeration(streams));
  }
}
