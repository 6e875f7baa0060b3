package dev.keelson.worker.publish;

import dev.keelson.connectors.publish.FencingChecks;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.control.PublishRequest;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.publish.FencingToken;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectUris;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Fences the first commit of one owner through the cluster's storage, because a table that does not
 * exist or is unreachable cannot store a fencing token.
 *
 * <p>A publisher stores a write intent, then checks the fence, and then sends its write. A probe
 * stores its token, and then looks for the intent. If it finds none, every earlier publisher has
 * yet to check the fence, so no write was sent or can be sent.
 */
record WriteFence(ConnectorContext context, PublishRequest request, FencingToken token) {
  private static final Pattern TOKEN_NAME = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  /** Throws {@code STALE_EPOCH} if this publisher must not write. */
  void beginWrite(List<Integer> sinkIndexes) {
    if (request.getHasWriteIntents()) {
      ParallelRequests.runInParallel(sinkIndexes, index -> writeEmptyObject(getIntentUri(index)));
    }
    for (ObjectMetadata object : context.objectStore().listObjects(getTokenDirectory())) {
      Matcher name = TOKEN_NAME.matcher(ObjectUris.getFileName(object.uri()));
      if (name.matches()) {
        FencingChecks.checkToken(
            token,
            Long.parseLong(name.group(1)),
            Long.parseLong(name.group(2)),
            getTokenDirectory());
      }
    }
  }

  /** Each token has its own object, so that a delayed call cannot lower the fence. */
  void fenceEarlierPublishers() {
    writeEmptyObject("%s/%d-%d".formatted(getTokenDirectory(), token.epoch(), token.attempt()));
  }

  /** Also records that the owner will not send its commit again. */
  void fenceResolvedJob() {
    fenceEarlierPublishers();
    writeEmptyObject(getResolutionUri());
  }

  /** Must follow {@link #fenceEarlierPublishers}. */
  boolean mayHaveSentWrite(int sinkIndex) {
    return !request.getHasWriteIntents() || hasIntent(sinkIndex);
  }

  /** Returns whether a sent write may still arrive. Must follow {@link #fenceEarlierPublishers}. */
  boolean mayHavePendingWrite(int sinkIndex) {
    return !request.getHasIntentsOfPendingWrites() || hasIntent(sinkIndex);
  }

  private boolean hasIntent(int sinkIndex) {
    return context.objectStore().getMetadata(getIntentUri(sinkIndex)).isPresent();
  }

  private void writeEmptyObject(String uri) {
    context.objectStore().writeObject(uri, new byte[0]);
  }

  private String getIntentUri(int sinkIndex) {
    return context.getWriteIntentDirectory(request.getJobId()) + "/sink-" + sinkIndex;
  }

  private String getTokenDirectory() {
    return getResolutionUri() + ".tokens";
  }

  private String getResolutionUri() {
    return context.getResolutionUri(
        request.getOwnerId().isEmpty() ? request.getJobId() : request.getOwnerId());
  }
}
