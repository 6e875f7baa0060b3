package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.log.Submission;
import dev.keelson.spi.publish.FencingToken;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A sink that checks the fencing token and its owner's marker atomically with each commit. */
final class SimulatedTable {
  /** The table that several jobs write, so that their publishers meet each other's tokens. */
  static final String SHARED_NAME = "shared";

  long unavailableUntilMillis;
  // An outside writer has changed the table, which refuses commits until it is repaired.
  long conflictUntilMillis;
  int staleWriteCount;
  private final Map<String, Long> markersByOwnerId = new HashMap<>();
  private final Map<String, List<String>> writesByOwnerId = new HashMap<>();
  private final Set<String> appliedOwnerIds = new HashSet<>();
  private FencingToken highestToken = new FencingToken("", 0);

  void fenceTable(FencingToken token, long nowMillis) {
    if (nowMillis < unavailableUntilMillis) {
      throw new KeelsonException(ErrorCode.SERVICE_UNAVAILABLE, "The table is unavailable");
    }
    advanceToken(token);
  }

  void advanceToken(FencingToken token) {
    if (token.isBefore(highestToken.epoch(), highestToken.attempt())) {
      staleWriteCount++;
      throw new KeelsonException(ErrorCode.STALE_EPOCH, "The table has seen " + highestToken);
    }
    highestToken = token;
  }

  void checkConflict(long nowMillis) {
    if (nowMillis < conflictUntilMillis) {
      throw new KeelsonException(ErrorCode.SINK_CONFLICT, "Another writer has changed the table");
    }
  }

  boolean lacksCommit(String ownerId, SinkWrites writes) {
    return markersByOwnerId.getOrDefault(ownerId, 0L) < writes.getSequenceNumber();
  }

  void applyCommit(String ownerId, SinkWrites writes) {
    long sequenceNumber = markersByOwnerId.getOrDefault(ownerId, 0L);
    assertThat(writes.getSequenceNumber())
        .as("commit of %s", ownerId)
        .isLessThanOrEqualTo(sequenceNumber + 1);
    if (writes.getSequenceNumber() > sequenceNumber) {
      markersByOwnerId.put(ownerId, writes.getSequenceNumber());
      appliedOwnerIds.add(ownerId);
      writes.getPendingWritesList().forEach(write -> getWrites(ownerId).add(write.toStringUtf8()));
    }
  }

  /** As in PostgreSQL, only the fencing token then keeps a finished batch commit from repeating. */
  void deleteMarker(String ownerId) {
    markersByOwnerId.remove(ownerId);
  }

  boolean hasApplied(String ownerId) {
    return appliedOwnerIds.contains(ownerId);
  }

  List<String> getWrites(String ownerId) {
    return writesByOwnerId.computeIfAbsent(ownerId, _ -> new ArrayList<>());
  }

  static void addSink(Submission.Builder submission, String tableName) {
    submission.addTableIdentities(tableName).addSinksBuilder().getTableBuilder().setName(tableName);
    submission.addCanonicalTableIdentities(tableName).addSinkProfilesBuilder();
  }
}
