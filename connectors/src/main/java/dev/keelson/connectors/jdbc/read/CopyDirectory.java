package dev.keelson.connectors.jdbc.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.storage.ObjectMetadata;
import dev.keelson.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** The copy of a table in storage: numbered CSV files, and their count, which is written last. */
public record CopyDirectory(ObjectStore store, String uri) {
  private static final String COUNT_NAME = "/file-count";

  void writeFile(int fileIndex, byte[] content) {
    store.writeObject(getFileUri(fileIndex), content);
  }

  void writeFileCount(int fileCount) {
    store.writeObject(uri + COUNT_NAME, Integer.toString(fileCount).getBytes(UTF_8));
  }

  /** Returns the files of split {@code splitIndex}, if {@code splitCount} splits share the copy. */
  public List<ObjectMetadata> listFiles(int splitIndex, int splitCount) {
    int fileCount =
        Integer.parseInt(
            new String(
                store.readObject(uri + COUNT_NAME).orElseThrow(this::createMissingError), UTF_8));
    List<ObjectMetadata> files = new ArrayList<>();
    for (int fileIndex = splitIndex; fileIndex < fileCount; fileIndex += splitCount) {
      files.add(store.getMetadata(getFileUri(fileIndex)).orElseThrow(this::createMissingError));
    }
    return files;
  }

  public TableFingerprint locateFingerprint(String qualifiedName) {
    return new TableFingerprint(
        store, uri + "/fingerprint-" + UUID.nameUUIDFromBytes(qualifiedName.getBytes(UTF_8)));
  }

  private String getFileUri(int fileIndex) {
    return uri + "/" + fileIndex + ".csv";
  }

  private KeelsonException createMissingError() {
    return new KeelsonException(
        ErrorCode.PATH_NOT_FOUND, "A file of the table copy %s is missing".formatted(uri));
  }
}
