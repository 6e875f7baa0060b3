package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.shuffle.SliceRead;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This worker's outputs of one stage. Not thread-safe. */
final class StageOutputs {
  private static final int MAX_CACHED_SELECTION_COUNT = 32;

  private record SelectionKey(
      int nodeIndex, int mapStart, int mapEnd, List<Integer> mapIndexes, boolean includesCopies) {
    // The generated methods use method handles, which only C2 makes fast. Every read looks one key
    // up.
    @Override
    public boolean equals(Object other) {
      return other instanceof SelectionKey key
          && nodeIndex == key.nodeIndex
          && mapStart == key.mapStart
          && mapEnd == key.mapEnd
          && includesCopies == key.includesCopies
          && mapIndexes.equals(key.mapIndexes);
    }

    @Override
    public int hashCode() {
      return 31 * (31 * mapStart + mapIndexes.hashCode()) + nodeIndex;
    }
  }

  // A map may have several outputs, which are interchangeable.
  private final NavigableMap<Integer, List<MapOutput>> outputsByMap = new TreeMap<>();
  // The maps in the order in which their first output was approved.
  private final Set<Integer> approvedMaps = new LinkedHashSet<>();
  private final Map<SelectionKey, OutputSelection> selections = new HashMap<>();

  Stream<MapOutput> streamOutputs() {
    return outputsByMap.values().stream().flatMap(List::stream);
  }

  void addOutput(MapOutput output) {
    outputsByMap.computeIfAbsent(output.getMapIndex(), _ -> new ArrayList<>(1)).add(output);
    if (output.isApproved()) {
      approvedMaps.add(output.getMapIndex());
    }
    selections.clear();
  }

  void approveOutput(AttemptId attempt) {
    MapOutput output = findOutput(attempt);
    if (output != null) {
      output.markApproved();
      approvedMaps.add(output.getMapIndex());
      selections.clear();
    }
  }

  @Nullable MapOutput removeOutput(AttemptId attempt) {
    MapOutput output = findOutput(attempt);
    if (output != null) {
      Objects.requireNonNull(outputsByMap.get(output.getMapIndex())).remove(output);
      selections.clear();
    }
    return output;
  }

  OutputSelection selectOutputs(SliceRead read) {
    if (read.getMaxMapCount() > 0) {
      return selectNextOutputs(read);
    }
    if (selections.size() >= MAX_CACHED_SELECTION_COUNT) {
      selections.clear();
    }
    SelectionKey key =
        new SelectionKey(
            read.getNodeIndex(),
            read.getMapStart(),
            read.getMapEnd(),
            read.getMapIndexesList(),
            read.getIncludesCopies());
    return selections.computeIfAbsent(key, _ -> createSelection(read));
  }

  private OutputSelection selectNextOutputs(SliceRead read) {
    List<MapOutput> selected =
        approvedMaps.stream()
            .filter(map -> map >= read.getMapStart() && map < read.getMapEnd())
            .flatMap(
                map ->
                    outputsByMap.getOrDefault(map, List.of()).stream()
                        .filter(output -> output.isServable(read))
                        .limit(1))
            .skip(read.getSkippedMapCount())
            .limit(read.getMaxMapCount())
            .toList();
    return new OutputSelection(selected, read.getNodeIndex());
  }

  private OutputSelection createSelection(SliceRead read) {
    Collection<List<MapOutput>> candidates =
        read.getMapIndexesCount() == 0
            ? outputsByMap.subMap(read.getMapStart(), read.getMapEnd()).values()
            : read.getMapIndexesList().stream()
                .map(outputsByMap::get)
                .filter(Objects::nonNull)
                .toList();
    List<MapOutput> selected = new ArrayList<>();
    for (List<MapOutput> outputs : candidates) {
      outputs.stream()
          .filter(output -> output.isServable(read))
          .findFirst()
          .ifPresent(selected::add);
    }
    return new OutputSelection(selected, read.getNodeIndex());
  }

  private @Nullable MapOutput findOutput(AttemptId attempt) {
    return outputsByMap.getOrDefault(attempt.getTaskIndex(), List.of()).stream()
        .filter(output -> output.getResult().getAttempt().equals(attempt))
        .findFirst()
        .orElse(null);
  }
}
