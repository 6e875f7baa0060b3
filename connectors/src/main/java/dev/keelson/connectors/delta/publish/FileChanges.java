package dev.keelson.connectors.delta.publish;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.connectors.delta.metadata.AddedFile;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectStore;
import java.util.List;
import java.util.stream.Stream;

/** The files that one commit adds to a table and removes from it. */
record FileChanges(List<StagedFile> addedFiles, List<AddedFile> removedFiles) {
  List<ObjectNode> createEntries(String tableUri, boolean isDataChange) {
    return Stream.concat(
            removedFiles.stream().map(file -> file.createRemoveEntry(isDataChange)),
            addedFiles.stream()
                .map(file -> AddedFile.ofStagedFile(tableUri, file, isDataChange).createAddEntry()))
        .toList();
  }

  /** Deletes the added files of a commit that is known not to be in the log. */
  void deleteAddedFiles(ObjectStore store) {
    store.deleteObjects(addedFiles.stream().map(StagedFile::getUri).toList());
  }
}
