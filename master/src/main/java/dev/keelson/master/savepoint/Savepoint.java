package dev.keelson.master.savepoint;

import dev.keelson.protocol.control.SavepointManifest;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.storage.ObjectStore;
import java.util.Optional;

/** A complete savepoint. Its directory can be moved, because its files are found by their names. */
record Savepoint(String uri, SavepointManifest manifest) {
  static final String MANIFEST_NAME = "manifest";

  /** Returns nothing if the savepoint is incomplete or its manifest is damaged. Blocks. */
  static Optional<Savepoint> readSavepoint(ObjectStore store, String uri) {
    return ChecksummedMessages.readMessage(
            store, uri + "/" + MANIFEST_NAME, SavepointManifest.parser())
        .map(manifest -> new Savepoint(uri, manifest));
  }

  StreamCheckpoint getCheckpoint() {
    return CheckpointFiles.relocateFiles(manifest.getCheckpoint(), uri);
  }

  long getCheckpointId() {
    return manifest.getCheckpoint().getCheckpointId();
  }
}
