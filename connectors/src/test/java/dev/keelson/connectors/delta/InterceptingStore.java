package dev.keelson.connectors.delta;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.ForwardingStore;
import dev.keelson.storage.ObjectStores;
import java.util.Map;

/** A local store with faults around the next put-if-absent. */
final class InterceptingStore extends ForwardingStore {
  private Runnable beforePut = () -> {};
  private boolean losesReply;

  InterceptingStore() {
    super(new ObjectStores(Map.of()));
  }

  void runBeforeNextPut(Runnable action) {
    beforePut = action;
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
    if (losesReply) {
      losesReply = false;
      throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "The reply was lost");
    }
    return isCreated;
  }
}
