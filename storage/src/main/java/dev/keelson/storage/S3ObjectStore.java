package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryBudget;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Objects in S3 or a compatible server. The version is the entity tag. */
final class S3ObjectStore implements ObjectStore, AutoCloseable {
  private static final int MAX_OBJECT_BYTES =
      (int) Math.min(1 << 30, MemoryBudget.getProcessBudget().getMaxUnreservedAllocationBytes());

  private static final int NOT_FOUND = 404;

  private final S3Client client;
  private final S3Writes writes;
  private final Set<String> probedBuckets = ConcurrentHashMap.newKeySet();

  S3ObjectStore(S3Client client) {
    this.client = client;
    this.writes = new S3Writes(client, S3Clients::getWriteTimeout);
  }

  @Override
  public Optional<ObjectMetadata> getMetadata(String uri) {
    S3Location location = S3Location.parseUri(uri);
    if (location.key().isEmpty()) {
      return Optional.empty();
    }
    return readIfPresent(location, () -> requestMetadata(location))
        .map(
            response ->
                new ObjectMetadata(
                    uri,
                    response.contentLength(),
                    response.eTag(),
                    response.lastModified() == null
                        ? ObjectMetadata.UNKNOWN_TIME
                        : response.lastModified().toEpochMilli()));
  }

  private HeadObjectResponse requestMetadata(S3Location location) {
    try {
      return client.headObject(request -> request.bucket(location.bucket()).key(location.key()));
    } catch (S3Exception e) {
      if (e.statusCode() != HttpURLConnection.HTTP_BAD_REQUEST
          && e.statusCode() != HttpURLConnection.HTTP_FORBIDDEN) {
        throw e;
      }
      // Only the error's name shows expired credentials, and the response to HEAD has no body.
      location.requestFirstByte(client);
      throw RetryableException.create("the server refused HEAD, but then accepted GET", e);
    }
  }

  @Override
  public List<ObjectMetadata> listObjects(String directoryUri) {
    return listKeys(S3Location.parseUri(directoryUri), null);
  }

  @Override
  public List<ObjectMetadata> listObjectsAfter(String directoryUri, String startUri) {
    return listKeys(S3Location.parseUri(directoryUri), S3Location.parseUri(startUri).key());
  }

  @Override
  public void visitObjectsInParallel(String directoryUri, Consumer<ObjectMetadata> visitor) {
    S3ParallelListing.visitObjects(
        new S3Listing(client, S3Location.parseUri(directoryUri)), visitor);
  }

  @Override
  public void visitObjects(String directoryUri, Consumer<ObjectMetadata> visitor) {
    new S3Listing(client, S3Location.parseUri(directoryUri)).visitObjects(null, visitor);
  }

  private List<ObjectMetadata> listKeys(S3Location location, @Nullable String startKey) {
    List<ObjectMetadata> objects = new ArrayList<>();
    new S3Listing(client, location).visitObjects(startKey, objects::add);
    objects.sort(Comparator.comparing(ObjectMetadata::uri));
    return objects;
  }

  @Override
  public Optional<byte[]> readObject(String uri) {
    S3Location location = S3Location.parseUri(uri);
    return readIfPresent(
        location,
        () ->
            client.getObject(
                request -> request.bucket(location.bucket()).key(location.key()),
                (response, body) -> readAllBytes(uri, response, body)));
  }

  @Override
  public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
    ObjectRanges.checkRange(object, position, destination.remaining());
    if (!destination.hasRemaining()) {
      return;
    }
    S3Location location = S3Location.parseUri(object.uri());
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .ifMatch(object.isVersionIgnored() ? null : object.version())
            .range("bytes=" + position + "-" + (position + destination.remaining() - 1))
            .build();
    GetObjectResponse response =
        location.executeRequest(
            "read",
            () -> {
              try {
                return client.getObject(
                    request,
                    (headers, body) -> {
                      // Each attempt writes to a duplicate, so a retry starts at the same position.
                      readBody(body, destination.duplicate());
                      return headers;
                    });
              } catch (S3Exception e) {
                boolean isChanged =
                    e.statusCode() == S3Upload.PRECONDITION_FAILED || e.statusCode() == NOT_FOUND;
                throw isChanged ? ObjectRanges.createChangedError(object) : e;
              }
            });
    checkRangeResponse(object, position, response);
    destination.position(destination.limit());
  }

  @Override
  public void writeObject(String uri, byte[] content) {
    try (ObjectUpload upload = createUpload(uri)) {
      upload.write(content, 0, content.length);
      upload.complete();
    }
  }

  @Override
  public ObjectUpload createUpload(String uri) {
    return new S3Upload(client, writes, S3Location.parseUri(uri), () -> probeConditionalWrite(uri));
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    probeConditionalWrite(uri);
    // A retried request is refused because of its own first attempt, so compare the content.
    return putConditionally(uri, content) || Arrays.equals(readObject(uri).orElse(null), content);
  }

  @Override
  public void checkErasure(String directoryUri) {
    new S3Versions(client, this).checkErasure(S3Location.parseUri(directoryUri));
  }

  @Override
  public void eraseOldVersions(String directoryUri, Predicate<String> isErased) {
    new S3Versions(client, this).eraseOldVersions(S3Location.parseUri(directoryUri), isErased);
  }

  @Override
  public void deleteObject(String uri) {
    S3Location location = S3Location.parseUri(uri);
    location.executeRequest(
        "delete",
        () ->
            client.deleteObject(request -> request.bucket(location.bucket()).key(location.key())));
  }

  @Override
  public void deleteObjects(List<String> uris) {
    new S3Deletions(client).deleteObjects(uris);
  }

  @Override
  public void deleteDirectory(String directoryUri, Predicate<String> isRetained) {
    new S3Deletions(client).abortUploads(S3Location.parseUri(directoryUri));
    ObjectStore.super.deleteDirectory(directoryUri, isRetained);
  }

  @Override
  public void close() {
    client.close();
  }

  /**
   * Refuses a server that ignores If-None-Match, before the first conditional write to a bucket.
   */
  private void probeConditionalWrite(String uri) {
    String bucket = S3Location.parseUri(uri).bucket();
    if (probedBuckets.contains(bucket)) {
      return;
    }
    String probeUri = ObjectUris.getParentUri(uri) + "/.keelson-probe-" + UUID.randomUUID();
    writeObject(probeUri, new byte[] {1});
    boolean isReplaced = putConditionally(probeUri, new byte[] {2});
    deleteObject(probeUri);
    if (isReplaced) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Cannot create %s atomically: the server ignores If-None-Match".formatted(uri));
    }
    probedBuckets.add(bucket);
  }

  private boolean putConditionally(String uri, byte[] content) {
    S3Location location = S3Location.parseUri(uri);
    return location.executeRequest(
        "create",
        () -> {
          try {
            RequestBody body = RequestBody.fromBytes(content);
            PutObjectRequest.Builder request =
                PutObjectRequest.builder()
                    .bucket(location.bucket())
                    .key(location.key())
                    .ifNoneMatch("*");
            writes.sendBody(
                location,
                body,
                configuration ->
                    client.putObject(request.overrideConfiguration(configuration).build(), body));
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() == S3Upload.PRECONDITION_FAILED) {
              return false;
            }
            throw e;
          }
        });
  }

  private static <T> Optional<T> readIfPresent(S3Location location, Supplier<T> request) {
    return location.executeRequest(
        "read",
        () -> {
          try {
            return Optional.of(request.get());
          } catch (NoSuchKeyException e) {
            return Optional.empty();
          }
        });
  }

  /** HTTP lets a server or a proxy ignore Range and If-Match, and send other bytes. */
  private static void checkRangeResponse(
      ObjectMetadata object, long position, GetObjectResponse response) {
    String range = response.contentRange();
    boolean isChanged =
        object.isVersionIgnored()
            ? range != null && !range.endsWith("/" + object.length()) && !range.endsWith("/*")
            : response.eTag() != null
                && !unquoteTag(response.eTag()).equals(unquoteTag(object.version()));
    if (isChanged) {
      throw ObjectRanges.createChangedError(object);
    }
    if (range == null ? position > 0 : !range.startsWith("bytes " + position + "-")) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "Cannot read %s from position %d: the server ignores Range"
              .formatted(object.uri(), position));
    }
  }

  /** Some servers quote an entity tag in a header, but not in a listing. */
  private static String unquoteTag(String entityTag) {
    return entityTag.replace("\"", "");
  }

  private byte[] readAllBytes(String uri, GetObjectResponse response, InputStream body) {
    if (response.contentLength() != null) {
      return readBody(body, ByteBuffer.allocate(checkObjectLength(uri, response.contentLength())))
          .array();
    }
    try {
      byte[] content = body.readNBytes(MAX_OBJECT_BYTES + 1);
      checkObjectLength(uri, content.length);
      // Chunked framing reveals a truncation, but a body that ends with its connection does not.
      if (response.sdkHttpResponse().firstMatchingHeader("Transfer-Encoding").isEmpty()
          && getMetadata(uri).filter(object -> object.length() == content.length).isEmpty()) {
        throw new EOFException(
            "the response's %d bytes are not the whole object".formatted(content.length));
      }
      return content;
    } catch (IOException e) {
      throw RetryableException.create("Cannot read the response: " + e, e);
    }
  }

  private static int checkObjectLength(String uri, long length) {
    if (length > MAX_OBJECT_BYTES) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has over %d bytes, the most that this node reads at once; give it more --memory"
              .formatted(uri, MAX_OBJECT_BYTES));
    }
    return (int) length;
  }

  private static ByteBuffer readBody(InputStream body, ByteBuffer destination) {
    try {
      int length = destination.remaining();
      byte[] bytes = destination.hasArray() ? destination.array() : new byte[length];
      int offset = destination.hasArray() ? destination.arrayOffset() + destination.position() : 0;
      if (body.readNBytes(bytes, offset, length) < length) {
        throw new EOFException("the response has fewer than " + length + " bytes");
      }
      if (!destination.hasArray()) {
        destination.put(bytes);
      }
      return destination;
    } catch (IOException e) {
      throw RetryableException.create("Cannot read the response: " + e, e);
    }
  }
}
