package dev.keelson.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Passes the URI of each call to {@code guard}, which throws to prevent the call. */
public record GuardedObjectStore(ObjectStore delegate, Consumer<String> guard)
    implements ObjectStore {
  private ObjectStore getDelegateFor(String uri) {
    guard.accept(uri);
    return delegate;
  }

  @Override
  public ObjectStore withLowPriority() {
    return new GuardedObjectStore(delegate.withLowPriority(), guard);
  }

  @Override
  public Optional<ObjectMetadata> getMetadata(String uri) {
    return getDelegateFor(uri).getMetadata(uri);
  }

  @Override
  public List<ObjectMetadata> listObjects(String directoryUri) {
    return getDelegateFor(directoryUri).listObjects(directoryUri);
  }

  @Override
  public List<ObjectMetadata> listObjectsAfter(String directoryUri, String startUri) {
    return getDelegateFor(directoryUri).listObjectsAfter(directoryUri, startUri);
  }

  @Override
  public Optional<byte[]> readObject(String uri) {
    return getDelegateFor(uri).readObject(uri);
  }

  @Override
  public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
    getDelegateFor(object.uri()).readRange(object, position, destination);
  }

  @Override
  public void writeObject(String uri, byte[] content) {
    getDelegateFor(uri).writeObject(uri, content);
  }

  @Override
  public ObjectUpload createUpload(String uri) {
    return getDelegateFor(uri).createUpload(uri);
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return getDelegateFor(uri).putIfAbsent(uri, content);
  }

  @Override
  public void checkErasure(String directoryUri) {
    getDelegateFor(directoryUri).checkErasure(directoryUri);
  }

  @Override
  public void eraseOldVersions(String directoryUri, Predicate<String> isErased) {
    getDelegateFor(directoryUri).eraseOldVersions(directoryUri, isErased);
  }

  @Override
  public void deleteObject(String uri) {
    getDelegateFor(uri).deleteObject(uri);
  }

  @Override
  public void deleteObjects(List<String> uris) {
    uris.forEach(guard);
    delegate.deleteObjects(uris);
  }

  @Override
  public void visitObjectsInParallel(String directoryUri, Consumer<ObjectMetadata> visitor) {
    getDelegateFor(directoryUri).visitObjectsInParallel(directoryUri, visitor);
  }

  @Override
  public void visitObjects(String directoryUri, Consumer<ObjectMetadata> visitor) {
    getDelegateFor(directoryUri).visitObjects(directoryUri, visitor);
  }

  @Override
  public void deleteDirectory(String directoryUri, Predicate<String> isRetained) {
    getDelegateFor(directoryUri).deleteDirectory(directoryUri, isRetained);
  }
}
