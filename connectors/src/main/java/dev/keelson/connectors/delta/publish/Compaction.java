package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.write.DeletionVectorWriter;
import dev.keelson.connectors.delta.write.DeltaWriterFactory;
import dev.keelson.protocol.connector.StagedFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Files that hold the rows of {@code inputs}, in the same order. Rows that were deleted from an
 * input during the rewrite go into deletion vectors of the outputs. Otherwise a stream that upserts
 * random keys would invalidate every compaction.
 */
record Compaction(DeltaWriterFactory writers, List<StagedFile> outputs, List<FileAction> inputs) {
  /**
   * Returns the entries that apply the compaction to {@code snapshot}, or nothing if rows of an
   * input may now be in another file.
   *
   * @param areMissingInputsEmpty whether an input that is no longer live is known to have lost all
   *     its rows
   */
  Optional<List<ObjectNode>> createEntries(
      DeltaSnapshot snapshot, boolean areMissingInputsEmpty, String vectorDirectoryUri) {
    Map<String, FileAction> liveInputs = findLiveInputs(snapshot);
    CopiedRows copy =
        new CopiedRows(Lists.transform(inputs, snapshot.getCodec()::describeFile), outputs);
    Optional<RoaringBitmap> removedRows = Optional.empty();
    if (inputs.stream().allMatch(input -> isUnchanged(input, liveInputs))) {
      removedRows = Optional.of(new RoaringBitmap());
    } else if (DeltaProtocol.allowsNewDeletionVectors(snapshot)
        && (areMissingInputsEmpty || liveInputs.size() == inputs.size())
        && !liveInputs.isEmpty()) {
      removedRows =
          copy.findRemovedRows(
              writers.createReader(),
              index ->
                  Optional.ofNullable(liveInputs.get(getPath(inputs.get(index))))
                      .map(snapshot.getCodec()::describeFile));
    }
    if (removedRows.isEmpty()) {
      return Optional.empty();
    }
    List<ObjectNode> entries = new ArrayList<>();
    LastFileTracker lastFile = new LastFileTracker(snapshot);
    for (FileAction file : liveInputs.values()) {
      entries.add(file.createRemoveEntry(false, true));
      lastFile.recordRemovedFile(file);
    }
    try (DeletionVectorWriter vectors =
        new DeletionVectorWriter(writers.target().getStore(), vectorDirectoryUri)) {
      for (FileAction file : copy.createAddActions(snapshot, removedRows.get(), vectors)) {
        entries.add(file.createEntry());
        lastFile.recordLiveFile(file);
      }
      var _ = vectors.completeFiles();
    }
    lastFile.createSuccessorEntry().ifPresent(entries::add);
    return Optional.of(entries);
  }

  /** Deletes the result of a compaction that is known not to be in the log. */
  void deleteOutputs() {
    writers.target().getStore().deleteObjects(Lists.transform(outputs, StagedFile::getUri));
  }

  /** Returns the live actions of the inputs' files, by their paths in the log. */
  private Map<String, FileAction> findLiveInputs(DeltaSnapshot snapshot) {
    Set<String> paths = Set.copyOf(Lists.transform(inputs, Compaction::getPath));
    Map<String, FileAction> liveInputs = new LinkedHashMap<>();
    Consumer<FileAction> collector =
        file -> {
          if (paths.contains(getPath(file))) {
            liveInputs.put(getPath(file), file);
          }
        };
    snapshot.getFiles().forEachCachedFile(collector);
    if (liveInputs.size() < paths.size()) {
      snapshot.getFiles().forEachFile(collector);
    }
    return liveInputs;
  }

  private static boolean isUnchanged(FileAction input, Map<String, FileAction> liveInputs) {
    return liveInputs.get(getPath(input)) instanceof FileAction live
        && live.getKey().equals(input.getKey());
  }

  private static String getPath(FileAction file) {
    return file.action().path("path").asText();
  }
}
