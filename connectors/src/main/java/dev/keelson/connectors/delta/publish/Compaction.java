package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.FileAction;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Files that hold the same rows as {@code removedFiles}. */
record Compaction(List<StagedFile> addedFiles, List<FileAction> removedFiles) {
  /** Returns false if another commit has removed one of the inputs. */
  boolean hasLiveInputs(DeltaSnapshot snapshot) {
    Set<HashCode> missingKeys = new HashSet<>(Lists.transform(removedFiles, FileAction::getKey));
    snapshot.getFiles().forEachCachedFile(file -> missingKeys.remove(file.getKey()));
    if (!missingKeys.isEmpty()) {
      snapshot.getFiles().forEachFile(file -> missingKeys.remove(file.getKey()));
    }
    return missingKeys.isEmpty();
  }

  List<ObjectNode> createEntries(DeltaSnapshot snapshot) {
    List<ObjectNode> entries = new ArrayList<>();
    for (FileAction file : removedFiles) {
      entries.add(file.createRemoveEntry(false, true));
      if (DeltaTransactions.computeFileId(file.uri())
          == DeltaTransactions.getLastFileId(snapshot)) {
        entries.add(
            DeltaTransactions.createLastFileEntry(
                addedFiles.isEmpty()
                    ? 0
                    : DeltaTransactions.computeFileId(addedFiles.getLast().getUri())));
      }
    }
    addedFiles.forEach(
        file ->
            entries.add(
                FileAction.ofStagedFile(snapshot.getTableUri(), file, false).createEntry()));
    return entries;
  }

  /** Deletes the result of a compaction that is known not to be in the log. */
  void deleteAddedFiles(ObjectStore store) {
    store.deleteObjects(addedFiles.stream().map(StagedFile::getUri).toList());
  }
}
