package dev.keelson.connectors.file.publish;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.Messages;
import dev.keelson.formats.io.ObjectLookup;
import dev.keelson.protocol.connector.StagedFile;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectUris;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/** Checks and deletes staged files, for every sink that writes files. */
public final class StagedFiles {
  private StagedFiles() {}

  public static List<StagedFile> parseFiles(Iterable<ByteString> pendingWrites) {
    return Messages.parseMessages(StagedFile.parser(), pendingWrites);
  }

  /** Throws unless each of {@code files} exists with its recorded length. */
  public static void verifyFiles(ObjectStore store, List<StagedFile> files) {
    ObjectLookup.getObjects(
        store,
        files.stream().collect(Collectors.toMap(StagedFile::getUri, StagedFile::getLength)),
        "Staged file");
  }

  /** Throws unless this node may create files below {@code directoryUri}. Leaves nothing behind. */
  public static void verifyWriteAccess(ObjectStore store, String directoryUri) {
    if (!ObjectUris.isFileUri(directoryUri)) {
      String probeUri = directoryUri + "/.keelson-access-" + UUID.randomUUID();
      store.putIfAbsent(probeUri, new byte[0]);
      store.deleteObject(probeUri);
      return;
    }
    Path ancestor = ObjectUris.toPath(directoryUri);
    while (!Files.exists(ancestor)) {
      ancestor = requireNonNull(ancestor.getParent());
    }
    if (!Files.isDirectory(ancestor) || !Files.isWritable(ancestor)) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED,
          "Cannot write below %s: %s is not a writable directory"
              .formatted(directoryUri, ancestor));
    }
  }

  /** Deletes the local directory that staging created for a table that was never committed. */
  public static void deleteEmptyDirectory(String directoryUri) {
    if (ObjectUris.isFileUri(directoryUri)
        && Files.isDirectory(ObjectUris.toPath(directoryUri), LinkOption.NOFOLLOW_LINKS)) {
      // Does nothing unless the directory is empty.
      ObjectUris.toPath(directoryUri).toFile().delete();
    }
  }
}
