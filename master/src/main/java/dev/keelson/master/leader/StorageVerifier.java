package dev.keelson.master.leader;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.catalog.WarehouseLocation;
import dev.keelson.master.commit.JobIds;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.CheckpointKeys;
import dev.keelson.master.state.DecisionLog;
import dev.keelson.master.state.EncryptionKey;
import dev.keelson.master.state.ReplicatedState;
import dev.keelson.protocol.control.StorageIdentity;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import dev.keelson.storage.StorageMarker;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a master whose storage or {@code encryption.key} does not belong to its log, before that
 * master uses the storage or fails a job. An outage only postpones the check, which also
 * initializes the storage client ahead of a failover. Thread-safe.
 *
 * <p>The first leader logs a random storage id, writes it to the storage, and logs that it has.
 * From then on, nodes only read it.
 */
public final class StorageVerifier implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(StorageVerifier.class);
  private static final String FORMAT_VERSION = "1";
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ObjectStore store;
  private final String storageUri;
  private final String clusterId;
  private final EncryptionKey key;
  private final ReplicatedState state;
  private final CompletableFuture<Void> termination;
  private final StorageMarker marker;
  private final Semaphore leadershipGains = new Semaphore(0);
  private final Thread thread =
      Thread.ofPlatform().name("storage-check").daemon().unstarted(this::checkUntilVerified);
  private volatile @Nullable DecisionLog leaderLog;
  private volatile boolean areMarkersVerified;
  private volatile boolean closed;

  /** A failed check fails {@code termination}. */
  public StorageVerifier(
      ObjectStore store,
      String storageUri,
      String clusterId,
      EncryptionKey key,
      ReplicatedState state,
      CompletableFuture<Void> termination) {
    this.store = store;
    this.storageUri = storageUri;
    this.clusterId = clusterId;
    this.key = key;
    this.state = state;
    this.termination = termination;
    this.marker = new StorageMarker(store, storageUri, clusterId, termination);
  }

  public void startCheck() {
    thread.start();
  }

  /**
   * Returns whether this master may continue the log's jobs in the epoch of {@code log}. It calls
   * the storage only if the master's settings differ from those that the log was written with.
   */
  public boolean beginEpoch(DecisionLog log) {
    try {
      checkStorageUri();
      checkKeyOfUnfinishedJobs();
    } catch (KeelsonException e) {
      logger.error("This master cannot lead: {}", e.getMessage());
      if (e.getErrorCode() != ErrorCode.SERVICE_UNAVAILABLE) {
        termination.completeExceptionally(e);
      }
      return false;
    }
    if (termination.isDone()) {
      return false;
    }
    if (state.getCluster().getStorage().getStorageId().isEmpty()) {
      // This record precedes the epoch's submissions, so only an earlier release can have logged
      // jobs.
      log.startAppend(
          LogRecord.newBuilder()
              .setStorage(
                  StorageIdentity.newBuilder()
                      .setStorageId(UUID.randomUUID().toString())
                      .setHasEarlierJobs(!state.getJobs().listJobs().isEmpty())));
    }
    leaderLog = log;
    leadershipGains.release();
    return true;
  }

  public void endEpoch() {
    leaderLog = null;
  }

  /** Plans and checkpoints hold absolute URIs, which must stay valid while their jobs run. */
  private void checkStorageUri() {
    String loggedUri = state.getCluster().getStorage().getUri();
    if (!loggedUri.isEmpty()
        && !state.getJobs().listUnfinishedJobs().isEmpty()
        && !ObjectUris.isSameDirectory(loggedUri, storageUri)) {
      throw new KeelsonException(
          ErrorCode.PATH_NOT_FOUND,
          "The storage is %s, but unfinished jobs refer to files in %s. Use that storage, or make its path a symbolic link to the new one"
              .formatted(storageUri, loggedUri));
    }
  }

  /**
   * A job that a master with a wrong key has accepted must not stop those with the right one. Any
   * other job that this master cannot decrypt precedes a rotation, which has listed it.
   */
  private void checkKeyOfUnfinishedJobs() {
    BlobStore blobs = new BlobStore(store, storageUri, key);
    for (JobRecord job : state.getJobs().listUnfinishedJobs()) {
      if (!blobs.canDecrypt(job.getSubmission())
          && ((!areMarkersVerified && !checkKeyDigest(false))
              || listJobsOfPreviousKeys().contains(job.getJobId()))) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "Job %s is unfinished and was stored under another encryption.key; restore that file, or add that key to previous-encryption.keys"
                .formatted(job.getJobId()));
      }
    }
  }

  private List<String> listJobsOfPreviousKeys() {
    return store.readObject(getPreviousKeyJobsUri()).stream()
        .flatMap(content -> new String(content, UTF_8).lines())
        .toList();
  }

  /** Must precede the write of a new key's digest. */
  private void storeJobsOfPreviousKeys() {
    BlobStore blobs = new BlobStore(store, storageUri, key);
    BlobStore currentBlobs = new BlobStore(store, storageUri, key.removePreviousKeys());
    List<String> jobIds =
        state.getJobs().listUnfinishedJobs().stream()
            .filter(
                job ->
                    !currentBlobs.canDecrypt(job.getSubmission())
                        && blobs.canDecrypt(job.getSubmission()))
            .map(JobRecord::getJobId)
            .toList();
    if (!jobIds.isEmpty()) {
      store.writeObject(getPreviousKeyJobsUri(), String.join("\n", jobIds).getBytes(UTF_8));
    }
  }

  private String getPreviousKeyJobsUri() {
    return StorageMarker.getClusterDirectory(storageUri, clusterId) + "/jobs-of-previous-keys";
  }

  /** Reads the storage's id. Returns false if a mount has disappeared, and throws in an outage. */
  public boolean isStorageReadable() {
    StorageIdentity storage = state.getCluster().getStorage();
    return marker.readStorageId().equals(Optional.of(storage.getStorageId()))
        || !storage.getIsConfirmed();
  }

  /** Throws {@code SERVICE_UNAVAILABLE} if {@code uri} is in a storage that is not verified. */
  public void guardAccess(String uri) {
    if (uri.startsWith(storageUri + "/") && !verifyStorage()) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE, "The leader has not yet written " + marker.getUri());
    }
  }

  private void checkUntilVerified() {
    boolean hasLoggedFailure = false;
    try {
      while (!closed && !termination.isDone()) {
        try {
          if (verifyStorage() && areMarkersVerified) {
            if (leaderLog instanceof DecisionLog log) {
              storeCheckpointKey(log);
            }
            leadershipGains.acquire();
            continue;
          }
        } catch (KeelsonException e) {
          if (!closed && (!hasLoggedFailure || termination.isDone())) {
            logger.error("Cannot use the cluster's storage: {}", e.getMessage());
          }
          hasLoggedFailure = true;
        } catch (LeadershipLostException _) {
          // The next leader continues from what the log holds.
        }
        var _ = leadershipGains.tryAcquire(RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException _) {
      // The master is closing.
    }
  }

  private void storeCheckpointKey(DecisionLog log) {
    long keyId = new CheckpointKeys(store, storageUri, key).storeCurrentKey();
    StorageIdentity storage = state.getCluster().getStorage();
    if (storage.getCheckpointKeyId() != keyId) {
      log.appendRecord(
          LogRecord.newBuilder().setStorage(storage.toBuilder().setCheckpointKeyId(keyId)));
    }
  }

  /** Returns false if no leader has written the storage's id yet. Each step is idempotent. */
  private boolean verifyStorage() {
    DecisionLog log = leaderLog;
    if (!areMarkersVerified) {
      marker.runCheck(
          () -> {
            checkFormatVersion(false);
            checkKeyDigest(false);
            if (log != null && !state.getCluster().getStorage().getIsConfirmed()) {
              claimStorage(log);
            }
          });
    }
    StorageIdentity storage = state.getCluster().getStorage();
    if (!storage.getIsConfirmed()) {
      return false;
    }
    if (!areMarkersVerified) {
      // Only a leader writes, and only to its own storage. A key rotation deletes the digest.
      marker.runCheck(
          () -> {
            boolean mayWrite =
                log != null && marker.readStorageId().equals(Optional.of(storage.getStorageId()));
            if (mayWrite) {
              storeJobsOfPreviousKeys();
            }
            areMarkersVerified = checkFormatVersion(mayWrite) && checkKeyDigest(mayWrite);
          });
    }
    marker.verifyStorageId(storage.getStorageId());
    if (log != null && !storage.getUri().equals(storageUri)) {
      log.appendRecord(
          LogRecord.newBuilder()
              .setStorage(
                  storage.toBuilder()
                      .setUri(storageUri)
                      .setWarehouseRootUri(WarehouseLocation.resolveRootUri(storage, storageUri))));
    }
    return true;
  }

  private void claimStorage(DecisionLog log) {
    log.confirmLeadership();
    StorageIdentity storage = state.getCluster().getStorage();
    if (marker.readStorageId().isEmpty()) {
      checkAdoption(storage);
    }
    if (!marker.writeIfAbsent(storage.getStorageId())) {
      throw createOtherLogError(
          storage, marker.getUri() + " belongs to another log of this cluster");
    }
    checkFormatVersion(true);
    checkKeyDigest(true);
    log.appendRecord(
        LogRecord.newBuilder()
            .setStorage(storage.toBuilder().setIsConfirmed(true).setUri(storageUri)));
  }

  /**
   * Earlier releases wrote no id, so their storage and their log must both be used or both unused.
   */
  private void checkAdoption(StorageIdentity storage) {
    if (storage.getHasEarlierJobs()) {
      if (!checkFormatVersion(false) && !hasJobFiles()) {
        throw new KeelsonException(
            ErrorCode.PATH_NOT_FOUND,
            "The log has jobs, but %s/format-version does not exist. Check --storage, and that the storage is mounted"
                .formatted(storageUri));
      }
    } else if (hasJobFiles() && marker.readStorageId().isEmpty()) {
      // The marker is read again, because a concurrent claim can have let a new job write files.
      throw createOtherLogError(
          storage, storageUri + " has jobs of this cluster, but the log has none");
    }
  }

  private boolean hasJobFiles() {
    return !new JobIds(clusterId)
        .listReleasedIds(store, List.of(storageUri + "/jobs/", storageUri + "/log/"))
        .isEmpty();
  }

  private KeelsonException createOtherLogError(StorageIdentity storage, String finding) {
    return new KeelsonException(
        ErrorCode.PATH_NOT_FOUND,
        "%s. Check --directory and --masters, and that the masters' volumes are mounted. %s"
            .formatted(
                finding,
                storage.getHasEarlierJobs()
                    ? "To continue with this older log, delete " + marker.getUri()
                    : "If all masters have lost their disks, create new credentials"));
  }

  private boolean checkFormatVersion(boolean mayWrite) {
    return checkMarker(
        "format-version",
        FORMAT_VERSION,
        mayWrite,
        "does not contain %s, the version that this build reads".formatted(FORMAT_VERSION));
  }

  private boolean checkKeyDigest(boolean mayWrite) {
    return checkMarker(
        "key-digests/" + clusterId,
        key.computeDigest("key check", clusterId).toString(),
        mayWrite,
        "was written under another encryption.key; give all masters the same file");
  }

  /** Returns whether the marker exists, and stops the master if it has another content. */
  private boolean checkMarker(
      String name, String expectedContent, boolean mayWrite, String mismatchDescription) {
    String uri = storageUri + "/" + name;
    byte[] expectedBytes = expectedContent.getBytes(UTF_8);
    Optional<Boolean> isEqual =
        store.readObject(uri).map(content -> Arrays.equals(content, expectedBytes));
    if (isEqual.isEmpty() && mayWrite) {
      isEqual = Optional.of(store.putIfAbsent(uri, expectedBytes));
    }
    if (!isEqual.orElse(true)) {
      KeelsonException error =
          new KeelsonException(ErrorCode.UNSUPPORTED, uri + " " + mismatchDescription);
      termination.completeExceptionally(error);
      throw error;
    }
    return isEqual.isPresent();
  }

  /** Waits for the check, so that a closed master writes nothing. */
  @Override
  public void close() {
    closed = true;
    thread.interrupt();
    Uninterruptibles.joinUninterruptibly(thread, CLOSE_TIMEOUT);
  }
}
