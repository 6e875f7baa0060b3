package dev.keelson.connectors.file.fingerprint;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.formats.text.TextFiles;
import dev.keelson.formats.text.TextInput;
import dev.keelson.storage.ObjectMetadata;

/**
 * A file of one listing of a monitored directory.
 *
 * @param name the path relative to the directory
 * @param identity the result of {@link FileIdentities#readIdentity}
 */
public record ListedFile(String name, ObjectMetadata metadata, String identity, TextFiles files) {
  public String getVersion() {
    return FileIdentities.getVersion(metadata);
  }

  /** Returns whether the stored bytes are the text, without compression or another encoding. */
  public boolean isPlainText() {
    try {
      return files.isSplittable(metadata.allowAppends());
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.INPUT_CHANGED) {
        throw e;
      }
      // Every read of this version fails too, so the answer decides nothing.
      return true;
    }
  }

  /** Returns whether a read succeeds although the file has changed since the listing. */
  public boolean allowsAppends() {
    return isPlainText() && !metadata.allowAppends().equals(metadata);
  }

  /** Opens the text from {@code offset}. It ends where it did at the listing. */
  public TextInput openText(long offset, long expectedEndOffset) {
    return files.openFile(
        isPlainText() ? metadata.allowAppends() : metadata, offset, expectedEndOffset);
  }
}
