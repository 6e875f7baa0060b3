package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.connectors.delta.metadata.FileActionCodec;
import dev.keelson.connectors.delta.read.PositionedFile;
import dev.keelson.connectors.delta.write.DeletionVectorWriter;
import dev.keelson.connectors.delta.write.DeltaWriterFactory;
import dev.keelson.formats.io.ParallelRequests;
import dev.keelson.protocol.connector.StagedFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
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
    RoaringBitmap deletedRows = new RoaringBitmap();
    if (!inputs.stream().allMatch(input -> isUnchanged(input, liveInputs))
        && !(DeltaProtocol.allowsNewDeletionVectors(snapshot)
            && (areMissingInputsEmpty || liveInputs.size() == inputs.size())
            && !liveInputs.isEmpty()
            && outputs.stream().mapToLong(StagedFile::getRowCount).sum() <= Integer.MAX_VALUE
            && tryFindDeletedRows(snapshot.getCodec(), liveInputs, deletedRows))) {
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
      long firstRow = 0;
      for (StagedFile output : outputs) {
        FileAction file = snapshot.getCodec().createAddAction(output, false);
        RoaringBitmap positions =
            RoaringBitmap.addOffset(deletedRows, -firstRow).selectRange(0, output.getRowCount());
        if (!positions.isEmpty()) {
          file =
              file.withDeletionVector(
                  snapshot.getTableUri(), vectors.addVector(positions), output.getRowCount());
        }
        entries.add(file.createEntry());
        lastFile.recordLiveFile(file);
        firstRow += output.getRowCount();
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

  /**
   * Adds the indexes, among the rows of all outputs, of the rows that have been deleted since the
   * rewrite began. Returns false if an input has regained a row, as by a RESTORE.
   */
  private boolean tryFindDeletedRows(
      FileActionCodec codec, Map<String, FileAction> liveInputs, RoaringBitmap deletedRows) {
    Function<FileAction, RoaringBitmap> positionReader =
        file ->
            PositionedFile.openFile(writers.createReader(), codec.describeFile(file))
                .livePositions();
    List<RoaringBitmap> copiedPositions = ParallelRequests.mapInParallel(inputs, positionReader);
    List<RoaringBitmap> livePositions =
        ParallelRequests.mapInParallel(
            inputs,
            input ->
                Optional.ofNullable(liveInputs.get(getPath(input)))
                    .map(positionReader)
                    .orElseGet(RoaringBitmap::new));
    int outputRow = 0;
    for (int index = 0; index < inputs.size(); index++) {
      RoaringBitmap copied = copiedPositions.get(index);
      if (!copied.contains(livePositions.get(index))) {
        return false;
      }
      for (int position : RoaringBitmap.andNot(copied, livePositions.get(index))) {
        deletedRows.add(outputRow + copied.rank(position) - 1);
      }
      outputRow += copied.getCardinality();
    }
    return true;
  }

  private static String getPath(FileAction file) {
    return file.action().path("path").asText();
  }
}
