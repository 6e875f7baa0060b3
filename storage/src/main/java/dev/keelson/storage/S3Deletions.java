package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.List;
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

  void deleteObjects(List<String> uris) {
    for (List<S3Location> locations :
        uris.stream()
            .map(S3Location::parseUri)
            .collect(Collectors.groupingBy(S3Location::bucket))
            .values()) {
      locations.stream()
          .gather(Gatherers.windowFixed(MAX_KEYS_PER_REQUEST))
          .forEach(this::deleteBatch);
    }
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

  private void deleteBatch(List<S3Location> locations) {
    S3Location first = locations.getFirst();
    List<ObjectIdentifier> keys =
        locations.stream()
            .map(location -> ObjectIdentifier.builder().key(location.key()).build())
            .toList();
    // The status is 200 even if no key was deleted.
    List<S3Error> errors =
        first.executeRequest(
            "delete",
            () ->
                client
                    .deleteObjects(
                        request ->
                            request
                                .bucket(first.bucket())
                                .delete(delete -> delete.objects(keys).quiet(true)))
                    .errors());
    if (!errors.isEmpty()) {
      S3Error error = errors.getFirst();
      throw new KeelsonException(
          "AccessDenied".equals(error.code())
              ? ErrorCode.ACCESS_DENIED
              : ErrorCode.SERVICE_UNAVAILABLE,
          "Cannot delete %s: %s"
              .formatted(new S3Location(first.bucket(), error.key()).getUri(), error.message()));
    }
  }
}
