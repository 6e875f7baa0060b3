package dev.keelson.master.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.keelson.storage.ObjectStore;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Creates the job ids of one epoch, and knows those whose submission is in progress. Thread-safe.
 *
 * <p>An id ends with a checksum over the cluster id, so that a cluster never takes the files of
 * another cluster in the same storage directory for its own garbage.
 */
public final class JobIds {
  public static final String ID_PATTERN = "[0-9]{8}-[0-9]{6}-[0-9a-f]{12}";

  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyyMMdd-HHmmss").withZone(ZoneOffset.UTC);
  private static final int CHECKSUM_LENGTH = 6;
  private static final int COUNTER_MASK = 0xFFFFFF;

  private final String clusterId;
  private final AtomicInteger counter = new AtomicInteger(new SecureRandom().nextInt());
  private final Set<String> reservedIds = ConcurrentHashMap.newKeySet();

  public JobIds(String clusterId) {
    this.clusterId = clusterId;
  }

  public String getClusterId() {
    return clusterId;
  }

  /** Returns a new id, under which the caller may write files until {@link #releaseId}. */
  public String reserveId(Instant time) {
    String prefix =
        "%s-%06x".formatted(TIME_FORMAT.format(time), counter.incrementAndGet() & COUNTER_MASK);
    String jobId = prefix + computeChecksum(prefix);
    reservedIds.add(jobId);
    return jobId;
  }

  /** The job is now in the log, or this epoch will never add it. */
  public void releaseId(String jobId) {
    reservedIds.remove(jobId);
  }

  /** Lists the released ids that have files in {@code parentUris}, which end with a slash. */
  public List<String> listReleasedIds(ObjectStore store, List<String> parentUris) {
    return parentUris.stream()
        .flatMap(parentUri -> listDirectoryNames(store, parentUri))
        .distinct()
        .filter(this::isReleasedId)
        .toList();
  }

  private static Stream<String> listDirectoryNames(ObjectStore store, String parentUri) {
    return store.listObjects(parentUri.substring(0, parentUri.length() - 1)).stream()
        .map(object -> object.uri().substring(parentUri.length()))
        .filter(path -> path.contains("/"))
        .map(path -> path.substring(0, path.indexOf('/')));
  }

  /** Returns whether this cluster created {@code name} as an id and no longer reserves it. */
  private boolean isReleasedId(String name) {
    int prefixLength = name.length() - CHECKSUM_LENGTH;
    return prefixLength > 0
        && name.endsWith(computeChecksum(name.substring(0, prefixLength)))
        && !reservedIds.contains(name);
  }

  private String computeChecksum(String prefix) {
    return Hashing.sha256()
        .hashString(clusterId + "/" + prefix, UTF_8)
        .toString()
        .substring(0, CHECKSUM_LENGTH);
  }
}
