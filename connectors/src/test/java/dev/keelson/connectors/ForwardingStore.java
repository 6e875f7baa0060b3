package dev.keelson.connectors;

import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUpload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/** A store whose subclasses observe or change some calls. */
public class ForwardingStore implements ObjectStore {
  private final ObjectStore delegate;

  public ForwardingStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return delegate.putIfAbsent(uri, content);
  }

  @Override
  public Optional<ObjectMetadata> getMetadata(String uri) {
    return delegate.getMetadata(uri);
  }

  @Override
  public List<ObjectMetadata> listObjects(String directoryUri) {
    return delegate.listObjects(directoryUri);
  }

  @Override
  public Optional<byte[]> readObject(String uri) {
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
  public void deleteObject(String uri) {
    delegate.deleteObject(uri);
  }
}
