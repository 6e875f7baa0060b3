package dev.keelson.connectors.delta;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUpload;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A local store with faults around the next put-if-absent. */
final class InterceptingStore implements ObjectStore {
  private final ObjectStore delegate = new ObjectStores(Map.of());
  private Runnable beforePut = () -> {};
  private boolean losesReply;

  void runBeforeNextPut(Runnable action) {
    beforePut = action;
  }

  void loseNextReply() {
    losesReply = true;
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    beforePut.run();
    beforePut = () -> {};
    boolean isCreated = delegate.putIfAbsent(uri, content);
    if (losesReply) {
      losesReply = false;
      throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "The reply was lost");
    }
    return isCreated;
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
