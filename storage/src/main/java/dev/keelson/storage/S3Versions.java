package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/** Erases the noncurrent versions that a bucket with versioning keeps of deleted objects. */
record S3Versions(S3Client client, ObjectStore store) {
  /** See {@link ObjectStore#checkErasure}. */
  void checkErasure(S3Location directory) {
    var _ = probeVersioning(directory);
  }

  /** See {@link ObjectStore#eraseOldVersions}. */
  void eraseOldVersions(S3Location directory, Predicate<String> isErased) {
    // MinIO reports no delete marker while versioning is suspended, but still has earlier versions.
    if (probeVersioning(directory) || canListVersions(directory)) {
      eraseVersions(directory, directory.getDirectoryPrefix(), isErased);
    }
  }

  private boolean canListVersions(S3Location directory) {
    try {
      var _ =
          listPage(directory, createRequest(directory, directory.getDirectoryPrefix()).maxKeys(1));
      return true;
    } catch (KeelsonException e) {
      if (isTransient(e)) {
        throw e;
      }
      return false;
    }
  }

  private static boolean isTransient(KeelsonException error) {
    return error.getErrorCode() == ErrorCode.SERVICE_UNAVAILABLE
        || error.getErrorCode() == ErrorCode.CANCELLED;
  }

  private static ListObjectVersionsRequest.Builder createRequest(
      S3Location directory, String prefix) {
    return ListObjectVersionsRequest.builder().bucket(directory.bucket()).prefix(prefix);
  }

  /**
   * Returns whether the bucket keeps versions, and throws if they cannot be erased. The deletion of
   * a new object shows that, so a bucket without versioning needs no further permission.
   */
  private boolean probeVersioning(S3Location directory) {
    S3Location probe =
        new S3Location(
            directory.bucket(),
            directory.getDirectoryPrefix() + ".keelson-probe-" + UUID.randomUUID());
    store.writeObject(probe.getUri(), new byte[] {1});
    boolean hasVersioning =
        Boolean.TRUE.equals(
            probe
                .executeRequest(
                    "delete",
                    () ->
                        client.deleteObject(
                            request -> request.bucket(probe.bucket()).key(probe.key())))
                .deleteMarker());
    if (hasVersioning) {
      eraseVersions(directory, probe.key(), _ -> true);
    }
    return hasVersioning;
  }

  /** Delete markers stay. They have no content, and the removal of one could restore an object. */
  private void eraseVersions(S3Location directory, String prefix, Predicate<String> isErased) {
    ListObjectVersionsRequest.Builder request = createRequest(directory, prefix);
    try {
      // A page is erased after the request for the next one, which starts at its last version.
      for (ListObjectVersionsResponse page = listPage(directory, request); page != null; ) {
        List<ObjectIdentifier> versions =
            page.versions().stream()
                .filter(
                    version ->
                        !version.isLatest()
                            && isErased.test(
                                new S3Location(directory.bucket(), version.key()).getUri()))
                .map(
                    version ->
                        ObjectIdentifier.builder()
                            .key(version.key())
                            .versionId(version.versionId())
                            .build())
                .toList();
        request.keyMarker(page.nextKeyMarker()).versionIdMarker(page.nextVersionIdMarker());
        page = Boolean.TRUE.equals(page.isTruncated()) ? listPage(directory, request) : null;
        new S3Deletions(client).deleteVersions(directory.bucket(), versions);
      }
    } catch (KeelsonException e) {
      if (isTransient(e)) {
        throw e;
      }
      throw new KeelsonException(
          e.getErrorCode(),
          "Bucket %s has versioning, so it keeps the deleted files of %s as old versions. Erasing them needs s3:ListBucketVersions and s3:DeleteObjectVersion, and no Object Lock. %s"
              .formatted(directory.bucket(), directory.getUri(), e.getMessage()),
          e);
    }
  }

  private ListObjectVersionsResponse listPage(
      S3Location directory, ListObjectVersionsRequest.Builder request) {
    return directory.executeRequest(
        "list the versions in", () -> client.listObjectVersions(request.build()));
  }
}
