package dev.keelson.connectors.table.publish;

import com.google.common.collect.Lists;
import dev.keelson.connectors.table.format.DeletionVectorWriter;
import dev.keelson.connectors.table.format.TableFile;
import dev.keelson.connectors.table.format.TableSnapshot;
import dev.keelson.connectors.table.format.TableUpdate;
import dev.keelson.connectors.table.write.FileWriterFactory;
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
record Compaction(FileWriterFactory writers, List<StagedFile> outputs, List<TableFile> inputs) {
  /**
   * Returns the updates that apply the compaction to {@code snapshot}, or nothing if rows of an
   * input may now be in another file.
   *
   * @param areMissingInputsEmpty whether an input that is no longer live is known to have lost all
   *     its rows
   */
  Optional<List<TableUpdate>> createUpdates(
      TableSnapshot snapshot, boolean areMissingInputsEmpty, String vectorDirectoryUri) {
    Map<String, TableFile> liveInputs = findLiveInputs(snapshot);
    CopiedRows copy =
        new CopiedRows(Lists.transform(inputs, snapshot.getCodec()::describeFile), outputs);
    Optional<RoaringBitmap> removedRows = Optional.empty();
    if (inputs.stream().allMatch(input -> isUnchanged(input, liveInputs))) {
      removedRows = Optional.of(new RoaringBitmap());
    } else if (snapshot.allowsNewDeletionVectors()
        && (areMissingInputsEmpty || liveInputs.size() == inputs.size())
        && !liveInputs.isEmpty()) {
      removedRows =
          copy.findRemovedRows(
              writers.createReader(),
              index ->
                  Optional.ofNullable(liveInputs.get(inputs.get(index).getRecordedPath()))
                      .map(snapshot.getCodec()::describeFile));
    }
    if (removedRows.isEmpty()) {
      return Optional.empty();
    }
    List<TableUpdate> updates = new ArrayList<>();
    LastFileTracker lastFile = new LastFileTracker(snapshot);
    for (TableFile file : liveInputs.values()) {
      updates.add(new TableUpdate.RemoveFile(file, false, true));
      lastFile.recordRemovedFile(file);
    }
    try (DeletionVectorWriter vectors =
        writers.target().format().createVectorWriter(vectorDirectoryUri)) {
      for (TableFile file : copy.createAddedFiles(snapshot, removedRows.get(), vectors)) {
        updates.add(new TableUpdate.AddFile(file, false));
        lastFile.recordLiveFile(file);
      }
      var _ = vectors.completeFiles();
    }
    lastFile.createSuccessorUpdate().ifPresent(updates::add);
    return Optional.of(updates);
  }

  /** Deletes the result of a compaction that is known not to be in the log. */
  void deleteOutputs() {
    writers.target().getStore().deleteObjects(Lists.transform(outputs, StagedFile::getUri));
  }

  /** Returns the live states of the inputs, by their paths in the log. */
  private Map<String, TableFile> findLiveInputs(TableSnapshot snapshot) {
    Set<String> paths = Set.copyOf(Lists.transform(inputs, TableFile::getRecordedPath));
    Map<String, TableFile> liveInputs = new LinkedHashMap<>();
    Consumer<TableFile> collector =
        file -> {
          if (paths.contains(file.getRecordedPath())) {
            liveInputs.put(file.getRecordedPath(), file);
          }
        };
    snapshot.forEachCachedFile(collector);
    if (liveInputs.size() < paths.size()) {
      snapshot.forEachFile(collector);
    }
    return liveInputs;
  }

  private static boolean isUnchanged(TableFile input, Map<String, TableFile> liveInputs) {
    return liveInputs.get(input.getRecordedPath()) instanceof TableFile live
        && live.getKey().equals(input.getKey());
  }
}
