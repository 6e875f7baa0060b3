package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.time.Duration;
import java.util.List;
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
  private volatile Duration continuationTimeout = Duration.ofSeconds(2);

  /** The keys that start with {@code prefix} and follow {@code lastKey}. */
  record Cursor(String prefix, @Nullable String lastKey, @Nullable String token) {}

  /** {@code next} is null for the last page. */
  record Page(List<S3Object> objects, @Nullable Cursor next) {}

  S3Listing(S3Client client, S3Location location) {
    this.client = client;
    this.location = location;
  }

  /** Passes the objects to {@code visitor}, or only those after {@code startKey}. */
  void visitObjects(@Nullable String startKey, Consumer<ObjectMetadata> visitor) {
    for (Cursor cursor = createCursor(startKey); cursor != null; ) {
      Page page = readPage(cursor);
      page.objects().forEach(object -> visitObject(object, visitor));
      cursor = page.next();
    }
  }

  Cursor createCursor(@Nullable String startKey) {
    return new Cursor(location.getDirectoryPrefix(), startKey, null);
  }

  /** Skips directory markers. */
  void visitObject(S3Object object, Consumer<ObjectMetadata> visitor) {
    if (!object.key().endsWith("/")) {
      visitor.accept(
          new ObjectMetadata(
              new S3Location(location.bucket(), object.key()).getUri(),
              object.size(),
              object.eTag(),
              object.lastModified() == null
                  ? ObjectMetadata.UNKNOWN_TIME
                  : object.lastModified().toEpochMilli()));
    }
  }

  /** Thread-safe. */
  Page readPage(Cursor cursor) {
    ListObjectsV2Response response = requestPage(cursor);
    String token = response.nextContinuationToken();
    if (token != null && !token.isEmpty()) {
      String lastKey =
          response.contents().isEmpty() ? cursor.lastKey() : response.contents().getLast().key();
      return new Page(response.contents(), new Cursor(cursor.prefix(), lastKey, token));
    }
    if (Boolean.TRUE.equals(response.isTruncated())) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          "Cannot list %s: a truncated page has no continuation token"
              .formatted(location.getUri()));
    }
    return new Page(response.contents(), null);
  }

  private ListObjectsV2Response requestPage(Cursor cursor) {
    return location.executeRequest(
        "list",
        () -> {
          if (cursor.token() != null) {
            Duration timeout = continuationTimeout;
            try {
              return client.listObjectsV2(
                  createRequest(cursor)
                      .continuationToken(cursor.token())
                      .overrideConfiguration(options -> options.apiCallTimeout(timeout))
                      .build());
            } catch (ApiCallTimeoutException _) {
              LOGGER.warn(
                  "The listing of {} did not continue within {} ms; restarting it after {}",
                  location.getUri(),
                  timeout.toMillis(),
                  cursor.lastKey());
              continuationTimeout = timeout.multipliedBy(2);
            }
          }
          return client.listObjectsV2(createRequest(cursor).startAfter(cursor.lastKey()).build());
        });
  }

  /** Without URL encoding, a key with a control character would make the XML response invalid. */
  private ListObjectsV2Request.Builder createRequest(Cursor cursor) {
    return ListObjectsV2Request.builder()
        .bucket(location.bucket())
        .prefix(cursor.prefix())
        .encodingType(EncodingType.URL);
  }
}
