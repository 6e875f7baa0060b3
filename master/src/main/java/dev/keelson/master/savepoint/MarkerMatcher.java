package dev.keelson.master.savepoint;

import com.google.common.collect.Maps;
import dev.keelson.protocol.control.CommitRecord;
import dev.keelson.protocol.control.SinkMarker;
import dev.keelson.protocol.control.StreamCheckpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/** Finds the commit records that the sinks of a stream hold, from their markers. */
final class MarkerMatcher {
  private MarkerMatcher() {}

  /**
   * The replay that brings the state and all sinks to one checkpoint.
   *
   * @param records those after the savepoint. They are empty if no sink has a later commit.
   * @param heldCheckpointIds as in {@code Replay}
   */
  record Match(List<CommitRecord> records, Map<Integer, Long> heldCheckpointIds) {}

  /** Returns nothing if a marker belongs neither to {@code saved} nor to one of the records. */
  static Optional<Match> matchMarkers(
      StreamCheckpoint saved,
      NavigableMap<Long, CommitRecord> allRecords,
      List<SinkMarker> markers) {
    NavigableMap<Long, CommitRecord> records =
        new TreeMap<>(
            Maps.filterValues(
                allRecords.tailMap(saved.getCheckpointId(), false),
                record -> Replays.canReplay(saved, record.getCheckpoint())));
    // The savepoint's checkpoint was published, so its sequence numbers need no digest.
    records.put(saved.getCheckpointId(), CommitRecord.newBuilder().setCheckpoint(saved).build());
    long targetId = saved.getCheckpointId();
    Map<Integer, Long> lastHeldIds = new HashMap<>();
    for (int index = 0; index < markers.size(); index++) {
      int sinkIndex = index;
      SinkMarker marker = markers.get(sinkIndex);
      NavigableMap<Long, CommitRecord> held =
          Maps.filterValues(
              records,
              record ->
                  record.getCheckpoint().getSinks(sinkIndex).getSequenceNumber()
                      == marker.getSequenceNumber());
      if (held.isEmpty()
          || !held.values().stream().allMatch(record -> hasDigest(record, sinkIndex, marker))) {
        return Optional.empty();
      }
      targetId = Math.max(targetId, held.firstKey());
      lastHeldIds.put(sinkIndex, held.lastKey());
    }
    long endId = targetId;
    return Optional.of(
        new Match(
            List.copyOf(records.subMap(saved.getCheckpointId(), false, endId, true).values()),
            Map.copyOf(Maps.filterValues(lastHeldIds, id -> id < endId))));
  }

  /**
   * A job that has continued the same state elsewhere writes other commits with the same numbers.
   * That concerns only the commits that the original has not published, and the recorder keeps
   * those.
   */
  private static boolean hasDigest(CommitRecord record, int sinkIndex, SinkMarker marker) {
    return !record.getCheckpoint().getSinks(sinkIndex).getHasCommit()
        || Objects.equals(record.getMarkerDigestsMap().get(sinkIndex), marker.getDigest());
  }
}
