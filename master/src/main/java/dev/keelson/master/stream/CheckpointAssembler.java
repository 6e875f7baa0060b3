package dev.keelson.master.stream;

import dev.keelson.master.stream.StreamAction.DecideCheckpoint;
import dev.keelson.protocol.LineageCheckpointUris;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.OperatorSnapshot;
import dev.keelson.protocol.control.SinkWrites;
import dev.keelson.protocol.control.StateFile;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.PositionFile;
import dev.keelson.protocol.plan.SourcePositions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Combines task snapshots into a checkpoint, and determines what that makes garbage. */
public final class CheckpointAssembler {
  /** Bounds a log entry. The directories beyond it are deleted with the job's directory. */
  private static final int MAX_GARBAGE_DIRECTORY_COUNT = 1000;

  /** Each directory costs listings, and a restore of the masters skips millions of epochs. */
  private static final int MAX_GARBAGE_EPOCH_COUNT = 16;

  private final StreamJobDefinition job;
  private final long planDigest;

  CheckpointAssembler(StreamJobDefinition job) {
    this.job = job;
    planDigest = ReplayRules.computePlanDigest(job.plan().getStream());
  }

  /** Returns the size of each object that {@code checkpoint} refers to, by URI. */
  public static Map<String, Long> listStateFiles(StreamCheckpoint checkpoint) {
    Map<String, Long> byteCounts = new TreeMap<>();
    for (OperatorSnapshot operator : checkpoint.getOperatorsList()) {
      for (StateFile file : operator.getFilesList()) {
        byteCounts.put(file.getUri(), file.getByteCount());
      }
    }
    checkpoint
        .getScanCopiesList()
        .forEach(copy -> byteCounts.put(copy.getUri(), copy.getByteCount()));
    listPositionFiles(checkpoint)
        .forEach(file -> byteCounts.put(file.getUri(), file.getByteCount()));
    if (checkpoint.hasReplay()) {
      byteCounts.put(checkpoint.getReplay().getRecordsUri(), 0L);
      byteCounts.putAll(listStateFiles(checkpoint.getReplay().getDamagedCheckpoint()));
    }
    return byteCounts;
  }

  private static List<PositionFile> listPositionFiles(StreamCheckpoint checkpoint) {
    return checkpoint.getSourcesList().stream()
        .flatMap(source -> source.getStoredPositions().getFilesList().stream())
        .toList();
  }

  String getStateDirectory(long epoch, long sequenceNumber) {
    return getEpochDirectory(epoch) + "/" + sequenceNumber;
  }

  /** Returns the directory with the lineage checkpoints of the backfill of {@code checkpointId}. */
  String getLineageDirectory(long checkpointId) {
    return LineageCheckpointUris.getPlanDirectory(job.jobDirectory(), checkpointId);
  }

  DecideCheckpoint assembleCheckpoint(
      StreamCheckpoint previous,
      long publishedCheckpointId,
      ExecutionId execution,
      int parallelism,
      List<TaskSnapshot> snapshots,
      long recordLimit) {
    StreamCheckpoint.Builder builder = StreamCheckpoint.newBuilder().setRecordLimit(recordLimit);
    Watermarks.advanceWatermarks(previous, snapshots, builder);
    Set<String> garbageFiles = new TreeSet<>();
    previous.getOperatorsList().stream()
        .flatMap(operator -> operator.getFilesList().stream())
        .filter(file -> file.getContent().isEmpty())
        .forEach(file -> garbageFiles.add(file.getUri()));
    previous.getScanCopiesList().forEach(copy -> garbageFiles.add(copy.getUri()));
    listPositionFiles(previous).forEach(file -> garbageFiles.add(file.getUri()));
    // The log may not yet record the latest publication, which a new leader would then repeat.
    previous
        .getTemporaryFilesMap()
        .forEach(
            (uri, checkpointId) -> {
              if (checkpointId < publishedCheckpointId) {
                garbageFiles.add(uri);
              } else {
                builder.putTemporaryFiles(uri, checkpointId);
              }
            });
    for (TaskSnapshot snapshot : snapshots) {
      snapshot
          .getTemporaryUrisList()
          .forEach(uri -> builder.putTemporaryFiles(uri, snapshot.getCheckpointId()));
    }
    builder
        .setCheckpointId(previous.getCheckpointId() + 1)
        .setExecution(execution)
        .setUsesFirstReleaseFunctions(previous.getUsesFirstReleaseFunctions())
        .setOwnerId(previous.getOwnerId().isEmpty() ? job.jobId() : previous.getOwnerId())
        .setParallelism(parallelism)
        .addAllTableChecksums(
            snapshots.stream()
                .flatMap(snapshot -> snapshot.getTableChecksumsList().stream())
                .distinct()
                .toList())
        .addAllScanCopies(
            snapshots.stream()
                .flatMap(snapshot -> snapshot.getScanCopiesList().stream())
                .distinct()
                .toList())
        .addAllSources(mergeSources(previous, snapshots))
        .addAllOperators(mergeOperators(snapshots))
        .addAllSinks(mergeSinks(previous, snapshots))
        .setRecordCount(
            previous.getRecordCount()
                + snapshots.stream().mapToLong(TaskSnapshot::getRecordCount).sum())
        .setDeadLetterCount(
            previous.getDeadLetterCount()
                + snapshots.stream().mapToLong(TaskSnapshot::getDeadLetterCount).sum());
    VersionRanges.advanceRanges(previous, snapshots, builder);
    ReplayRules.addEvidence(previous, snapshots, planDigest, builder);
    StreamCheckpoint checkpoint = builder.build();
    garbageFiles.removeAll(listStateFiles(checkpoint).keySet());
    return new DecideCheckpoint(
        job.jobId(),
        checkpoint,
        List.copyOf(garbageFiles),
        listEndedDirectories(previous.getExecution(), execution));
  }

  /**
   * A partition that no reader reports, as while its server is down, keeps its position. An empty
   * position removes it.
   */
  private List<SourcePositions> mergeSources(
      StreamCheckpoint previous, List<TaskSnapshot> snapshots) {
    List<SourcePositions> parts = new ArrayList<>(previous.getSourcesList());
    for (SourcePositions start : job.plan().getStream().getSettings().getStartPositionsList()) {
      if (parts.stream().noneMatch(part -> part.getSourceId().equals(start.getSourceId()))) {
        parts.add(start);
      }
    }
    snapshots.forEach(snapshot -> parts.addAll(snapshot.getSourcesList()));
    Map<String, SourcePositions.Builder> sources = new LinkedHashMap<>();
    for (SourcePositions part : parts) {
      if (part.hasStoredPositions()) {
        sources.put(part.getSourceId(), SourcePositions.newBuilder());
      }
      sources
          .computeIfAbsent(part.getSourceId(), _ -> SourcePositions.newBuilder())
          .mergeFrom(part);
    }
    for (SourcePositions.Builder source : sources.values()) {
      List.copyOf(source.getPositionsMap().keySet()).stream()
          .filter(name -> source.getPositionsOrThrow(name).isEmpty())
          .forEach(source::removePositions);
    }
    return sources.values().stream().map(SourcePositions.Builder::build).toList();
  }

  private static List<OperatorSnapshot> mergeOperators(List<TaskSnapshot> snapshots) {
    Map<String, OperatorSnapshot.Builder> operators = new LinkedHashMap<>();
    for (TaskSnapshot snapshot : snapshots) {
      for (OperatorSnapshot part : snapshot.getOperatorsList()) {
        // All tasks report the same layouts, whose lists a merge would concatenate.
        operators
            .computeIfAbsent(part.getOperatorId(), _ -> OperatorSnapshot.newBuilder())
            .clearSchema()
            .clearValueConversions()
            .mergeFrom(part);
      }
    }
    return operators.values().stream().map(OperatorSnapshot.Builder::build).toList();
  }

  private List<SinkWrites> mergeSinks(StreamCheckpoint previous, List<TaskSnapshot> snapshots) {
    List<SinkWrites> sinks = new ArrayList<>();
    for (int sinkIndex = 0; sinkIndex < job.plan().getSinksCount(); sinkIndex++) {
      SinkWrites.Builder sink = SinkWrites.newBuilder().setSinkIndex(sinkIndex);
      for (TaskSnapshot snapshot : snapshots) {
        for (SinkWrites part : snapshot.getSinksList()) {
          if (part.getSinkIndex() == sinkIndex) {
            sink.addAllPendingWrites(part.getPendingWritesList())
                .addAllManifests(part.getManifestsList());
          }
        }
      }
      long commitCount =
          sinkIndex < previous.getSinksCount()
              ? previous.getSinks(sinkIndex).getSequenceNumber()
              : 0;
      boolean hasCommit =
          commitCount == 0 || sink.getPendingWritesCount() + sink.getManifestsCount() > 0;
      sinks.add(
          sink.setHasCommit(hasCommit)
              .setSequenceNumber(commitCount + (hasCommit ? 1 : 0))
              .build());
    }
    return sinks;
  }

  /**
   * Lists the directories of the executions from {@code previous} up to {@code current}, exclusive.
   * No leader can adopt those executions once a checkpoint of {@code current} is decided.
   */
  List<String> listEndedDirectories(ExecutionId previous, ExecutionId current) {
    boolean isSameJob = previous.getJobId().equals(current.getJobId());
    long firstEpoch =
        isSameJob
            ? previous.getEpoch()
            : Math.max(1, current.getEpoch() - (job.isRecovered() ? MAX_GARBAGE_EPOCH_COUNT : 0));
    long firstNumber =
        isSameJob && firstEpoch == current.getEpoch() ? previous.getSequenceNumber() : 1;
    List<String> directories = new ArrayList<>();
    for (long epoch = firstEpoch;
        epoch < Math.min(current.getEpoch(), firstEpoch + MAX_GARBAGE_EPOCH_COUNT);
        epoch++) {
      directories.add(getEpochDirectory(epoch));
    }
    long endNumber = current.getSequenceNumber();
    for (long number = Math.max(firstNumber, endNumber - MAX_GARBAGE_DIRECTORY_COUNT);
        number < endNumber;
        number++) {
      directories.add(getStateDirectory(current.getEpoch(), number));
    }
    return directories;
  }

  private String getEpochDirectory(long epoch) {
    return job.jobDirectory() + "/state/" + epoch;
  }
}
