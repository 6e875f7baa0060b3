package dev.keelson.master.leader;

import dev.keelson.storage.LinkTargets;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Passes the URI of each lookup to {@code readListener} before it forwards the call. */
record ObservedObjectStore(ObjectStore delegate, Consumer<String> readListener)
    implements ObjectStore {
  @Override
  public Optional<ObjectMetadata> getMetadata(String uri) {
    readListener.accept(uri);
    return delegate.getMetadata(uri);
  }

  @Override
  public List<ObjectMetadata> listObjects(String directoryUri) {
    reportListing(directoryUri);
    return delegate.listObjects(directoryUri);
  }

  private void reportListing(String directoryUri) {
    readListener.accept(directoryUri);
    LinkTargets.listTargetUris(directoryUri).forEach(readListener);
  }

  @Override
  public void visitObjectsInParallel(String directoryUri, Consumer<ObjectMetadata> visitor) {
    reportListing(directoryUri);
    delegate.visitObjectsInParallel(directoryUri, visitor);
  }

  @Override
  public List<ObjectMetadata> listObjectsAfter(String directoryUri, String startUri) {
    readListener.accept(directoryUri);
    return delegate.listObjectsAfter(directoryUri, startUri);
  }

  @Override
  public Optional<byte[]> readObject(String uri) {
    readListener.accept(uri);
    return delegate.readObject(uri);
  }

  @Override
  public void readRange(ObjectMetadata object, long position, ByteBuffer destination) {
    delegate.readRange(object, position, destination);
  }

  @Override
  public void writeObject(String uri, byte[] content) {
    delegate.writeObject(uri, content);
  }

  @Override
  public ObjectUpload createUpload(String uri) {
    return delegate.createUpload(uri);
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return delegate.putIfAbsent(uri, content);
  }

  @Override
  public void deleteObject(String uri) {
    delegate.deleteObject(uri);
  }
}
