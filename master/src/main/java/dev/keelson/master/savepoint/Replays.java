package dev.keelson.master.savepoint;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.stream.CheckpointAssembler;
import dev.keelson.master.stream.StreamAction;
import dev.keelson.protocol.control.CommitRecord;
import dev.keelson.protocol.control.CommitRecordList;
import dev.keelson.protocol.control.Replay;
import dev.keelson.protocol.control.ReplayStep;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.storage.ObjectStore;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;

/**
 * Creates the checkpoints of a replay. Each reproduces a {@code CommitRecord}, and is decided like
 * any other checkpoint, so a replay continues after a restart or a failover. Thread-safe; blocks.
 *
 * <p>Invariant: a checkpoint of a replay is decided only if the plan, the joined tables, and the
 * count and the checksum of the accepted rows equal those of its record.
 */
public final class Replays {
  private final ObjectStore store;
  private final Cache<String, List<CommitRecord>> recordsByUri =
      CacheBuilder.newBuilder().expireAfterAccess(Duration.ofMinutes(1)).softValues().build();

  Replays(ObjectStore store) {
    this.store = store;
  }

  /** Returns the sinks of {@code checkpoint} for a successor that commits nothing. */
  static List<SinkWrites> listIdleSinks(StreamCheckpoint checkpoint) {
    return checkpoint.getSinksList().stream()
        .map(
            sink ->
                SinkWrites.newBuilder()
                    .setSinkIndex(sink.getSinkIndex())
                    .setSequenceNumber(sink.getSequenceNumber())
                    .build())
        .toList();
  }

  /** Returns whether only the input of the sources separates {@code target} from {@code base}. */
  static boolean canReplay(StreamCheckpoint base, StreamCheckpoint target) {
    return target.hasReplayStartCheckpointId()
        && target.getReplayStartCheckpointId() <= base.getCheckpointId()
        && base.getCheckpointId() <= target.getCheckpointId()
        && base.getPlanDigest() == target.getPlanDigest();
  }

  /**
   * Returns {@code replay} with its first step from {@code base}.
   *
   * @param records those after {@code base}, at least one
   * @param directoryUri where the records are stored for the duration of the replay
   */
  Replay startReplay(
      Replay.Builder replay,
      StreamCheckpoint base,
      Collection<CommitRecord> records,
      String directoryUri) {
    CommitRecordList list = CommitRecordList.newBuilder().addAllRecords(records).build();
    replay.setRecordsUri(directoryUri + "/" + UUID.randomUUID() + ".commits");
    ChecksummedMessages.writeMessage(store, replay.getRecordsUri(), list);
    return replay
        .setStep(
            createStep(replay.getHeldCheckpointIdsMap(), base, list.getRecords(0).getCheckpoint()))
        .build();
  }

  private static ReplayStep createStep(
      Map<Integer, Long> heldCheckpointIds, StreamCheckpoint start, StreamCheckpoint end) {
    ReplayStep.Builder step = ReplayStep.newBuilder().addAllEndPositions(end.getSourcesList());
    if (end.hasBarrierWatermarkMicros()) {
      step.setBarrierWatermarkMicros(end.getBarrierWatermarkMicros());
    }
    // A step without dead letters can span many watermarks, and accepts all events after the first.
    if (end.getDeadLetterCount() == start.getDeadLetterCount()) {
      if (start.hasBarrierWatermarkMicros()) {
        step.setLateWatermarkMicros(start.getBarrierWatermarkMicros());
      }
    } else if (end.hasLateWatermarkMicros()) {
      step.setLateWatermarkMicros(end.getLateWatermarkMicros());
    }
    return step.addAllWrittenSinkIndexes(
            new TreeSet<>(
                Maps.filterValues(heldCheckpointIds, id -> id < end.getCheckpointId()).keySet()))
        .build();
  }

  /**
   * Returns the decision of a replay's checkpoint with the positions and the watermarks of its
   * record, and with the next step unless it is the last.
   *
   * @throws KeelsonException if the checkpoint differs from its record
   */
  public StreamAction.DecideCheckpoint completeDecision(StreamAction.DecideCheckpoint decision) {
    StreamCheckpoint replayed = decision.checkpoint();
    Replay replay = replayed.getReplay();
    List<CommitRecord> records = readRecords(replay.getRecordsUri());
    StreamCheckpoint original = records.get(replay.getRecordIndex()).getCheckpoint();
    verifyCheckpoint(replayed, original);
    StreamCheckpoint.Builder result =
        original.toBuilder()
            .setCheckpointId(replayed.getCheckpointId())
            .setExecution(replayed.getExecution())
            .setParallelism(replayed.getParallelism())
            .setRestartCount(replayed.getRestartCount())
            .setVisibleTimeMillis(replayed.getVisibleTimeMillis())
            .addAllOperators(replayed.getOperatorsList())
            .addAllScanCopies(replayed.getScanCopiesList())
            .putAllTemporaryFiles(replayed.getTemporaryFilesMap())
            .clearSinks()
            .addAllSinks(replayed.getSinksList())
            .setNeedsNewExecution(true);
    int nextIndex = replay.getRecordIndex() + 1;
    if (nextIndex < records.size()) {
      ReplayStep step =
          createStep(
              replay.getHeldCheckpointIdsMap(), original, records.get(nextIndex).getCheckpoint());
      result
          .setReplay(replay.toBuilder().setRecordIndex(nextIndex).setStep(step))
          .setNeedsNewExecution(
              !step.getWrittenSinkIndexesList()
                  .equals(replay.getStep().getWrittenSinkIndexesList()));
    } else if (!replay.hasDamagedCheckpoint()) {
      // The ids of the other chain's checkpoints mean nothing in this one.
      result.setReplayStartCheckpointId(replayed.getCheckpointId());
    }
    return new StreamAction.DecideCheckpoint(
        decision.jobId(),
        result.build(),
        List.copyOf(
            Sets.union(
                new TreeSet<>(decision.garbageFiles()),
                listDroppedFiles(replayed, result.build()))),
        decision.garbageDirectories());
  }

  static Set<String> listDroppedFiles(StreamCheckpoint previous, StreamCheckpoint next) {
    return Sets.difference(
        CheckpointAssembler.listStateFiles(previous).keySet(),
        CheckpointAssembler.listStateFiles(next).keySet());
  }

  private List<CommitRecord> readRecords(String uri) {
    return recordsByUri
        .asMap()
        .computeIfAbsent(
            uri,
            _ ->
                ChecksummedMessages.readMessage(store, uri, CommitRecordList.parser())
                    .orElseThrow(
                        () ->
                            new KeelsonException(
                                ErrorCode.CORRUPT_DATA,
                                "The commit records %s of the replay are missing or damaged"
                                    .formatted(uri)))
                    .getRecordsList());
  }

  private static void verifyCheckpoint(StreamCheckpoint replayed, StreamCheckpoint original) {
    String difference;
    if (replayed.getPlanDigest() != original.getPlanDigest()) {
      difference = "the job has another plan";
    } else if (!Set.copyOf(replayed.getTableChecksumsList())
        .equals(Set.copyOf(original.getTableChecksumsList()))) {
      difference = "a joined table has other rows";
    } else if (replayed.getRecordCount() != original.getRecordCount()
        || replayed.getDeadLetterCount() != original.getDeadLetterCount()) {
      difference =
          "it has %d events, of which %d are dead letters; expected %d and %d"
              .formatted(
                  replayed.getRecordCount(),
                  replayed.getDeadLetterCount(),
                  original.getRecordCount(),
                  original.getDeadLetterCount());
    } else if (replayed.getInputChecksum() != original.getInputChecksum()) {
      difference = "the events have other values";
    } else {
      return;
    }
    throw new KeelsonException(
        ErrorCode.INPUT_CHANGED,
        "The replay from a savepoint differs from checkpoint %d, so its state would not match the sinks: %s"
            .formatted(original.getCheckpointId(), difference));
  }
}
