package dev.keelson.master.stream;

import static java.util.Objects.requireNonNull;

import dev.keelson.api.client.PartitionStatus;
import dev.keelson.protocol.control.PartitionWatermarks;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.VisiblePositions;
import dev.keelson.protocol.plan.SourcePositions;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableCapability;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Tells users and their monitors how far a job has read its sources. */
final class SourceProgress {
  private static final int MAX_PARTITION_COUNT = 1000;

  private final Map<String, TableDefinition> tablesBySourceId = new HashMap<>();

  /** The sources of the decided checkpoints that are not yet reported, by checkpoint id. */
  private final NavigableMap<Long, List<SourcePositions>> unreportedSources = new TreeMap<>();

  private long statusCheckpointId = -1;
  private List<PartitionStatus> statuses = List.of();

  SourceProgress(StreamJobDefinition job) {
    job.plan().getStream().getStagesList().stream()
        .flatMap(stage -> stage.getFragment().getNodesList().stream())
        .map(node -> node.getStream().getSource())
        .filter(source -> source.hasTable() && !source.getTable().getIsFinite())
        .forEach(source -> tablesBySourceId.put(source.getSourceId(), source.getTable()));
    recordDecision(job.checkpoint());
  }

  void recordDecision(StreamCheckpoint checkpoint) {
    List<SourcePositions> sources =
        checkpoint.getSourcesList().stream()
            .filter(
                source ->
                    tablesBySourceId.get(source.getSourceId()) instanceof TableDefinition table
                        && Connectors.hasCapability(table, TableCapability.REPORTS_POSITIONS))
            .toList();
    if (!sources.isEmpty()) {
      unreportedSources.put(checkpoint.getCheckpointId(), sources);
    }
  }

  /** Returns what a worker must report now that the sinks show checkpoint {@code checkpointId}. */
  List<VisiblePositions> takeVisiblePositions(long checkpointId) {
    NavigableMap<Long, List<SourcePositions>> published =
        unreportedSources.headMap(checkpointId, true);
    List<SourcePositions> sources =
        published.isEmpty() ? List.of() : published.sequencedValues().getLast();
    published.clear();
    return sources.stream()
        .map(
            source ->
                VisiblePositions.newBuilder()
                    .setTable(requireNonNull(tablesBySourceId.get(source.getSourceId())))
                    .putAllPositions(source.getPositionsMap())
                    .build())
        .toList();
  }

  List<PartitionStatus> listPartitions(StreamCheckpoint checkpoint) {
    if (checkpoint.getCheckpointId() != statusCheckpointId) {
      statusCheckpointId = checkpoint.getCheckpointId();
      statuses =
          checkpoint.getSourcesList().stream()
              .filter(source -> tablesBySourceId.containsKey(source.getSourceId()))
              .flatMap(source -> describeSource(checkpoint, source).stream())
              .sorted(
                  Comparator.comparing(PartitionStatus::table)
                      .thenComparingInt(status -> status.partition().length())
                      .thenComparing(PartitionStatus::partition))
              .limit(MAX_PARTITION_COUNT)
              .toList();
    }
    return statuses;
  }

  private List<PartitionStatus> describeSource(
      StreamCheckpoint checkpoint, SourcePositions source) {
    Connector connector =
        Connectors.getConnector(requireNonNull(tablesBySourceId.get(source.getSourceId())));
    Map<String, Long> watermarks =
        checkpoint
            .getPartitionWatermarksOrDefault(
                source.getSourceId(), PartitionWatermarks.getDefaultInstance())
            .getWatermarksMap();
    List<PartitionStatus> partitions = new ArrayList<>();
    source
        .getPositionsMap()
        .forEach(
            (name, position) -> {
              Long watermarkMillis =
                  watermarks.get(name) instanceof Long micros ? Math.floorDiv(micros, 1000) : null;
              connector
                  .findOffset(position)
                  .ifPresent(
                      offset ->
                          partitions.add(
                              new PartitionStatus(
                                  source.getSourceId(), name, offset, watermarkMillis)));
            });
    return partitions;
  }
}
