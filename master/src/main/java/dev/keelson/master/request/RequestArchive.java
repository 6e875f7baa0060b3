package dev.keelson.master.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.RequestStore;
import dev.keelson.protocol.log.ArchivedRequests;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.ExpiredRequest;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the request id of every job with sinks that has left the history in the storage.
 * Thread-safe; blocks on storage.
 *
 * <p>The ids are in a {@link RequestPackStore}. A load key has an object of its own, which is never
 * deleted, because a cluster of any release that imports this one's catalog reads that object. So
 * has an id that was archived before protocol version 7.
 */
public final class RequestArchive {
  // Bounds the record of one call.
  private static final int MAX_BATCH_SIZE = 1000;

  private static final Logger logger = LoggerFactory.getLogger(RequestArchive.class);

  private final LeaderContext context;
  private final RequestPackStore packs;
  private final AtomicBoolean hasNewPack = new AtomicBoolean();

  public RequestArchive(LeaderContext context) {
    this.context = context;
    this.packs =
        new RequestPackStore(
            context.connectorContext().objectStore(), context.getClusterDirectory());
  }

  /** Moves the oldest expired requests from the replicated state to the storage. Idempotent. */
  public void archiveRequests() {
    List<ExpiredRequest> requests =
        context.state().getRequests().listUnarchivedRequests(MAX_BATCH_SIZE);
    if (requests.isEmpty()) {
      return;
    }
    ObjectStore store = context.connectorContext().objectStore();

    Predicate<ExpiredRequest> isPacked =
        request -> !RequestStore.isLoadRequestId(request.getRequestId());
    ParallelRequests.runInParallel(
        requests.stream().filter(isPacked.negate()).toList(),
        request ->
            store.writeObject(
                getUri(context.getClusterDirectory(), request.getRequestId()),
                request.toByteArray()));
    if (requests.stream().anyMatch(isPacked)) {
      packs.addRequests(requests.stream().filter(isPacked).toList());
      hasNewPack.set(true);
    }
    context
        .log()
        .appendRecord(
            LogRecord.newBuilder()
                .setArchivedRequests(
                    ArchivedRequests.newBuilder()
                        .setAllowsLaterFilter(true)
                        .addAllRequestIds(
                            Lists.transform(requests, ExpiredRequest::getRequestId))));
  }

  /** Merges packs if this instance has written one since the previous call. */
  public void mergePacks() {
    try {
      if (hasNewPack.getAndSet(false)) {
        packs.mergePacks();
      }
    } catch (KeelsonException e) {
      logger.warn("Cannot merge the packs of archived request ids: {}", e.toString());
    }
  }

  /**
   * Finds an expired request, archived or not. For nearly all new ids it does not call the storage.
   */
  Optional<ExpiredRequest> findRequest(String requestId) {
    RequestStore requests = context.state().getRequests();
    // Archiving moves an id in the order of these checks, so they cannot both miss it.
    return requests
        .findExpiredRequest(requestId)
        .or(() -> requests.mayBeArchived(requestId) ? readRequest(requestId) : Optional.empty());
  }

  private Optional<ExpiredRequest> readRequest(String requestId) {
    try {
      return readObject(getUri(context.getClusterDirectory(), requestId))
          .or(() -> packs.findRequest(requestId));
    } catch (KeelsonException e) {
      throw new RequestRefusedException(
          RequestRefusedException.Reason.OUTCOME_UNKNOWN,
          "Cannot read whether request id '%s' belongs to a job that has left the history: %s"
              .formatted(requestId, e.getMessage()));
    }
  }

  Optional<ExpiredRequest> readObject(String uri) {
    return context
        .connectorContext()
        .objectStore()
        .readObject(uri)
        .map(content -> Blob.newBuilder().setContent(ByteString.copyFrom(content)).build())
        .map(blob -> context.blobs().readBlob(blob, ExpiredRequest.parser()));
  }

  static String getUri(String clusterDirectory, String requestId) {
    String digest = computeDigest(requestId);
    return "%s/requests/%s/%s"
        .formatted(clusterDirectory, digest.substring(0, 2), digest.substring(2));
  }

  static String computeDigest(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }
}
