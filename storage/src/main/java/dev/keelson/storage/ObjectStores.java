package dev.keelson.storage;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** Serves every supported URI scheme. The S3 client is created by the first {@code s3://} call. */
public final class ObjectStores implements ObjectStore, AutoCloseable {

  private final ObjectStore fileStore = new FileObjectStore();
  private final S3Connection s3Connection;

  /** For the buckets that have variables of their own, by {@link BucketVariables#formatSuffix}. */
  private final Map<String, S3Connection> bucketConnections;

  private final boolean hasLowPriority;

  /** Configures S3 from the {@code AWS_*} variables of this process. */
  public ObjectStores() {
    this(System.getenv());
  }

  /** Configures S3 from the {@code AWS_*} variables in {@code environment}. */
  public ObjectStores(Map<String, String> environment) {
    this(
        new S3Connection(environment),
        BucketVariables.resolveEnvironments(environment).entrySet().stream()
            .collect(
                Collectors.toMap(Map.Entry::getKey, entry -> new S3Connection(entry.getValue()))),
        false);
  }

  /**
   * Signs each S3 request with the current {@code credentials} instead of those in {@code
   * environment}.
   */
  public ObjectStores(Map<String, String> environment, AwsCredentialsProvider credentials) {
    this(new S3Connection(environment, () -> credentials), Map.of(), false);
  }

  private ObjectStores(
      S3Connection s3Connection,
      Map<String, S3Connection> bucketConnections,
      boolean hasLowPriority) {
    this.bucketConnections = bucketConnections;
    this.s3Connection = s3Connection;
    this.hasLowPriority = hasLowPriority;
  }

  @Override
  public ObjectStore withLowPriority() {
    return new ObjectStores(s3Connection, bucketConnections, true);
  }

  /** Makes rejected S3 keys an outage, even if the server has accepted no request of this store. */
  public void assumeAuthenticated() {
    s3Connection.assumeAuthenticated();
    bucketConnections.values().forEach(S3Connection::assumeAuthenticated);
  }

  @Override
  public Optional<ObjectMetadata> getMetadata(String uri) {
    return selectStore(uri).getMetadata(uri);
  }

  @Override
  public List<ObjectMetadata> listObjects(String directoryUri) {
    return selectStore(directoryUri).listObjects(directoryUri);
  }

  @Override
  public List<ObjectMetadata> listObjectsAfter(String directoryUri, String startUri) {
    return selectStore(directoryUri).listObjectsAfter(directoryUri, startUri);
  }

  @Override
  public Optional<byte[]> readObject(String uri) {
    return selectStore(uri).readObject(uri);
  }

  @Override
  public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
    selectStore(object.uri()).readRange(object, position, destination);
  }

  @Override
  public void writeObject(String uri, byte[] content) {
    selectStore(uri).writeObject(uri, content);
  }

  @Override
  public ObjectUpload createUpload(String uri) {
    return selectStore(uri).createUpload(uri);
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return selectStore(uri).putIfAbsent(uri, content);
  }

  @Override
  public void checkErasure(String directoryUri) {
    selectStore(directoryUri).checkErasure(directoryUri);
  }

  @Override
  public void eraseOldVersions(String directoryUri, Predicate<String> isErased) {
    selectStore(directoryUri).eraseOldVersions(directoryUri, isErased);
  }

  @Override
  public void deleteObject(String uri) {
    selectStore(uri).deleteObject(uri);
  }

  @Override
  public void deleteObjects(List<String> uris) {
    uris.stream()
        .collect(Collectors.groupingBy(this::selectStore))
        .forEach(ObjectStore::deleteObjects);
  }

  @Override
  public void visitObjectsInParallel(String directoryUri, Consumer<ObjectMetadata> visitor) {
    selectStore(directoryUri).visitObjectsInParallel(directoryUri, visitor);
  }

  @Override
  public void visitObjects(String directoryUri, Consumer<ObjectMetadata> visitor) {
    selectStore(directoryUri).visitObjects(directoryUri, visitor);
  }

  @Override
  public void deleteDirectory(String directoryUri, Predicate<String> isRetained) {
    selectStore(directoryUri).deleteDirectory(directoryUri, isRetained);
  }

  @Override
  public void close() {
    s3Connection.close();
    bucketConnections.values().forEach(S3Connection::close);
  }

  private ObjectStore selectStore(String uri) {
    if (uri.startsWith(ObjectUris.FILE_PREFIX)) {
      return fileStore;
    }
    if (uri.startsWith(ObjectUris.S3_PREFIX)) {
      String suffix = BucketVariables.formatSuffix(S3Location.parseUri(uri).bucket());
      return bucketConnections.getOrDefault(suffix, s3Connection).getStore(hasLowPriority);
    }
    throw new KeelsonException(
        ErrorCode.INVALID_OPTION,
        "URI '%s' has an unsupported scheme; expected file:// or s3://".formatted(uri));
  }
}
