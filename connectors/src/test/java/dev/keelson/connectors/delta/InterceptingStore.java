package dev.keelson.connectors.delta;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.ForwardingStore;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUpload;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;

/** A local store with faults around its next requests. */
final class InterceptingStore extends ForwardingStore {
  private Runnable beforePut = () -> {};
  private final AtomicReference<Runnable> afterPut = new AtomicReference<>(() -> {});
  private final AtomicReference<Runnable> afterListing = new AtomicReference<>(() -> {});
  private final AtomicReference<Runnable> beforeWrite = new AtomicReference<>(() -> {});
  private final AtomicReference<Runnable> beforeDeletion = new AtomicReference<>(() -> {});
  private String writtenUriSuffix = "";
  private boolean losesReply;

  InterceptingStore() {
    super(new ObjectStores(Map.of()));
  }

  void runBeforeNextPut(Runnable action) {
    beforePut = action;
  }

  void runAfterNextPut(Runnable action) {
    afterPut.set(action);
  }

  void runAfterNextListing(Runnable action) {
    afterListing.set(action);
  }

  void runBeforeNextWrite(String uriSuffix, Runnable action) {
    writtenUriSuffix = uriSuffix;
    beforeWrite.set(action);
  }

  void runBeforeNextBulkDeletion(Runnable action) {
    beforeDeletion.set(action);
  }

  void loseNextReply() {
    losesReply = true;
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    Runnable action = beforePut;
    beforePut = () -> {};
    action.run();
    boolean isCreated = super.putIfAbsent(uri, content);
    afterPut.getAndSet(() -> {}).run();
    if (losesReply) {
      losesReply = false;
      throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "The reply was lost");
    }
    return isCreated;
  }

  @Override
  public List<ObjectMetadata> listObjects(String directoryUri) {
    List<ObjectMetadata> objects = super.listObjects(directoryUri);
    afterListing.getAndSet(() -> {}).run();
    return objects;
  }

  @Override
  public void writeObject(String uri, byte[] content) {
    interceptWrite(uri);
    super.writeObject(uri, content);
  }

  @Override
  public ObjectUpload createUpload(String uri) {
    interceptWrite(uri);
    return super.createUpload(uri);
  }

  @Override
  public void deleteObjects(List<String> uris) {
    beforeDeletion.getAndSet(() -> {}).run();
    super.deleteObjects(uris);
  }

  private void interceptWrite(String uri) {
    if (uri.endsWith(writtenUriSuffix)) {
      beforeWrite.getAndSet(() -> {}).run();
    }
  }
}
