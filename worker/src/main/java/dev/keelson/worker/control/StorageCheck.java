package dev.keelson.worker.control;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.StorageIdentity;
import dev.keelson.storage.ObjectUris;
import dev.keelson.storage.StorageMarker;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker from using any other storage than the leader's. Without it, a worker that lacks
 * the mount would write its part of each checkpoint to its own disk. Thread-safe.
 */
public final class StorageCheck {
  private static final Logger logger = LoggerFactory.getLogger(StorageCheck.class);
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration IDENTITY_TIMEOUT = Duration.ofSeconds(10);

  private final String storageUri;
  private final StorageMarker marker;
  private final CompletableFuture<String> storageId = new CompletableFuture<>();
  private volatile StorageIdentity leaderStorage = StorageIdentity.getDefaultInstance();
  private CompletableFuture<Boolean> lastCheck = CompletableFuture.completedFuture(true);
  private volatile String loggedFailure = "";

  public StorageCheck(String storageUri, StorageMarker marker) {
    this.storageUri = storageUri;
    this.marker = marker;
  }

  /**
   * Returns whether the worker may register with a leader that uses {@code storage}. It may during
   * an outage of the storage, since {@link #guardAccess} repeats the check.
   */
  synchronized CompletableFuture<Boolean> checkLeaderStorage(StorageIdentity storage) {
    if (storage.getIsConfirmed()) {
      storageId.complete(storage.getStorageId());
    }
    if (!storage.getUri().isEmpty()
        && (!storage.equals(leaderStorage) || !lastCheck.getNow(true))) {
      leaderStorage = storage;
      lastCheck =
          CompletableFuture.supplyAsync(
                  () -> allowsRegistration(storage),
                  Thread.ofPlatform().name("storage-check").daemon()::start)
              .completeOnTimeout(
                  storage.getUri().equals(storageUri),
                  REGISTRATION_TIMEOUT.toMillis(),
                  TimeUnit.MILLISECONDS);
    }
    return lastCheck;
  }

  private boolean allowsRegistration(StorageIdentity storage) {
    // The leader names the files of a job by URIs below its own --storage.
    boolean isSameDirectory = ObjectUris.isSameDirectory(storageUri, storage.getUri());
    try {
      marker.runCheck(
          () -> {
            if (!isSameDirectory) {
              throw new KeelsonException(
                  ErrorCode.PATH_NOT_FOUND,
                  "--storage is %s; expected the leader's storage, %s"
                      .formatted(storageUri, storage.getUri()));
            }
          });
      if (storage.getIsConfirmed()) {
        marker.verifyStorageId(storage.getStorageId());
      }
      return true;
    } catch (KeelsonException e) {
      String failure = String.valueOf(e.getMessage());
      if (!failure.equals(loggedFailure)) {
        loggedFailure = failure;
        logger.error("Cannot use the cluster's storage: {}", failure);
      }
      return isSameDirectory && !marker.hasStoppedNode();
    }
  }

  /** Throws {@code SERVICE_UNAVAILABLE} if {@code uri} is in a storage that is not verified. */
  public void guardAccess(String uri) {
    String leaderUri = leaderStorage.getUri();
    if (uri.startsWith(storageUri + "/")
        || (!leaderUri.isEmpty() && uri.startsWith(leaderUri + "/"))) {
      marker.verifyStorageId(waitForStorageId());
    }
  }

  private String waitForStorageId() {
    try {
      return storageId.get(IDENTITY_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(
          ErrorCode.CANCELLED, "The wait for the storage's id was interrupted", e);
    } catch (ExecutionException | TimeoutException e) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE, "The leader has not yet written " + marker.getUri(), e);
    }
  }
}
