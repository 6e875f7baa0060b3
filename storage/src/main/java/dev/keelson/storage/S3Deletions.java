package dev.keelson.storage;

import dev.keelson.columnar.Backoff;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/** Deletes many objects with few requests, and the parts of uploads that were never completed. */
record S3Deletions(S3Client client) {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Deletions.class);
  private static final int MAX_KEYS_PER_REQUEST = 1000;
  private static final Set<String> TRANSIENT_ERROR_NAMES =
      Set.of("SlowDown", "InternalError", "ServiceUnavailable");

  /** MinIO reports a version under Object Lock as an invalid request. */
  private static final Set<String> REFUSAL_ERROR_NAMES = Set.of("AccessDenied", "InvalidRequest");

  private static final Backoff BACKOFF = new Backoff(50, 2_000);

  void deleteObjects(List<String> uris) {
    for (List<S3Location> locations :
        uris.stream()
            .map(S3Location::parseUri)
            .collect(Collectors.groupingBy(S3Location::bucket))
            .values()) {
      deleteVersions(
          locations.getFirst().bucket(),
          locations.stream()
              .map(location -> ObjectIdentifier.builder().key(location.key()).build())
              .toList());
    }
  }

  /** An identifier without a version deletes the current one. */
  void deleteVersions(String bucket, List<ObjectIdentifier> objects) {
    objects.stream()
        .gather(Gatherers.windowFixed(MAX_KEYS_PER_REQUEST))
        .forEach(batch -> deleteBatch(bucket, batch));
  }

  /**
   * The parts of a dead writer are in no listing of objects, but S3 stores them until the abort.
   */
  void abortUploads(S3Location directory) {
    try {
      for (MultipartUpload upload :
          directory.executeRequest("list the uploads in", () -> listUploads(directory))) {
        S3Upload.abortUpload(
            client, new S3Location(directory.bucket(), upload.key()), upload.uploadId());
      }
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.ACCESS_DENIED
          && e.getErrorCode() != ErrorCode.UNSUPPORTED) {
        throw e;
      }
      LOGGER.warn("{}; unfinished uploads stay until a lifecycle rule aborts them", e.getMessage());
    }
  }

  private List<MultipartUpload> listUploads(S3Location directory) {
    return client
        .listMultipartUploadsPaginator(
            request -> request.bucket(directory.bucket()).prefix(directory.getDirectoryPrefix()))
        .uploads()
        .stream()
        .toList();
  }

  /** Repeats the deletion of the keys with a transient error for as long as their number falls. */
  private void deleteBatch(String bucket, List<ObjectIdentifier> objects) {
    List<S3Error> errors = requestDeletion(bucket, objects);
    long lastProgressNanos = System.nanoTime();
    int retryIndex = 0;
    while (!errors.isEmpty()) {
      boolean hasTimedOut =
          System.nanoTime() - lastProgressNanos >= S3Clients.THROTTLING_TIMEOUT.toNanos();
      for (S3Error error : errors) {
        if (hasTimedOut || !TRANSIENT_ERROR_NAMES.contains(String.valueOf(error.code()))) {
          throw createDeletionError(bucket, error);
        }
      }
      // After an interrupt, the next request fails as cancelled.
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(BACKOFF.getDelayMillis(retryIndex++)));
      int keyCount = errors.size();
      // A server need not repeat the version in its error.
      Set<String> failedKeys = errors.stream().map(S3Error::key).collect(Collectors.toSet());
      errors =
          requestDeletion(
              bucket,
              objects.stream().filter(object -> failedKeys.contains(object.key())).toList());
      if (errors.size() < keyCount) {
        lastProgressNanos = System.nanoTime();
        retryIndex = 0;
      }
    }
  }

  private List<S3Error> requestDeletion(String bucket, List<ObjectIdentifier> keys) {
    S3Location first = new S3Location(bucket, keys.getFirst().key());
    // The status is 200 even if no key was deleted.
    return first.executeRequest(
        "delete",
        () ->
            client
                .deleteObjects(
                    request ->
                        request
                            .bucket(first.bucket())
                            .delete(delete -> delete.objects(keys).quiet(true)))
                .errors());
  }

  private static KeelsonException createDeletionError(String bucket, S3Error error) {
    return new KeelsonException(
        REFUSAL_ERROR_NAMES.contains(String.valueOf(error.code()))
            ? ErrorCode.ACCESS_DENIED
            : ErrorCode.SERVICE_UNAVAILABLE,
        "Cannot delete %s: %s"
            .formatted(new S3Location(bucket, error.key()).getUri(), error.message()));
  }
}
