package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Lists one directory, page by page. A continuation token refers to state in the server, and a
 * distributed MinIO sometimes never answers for one, however often the request is repeated. A late
 * page is therefore requested again by the last key.
 */
final class S3Listing {
  private static final Logger LOGGER = LoggerFactory.getLogger(S3Listing.class);

  private final S3Client client;
  private final S3Location location;

  /** It doubles after each timeout, so that a server that is only slow repeats few pages. */
  private Duration continuationTimeout = Duration.ofSeconds(2);

  S3Listing(S3Client client, S3Location location) {
    this.client = client;
    this.location = location;
  }

  /** Passes the objects to {@code visitor}, or only those after {@code startKey}. */
  void visitObjects(@Nullable String startKey, Consumer<ObjectMetadata> visitor) {
    String lastKey = startKey;
    String token = null;
    do {
      ListObjectsV2Response page = readPage(lastKey, token);
      for (S3Object object : page.contents()) {
        lastKey = object.key();
        if (!lastKey.endsWith("/")) {
          String uri = new S3Location(location.bucket(), lastKey).getUri();
          visitor.accept(
              new ObjectMetadata(
                  uri,
                  object.size(),
                  object.eTag(),
                  object.lastModified() == null
                      ? ObjectMetadata.UNKNOWN_TIME
                      : object.lastModified().toEpochMilli()));
        }
      }
      token = page.nextContinuationToken();
      if (Boolean.TRUE.equals(page.isTruncated()) && (token == null || token.isEmpty())) {
        throw new KeelsonException(
            ErrorCode.SERVICE_UNAVAILABLE,
            "Cannot list %s: a truncated page has no continuation token"
                .formatted(location.getUri()));
      }
    } while (token != null && !token.isEmpty());
  }

  private ListObjectsV2Response readPage(@Nullable String lastKey, @Nullable String token) {
    return location.executeRequest(
        "list",
        () -> {
          if (token != null) {
            try {
              return client.listObjectsV2(
                  createRequest()
                      .continuationToken(token)
                      .overrideConfiguration(options -> options.apiCallTimeout(continuationTimeout))
                      .build());
            } catch (ApiCallTimeoutException _) {
              LOGGER.warn(
                  "The listing of {} did not continue within {} ms; restarting it after {}",
                  location.getUri(),
                  continuationTimeout.toMillis(),
                  lastKey);
              continuationTimeout = continuationTimeout.multipliedBy(2);
            }
          }
          return client.listObjectsV2(createRequest().startAfter(lastKey).build());
        });
  }

  /** Without URL encoding, a key with a control character would make the XML response invalid. */
  private ListObjectsV2Request.Builder createRequest() {
    return ListObjectsV2Request.builder()
        .bucket(location.bucket())
        .prefix(location.getDirectoryPrefix())
        .encodingType(EncodingType.URL);
  }
}
