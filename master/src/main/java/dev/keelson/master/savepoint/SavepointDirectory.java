package dev.keelson.master.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.protocol.control.CommitRecord;
import dev.keelson.protocol.control.CommitRecordList;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The savepoints and the commit records of one chain of resumed jobs. The methods block.
 *
 * <pre>
 * periodic-ID/, requested-ID/   a savepoint: the files of a checkpoint, and then its manifest
 * commits/EPOCH-CHECKPOINT      a CommitRecordList that replaces the records from CHECKPOINT on
 * takeover                      the id of the cluster that has resumed one of the savepoints
 * takeover-commits              the sinks' sequence numbers at the first takeover
 * </pre>
 */
public record SavepointDirectory(ObjectStore store, String uri) {
  static final String PERIODIC_PREFIX = "periodic-";
  static final String REQUESTED_PREFIX = "requested-";
  private static final String COMMITS_NAME = "commits";
  private static final String TAKEOVER_COMMITS_NAME = "takeover-commits";
  private static final Pattern SEGMENT_NAME = Pattern.compile("\\d{19}-(\\d{19})");

  /** The older one is used if the newer one is damaged too. */
  private static final int RETAINED_PERIODIC_COUNT = 2;

  private static final int MAX_CONCURRENT_READ_COUNT = 16;

  public static SavepointDirectory locateDirectory(LeaderContext context, String firstJobId) {
    return new SavepointDirectory(
        context.connectorContext().objectStore(),
        context.getClusterDirectory() + "/savepoints/" + firstJobId);
  }

  static SavepointDirectory locateDirectory(LeaderContext context, JobRecord job) {
    return locateDirectory(
        context, job.getPredecessorJobIdsList().stream().findFirst().orElse(job.getJobId()));
  }

  String resolveName(String name) {
    return uri + "/" + name;
  }

  /** Returns the URIs of the objects, by the name of their subdirectory. */
  Map<String, List<String>> indexObjects() {
    return store.listObjects(uri).stream()
        .map(ObjectMetadata::uri)
        .collect(
            Collectors.groupingBy(
                object ->
                    Splitter.on('/').splitToList(object.substring(uri.length() + 1)).getFirst()));
  }

  /** Returns the complete savepoints, newest first. */
  List<Savepoint> listSavepoints() {
    return readSavepoints(indexObjects().keySet());
  }

  private List<Savepoint> readSavepoints(Set<String> names) {
    return names.stream()
        .filter(SavepointDirectory::isSavepointName)
        .flatMap(name -> Savepoint.readSavepoint(store, resolveName(name)).stream())
        .sorted(Comparator.comparingLong(Savepoint::getCheckpointId).reversed())
        .toList();
  }

  private static boolean isSavepointName(String name) {
    return name.startsWith(PERIODIC_PREFIX) || name.startsWith(REQUESTED_PREFIX);
  }

  /**
   * Stores the sinks' {@code sequenceNumbers} at the first takeover, and returns false if an
   * earlier takeover has stored others. The later commits are then those of a successor. A marker
   * digests only the last commit, so it can equal that of a record which the original never
   * published.
   */
  boolean recordTakeoverCommits(List<Long> sequenceNumbers) {
    String objectUri = resolveName(TAKEOVER_COMMITS_NAME);
    byte[] content = sequenceNumbers.toString().getBytes(UTF_8);
    return store.putIfAbsent(objectUri, content)
        || store.readObject(objectUri).filter(stored -> Arrays.equals(stored, content)).isPresent();
  }

  String getSegmentUri(long epoch, long firstCheckpointId) {
    return resolveName(
        String.format(Locale.ROOT, "%s/%019d-%019d", COMMITS_NAME, epoch, firstCheckpointId));
  }

  private static OptionalLong parseFirstCheckpointId(String segmentUri) {
    Matcher name = SEGMENT_NAME.matcher(ObjectUris.getFileName(segmentUri));
    return name.matches() ? OptionalLong.of(Long.parseLong(name.group(1))) : OptionalLong.empty();
  }

  /**
   * Returns the records by checkpoint id. A damaged segment leaves a gap, which a replay may
   * bridge.
   */
  NavigableMap<Long, CommitRecord> readCommitRecords() {
    List<String> segmentUris =
        store.listObjects(resolveName(COMMITS_NAME)).stream()
            .map(ObjectMetadata::uri)
            .filter(segment -> parseFirstCheckpointId(segment).isPresent())
            .toList();
    List<Optional<CommitRecordList>> segments =
        BackgroundThreads.mapConcurrently(
            "commit-record-read",
            MAX_CONCURRENT_READ_COUNT,
            segmentUris,
            segment -> ChecksummedMessages.readMessage(store, segment, CommitRecordList.parser()));
    NavigableMap<Long, CommitRecord> records = new TreeMap<>();
    for (int index = 0; index < segments.size(); index++) {
      // A log that was restored from a copy decides other checkpoints with the same ids.
      records.tailMap(parseFirstCheckpointId(segmentUris.get(index)).orElseThrow()).clear();
      segments.get(index).stream()
          .flatMap(segment -> segment.getRecordsList().stream())
          .forEach(record -> records.put(record.getCheckpoint().getCheckpointId(), record));
    }
    return records;
  }

  /**
   * Deletes the incomplete and the old periodic savepoints, and the records that only they need.
   *
   * @param objects a result of {@link #indexObjects} that has no savepoint in progress
   */
  void deleteObsoleteObjects(Map<String, List<String>> objects) {
    Set<String> retainedNames = new HashSet<>();
    int periodicCount = 0;
    long oldestCheckpointId = 0;
    for (Savepoint savepoint : readSavepoints(objects.keySet())) {
      String name = ObjectUris.getFileName(savepoint.uri());
      if (name.startsWith(REQUESTED_PREFIX) || ++periodicCount <= RETAINED_PERIODIC_COUNT) {
        retainedNames.add(name);
        oldestCheckpointId = savepoint.getCheckpointId();
      }
    }
    for (String name : objects.keySet()) {
      // The owner of a requested savepoint may still repair its manifest.
      boolean isKeptForOwner =
          name.startsWith(REQUESTED_PREFIX)
              && objects
                  .getOrDefault(name, List.of())
                  .contains(resolveName(name) + "/" + Savepoint.MANIFEST_NAME);
      if (isSavepointName(name) && !retainedNames.contains(name) && !isKeptForOwner) {
        deleteSavepoint(name);
      }
    }
    // Until there are two, the empty state is the older savepoint.
    List<String> segmentUris =
        periodicCount < RETAINED_PERIODIC_COUNT
            ? List.of()
            : objects.getOrDefault(COMMITS_NAME, List.of());
    int obsoleteCount = 0;
    while (obsoleteCount + 1 < segmentUris.size()
        && parseFirstCheckpointId(segmentUris.get(obsoleteCount + 1)).orElse(Long.MAX_VALUE)
            <= oldestCheckpointId) {
      obsoleteCount++;
    }
    store.deleteObjects(segmentUris.subList(0, obsoleteCount));
  }

  private void deleteSavepoint(String name) {
    store.deleteObject(resolveName(name) + "/" + Savepoint.MANIFEST_NAME);
    store.deleteDirectory(resolveName(name), Set.of());
  }

  /** Deletes all that the requested savepoints do not need, once the chain has left the history. */
  public void deletePeriodicSavepoints() {
    Set<String> names = indexObjects().keySet();
    if (names.stream().anyMatch(name -> name.startsWith(REQUESTED_PREFIX))) {
      names.stream()
          .filter(name -> name.startsWith(PERIODIC_PREFIX))
          .forEach(this::deleteSavepoint);
    } else if (!names.isEmpty()) {
      store.deleteDirectory(uri, Set.of());
    }
  }
}
