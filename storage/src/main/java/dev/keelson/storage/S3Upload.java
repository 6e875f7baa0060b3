package dev.keelson.storage;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryBudget;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Sends a small object with one request and a large one in parts. If the heap is large enough, a
 * part is sent while the caller writes the next.
 */
final class S3Upload extends ObjectUpload {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Upload.class);

  /** Small enough that a block is never a humongous allocation in the G1 collector. */
  private static final int BLOCK_BYTES = 128 * 1024;

  /** S3 requires at least 5 MiB per part. */
  private static final int PART_BYTES = 48 * BLOCK_BYTES;

  private static final int MAX_PART_COUNT = 10_000;

  /** The parts after the first 50 GB are larger, and are sent one at a time. */
  private static final int SMALL_PART_COUNT = 8_000;

  private static final int LARGE_PART_BYTES = 16 * PART_BYTES;

  /** The parts that may be in flight while another is being written. */
  private static final int MAX_PENDING_PART_COUNT =
      Math.clamp(MemoryBudget.getProcessBudget().getMaxFileBufferBytes() / PART_BYTES / 4, 0, 2);

  static final int PRECONDITION_FAILED = 412;

  private final S3Client client;
  private final S3Writes writes;
  private final S3Location location;
  private final Runnable conditionProbe;
  private final int smallPartCount;
  private final List<byte[]> blocks = new ArrayList<>();
  private final List<CompletedPart> parts = new ArrayList<>();
  private final Deque<PendingPart> pendingParts = new ArrayDeque<>();
  private int bufferedByteCount;
  private long objectLength;
  private @Nullable String uploadId;

  private record PendingPart(List<byte[]> blocks, Future<UploadPartResponse> response) {}

  /** {@code conditionProbe} throws if the server ignores If-None-Match. */
  S3Upload(S3Client client, S3Writes writes, S3Location location, Runnable conditionProbe) {
    this(client, writes, location, conditionProbe, SMALL_PART_COUNT);
  }

  S3Upload(
      S3Client client,
      S3Writes writes,
      S3Location location,
      Runnable conditionProbe,
      int smallPartCount) {
    this.smallPartCount = smallPartCount;
    this.writes = writes;
    this.conditionProbe = conditionProbe;
    this.client = client;
    this.location = location;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int copiedCount = 0; copiedCount < length; ) {
      if (bufferedByteCount == (hasLargeParts() ? LARGE_PART_BYTES : PART_BYTES)) {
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

  /**
   * The condition keeps the second request of a hedged pair from overwriting the first one's
   * object. MinIO deletes a small object if such an overwrite is aborted; see
   * journal/hedged-requests.md.
   */
  @Override
  public ObjectMetadata completeUniqueName() {
    if (uploadId != null) {
      return complete();
    }
    String entityTag =
        location.executeRequest(
            "write",
            () -> {
              try {
                return putObject("*");
              } catch (S3Exception e) {
                if (e.statusCode() != PRECONDITION_FAILED) {
                  throw e;
                }
                return readEntityTag();
              }
            });
    return new ObjectMetadata(location.getUri(), objectLength, entityTag);
  }

  /** Returns the tag of the object that an earlier request of this upload has created. */
  private String readEntityTag() {
    HeadObjectResponse object =
        client.headObject(request -> request.bucket(location.bucket()).key(location.key()));
    if (object.contentLength() != objectLength) {
      throw new KeelsonException(
          ErrorCode.CORRUPT_DATA,
          "Cannot write %s: it exists with %d bytes; expected %d"
              .formatted(location.getUri(), object.contentLength(), objectLength));
    }
    return object.eTag();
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
    pendingParts.forEach(part -> part.response().cancel(true));
    pendingParts.clear();
    if (uploadId != null) {
      // A cancelled writer's thread is interrupted, and the client would then send no request.
      boolean isInterrupted = Thread.interrupted();
      abortUpload(client, location, uploadId);
      uploadId = null;
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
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
    awaitParts(0);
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
    int partNumber = parts.size() + pendingParts.size() + 1;
    if (partNumber > MAX_PART_COUNT) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "Cannot write %s: it exceeds %d bytes"
              .formatted(
                  location.getUri(),
                  (long) SMALL_PART_COUNT * PART_BYTES
                      + (long) (MAX_PART_COUNT - SMALL_PART_COUNT) * LARGE_PART_BYTES));
    }
    pendingParts.add(location.executeRequest("write", () -> startPart(partNumber)));
    blocks.clear();
    bufferedByteCount = 0;
    awaitParts(hasLargeParts() ? 0 : MAX_PENDING_PART_COUNT);
  }

  private boolean hasLargeParts() {
    return parts.size() + pendingParts.size() >= smallPartCount;
  }

  /** A failed part stays pending, so that the upload can never be completed without it. */
  private void awaitParts(int maxPendingCount) {
    while (pendingParts.size() > maxPendingCount) {
      PendingPart part = pendingParts.getFirst();
      String entityTag =
          location
              .executeRequest("write", () -> BackgroundThreads.getResult(part.response()))
              .eTag();
      parts.add(CompletedPart.builder().partNumber(parts.size() + 1).eTag(entityTag).build());
      blocks.addAll(pendingParts.removeFirst().blocks());
    }
  }

  private PendingPart startPart(int partNumber) {
    if (uploadId == null) {
      uploadId =
          client
              .createMultipartUpload(
                  request -> request.bucket(location.bucket()).key(location.key()))
              .uploadId();
    }

    RequestBody body = createBody();
    UploadPartRequest.Builder request =
        UploadPartRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .uploadId(uploadId)
            .partNumber(partNumber);
    return new PendingPart(
        List.copyOf(blocks),
        writes.startRequest(
            location,
            body,
            configuration ->
                client.uploadPart(request.overrideConfiguration(configuration).build(), body)));
  }

  private RequestBody createBody() {
    List<byte[]> content = List.copyOf(blocks);
    int byteCount = bufferedByteCount;
    return RequestBody.fromContentProvider(
        () -> openBlocks(content, byteCount), byteCount, "application/octet-stream");
  }

  private static InputStream openBlocks(List<byte[]> blocks, int byteCount) {
    List<InputStream> streams = new ArrayList<>();
    for (int start = 0; start < byteCount; start += BLOCK_BYTES) {
      int length = Math.min(BLOCK_BYTES, byteCount - start);
      streams.add(new ByteArrayInputStream(blocks.get(start / BLOCK_BYTES), 0, length));
    }
    return new SequenceInputStream(Collections.enumeration(streams));
  }
}
