package dev.keelson.master.garbage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.protocol.log.EpochProgress;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in the storage how far the log has advanced, so that a leader whose log was restored from
 * an older copy deletes nothing. To that leader, later jobs and checkpoints would look like
 * garbage. One thread calls it.
 *
 * <p>Each epoch writes its count of decisions to an object that is named by the epoch's random id.
 * An older log can reach the same epoch and the same index again, but not with that id.
 */
public final class LogRollbackDetector {
  private static final Logger logger = LoggerFactory.getLogger(LogRollbackDetector.class);
  private static final long RECHECK_INTERVAL_MILLIS = 10_000;

  private final LeaderContext context;
  private final ObjectStore store;
  private final String directoryUri;
  private final Set<String> warnedJobIds = new HashSet<>();
  private boolean isLogCurrent;
  private long nextCheckMillis = Long.MIN_VALUE;
  private long writtenDecisionCount = -1;
  private List<String> supersededUris = List.of();
  private String loggedCause = "";

  public LogRollbackDetector(LeaderContext context) {
    this.context = context;
    this.store = context.connectorContext().objectStore();
    this.directoryUri = getDirectoryUri(context.getClusterDirectory());
  }

  private static String getDirectoryUri(String clusterDirectory) {
    return clusterDirectory + "/log-positions";
  }

  /**
   * Stores a position that no log has. It precedes the use of a log that was copied from another
   * master, which may lack decisions that followed the last stored position. Blocks.
   */
  public static void suspendDeletions(ObjectStore store, String clusterDirectory) {
    String directoryUri = getDirectoryUri(clusterDirectory);
    // Without positions, the operator has already accepted the log, or this is another storage.
    if (!store.listObjects(directoryUri).isEmpty()) {
      store.writeObject(directoryUri + "/copied-log", "0".getBytes(UTF_8));
    }
  }

  /** Returns whether the leader may delete the garbage of the records that precede this call. */
  public boolean allowsDeletions(long nowMillis) {
    Optional<EpochProgress> ownProgress =
        context.state().getCluster().listEpochs().stream()
            .filter(epoch -> epoch.getEpoch() == context.epoch())
            .findFirst();
    if (ownProgress.isEmpty()) {
      return false;
    }
    try {
      if (!isLogCurrent && nowMillis >= nextCheckMillis) {
        compareWithStorage(ownProgress.get());
        nextCheckMillis = nowMillis + RECHECK_INTERVAL_MILLIS;
      }
      long decisionCount = ownProgress.get().getDecisionCount();
      // An older log that has decided nothing leaves no trace that would stop the current one.
      if (decisionCount > writtenDecisionCount && (isLogCurrent || decisionCount > 0)) {
        store.writeObject(getUri(ownProgress.get()), Long.toString(decisionCount).getBytes(UTF_8));
        writtenDecisionCount = decisionCount;
      }
      store.deleteObjects(supersededUris);
      supersededUris = List.of();
    } catch (KeelsonException e) {
      // A full storage refuses the write, and only deletions can end that.
      logCause("Cannot record the log's position in the storage: " + e.getMessage());
    }
    return isLogCurrent;
  }

  /** Returns the last result of {@link #allowsDeletions}. */
  public boolean isLogCurrent() {
    return isLogCurrent;
  }

  private void compareWithStorage(EpochProgress ownProgress) {
    Map<String, Long> decisionCountsByUri =
        context.state().getCluster().listEpochs().stream()
            .collect(Collectors.toMap(this::getUri, EpochProgress::getDecisionCount));
    List<String> uris =
        store.listObjects(directoryUri).stream()
            .map(ObjectMetadata::uri)
            .filter(uri -> !uri.equals(getUri(ownProgress)))
            .toList();
    if (uris.stream()
        .allMatch(uri -> readDecisionCount(uri) <= decisionCountsByUri.getOrDefault(uri, -1L))) {
      isLogCurrent = true;
      supersededUris = uris;
      return;
    }
    // A deposed leader also finds a later position.
    context.log().confirmLeadership();
    String cause =
        "The master log is a copy that may lack decisions, so no files are deleted. Restore the masters' newer directories, or delete %s to continue with this log"
            .formatted(directoryUri);
    logCause(cause);
    for (JobRecord job : context.state().getJobs().listUnfinishedJobs()) {
      if (warnedJobIds.add(job.getJobId())) {
        context.log().appendWarning(job.getJobId(), cause);
      }
    }
  }

  private long readDecisionCount(String uri) {
    return store
        .readObject(uri)
        .map(
            content ->
                Objects.requireNonNullElse(
                    Longs.tryParse(new String(content, UTF_8)), Long.MAX_VALUE))
        .orElse(-1L);
  }

  private String getUri(EpochProgress epoch) {
    return "%s/%d-%s".formatted(directoryUri, epoch.getEpoch(), epoch.getEpochId());
  }

  private void logCause(String cause) {
    if (!cause.equals(loggedCause)) {
      loggedCause = cause;
      logger.warn("{}", cause);
    }
  }
}
